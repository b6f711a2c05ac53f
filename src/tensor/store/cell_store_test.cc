#include "tensor/store/cell_store.h"

#include <gtest/gtest.h>

#include <numeric>
#include <set>
#include <thread>

#include "tensor/store/store_policy.h"
#include "tensor/test_data.h"

namespace tidecp::tensor {
namespace {

Position position_of(const std::vector<Key>& cell, const CellStore& store) {
  return cell_position(static_cast<int>(cell.size()), store.atom(),
                       [&](int mode) { return cell[mode]; });
}

std::vector<Range> ranges_cut_at(const std::set<Position>& cuts) {
  std::vector<Range> ranges(1);
  for (const Position cut : cuts) {
    ranges.back().last = cut - 1;
    ranges.push_back({cut});
  }
  return ranges;
}

std::vector<Range> even_ranges(size_t tiles) {
  std::set<Position> cuts;
  for (size_t i = 1; i < tiles; ++i) cuts.insert(~Position{0} / tiles * i);
  return ranges_cut_at(cuts);
}

void expect_same(const CellStore& store, const Counts& counts) {
  ASSERT_EQ(counts_of(store.cells().entries()), counts);
  EXPECT_EQ(store.nonzeros(), counts.size());
  EXPECT_EQ(store.digest(), entries_of(counts, store.modes()).digest());
  EXPECT_EQ(store.digest(), store.cells().digest());
  double energy = 0;
  std::map<Key, int64_t> by_time;
  std::vector<int64_t> by_tile(store.tiles().size());
  for (const auto& [cell, count] : counts) {
    energy += std::pow(value_of(store.values(), count), 2);
    ++by_time[cell.back()];
    ++by_tile[tile_at(store.tiles(), position_of(cell, store))];
  }
  EXPECT_NEAR(store.energy(), energy, 1e-9 * energy + 1e-3);
  EXPECT_EQ(store.nonzeros_by_time(), by_time);
  for (size_t i = 0; i < by_tile.size(); ++i) EXPECT_EQ(store.tiles()[i].nonzeros(), by_tile[i]);
}

// A store and its model, under random operations.
struct Trial {
  std::mt19937_64& random() const { return *dice; }

  void apply() {
    std::vector<Entries> batches(random()() % 3);
    const auto cells_before = std::ssize(counts);
    Counts added;
    Counts named;
    for (Entries& batch : batches) {
      batch = random_entries(random(), store.modes(), 1 << random()() % 12, 1 << random()() % 12);
      if (random()() % 4 == 0) {
        for (double& count : batch.counts) count = (static_cast<int>(random()() % 9) - 4) / 2.0;
      }
      add_counts(counts, batch);
      add_counts(added, batch);
      Entries ones = batch;
      std::ranges::fill(ones.counts, 1);
      add_counts(named, ones);
    }
    // A cell that stays at zero has a piece too.
    std::erase_if(named, [&](const auto& it) {
      return !added.contains(it.first) && counts.contains(it.first);
    });
    const Cells changes = store.apply(batches);
    EXPECT_EQ(counts_of(changes.entries()), added);
    EXPECT_EQ(changes.pieces(), named.size());
    EXPECT_EQ(changes.nonzeros(), std::ssize(counts) - cells_before);
    store.compact(random()() % 5000);
  }

  std::vector<Range> random_ranges() const {
    std::set<Position> cuts{random()() | 1};
    for (size_t tile = 0; tile < store.tiles().size(); ++tile) {
      if (tile > 0 && random()() % 2 == 0) cuts.insert(store.tiles()[tile].range.first);
      if (random()() % 4 != 0) continue;
      for (const Position cut : store.cuts(tile, 3, static_cast<Load>(random()() % 2)))
        cuts.insert(cut);
    }
    return ranges_cut_at(cuts);
  }

  void lose_a_tile() {
    std::vector<Range> ranges = random_ranges();
    const auto lost = ranges.begin() + random()() % ranges.size();
    std::erase_if(counts,
                  [&](const auto& cell) { return lost->contains(position_of(cell.first, store)); });
    ranges.erase(lost);
    store.recut(ranges);
    store.recut(even_ranges(3));
  }

