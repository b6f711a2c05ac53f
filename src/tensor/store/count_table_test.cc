#include "tensor/store/count_table.h"

#include <gtest/gtest.h>

#include <random>

#include "tensor/store/cell_store.h"

namespace tidecp::tensor {
namespace {

std::vector<Labels> labels_of(std::initializer_list<size_t> sizes) {
  std::vector<Labels> labels;
  for (const size_t size : sizes) labels.emplace_back(std::vector<Key>(size));
  return labels;
}

TEST(CountTable, KeepsEveryKindOfCountUntilItIsFull) {
  const std::vector labels = labels_of({70'000, 300'000, 5, 1});
  CountTable::Ticket ticket = 0;
  const auto counts = CountTable::make(20'000, labels, {}, ticket);
  std::mt19937_64 random(1);
  std::map<Tuple, double> expected;
  while (counts->can_take(100, labels)) {
    std::set<Tuple> cells;
    while (cells.size() < 100) {
      const uint64_t cell = mix(random() % 30'000);
      cells.insert({Index(cell % 7 * 9'999), Index(cell % 300'000), Index(cell >> 62)});
    }
    Table table(4);
    table.resize(cells.size());
    for (size_t row = 0; const Tuple& cell : cells) {
      for (int mode = 0; mode < 4; ++mode) table.index[mode][row] = cell[mode];
      table.before[row] = -7;
      table.after[row++] = random() % 200 != 0
                               ? random() % 5
                               : std::array{0.5, -1.0, 1e18, 0x1p30 - 1}[random() % 4];
    }
    Buffer<uint8_t> found;
    counts->find(table, found);
    counts->set(table);
    for (size_t row = 0; row < table.size(); ++row) {
      const auto [known, is_new] = expected.try_emplace(table.cell(row), -7);
      ASSERT_EQ(found[row], !is_new);
      ASSERT_EQ(table.before[row], std::exchange(known->second, table.after[row]));
    }
  }
  EXPECT_GT(expected.size(), 19'000);
}

TEST(CountTable, IsNotMadeForCellsOrCountsThatFitNoSlot) {
  CountTable::Ticket ticket = 0;
  EXPECT_FALSE(
      CountTable::make(1000, labels_of({1 << 17, 1 << 17, 1 << 17, 1 << 17, 1}), {}, ticket));
  EXPECT_FALSE(CountTable::make(1000, labels_of({9, 9, 1}), std::array{0.5}, ticket));
}

TEST(CountTable, GoesWhenItsBinIsQuietAlthoughTheNextHasNone) {
  CellStore store(3, Values::kCount);
  store.set_cache_bytes(1e9);
  size_t rewritten = 0;
  for (uint64_t round = 0, next = 0; round < 200; ++round) {
    Entries entries(3);
    entries.append({{0, ++next}, {0, 1}, {0, 0}}, 1);
    const bool is_first_bin = round < 20;
    for (int i = 0; i < (is_first_bin ? 2000 : 20); ++i) {
      entries.append({{0, ++next}, {0, 1}, {0, !is_first_bin}}, is_first_bin ? 1 : 0.5);
    }
    store.apply(entries);
    rewritten += store.compact(1 << 20);
    if (round == 19) EXPECT_GT(store.cached_bytes(), 0);
  }
  EXPECT_EQ(store.cached_bytes(), 0);
  EXPECT_LT(rewritten, 3 * store.nonzeros());
}

TEST(CountCache, TheTilesOfALargeStoreMakeTheirTablesInTurn) {
  CellStore store(3, Values::kCount);
  std::array<Range, 16> ranges;
  for (Position tile = 0; tile < 16; ++tile) ranges[tile] = {tile << 60, ((tile + 1) << 60) - 1};
  store.recut(ranges);
  const auto add = [&](uint64_t first, uint64_t end) {
    Entries entries(3);
    for (uint64_t i = first; i < end; ++i) entries.append({{0, i % 5000}, {0, i / 5000}, {}}, 1);
    store.apply(entries);
  };
  constexpr uint64_t kCells = 7'000'000;
  for (uint64_t first = 0; first < kCells; first += kCells / 10) add(first, first + kCells / 10);

  store.set_cache_bytes(1e9);
  std::vector<size_t> cached;
  for (uint64_t round = 0; round < 4; ++round) {
    add(kCells - 10'000, kCells + 5000 * round);
    cached.push_back(store.cached_bytes());
  }
  EXPECT_LT(cached.front(), cached.back() / 2);
  EXPECT_GT(cached.back(), 2 * kCells * CountTable::kBytesPerCell);
  EXPECT_EQ(store.nonzeros(), kCells + 15'000);
}

// Takes a store with a cache and one without through the same steps.
class CachedStore : public testing::TestWithParam<size_t> {
 protected:
  struct Pair {
    CellStore cached{4, Values::kLog1p};
    CellStore plain{4, Values::kLog1p};
  };

  Entries draw(size_t size, uint64_t bin) {
    Entries entries(4);
    while (entries.size() < size) {
      const uint64_t time = bin - (random_() % 50 == 0);
      const double count = random_() % 9000 == 0 ? 1e12 : random_() % 4;
      entries.append({{0, random_() % 40}, {0, random_() % hosts_}, {0, random_() % 3}, {0, time}},
                     count);
    }
    return entries;
  }

  void apply(Pair& pair, const Entries& entries) {
    const Cells expected = pair.plain.apply(entries, ++stamp_);
    const Cells changes = pair.cached.apply(entries, stamp_);
    EXPECT_EQ(changes.pieces(), expected.pieces());
    for (CellStore* store : {&pair.cached, &pair.plain}) store->compact(10 * entries.size());
    EXPECT_EQ(pair.cached.nonzeros(), pair.plain.nonzeros());
    EXPECT_NEAR(pair.cached.energy(), pair.plain.energy(), 1e-4);
  }

  std::mt19937_64 random_{GetParam()};
  uint64_t hosts_ = 500;
  Stamp stamp_ = 0;
};

TEST_P(CachedStore, HasTheSameCellsThroughRollbacksCutsAndExpiry) {
  Pair live;
  live.cached.set_cache_bytes(GetParam());
  Pair snapshot = live;
  size_t most_cached = 0;
  for (uint64_t step = 0; step < 400 && !HasFailure(); ++step) {
    const uint64_t bin = 5 + step / 100;
    hosts_ += 10;
    apply(live, draw(random_() % 10 == 0 ? 1 : 1500, bin - (random_() % 40 == 0)));
    most_cached = std::max(most_cached, live.cached.cached_bytes());
    const uint64_t event = random_() % 100;
    const Position cut = random_();
    if (event < 10) snapshot = live;
    if (event == 10) live = snapshot;
    if (event == 11) apply(snapshot, draw(1500, bin));
    for (CellStore* store : {&live.cached, &live.plain}) {
      if (event == 12) store->recut(std::array{Range{0, cut}, Range{cut + 1}});
      if (event == 13) store->recut(std::array{Range()});
      if (event == 14) store->drop_before({0, bin});
      if (event == 15) store->shed_all_dead_labels();
      if (event == 16) store->adopt(std::array{CellStore::Part{{}, snapshot.cached.encode(0)}});
    }
  }
  const std::vector<Key> start(4);
  EXPECT_EQ(live.cached.find({}, 1 << 20, start), live.plain.find({}, 1 << 20, start));
  EXPECT_GT(most_cached, 0);
  EXPECT_LT(most_cached, 2.25 * GetParam());
}

INSTANTIATE_TEST_SUITE_P(Bytes, CachedStore, testing::Values(250'000, 400'000, 1 << 30, 1 << 29));

}  // namespace
}  // namespace tidecp::tensor
