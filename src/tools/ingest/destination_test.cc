#include "tools/client/fake_node.h"
#include "tools/ingest/testing.h"

namespace tidecp::ingest {
namespace {

using client::FakeNode;

class RefusedIngest : public IngestTest {
 protected:
  // Sends 1,000 rows to a node that refuses batches of over 100, up to `refusals` times.
  std::vector<size_t> sizes_taken(const std::string& cause, int refusals) {
    std::string log = "ts,src,dst,port\n";
    for (int port = 0; port < 1000; ++port) log += fmt::format("1767225600,::1,::2,{}\n", port);
    write("flows.csv", log);
    const char* const ack =
        R"({"entries": 0, "version": 1, "outside_window": 0, "outside_history": 0})";
    std::vector<size_t> sizes;
    const FakeNode node([&](const FakeNode::Request& request) -> FakeNode::Reply {
      if (request.body().empty())
        return {200, R"({"producers": [], "cursors": [], "serial": 0, "epoch": "a", "next": null,)"
                     R"("first_seq": 0, "history_start": null, "complete_from": null})"};
      const size_t size =
          flows::decode_batch({}, tensor::Values::kLog1p, flows::kBinaryType, request.body())
              .size();
      if (size == 0) return {200, ack};
      if (size > 100 && refusals-- > 0) return {429, fmt::format(R"({{"error": "{}"}})", cause)};
      EXPECT_NE(request.target().find(fmt::format("/{}?", sizes.size())), std::string::npos);
      sizes.push_back(size);
      return {200, ack};
    });
    client::Cluster cluster({node.url()}, {});
    EXPECT_EQ(run(*to_cluster(cluster, {.patience = 60s})).sent, 1000) << messages_;
    return sizes;
  }
};

TEST_F(RefusedIngest, SplitsABatchIfANodeHasMemoryOnlyForSmallerOnes) {
  EXPECT_LE(std::ranges::max(sizes_taken("node 0 has memory only for smaller batches now", 20)),
            100);
}

TEST_F(RefusedIngest, WaitsOutOtherRefusals) {
  EXPECT_EQ(sizes_taken("node 0 has no memory for more batches now", 3),
            (std::vector<size_t>{1000}));
}

// Asks for one batch in parts, and then admits an earlier attempt at it that got no answer.
class LateCluster final : public FakeCluster {
 public:
  Outside put(const Slot& slot, const std::string& cursor, std::optional<uint64_t> time,
              const tensor::Entries& entries, bool can_split) override {
    FakeCluster::put(slot, cursor, time, entries, can_split);
    if (slot.next_seq == 1 && !std::exchange(has_refused, true)) {
      throw Error(Code::kTooLarge, "no room");
    }
    return {};
  }

  bool has_refused = false;
};

TEST_F(RefusedIngest, APipeGoesOnIfTheBatchThatItSplitsWasAdmittedAfterAll) {
  std::string log = "ts,src,dst,port\n";
  for (int port = 0; port < 300; ++port) log += fmt::format("1767225600,::1,::2,{}\n", port);
  int ends[2];
  ASSERT_EQ(pipe(ends), 0);
  ASSERT_EQ(::write(ends[1], log.data(), log.size()), log.size());
  close(ends[1]);
  plan_.paths = {fmt::format("/dev/fd/{}", ends[0])};
  plan_.batch_entries = 100;
  plan_.growth_entries = plan_.pipes.disk_bytes = 0;
  LateCluster late;
  EXPECT_EQ(run(late).summary(), "300 rows in 1 file: 300 sent") << messages_;
  EXPECT_TRUE(late.has_refused);
  EXPECT_EQ(late.all().size(), 300);
  close(ends[0]);
}

}  // namespace
}  // namespace tidecp::ingest