  void move_to_a_new_store() {
    CellStore fresh(store.modes(), store.values(), store.atom());
    fresh.recut(random_ranges());
    const Position middle = random()();
    for (size_t tile = 0; tile < store.tiles().size(); ++tile) {
      const Bytes bytes = store.encode(tile);
      fresh.adopt(std::array<CellStore::Part, 2>{{{{0, middle}, bytes}, {{middle + 1}, bytes}}});
    }
    store = fresh;
  }

  // The other store is a copy, or has dictionaries of its own.
  void graft_a_tile() {
    const Range range = store.tiles()[random()() % store.tiles().size()].range;
    Trial other = *this;
    if (random()() % 2 == 0) other.move_to_a_new_store();
    std::set<Position> cuts{range.first + (range.last - range.first) / 2, range.first,
                            range.last + 1};
    cuts.erase(0);
    other.store.recut(ranges_cut_at(cuts));
    other.apply();
    store.graft(other.store, {&range, 1});
    const auto is_within = [&](const auto& cell) {
      return range.contains(position_of(cell.first, store));
    };
    std::erase_if(counts, is_within);
    std::ranges::copy_if(other.counts, std::inserter(counts, counts.end()), is_within);
  }

  void expire() {
    const Key first_kept{0, random()() % 5};
    store.drop_before(first_kept);
    std::erase_if(counts, [&](const auto& cell) { return cell.first.back() < first_kept; });
  }

  void find() const {
    std::vector<std::vector<Key>> wanted = random_entries(random(), store.modes(), 6, 30).keys;
    for (auto& keys : wanted) keys.resize(random()() % 2 * keys.size());
    std::vector<CellStore::Found> expected;
    for (const auto& [cell, count] : counts) {
      bool allowed = true;
      for (size_t mode = 0; mode < cell.size(); ++mode) {
        allowed &= wanted[mode].empty() || std::ranges::count(wanted[mode], cell[mode]) > 0;
      }
      if (allowed) expected.push_back({cell, count});
    }
    std::ranges::sort(expected, {}, [](const auto& found) {
      return std::pair(-std::abs(found.count), found.keys);
    });
    expected.resize(std::min<size_t>(expected.size(), 20));
    EXPECT_EQ(store.find(wanted, 20), expected);
  }

