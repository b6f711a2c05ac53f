#include "tools/ingest/testing.h"

namespace tidecp::ingest {
namespace {

// Lets something happen just before one of its batches is stored.
class RacingCluster : public FakeCluster {
 public:
  Outside put(const Slot& slot, const std::string& cursor, std::optional<uint64_t> time,
              const tensor::Entries& entries, bool can_split) override {
    if (--puts_left == 0) race();
    return FakeCluster::put(slot, cursor, time, entries, can_split);
  }

  void expire(int number) {
    const std::lock_guard lock(mutex_);
    std::erase_if(kept_,
                  [&](const auto& it) { return it.first.ends_with(fmt::format(":{}", number)); });
  }

  std::atomic<int> puts_left = 0;
  std::function<void()> race;
};

TEST_F(IngestTest, TwoRunsRaceForALogWhileOneWithItsFirstRowExpires) {
  const auto write_log = [&](int port) {
    write("a.csv",
          fmt::format("src,dst,ts,port\n::1,::2,1700000000,1\n::1,::2,1700000001,{}\n", port));
  };
  for (const int siblings : {1, 2}) {
    for (const int put : {1, 2}) {
      RacingCluster cluster;
      for (int i = 0; i < siblings; ++i) {
        write_log(10 + i);
        run(cluster);
      }
      write_log(99);
      cluster.puts_left = put;
      cluster.race = [&] {
        cluster.expire(siblings - 1);
        EXPECT_EQ(run(cluster).failed_files, 0);
      };
      EXPECT_EQ(run(cluster).failed_files, 0);
      EXPECT_EQ(cluster.all().size(), 2 * siblings + 2) << siblings << " " << put;
    }
  }
}

}  // namespace
}  // namespace tidecp::ingest
