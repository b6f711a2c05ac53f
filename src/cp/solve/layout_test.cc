#include "cp/solve/layout.h"

#include "cp/fixtures_test.h"
#include "cp/solve/als.h"
#include "tools/study/thread_team.h"

namespace tidecp::cp {
namespace {

using tensor::Matrix;

void expect_near(const Matrix& a, const Matrix& b) {
  ASSERT_EQ(a.rows(), b.rows());
  for (size_t i = 0; i < a.rows(); ++i) {
    for (size_t r = 0; r < a.cols(); ++r) ASSERT_NEAR(a(i, r), b(i, r), 1e-5 * b(i, r));
  }
}

std::vector<float> predictions(const tensor::Cells& cells, tensor::Factors factors) {
  std::vector<float> all;
  tensor::predict(cells, factors, [&](const tensor::Block& /*block*/, auto some, int /*slot*/) {
    all.insert(all.end(), some.begin(), some.end());
  });
  return all;
}

void compare_slabs_with_whole(Team& team) {
  const auto placement = partition::Placement::even(team.members(), 2);
  const Context context{team, placement, {}};
  const auto cells = tensor::Cells::of(noise(6000, 0, 4000, team.seat()), {});
  const Als als(context, cells);
  const Layout& whole = als.layout();
  const Layout slabs(context, cells, 20'000);
  Shards rows = als.random(5, 1).rows;
  for (size_t i = 0; i < rows.own[1].rows(); i += 3) std::ranges::fill(rows.own[1].row(i), 0);
  Shards in_slabs{rows.own};
  whole.share(rows);
  slabs.share(in_slabs);

  const tensor::Cells sample = cells.sample(0.01, 1);
  const std::vector<float> predicted = predictions(sample, slabs.for_cells(in_slabs, sample));
  EXPECT_EQ(predicted, predictions(sample, whole.for_cells(rows)));

  for (int mode = 0; mode < whole.modes(); ++mode) {
    Matrix expected;
    Matrix found;
    whole.mttkrp(rows, mode, expected);
    slabs.mttkrp(in_slabs, mode, found);
    expect_near(found, expected);
    EXPECT_LT(in_slabs.copies.dense()[1].rows(), cells.labels(1).size() / 8);
    whole.share(rows, mode);
    slabs.share(in_slabs, mode);
  }
}

TEST(Layout, SlabsGiveTheSameSumsInOneHopAndInTwo) {
  for (const size_t members : {3, 17}) study::run_team(members, compare_slabs_with_whole);
}

void compare_core_with_whole(Team& team) {
  const auto placement = partition::Placement::even(team.members(), 2);
  const Context context{team, placement, {}};
  const auto cells = tensor::Cells::of(noise(6000, 0, 4000, team.seat()), {});
  const Als als(context, cells);
  const Layout slabs({team, placement, {.search_bytes = 0}}, cells, 5000);
  Shards rows = als.random(5, 1).rows;
  Shards core{rows.own};
  for (const int mode : {0, 1}) {
    for (size_t i = 0; i < rows.own[mode].rows(); i += 3)
      std::ranges::fill(rows.own[mode].row(i), 0);
    core.core.set(mode, tensor::LabelSet::nonzero(rows.own[mode]));
    core.own[mode] = packed(slabs, rows, mode).unpacked(core.core[mode].get());
  }
  const Floor low{std::vector<Eigen::VectorXd>(4, Eigen::VectorXd::Ones(5)), 1e-20, 1e-12};
  for (int mode = 0; mode < slabs.modes(); ++mode) {
    als.layout().share(rows);
    slabs.share(core);
    Matrix expected;
    Matrix found;
    als.layout().mttkrp(rows, mode, expected);
    slabs.mttkrp(core, mode, found);
    PackedRows all(expected.rows(), expected.cols());
    all.add(expected, nullptr);
    expect_near(found, all.unpacked(core.core[mode].get()));
    if (!core.core[mode]) continue;

    const auto sums_with = [&](const Floor& floor, std::optional<tensor::LabelSet> wanted) {
      PackedRows every(expected.rows(), expected.cols());
      slabs.mttkrp(core, mode, floor, std::move(wanted),
                   [&](Matrix& sums, const tensor::Subset* slab) {
                     EXPECT_LT(sums.rows(), 150);
                     every.add(sums, slab);
                   });
      return every.unpacked(nullptr);
    };
    expect_near(sums_with({}, {}), expected);
    if (mode == 1) expect_near(sums_with(low, {}), expected);
    const auto is_wanted = [](size_t i) { return i % 5 < 2; };
    for (size_t i = 0; i < expected.rows(); ++i) {
      if (!is_wanted(i)) std::ranges::fill(expected.row(i), 0);
    }
    expect_near(sums_with({}, tensor::LabelSet::where(expected.rows(), is_wanted)), expected);
  }
}

TEST(Layout, ACoreGivesItsOwnSumsAndThoseOfEveryLabel) {
  for (const size_t members : {1, 3, 17}) study::run_team(members, compare_core_with_whole);
}

void compare_one_exchange_with_many(Team& team) {
  const auto placement = partition::Placement::even(team.members(), 2);
  const Context context{team, placement, {}};
  const auto cells =
      tensor::Cells::of(noise(team.seat() % 3 == 1 ? 0 : 500, 0, 400, team.seat()), {});
  const std::array<double, 2> mine{1, std::exp2(team.seat())};
  const Bytes of_all =
      wire::encode(std::vector<double>{1.0 * team.size(), std::exp2(team.size()) - 1});
  Rider with_keys{wire::encode(std::span(mine)), Team::add};
  const Layout layout(context, cells, Layout::kSlabBytes, &with_keys);
  EXPECT_EQ(with_keys.value, of_all);

  Shards rows{Als(context, cells).random(5, 1).rows.own};
  const std::vector modes{0, 1, 1, 3, 2};
  std::vector<Layout::Addend> addends;
  std::vector<Matrix> expected;
  for (const int mode : modes) {
    layout.share(rows);
    addends.push_back(layout.addend(mode, layout.own_mttkrp(rows, layout.cells(), mode)));
    layout.mttkrp(rows, mode, expected.emplace_back());
  }
  Rider with_sums{wire::encode(std::span(mine)), Team::add};
  const std::vector<Sums> found = layout.sum(std::move(addends), &with_sums);
  for (size_t i = 0; i < modes.size(); ++i) {
    PackedRows packed(layout.keys(modes[i]).size(), found[i].rows.cols());
    packed.add(found[i].rows, found[i].subset());
    expect_near(packed.unpacked(nullptr), expected[i]);
  }
  EXPECT_EQ(with_sums.value, of_all);
}

TEST(Layout, OneExchangeCarriesAllModesAndCountsEachRiderOnce) {
  for (const size_t members : {1, 3, 16, 17, 23, 27})
    study::run_team(members, compare_one_exchange_with_many);
}

// A round unpacks them all to weigh its batch.
TEST(Layout, RowsThatAreAllUnpackedCountOnceAndNotOnceForEachSlab) {
  study::run_team(3, [](Team& team) {
    const auto placement = partition::Placement::even(team.members(), 2);
    const Context context{team, placement, {}};
    const auto cells = tensor::Cells::of(noise(6000, 0, 4000, team.seat()), {});
    const Layout slabs(context, cells, 20'000);
    Shards rows{Als(context, cells).random(5, 1).rows.own};
    slabs.share(rows);
    Matrix expected;
    Matrix found;
    slabs.mttkrp(rows, 0, expected);
    slabs.for_cells(rows);
    slabs.mttkrp(rows, 0, found);
    expect_near(found, expected);
  });
}

}  // namespace
}  // namespace tidecp::cp