  std::mt19937_64* dice;
  CellStore store;
  Counts counts;
};

TEST(CellStore, MatchesAMapUnderRandomOperations) {
  for (int seed = 0; seed < 12; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    const Atom atom = seed < 9 ? Atom::kFibre : Atom::kSegment;
    Trial trial{&random, CellStore(kMinModes + seed % 3, static_cast<Values>(seed / 3 % 3), atom)};
    Trial snapshot = trial;
    for (int step = 0; step < 150; ++step) {
      trial.apply();
      switch (random() % 20) {
        case 0:
          trial.store.recut(trial.random_ranges());
          break;
        case 1:
          trial.lose_a_tile();
          break;
        case 2:
          trial.move_to_a_new_store();
          break;
        case 3:
          trial.expire();
          break;
        case 4:
          trial.find();
          break;
        case 5:
          snapshot = trial;
          break;
        case 6:
          std::swap(trial, snapshot);
          break;
        case 7:
          trial.graft_a_tile();
          break;
        default:
          continue;
      }
      ASSERT_NO_FATAL_FAILURE(expect_same(trial.store, trial.counts));
    }
  }
}

TEST(CellStore, KeepsHugeCountsExactAndFinite) {
  CellStore store(3, Values::kCount);
  Entries entries;
  entries.append({{0, 1}, {0, 1}, {0, 1}}, 0x1p51 + 1);
  entries.append({{0, 2}, {0, 1}, {0, 1}}, 1.5e308);
  store.apply(entries);
  store.apply(entries);
  const auto found = store.find({}, 2);
  EXPECT_EQ(found.at(0).count, std::numeric_limits<double>::max());
  EXPECT_EQ(found.at(1).count, 0x1p52 + 2);
  EXPECT_TRUE(std::isfinite(store.energy()));
}

TEST(CellStore, RefusesWhatItDoesNotOwnWithNoEffect) {
  std::mt19937_64 random(1);
  const Entries entries = random_entries(random, 4, 200, 100);
  CellStore whole(4, Values::kLog1p);
  whole.apply(entries);
  const Bytes tile = whole.encode(0);

  CellStore half(4, Values::kLog1p);
  half.recut(std::array{even_ranges(2)[0]});
  EXPECT_THROW(half.apply(entries), Error);
  EXPECT_THROW(half.apply(random_entries(random, 3, 1, 1)), Error);
  EXPECT_THROW(half.adopt(std::array{CellStore::Part{{}, tile}}), Error);
  EXPECT_EQ(half.nonzeros(), 0);
  EXPECT_GT(
      refusals_of_damage(tile,
                         [](BytesView in) {
                           CellStore(4, Values::kLog1p).adopt(std::array{CellStore::Part{{}, in}});
                         }),
      1000);
}

TEST(CellStore, CutsEvenlyEvenInsideAHeavySlice) {
  Entries entries;
  for (uint64_t i = 0; i < 40'000; ++i)
    entries.append({{0, i % 2 * (i % 2000)}, {0, i}, {0, 80}, {0, 1}}, 1);
  CellStore store(4, Values::kLog1p);
  store.apply(entries);
  const std::vector<Position> cuts = store.cuts(0, 8, Load::kStored);
  ASSERT_EQ(cuts.size(), 7);
  for (const Position cut : cuts) {
    EXPECT_TRUE((cut & ~kSliceMask) == 0 || (cut & kSliceMask) == row_position(0, {0, 0}));
  }
  store.recut(ranges_cut_at({cuts.begin(), cuts.end()}));
  for (const Tile& tile : store.tiles()) {
    EXPECT_NEAR(tile.nonzeros(), 5000, 1000);
    EXPECT_NEAR(tile.arriving, 5000, 2500);
  }
}

TEST(CellStore, OneSliceIsCutIntoManyTilesWithoutLosingACell) {
  Entries entries(4);
  for (uint64_t i = 0; i < 6000; ++i) {
    entries.append({{0, i % 3 == 0 ? i : 7}, {0, i}, {0, 443}, {0, 3600}}, 1);
  }
  EXPECT_EQ(read_sources(wire::encode(entries)), entries.keys[0]);
  CellStore store(4, Values::kLog1p);
  store.apply(entries);
  std::vector<Position> cuts;
  for (Position i = 1; i < 64; ++i) cuts.push_back(slice_of({0, 7}).first + (i << 26));
  store.recut(ranges_cut_at({cuts.begin(), cuts.end()}));
  ASSERT_EQ(store.tiles().size(), 64);
  for (const Tile& tile : store.tiles()) {
    const Entries inside =
        entries.scatter(1, Atom::kFibre, [&](Position at) { return !tile.range.contains(at); })[0];
    EXPECT_EQ(tile.nonzeros(), inside.size());
    EXPECT_EQ(tile.digest(), inside.digest());
  }
}

TEST(CellStore, ArrivingLoadFollowsWhereEntriesFell) {
  std::mt19937_64 random(1);
  const std::vector<Range> halves = even_ranges(2);
  const auto batch = [&](size_t half) {
    return random_entries(random, 4, 2000, 1'000'000).scatter(2, Atom::kFibre, [](Position at) {
      return at >> 63;
    })[half];
  };
  CellStore store(4, Values::kLog1p);
  for (int round = 0; round < 200; ++round) {
    store.apply(batch(round / 100));
    store.compact(20'000);
  }
  const double arriving = store.tiles()[0].arriving;
  EXPECT_TRUE(halves[1].contains(store.cuts(0, 2, Load::kArriving).at(0)));

  CellStore other(4, Values::kLog1p);
  other.recut(halves);
  other.adopt(std::array{CellStore::Part{{}, store.encode(0)}});
  store.recut(halves);
  for (const CellStore* split : {&store, &other}) {
    EXPECT_NEAR(split->tiles()[0].arriving, 0, 0.05 * arriving);
    EXPECT_NEAR(split->tiles()[1].arriving, arriving, 0.05 * arriving);
  }
}

TEST(CellStore, StaysSmallAndFreesWhatExpires) {
  std::mt19937_64 random(1);
  CellStore store(4, Values::kLog1p);
  store.recut(even_ranges(4));
  Cells last;
  for (uint64_t hour = 0; hour < 200; ++hour) {
    Entries entries;
    for (int i = 0; i < 2000; ++i) {
      entries.append({{0, hour * 20 + random() % 100},
                      {0, hour * 20 + random() % 500},
                      {0, random() % 1024},
                      {0, hour}},
                     1 + random() % 20);
    }
    last = store.apply(entries);
    store.compact(20'000);
  }
  EXPECT_LT(store.bytes(), 9 * store.nonzeros());
  EXPECT_LT(store.encode(0).size(), 6 * store.tiles()[0].nonzeros());
  for (const Tile& tile : store.tiles()) {
    EXPECT_LE(tile.slabs.size(), tile.nonzeros() / kStorePolicy.least_slab_cells + 2);
    EXPECT_LT(tile.unsealed_runs().size(), tile.slabs.size() + 14);
  }

  const size_t full = store.bytes();
  store.drop_before({0, 190});
  EXPECT_LT(store.bytes(), full / 10);
  EXPECT_EQ(store.cells().labels(3).size(), 10);
  last.append(store.apply(last.entries()));
  EXPECT_EQ(last.merged().pieces() * 2, last.pieces());
}

// A run takes many times its size while it is made.
TEST(CellStore, AppliesALargeRoundInSmallPartsThatShareNoCell) {
  std::mt19937_64 random(1);
  Entries entries(3);
  std::set<uint64_t> cells;
  for (int i = 0; i < 1'000'000; ++i) {
    const uint64_t cell = *cells.insert(random() % (1 << 20)).first;
    entries.append({{0, cell >> 8}, {0, cell & 255}, {0, 0}}, 1);
  }
  for (const double cache_bytes : {0.0, 1e9}) {
    CellStore store(3, Values::kCount);
    store.recut(even_ranges(3));
    store.set_cache_bytes(cache_bytes);
    const Cells changes = store.apply(entries);
    for (const RunPointer& run : changes.runs()) EXPECT_LT(run->size(), 100'000);
    EXPECT_EQ(changes.pieces(), cells.size());
    EXPECT_EQ(store.nonzeros(), cells.size());
    EXPECT_EQ(store.cells().digest(), entries.digest());
  }
}

TEST(CellStore, MergesALargeBinInSegmentsWhileCellsChange) {
  constexpr size_t kBudget = 100'000;
  std::mt19937_64 random(1);
  CellStore store(3, Values::kCount);
  std::vector<double> counts(1 << 22);
  uint64_t digest = 0;
  const auto add = [&](size_t size) {
    Entries entries;
    for (size_t i = 0; i < size; ++i) {
      const uint64_t cell = random() % counts.size();
      entries.append({{0, cell >> 12}, {0, cell & 4095}, {0, 0}}, 1);
      ++counts[cell];
    }
    digest += entries.digest();
    store.apply(entries);
  };
  for (int i = 0; i < 4; ++i) add(500'000);

  for (int round = 0; round < 60; ++round) {
    store.compact(kBudget);
    add(round < 10 ? 20'000 : 10);
  }
  EXPECT_GT(store.tiles()[0].slabs.at(0)->base().size(), 1);
  EXPECT_LT(store.cells().pieces(), 1.1 * store.nonzeros());
  EXPECT_EQ(store.nonzeros(), std::ssize(counts) - std::ranges::count(counts, 0));
  EXPECT_EQ(store.energy(), std::inner_product(counts.begin(), counts.end(), counts.begin(), 0.0));
  EXPECT_EQ(store.cells().digest(), digest);
}

TEST(CellStore, SpreadsTheMergesOfManyTilesOverCalls) {
  constexpr size_t kBudget = 100'000;
  std::mt19937_64 random(1);
  CellStore store(4, Values::kLog1p);
  store.recut(even_ranges(16));
  for (int i = 0; i < 4; ++i) store.apply(random_entries(random, 4, 200'000, 100'000));

  size_t largest = 0;
  for (const Tile& tile : store.tiles()) largest = std::max(largest, tile.sum(&Slab::pieces));
  int calls = 0;
  while (const size_t rewritten = store.compact(kBudget)) {
    EXPECT_LT(rewritten, kBudget + largest);
    ASSERT_LT(++calls, 100);
  }
  EXPECT_GE(calls, 3);
}

TEST(CellStore, ASnapshotCanBeReadWhileTheStoreGrows) {
  std::mt19937_64 random(1);
  CellStore store(4, Values::kLog1p);
  store.apply(random_entries(random, 4, 1000, 100));
  const std::vector<std::vector<Key>> wanted{{{0, 1}, {0, 2}}};
  const std::jthread reader(
      [&wanted, snapshot = store, found = store.find(wanted, 5)](std::stop_token stop) {
        do {
          EXPECT_EQ(snapshot.cells().digest(), snapshot.digest());
          EXPECT_EQ(snapshot.find(wanted, 5), found);
        } while (!stop.stop_requested());
      });
  for (int batch = 0; batch < 50; ++batch) {
    store.apply(random_entries(random, 4, 3000, 10'000'000));
    store.compact(30'000);
  }
}

TEST(CellStore, ShedsEvenAFewDeadLabelsOnRequest) {
  Entries entries(3);
  for (uint64_t i = 0; i < 1000; ++i) entries.append({{0, i}, {0, i}, {0, 0}}, 1);
  CellStore store(3, Values::kCount);
  const std::vector<Range> ranges = even_ranges(4);
  store.recut(ranges);
  store.apply(entries);
  store.recut(std::span(ranges).first(3));
  const Counts kept = counts_of(store.cells().entries());
  ASSERT_EQ(store.label_count(), 2001);
  ASSERT_LT(kept.size(), 1000);

  store.shed_all_dead_labels();
  EXPECT_EQ(store.label_count(), 2 * kept.size() + 1);
  expect_same(store, kept);
}

// As in a rebalance: both add labels to the same dictionaries at once.
TEST(CellStore, ASnapshotCanAdoptTilesWhileTheStoreGrows) {
  std::mt19937_64 random(2);
  const std::vector<Range> halves = even_ranges(2);
  const auto draw = [&](size_t half) {
    return random_entries(random, 4, 3000, 100'000).scatter(2, Atom::kFibre, [&](Position at) {
      return halves[1].contains(at);
    })[half];
  };
  Counts counts;
  std::vector<Entries> batches;
  std::vector<Bytes> tiles;
  for (int i = 0; i < 20; ++i) {
    add_counts(counts, batches.emplace_back(draw(0)));
    CellStore sender(4, Values::kLog1p);
    const Entries sent = draw(1);
    for (const auto& [cell, count] : counts_of(sent)) counts[cell] = count;
    sender.apply(sent);
    tiles.push_back(sender.encode(0));
  }

  CellStore store(4, Values::kLog1p);
  store.recut(halves);
  CellStore snapshot = store;
  std::jthread mover([&] {
    for (const Bytes& tile : tiles) snapshot.adopt(std::array{CellStore::Part{halves[1], tile}});
  });
  for (const Entries& batch : batches) store.apply(batch);
  mover.join();
  store.graft(snapshot, {&halves[1], 1});
  expect_same(store, counts);
}

}  // namespace
}  // namespace tidecp::tensor
