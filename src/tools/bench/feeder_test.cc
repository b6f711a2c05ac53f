#include "tools/bench/feeder.h"

#include <gmock/gmock.h>

#include "flows/batch.h"
#include "tools/client/fake_node.h"

namespace tidecp::bench {
namespace {

using client::FakeNode;

TEST(Feeder, CopiesTogetherSendEachBatchOnceDespiteRefusals) {
  std::map<std::string, uint64_t> stored;
  int requests = 0;
  FakeNode node([&](const FakeNode::Request& request) -> FakeNode::Reply {
    if (++requests % 7 == 0) return {429};
    const tensor::Entries entries = flows::decode_binary({}, {}, request.body());
    EXPECT_TRUE(stored.emplace(request.target(), entries.digest()).second);
    return {
        200,
        fmt::format(R"({{"entries": {}, "version": 1, "outside_window": 0, "outside_history": 0}})",
                    entries.size())};
  });
  client::Cluster cluster({node.url()}, {});
  const generator::Stream stream({.entries = 4050, .batch_entries = 100});
  uint64_t entries = 0;
  uint64_t refusals = 0;
  for (uint64_t copy = 0; copy < 3; ++copy) {
    const Fed fed = feed(cluster, stream,
                         {producer_for(stream.spec(), copy, 3), 5, stream.batches(), copy, 3, 0, 4},
                         [](const Delivery&) {});
    entries += fed.entries;
    refusals += fed.refusals;
  }
  uint64_t difference = 0;
  for (uint64_t number = 5; number < stream.batches(); ++number)
    difference += stream.batch(number).digest();
  for (const auto& [target, digest] : stored) difference -= digest;
  EXPECT_EQ(difference, 0);
  EXPECT_EQ(entries, 3550);
  EXPECT_EQ(refusals, requests / 7);
}

TEST(Feeder, DueTimesFollowTheRateAndNotTheCluster) {
  FakeNode node([](const FakeNode::Request&) {
    std::this_thread::sleep_for(5ms);
    return FakeNode::Reply{
        200, R"({"entries": 100, "version": 1, "outside_window": 0, "outside_history": 0})"};
  });
  client::Cluster cluster({node.url()}, {});
  std::vector<Delivery> deliveries;
  const Fed fed =
      feed(cluster, generator::Stream({.entries = 2000, .batch_entries = 100}),
           {.producer = "p", .first_batch = 10, .end_batch = 20, .rate = 100'000, .concurrency = 1},
           [&](const Delivery& delivery) { deliveries.push_back(delivery); });
  ASSERT_EQ(deliveries.size(), 10);
  for (const Delivery& it : deliveries)
    EXPECT_NEAR(to_seconds(it.due - fed.start), (it.seq - 10) / 1000.0, 1e-6);
}

TEST(Feeder, StopsAtARejectedBatch) {
  FakeNode node([](const FakeNode::Request&) {
    return FakeNode::Reply{409, R"({"error": "other content"})"};
  });
  client::Cluster cluster({node.url()}, {});
  const Fed fed =
      feed(cluster, generator::Stream({}), {.producer = "p", .end_batch = 2000, .concurrency = 2},
           [](const Delivery&) {});
  EXPECT_THAT(fed.error, testing::HasSubstr("other content"));
  EXPECT_LE(fed.end_batch, 2);
}

}  // namespace
}  // namespace tidecp::bench
