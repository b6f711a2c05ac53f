#include "engine/model/label_census.h"

#include <gtest/gtest.h>

#include "tensor/labels/dictionary.h"
#include "tools/study/thread_team.h"

namespace tidecp::engine {
namespace {

constexpr size_t kWorkers = 8;

class Worker {
 public:
  explicit Worker(Team& team) : team_(team) {}

  void meet(uint64_t first, uint64_t count) {
    std::vector<Key> keys;
    for (uint64_t low = first; low < first + count; ++low) keys.push_back({0, low});
    dictionary_->add(keys);
  }
  void shed_all() { dictionary_.emplace(); }
  void take_census() { census_.announce(team_.agree(census_.take(team_, labels()))); }
  std::optional<uint64_t> most_rows() const { return census_.most_rows(labels(), 1.0 / kWorkers); }

 private:
  std::vector<tensor::Labels> labels() const { return {dictionary_->labels()}; }

  Team& team_;
  std::optional<tensor::Dictionary> dictionary_{std::in_place};
  LabelCensus census_;
};

TEST(LabelCensus, ALabelCountsOnceHoweverManyWorkersNameIt) {
  for (const uint64_t shared : {80, 2000, 200'000}) {
    for (const uint64_t own : {0, 300, 50'000}) {
      study::run_team(kWorkers, [&](Team& team) {
        Worker worker(team);
        worker.meet(0, shared);
        worker.take_census();
        worker.meet(shared + team.seat() * own, own);
        worker.take_census();
        const uint64_t rows = shared / kWorkers + own;
        EXPECT_GE(worker.most_rows(), rows);
        EXPECT_LE(worker.most_rows(), 1.25 * rows);
      });
    }
  }
}

TEST(LabelCensus, ALabelThatWasMetSinceMayBeNewToAll) {
  study::run_team(kWorkers, [](Team& team) {
    Worker worker(team);
    worker.meet(0, 8000);
    EXPECT_FALSE(worker.most_rows());
    worker.take_census();
    const uint64_t before = worker.most_rows().value();
    worker.meet(7000, 3000);
    EXPECT_EQ(worker.most_rows(), before + 2000);
  });
}

TEST(LabelCensus, StartsAgainWhenLabelsWereShed) {
  study::run_team(kWorkers, [](Team& team) {
    Worker worker(team);
    worker.meet(0, 80'000);
    worker.take_census();
    worker.shed_all();
    worker.meet(0, 8000);
    EXPECT_FALSE(worker.most_rows());
    worker.take_census();
    EXPECT_NEAR(worker.most_rows().value(), 1125, 125);
  });
}

}  // namespace
}  // namespace tidecp::engine
