#include <numeric>

#include "tools/client/fake_node.h"
#include "tools/ingest/outbox.h"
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
    std::vector<size_t> sizes;
    const FakeNode node([&](const FakeNode::Request& request) -> FakeNode::Reply {
      if (request.body().empty())
        return {200, R"({"producers": [], "cursors": [], "serial": 0, "epoch": "a"})"};
      const size_t size =
          flows::decode_batch({}, tensor::Values::kLog1p, flows::kBinaryType, request.body())
              .size();
      if (size == 0) return {200, R"({"entries": 0, "version": 1})"};
      if (size > 100 && refusals-- > 0) return {429, fmt::format(R"({{"error": "{}"}})", cause)};
      EXPECT_NE(request.target().find(fmt::format("/{}?", sizes.size())), std::string::npos);
      sizes.push_back(size);
      return {200, R"({"entries": 0, "version": 1})"};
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

// Lets early batches wait for their turn, and holds the first of a pipeline until others follow it.
class PipelineCluster final : public FakeCluster {
 public:
  enum class Fault : uint8_t { kNone, kSplit, kLostAnswer, kRefusal, kOutage };
  static constexpr uint64_t kFaultySeq = 3;
  static constexpr uint64_t kDepth = 6;

  explicit PipelineCluster(Fault fault) : fault_(fault) {}

  Outside put(const Slot& slot, const std::string& cursor, std::optional<uint64_t> time,
              const tensor::Entries& entries, bool can_split) override {
    const bool is_early = slot.overlap == Overlap::kEarlier;
    early_ += is_early;
    await([&] { return early_ >= kDepth - 1 && (next_seq() >= slot.next_seq || is_out_); });
    const Fault fault = slot.next_seq == kFaultySeq ? fault_ : Fault::kNone;
    if (fault == Fault::kOutage) is_out_ = true;
    if (is_out_) throw Error(Code::kUnavailable, "no answer");
    if (fault == Fault::kSplit && entries.size() > 1) throw Error(Code::kTooLarge, "no room");
    if (fault == Fault::kRefusal && is_early) throw Error(Code::kBusy, "no room");
    FakeCluster::put(slot, cursor, time, entries, can_split);
    if (fault != Fault::kLostAnswer) return {};
    await([&] { return next_seq() >= kDepth; });
    throw Error(Code::kUnavailable, "stored, but the answer was lost");
  }

 private:
  static void await(absl::FunctionRef<bool()> holds) {
    while (!holds()) std::this_thread::sleep_for(1ms);
  }

  uint64_t next_seq() {
    const std::vector<Slot> slots = cursors("log", {}).slots;
    return slots.empty() ? 0 : slots.front().next_seq;
  }

  const Fault fault_;
  std::atomic<uint64_t> early_ = 0;
  std::atomic<bool> is_out_ = false;
};

// Each batch has two entries, whose counts go up from 1.
void send_pipeline(Destination& cluster, uint64_t batches, Sent& sent) {
  Traffic traffic(cluster, 100, PipelineCluster::kDepth);
  Outbox outbox(traffic, sent);
  const auto lane = std::make_shared<Outbox::Lane>(Slot{"log"});
  for (uint64_t row = 0; row < 2 * batches; row += 2) {
    Batch batch{.stops = {{1, {row + 1}}}, .cursor = {{row + 2}}, .begins_pipeline = row == 0};
    for (const double count : {row + 1, row + 2}) batch.entries.append(std::array<Key, 4>{}, count);
    outbox.send(lane, std::move(batch), nullptr);
  }
  outbox.flush();
}

TEST(Pipeline, StoresEachRowOnceAndInOrder) {
  using enum PipelineCluster::Fault;
  std::vector<double> counts(40);
  std::iota(counts.begin(), counts.end(), 1);
  for (const auto fault : {kNone, kSplit, kLostAnswer, kRefusal}) {
    PipelineCluster cluster(fault);
    Sent sent;
    send_pipeline(cluster, counts.size() / 2, sent);
    EXPECT_EQ(cluster.all().counts, counts);
    EXPECT_EQ(sent.entries, counts.size());
  }
}

TEST(Pipeline, EndsWithTheBatchThatFails) {
  PipelineCluster cluster(PipelineCluster::Fault::kOutage);
  Sent sent;
  EXPECT_THROW(send_pipeline(cluster, 20, sent), Error);
  EXPECT_EQ(cluster.all().size(), 2 * PipelineCluster::kFaultySeq);
  EXPECT_EQ(sent.entries, cluster.all().size());
}

}  // namespace
}  // namespace tidecp::ingest
