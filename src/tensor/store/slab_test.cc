// How a store keeps time bins apart: sealing, overlays, expiry, and bins too small for a slab.

#include <gtest/gtest.h>

#include "tensor/store/cell_store.h"
#include "tensor/test_data.h"

namespace tidecp::tensor {
namespace {

constexpr std::array<Range, 2> kHalves{{{0, ~Position{0} / 2}, {~Position{0} / 2 + 1}}};

Times bin(uint64_t time) { return {{0, time}, {0, time}}; }

// A store that gets one bin after another, with some late rows.
struct Stream {
  template <class TimeOf>
  void round(size_t size, TimeOf time_of) {
    Entries entries = random_entries(random, 4, size, 3000);
    for (Key& time : entries.keys[3]) time = {0, time_of()};
    add_counts(counts, entries);
    store.apply(entries, ++stamp);
    store.compact(10 * size);
  }

  void fill(uint64_t time) {
    for (int i = 0; i < 20; ++i) {
      round(1500, [&] { return random() % 100 == 0 ? random() % (time + 1) : time; });
    }
  }

  std::mt19937_64 random{1};
  CellStore store{4, Values::kLog1p};
  Counts counts;
  Stamp stamp = 0;
};

void expect_same(const CellStore& store, const Counts& counts) {
  EXPECT_TRUE(counts_of(store.cells().entries()) == counts);
  EXPECT_EQ(store.nonzeros(), counts.size());
  EXPECT_EQ(store.digest(), entries_of(counts, 4).digest());
}

Runs base_of(const CellStore& store, uint64_t time) {
  const auto base = store.tiles()[0].slabs_meeting(bin(time)).front()->base();
  return {base.begin(), base.end()};
}

TEST(Slab, ASealedBinIsNotRewrittenByLateRowsOrExpiry) {
  Stream stream;
  for (uint64_t time = 0; time < 3; ++time) stream.fill(time);
  const Runs sealed = base_of(stream.store, 1);
  ASSERT_EQ(sealed.size(), 1);
  EXPECT_EQ(sealed[0]->kind().role, Run::Role::kSealed);
  for (uint64_t time = 3; time < 5; ++time) stream.fill(time);
  stream.store.drop_before({0, 1});
  std::erase_if(stream.counts, [](const auto& cell) { return cell.first[3].low < 1; });
  EXPECT_EQ(base_of(stream.store, 1), sealed);
  EXPECT_EQ(stream.store.cells(bin(1)).runs()[0], sealed[0]);
  expect_same(stream.store, stream.counts);
}

TEST(Slab, ABinThatWasSavedBeforeItsSealingNeedsNoSecondSave) {
  Stream stream;
  for (int i = 0; i < 4; ++i) stream.fill(0);
  const Stamp saved_at = stream.stamp;
  ASSERT_EQ(base_of(stream.store, 0).at(0)->kind().role, Run::Role::kOpen);
  stream.fill(1);
  ASSERT_EQ(base_of(stream.store, 0).at(0)->kind().role, Run::Role::kSealed);
  const size_t changed = stream.store.changed(0, bin(0), saved_at);
  EXPECT_GT(changed, 0);
  EXPECT_LT(changed, 1000);
  expect_same(stream.store, stream.counts);
}

// Otherwise the swap of the bin's file would look up each of its cells.
TEST(Slab, NorDoesACountedOneWhoseFreshRunsAreMergedDuringItsSave) {
  for (const bool is_reopened : {false, true}) {
    Stream stream;
    stream.store.set_cache_bytes(1e9);
    for (int i = 0; i < 8; ++i) stream.round(20'000, [] { return 0; });
    const auto is_fresh = [&] {
      const Runs& runs = stream.store.tiles()[0].slabs[0]->runs();
      return runs[runs.size() / 2]->kind().role == Run::Role::kFresh;
    };
    const auto go_on = [&](size_t rounds) {
      for (size_t i = 0; i < rounds; ++i)
        stream.round(500, [n = 0]() mutable { return ++n > 2 ? 1U : 0U; });
    };
    go_on(kStorePolicy.fresh_rounds - 3);
    ASSERT_TRUE(is_fresh());
    const Stamp saved_at = stream.stamp;
    stream.store.note_saved(saved_at);
    go_on(2);
    is_reopened ? stream.round(2, [] { return 0; }) : go_on(4);
    const Runs& runs = stream.store.tiles()[0].slabs[0]->runs();
    ASSERT_TRUE(std::ranges::none_of(runs, [](const RunPointer& run) {
      return run->kind().role == Run::Role::kFresh && run->size() > 1000;
    }));
    EXPECT_LT(stream.store.changed(0, bin(0), saved_at), 1000) << is_reopened;
    go_on(30);
    const Runs sealed = base_of(stream.store, 0);
    go_on(30);
    EXPECT_EQ(base_of(stream.store, 0), sealed);
    expect_same(stream.store, stream.counts);
  }
}

TEST(Slab, MergesKeepUnsavedChangesApartAndTheRunsFew) {
  constexpr size_t kEntries = 100;
  Stream stream;
  stream.round(60'000, [] { return 0; });
  for (int save = 0; save < 30; ++save) {
    const Stamp saved_at = stream.stamp;
    stream.store.note_saved(saved_at);
    for (int round = 0; round < 5; ++round) stream.round(kEntries, [] { return 0; });
    EXPECT_LE(stream.store.changed(0, bin(0), saved_at), 5 * kEntries);
    EXPECT_LT(stream.store.cells().runs().size(), 25);
  }
  expect_same(stream.store, stream.counts);
}

TEST(Slab, AnOverlayStaysSmallAndCompleteThroughSplitsMovesAndJoins) {
  Stream stream;
  CellStore& store = stream.store;
  for (uint64_t time = 0; time < 2; ++time) stream.fill(time);
  const Stamp saved_at = stream.stamp;
  const Bytes whole = store.encode(0, bin(0));
  EXPECT_EQ(store.changed(0, bin(0), saved_at), 0);

  store.recut(kHalves);
  stream.fill(2);
  Entries deletion;
  const auto first = stream.counts.begin();
  ASSERT_EQ(first->first[3].low, 0);
  deletion.append(first->first, -first->second);
  stream.counts.erase(first);
  store.apply(deletion, ++stream.stamp);
  CellStore moved(4, Values::kLog1p);
  moved.recut(kHalves);
  for (size_t tile = 0; tile < 2; ++tile) {
    moved.adopt(std::array{CellStore::Part{kHalves[tile], store.encode(tile)}});
  }
  moved.recut(std::array{Range{}});
  expect_same(moved, stream.counts);

  const Bytes overlay = moved.encode(0, bin(0), saved_at);
  EXPECT_GT(moved.changed(0, bin(0), saved_at), 0);
  EXPECT_LT(overlay.size(), whole.size() / 10);
  CellStore restored(4, Values::kLog1p);
  restored.adopt(std::array<CellStore::Part, 2>{{{{}, whole}, {{}, overlay}}});
  std::erase_if(stream.counts, [](const auto& cell) { return cell.first[3].low > 0; });
  expect_same(restored, stream.counts);
}

TEST(Slab, SmallBinsShareSlabsWhichAreDividedAsTheyGrow) {
  Stream stream;
  CellStore& store = stream.store;
  for (int i = 0; i < 60; ++i) stream.round(2000, [&] { return stream.random() % 3000; });
  EXPECT_GT(store.tiles()[0].slabs.size(), 4);
  EXPECT_LT(store.tiles()[0].slabs.size(), 20);
  expect_same(store, stream.counts);

  const Times some{{0, 1234}, {0, 2345}};
  store.drop_before({0, 777});
  std::erase_if(stream.counts, [](const auto& cell) { return cell.first[3].low < 777; });
  expect_same(store, stream.counts);
  std::erase_if(stream.counts, [&](const auto& cell) { return !some.contains(cell.first[3]); });
  EXPECT_TRUE(counts_of(store.cells(some).entries()) == stream.counts);
  for (const auto& [written, read] : {std::pair(some, Times{}), std::pair(Times{}, some)}) {
    CellStore other(4, Values::kLog1p);
    other.adopt(std::array{CellStore::Part{{}, store.encode(0, written), read}});
    expect_same(other, stream.counts);
  }
}

TEST(Slab, ShedsDeadLabelsAtOnceAndRewritesSealedBinsLater) {
  Stream stream;
  CellStore& store = stream.store;
  Entries flood;
  for (uint64_t i = 0; i < 200'000; ++i) flood.append({{1, i}, {2, i}, {3, i % 999}, {0, 0}}, 1);
  store.apply(flood);
  for (uint64_t time = 1; time < 4; ++time) stream.fill(time);
  store.drop_before({0, 1});
  std::erase_if(stream.counts, [](const auto& cell) { return cell.first[3].low < 1; });
  for (int mode = 0; mode < 4; ++mode) {
    EXPECT_EQ(store.labels()[mode].size(), store.cells().named(mode).size());
  }
  ASSERT_TRUE(base_of(store, 1).at(0)->is_renumbered());

  Entries late = random_entries(stream.random, 4, 2000, 5000);
  std::ranges::fill(late.keys[3], Key{0, 2});
  add_counts(stream.counts, late);
  store.apply(late);
  expect_same(store, stream.counts);
  CellStore split = store;
  split.recut(kHalves);
  expect_same(split, stream.counts);
  store.compact(1'000'000);
  EXPECT_FALSE(base_of(store, 1).at(0)->is_renumbered());
  expect_same(store, stream.counts);
}

TEST(Slab, AStrayRowInTheFutureDoesNotJoinTheBinsBeforeIt) {
  Stream stream;
  stream.round(1, [] { return 1000; });
  for (uint64_t time = 0; time < 4; ++time) stream.fill(time);
  for (uint64_t time = 0; time < 3; ++time) {
    EXPECT_EQ(stream.store.tiles()[0].slabs_meeting(bin(time)).front()->times, bin(time));
  }
  expect_same(stream.store, stream.counts);
}

}  // namespace
}  // namespace tidecp::tensor
