#include "cp/update/cache.h"

#include "cp/fixtures_test.h"
#include "cp/solve/als.h"
#include "cp/solve/row_ops.h"

namespace tidecp::cp {
namespace {

using tensor::Matrix;

double relative_error(Matrix found, const Matrix& wanted) {
  subtract(found, wanted, found);
  return std::sqrt(dot(found, found) / dot(wanted, wanted));
}

class CacheTest : public testing::Test {
 protected:
  Factors refreshed(const tensor::Entries& entries) {
    study::Replay replay(setup(3));
    replay.ingest(entries);
    als_.emplace(Context{team_, placement_, {.rank = 3}}, replay.members()[0].store.cells());
    return als_->factors(als_->layout().read(replay.members()[0].model));
  }

  Matrix direct(Factors& factors, int mode) {
    Matrix out;
    als_->layout().mttkrp(factors.rows, mode, out);
    return out;
  }

  SoloTeam team_;
  partition::Placement placement_;
  std::optional<Als> als_;
};

TEST_F(CacheTest, MatchesADirectMttkrpAfterARefresh) {
  tensor::Entries entries;
  for (int hour = 0; hour < 6; ++hour) entries.append(ordinary_hour(hour));
  Factors factors = refreshed(entries);
  const Cache cache(factors.grams);
  for (int mode = 0; mode < 4; ++mode) {
    EXPECT_LT(relative_error(cache.mttkrp(mode, factors.rows.own[mode]), direct(factors, mode)),
              3e-4);
  }
}

TEST_F(CacheTest, FollowsTheOtherModesAsTheyMove) {
  tensor::Entries entries;
  for (int pattern = 0; pattern < 3; ++pattern) entries.append(block(pattern, pattern));
  Factors factors = refreshed(entries);
  Cache cache(factors.grams);
  const Matrix moved = als_->random(3, 1).rows.own[1];
  Matrix step = moved;
  subtract(moved, factors.rows.own[1], step);
  cache.advance(1, {factors.grams[1], tensor::cross(factors.rows.own[1], step), tensor::gram(step)},
                Eigen::VectorXd::Ones(3));
  factors.rows.own[1] = moved;

  EXPECT_LT(relative_error(cache.mttkrp(0, factors.rows.own[0]), direct(factors, 0)), 3e-4);
  EXPECT_TRUE(cache.grams()[1].isApprox(tensor::gram(moved), 1e-4));
}

}  // namespace
}  // namespace tidecp::cp
