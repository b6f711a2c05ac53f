#include "cp/update/round.h"

#include <absl/cleanup/cleanup.h>
#include <hwy/targets.h>

#include <Eigen/LU>

#include "cp/algebra.h"
#include "cp/fixtures_test.h"

namespace tidecp::cp {
namespace {

using study::Replay;

Replay warmed_up(size_t members) {
  Replay replay(setup(3, members));
  for (int hour = 0; hour < 4; ++hour) replay.round(ordinary_hour(hour));
  refresh_now(replay);
  return replay;
}

// A row for every key below 400.
PerMode dense(const Summary& summary, const factors::Rows& rows) {
  PerMode factors(4, Small::Zero(400, rows.width()));
  for (int mode = 0; mode < 4; ++mode) {
    const factors::Table table = rows.all(mode);
    for (size_t i = 0; i < table.keys.size(); ++i) {
      for (size_t r = 0; r < rows.width(); ++r) {
        factors[mode](table.keys[i].low, r) = table.values(i, r) * summary.scales[mode][r];
      }
    }
  }
  return factors;
}

// A_n = (P_n (* P_k'A_k) + MTTKRP(changes; A)) (* A_k'A_k)^-1, for the rows that are named.
// The others get the column scales that bring them closest to it.
PerMode by_the_rule(const PerMode& previous, const tensor::Entries& changes) {
  PerMode now = previous;
  for (const int mode : {3, 0, 2, 1}) {
    PerMode shared;
    PerMode grams;
    for (int k = 0; k < 4; ++k) {
      shared.push_back(previous[k].transpose() * now[k]);
      grams.push_back(now[k].transpose() * now[k]);
    }
    Small mttkrp = previous[mode] * hadamard(shared, mode);
    for (size_t i = 0; i < changes.size(); ++i) {
      PerMode rows;
      for (int k = 0; k < 4; ++k) rows.push_back(now[k].row(changes.keys[k][i].low));
      mttkrp.row(changes.keys[mode][i].low) += changes.counts[i] * hadamard(rows, mode);
    }
    const Small normal = hadamard(grams, mode);
    const Small solved = mttkrp * normal.inverse();
    Small others = previous[mode];
    for (const Key named : changes.keys[mode]) others.row(named.low).setZero();
    Small system = (others.transpose() * others).cwiseProduct(normal);
    system.diagonal() += 1e-3 * grams[mode].diagonal().cwiseProduct(normal.diagonal());
    const Eigen::VectorXd pull = (others.transpose() * (mttkrp - others * normal)).diagonal();
    now[mode] = others + others * (system.inverse() * pull).asDiagonal();
    for (const Key named : changes.keys[mode]) now[mode].row(named.low) = solved.row(named.low);
  }
  return now;
}

class RoundTest : public testing::TestWithParam<size_t> {};
INSTANTIATE_TEST_SUITE_P(Members, RoundTest, testing::Values(1, 2, 7));

void expect_the_rule(Replay replay, const tensor::Entries& changes) {
  const PerMode wanted = by_the_rule(dense(replay.summary(), replay.rows()), changes);
  replay.round(changes);

  const PerMode found = dense(replay.summary(), replay.rows());
  const PerMode grams = unflattened(replay.summary().grams, 3);
  for (int mode = 0; mode < 4; ++mode) {
    EXPECT_TRUE(found[mode].isApprox(wanted[mode], 1e-3)) << mode;
    EXPECT_TRUE(grams[mode].isApprox(found[mode].transpose() * found[mode], 1e-5)) << mode;
  }
  for (const Replay::Member& member : replay.members()) {
    EXPECT_EQ(wire::encode(member.model.summary), wire::encode(replay.summary()));
  }
}

TEST_P(RoundTest, FollowsTheRuleForANewBin) {
  tensor::Entries changes = block(0, 4, 3);
  changes.append(noise(200, 2, 400, 9));
  expect_the_rule(warmed_up(GetParam()), changes);
}

TEST_P(RoundTest, FollowsTheRuleForAnOpenBinThatHardlyGrows) {
  tensor::Entries changes = block(0, 3, 0.03);
  changes.append(noise(200, 2, 400, 9));
  expect_the_rule(warmed_up(GetParam()), changes);
}

// Four hours, and rows for the other keys below 400 in which a third of the entries are nonzero.
Model random_model(Settings settings) {
  Model model = empty_model(settings);
  std::mt19937_64 random(settings.rank);
  PerMode grams;
  for (int mode = 0; mode < 4; ++mode) {
    std::vector<Key> keys;
    tensor::Matrix rows(mode == kTime ? 4 : 400, settings.rank);
    for (size_t i = 0; i < rows.rows(); ++i) {
      keys.push_back(key(i));
      for (float& entry : rows.row(i)) {
        const float size = (random() % 100 + 30) / (random() % 2 == 0 ? 10.0F : -10.0F);
        entry = mode == kTime || random() % 3 == 0 ? size : 0;
      }
    }
    model.rows = model.rows.with(mode, keys, rows);
    grams.push_back(tensor::gram(rows));
  }
  model.summary.grams = flattened(grams);
  return model;
}

TEST(Round, FollowsTheRuleAtAnyRankOnEachKindOfProcessor) {
  const absl::Cleanup restore = [] { hwy::SetSupportedTargetsForTest(0); };
  SoloTeam team;
  const auto placement = partition::Placement::even(team.members(), 1);
  tensor::Entries changes = noise(300, 4, 400, 9);
  std::ranges::fill(changes.counts, 3e7);  // So large that no entry of a row is negligible.
  for (const int rank : {32, 45, 128}) {
    const Context context{team, placement, {.rank = rank}};
    const Model model = random_model(context.settings);
    const PerMode before = dense(model.summary, model.rows);
    const PerMode wanted = by_the_rule(before, changes);
    for (const int64_t target : hwy::SupportedAndGeneratedTargets()) {
      SCOPED_TRACE(fmt::format("rank {} on {}", rank, hwy::TargetName(target)));
      hwy::SetSupportedTargetsForTest(target);
      const Model next = round(context, model, tensor::Cells::of(changes, tensor::Values::kCount));
      const PerMode found = dense(next.summary, next.rows);
      const PerMode grams = unflattened(next.summary.grams, rank);
      for (int mode = 0; mode < 4; ++mode) {
        EXPECT_LT((found[mode] - wanted[mode]).norm(),
                  0.005 * (wanted[mode] - before[mode]).norm());
        EXPECT_TRUE(grams[mode].isApprox(found[mode].transpose() * found[mode], 1e-5)) << mode;
      }
    }
    hwy::SetSupportedTargetsForTest(0);
  }
}

TEST_P(RoundTest, GivesEveryLabelARowAndLeavesTheOthers) {
  Replay replay = warmed_up(GetParam());
  const factors::Rows before = replay.rows();
  replay.round(block(50, 9));
  for (int mode = 0; mode < 2; ++mode) {
    EXPECT_EQ(replay.rows().find(mode, key(5001)), std::vector<float>(3));
    EXPECT_EQ(replay.rows().find(mode, key(1)), before.find(mode, key(1)));
  }
}

TEST_P(RoundTest, AHostThatJoinsAPatternGetsItsRowAtOnce) {
  Replay replay = warmed_up(GetParam());
  tensor::Entries batch = ordinary_hour(4);
  for (int dst = 0; dst < 3; ++dst) batch.append({key(999), key(dst), key(0), key(4)}, 5 + 5 * dst);
  replay.round(batch);
  // It was there for one hour of five.
  EXPECT_NEAR(predicted(replay, {key(999), key(2), key(0), key(4)}), 15.0 / 5, 0.7);
}

TEST_P(RoundTest, NoChangesChangeNothing) {
  Replay replay = warmed_up(GetParam());
  const Bytes before = wire::encode(std::pair(replay.summary(), replay.rows()));
  replay.round(tensor::Entries(4));
  EXPECT_EQ(wire::encode(std::pair(replay.summary(), replay.rows())), before);
}

TEST(Round, NeedsNeitherOldCellsNorChangesAtTheirOwner) {
  Replay replay = warmed_up(3);
  const std::vector<Replay::Member> before = replay.members();
  replay.round(ordinary_hour(4));

  const std::vector<NodeId> nodes{0, 1, 2};
  const auto placement = partition::Placement::even(nodes, 1);
  std::vector<Model> after(3);
  study::run_team(3, [&](Team& team) {
    const auto changes = team.seat() == 1 ? ordinary_hour(4) : tensor::Entries(4);
    after[team.seat()] = round({team, placement, {.rank = 3}}, before[team.seat()].model,
                               tensor::Cells::of(changes, tensor::Values::kCount));
  });
  const PerMode found =
      dense(after[0].summary, after[0].rows.with(after[1].rows).with(after[2].rows));
  const PerMode wanted = dense(replay.summary(), replay.rows());
  for (int mode = 0; mode < 4; ++mode) EXPECT_TRUE(found[mode].isApprox(wanted[mode], 1e-4));
}

TEST(Round, TrafficFollowsTheBatchAndNotTheTensor) {
  const auto traffic = [](size_t stored) {
    Replay replay(setup(3, 4));
    replay.round(noise(stored, 0, 100'000, 1));
    replay.ingest(block(0, 0, 100));
    const study::Traffic before = replay.costs().rounds.traffic;
    replay.round(noise(500, 1, 100'000, 2));
    const study::Traffic after = replay.costs().rounds.traffic;
    return study::Traffic{after.bytes - before.bytes, after.collectives - before.collectives};
  };
  const study::Traffic small = traffic(2'000);
  EXPECT_LT(traffic(40'000).bytes, 1.5 * small.bytes);
  EXPECT_LE(small.collectives, 19);  // Nine exchanges, and five sums of two steps each.
}

TEST(Round, ThousandsWithoutARefreshStayBounded) {
  study::Setup wide = setup(8);
  wide.values = tensor::Values::kLog1p;
  Replay replay(wide);
  replay.ingest(ordinary_hour(0));
  for (int i = 0; i < 3000; ++i) {
    tensor::Entries batch = noise(3, i / 30, 300, i);
    batch.append(block(i % 3, i / 30));
    replay.round(batch);
  }
  const Verification found = replay.verify({.random_starts = 0, .contests = 0});
  EXPECT_GT(found.fit, 0.9 * found.continued);
  EXPECT_NEAR(fit(replay.summary()), found.fit, 0.05);
}

}  // namespace
}  // namespace tidecp::cp
