#include "engine/scheduler/writer_watch.h"

#include <gmock/gmock.h>

#include "base/team.h"

namespace tidecp::engine {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr size_t kWriters = 8;

// The even seats write.
class WriterWatchTest : public testing::Test {
 protected:
  WriterWatchTest() {
    for (size_t i = 0; i < kWriters; ++i) route(2 * i, 1'000'000, 400ms);
  }

  void route(size_t seat, uint64_t entries, Duration took) {
    tallies_[seat].routed = entries;
    tallies_[seat].routing = took;
  }

  std::vector<NodeId> round() {
    watch_.note_round(tallies_, first_nodes(tallies_.size()), kWriters, now_ += 1s);
    return watch_.resting(now_);
  }

  WriterWatch watch_;
  std::vector<Tally> tallies_{2 * kWriters};
  Time now_;
};

TEST_F(WriterWatchTest, ASlowWriterRestsAndIsThenTriedAgain) {
  EXPECT_THAT(round(), IsEmpty());
  route(6, 1'000'000, 1s);
  EXPECT_THAT(round(), ElementsAre(6));
  route(6, 0, {});
  EXPECT_THAT(round(), ElementsAre(6));
  EXPECT_THAT(watch_.resting(now_ + 1min), IsEmpty());
}

TEST_F(WriterWatchTest, OneThatHadMoreToRouteOrDelayedNothingIsNotSlow) {
  route(2, 4'000'000, 2s);
  route(4, 10'000, 500ms);
  EXPECT_THAT(round(), IsEmpty());
}

TEST_F(WriterWatchTest, OnlyTheSlowestQuarterRests) {
  route(0, 1'000'000, 2s);
  route(2, 1'000'000, 4s);
  route(4, 1'000'000, 3s);
  EXPECT_THAT(round(), ElementsAre(2, 4));
  EXPECT_THAT(round(), ElementsAre(2, 4));
}

}  // namespace
}  // namespace tidecp::engine
