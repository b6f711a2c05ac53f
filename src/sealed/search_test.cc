// Whatever is read from a sealed file must be what a map of the same entries gives.

#include "sealed/search.h"

#include <gtest/gtest.h>

#include "flows/address.h"
#include "sealed/index.h"
#include "sealed/test_files.h"
#include "sealed/verify.h"
#include "tensor/test_data.h"

namespace tidecp::sealed {
namespace {

using tensor::CellStore;
using tensor::Counts;
using tensor::Entries;
using tensor::Values;

Counts searched(const Reader& reader, const Filter& filter = {}) {
  Counts found;
  size_t cells = 0;
  search(reader, filter, [&](const Entries& entries) {
    cells += entries.size();
    add_counts(found, entries);
    return true;
  });
  EXPECT_EQ(cells, found.size()) << "a cell came twice";
  return found;
}

Counts filtered(Counts counts, const Filter& filter, Atom atom) {
  std::erase_if(counts, [&](const auto& item) {
    const std::vector<Key>& cell = item.first;
    for (size_t mode = 0; mode < cell.size(); ++mode) {
      if (filter.keys[mode] && !filter.keys[mode]->contains(cell[mode])) return true;
    }
    return !filter.range.contains(cell_position(cell.size(), atom, [&](int k) { return cell[k]; }));
  });
  return counts;
}

struct Shape {
  int modes;
  Values values;
  Atom atom;
  bool has_odd_counts;
  Policy policy;
};

// A store of three tiles with young runs, hosts of sites, and cells that have vanished.
class RandomStore : public testing::TestWithParam<Shape> {
 protected:
  RandomStore() {
    store_.recut(std::array{Range{0, kCut - 1}, Range{kCut, 2 * kCut}, Range{2 * kCut + 1}});
    for (int round = 0; round < 6; ++round) {
      Entries entries = tensor::random_entries(random_, shape_.modes, 1500, 20'000);
      for (size_t i = 0; i < entries.size(); ++i) {
        Key& host = entries.keys[i % 2][i];
        if (host.low % 7 == 0) host.high = flows::kSiteMark << 32 | host.low % 3 << 16;
        if (shape_.has_odd_counts && i % 300 == 0) entries.counts[i] *= kOdd[i / 300];
      }
      apply(entries);
      if (round == 3) store_.compact(1'000'000);
    }
    Entries undone(shape_.modes);
    for (const auto& [cell, count] : counts_) {
      if (random_() % 20 == 0) undone.append(cell, -count);
    }
    apply(undone);
  }

  void apply(const Entries& entries) {
    store_.apply(entries);
    add_counts(counts_, entries);
  }

  const std::vector<Key>& any_cell() {
    return std::next(counts_.begin(), random_() % counts_.size())->first;
  }

  // Its ends lie at or beside cells, so they often cut a heavy source.
  Range any_range() {
    const auto position = [&] {
      const std::vector<Key>& cell = any_cell();
      return cell_position(shape_.modes, shape_.atom, [&](int mode) { return cell[mode]; }) +
             random_() % 3 - 1;
    };
    const auto [first, last] = std::minmax({position(), position()});
    return {first, last};
  }

  Filter any_filter() {
    Filter filter{random_() % 2 == 0 ? Range{} : any_range()};
    for (int mode = 0; mode < shape_.modes; ++mode) {
      if (random_() % 3 != 0) continue;
      std::vector<flows::KeyRange> ranges(random_() % 4 == 0 ? 40 : random_() % 4);
      for (flows::KeyRange& range : ranges) {
        range.first = range.last = any_cell()[mode];
        if (random_() % 4 == 0) range.last = any_cell()[mode];
        if (random_() % 8 == 0) ++range.first.low;
      }
      filter.keys[mode].emplace(ranges);
    }
    return filter;
  }

  static constexpr Position kCut = ~Position{0} / 3;
  static constexpr std::array kOdd{0.125, -3.0, 0x1p31, 0x1p-8, 0x1p20};

  const Shape shape_ = GetParam();
  std::mt19937_64 random_{7};
  CellStore store_{shape_.modes, shape_.values, shape_.atom};
  Counts counts_;
};

INSTANTIATE_TEST_SUITE_P(
    Shapes, RandomStore,
    testing::Values(Shape{4, Values::kLog1p, Atom::kFibre, false, {}},
                    Shape{4, Values::kLog1p, Atom::kFibre, true, {300, 2, 100}},
                    Shape{3, Values::kCount, Atom::kFibre, true, {5, 4, 1}},
                    Shape{3, Values::kBinary, Atom::kSegment, true, {128, 3, 5000}},
                    Shape{5, Values::kLog1p, Atom::kSegment, false, {1000, 2, 700}}));

TEST_P(RandomStore, AFileHasEveryCellAndTheStoresTotals) {
  const Sample sample(store_, shape_.policy);
  verify(sample.reader);
  EXPECT_EQ(identify(*sample.file), sample.identity);
  EXPECT_EQ(searched(sample.reader), counts_);
  for (const tensor::Tile& tile : store_.tiles()) {
    sample.file->read_bytes = 0;
    const Totals totals = totals_in(sample.reader, tile.range);
    EXPECT_EQ(totals.nonzeros, tile.nonzeros());
    EXPECT_EQ(totals.digest, tile.digest());
    EXPECT_EQ(sample.file->read_bytes, 0) << "a tile is whole pages";
  }
}

TEST_P(RandomStore, AFileHasOnlyItsTimes) {
  const tensor::Times times{{0, 2}, {0, 5}};
  const Sample sample(store_, shape_.policy, times);
  verify(sample.reader);
  Filter filter;
  filter.keys[shape_.modes - 1] = {{times.first, times.last}};
  EXPECT_EQ(searched(sample.reader), filtered(counts_, filter, shape_.atom));
}

TEST_P(RandomStore, ASearchGivesWhatPassesTheFilter) {
  const Sample sample(store_, shape_.policy);
  int with_cells = 0;
  for (int trial = 0; trial < 100; ++trial) {
    const Filter filter = any_filter();
    const Counts expected = filtered(counts_, filter, shape_.atom);
    with_cells += !expected.empty();
    ASSERT_EQ(searched(sample.reader, filter), expected) << trial;
  }
  EXPECT_GT(with_cells, 30);
}

TEST_P(RandomStore, AnyRangeHasItsTotals) {
  const Sample sample(store_, shape_.policy);
  for (int trial = 0; trial < 30; ++trial) {
    const Range range = any_range();
    const Entries cells = tensor::entries_of(filtered(counts_, {range}, shape_.atom), shape_.modes);
    double energy = 0;
    for (const double count : cells.counts) energy += std::pow(value_of(shape_.values, count), 2);
    const Totals totals = totals_in(sample.reader, range);
    EXPECT_EQ(totals.nonzeros, cells.size());
    EXPECT_EQ(totals.digest, cells.digest());
    EXPECT_NEAR(totals.energy, energy, 1e-9 * energy);
  }
}

TEST(Search, AnEmptyFileHasNothing) {
  const Sample sample(CellStore(4, Values::kLog1p));
  verify(sample.reader);
  Filter filter;
  filter.keys[1] = {{Key{}, Key{1, 1}}};
  EXPECT_TRUE(searched(sample.reader, filter).empty());
}

TEST(Search, ExtremeKeysAndCountsComeBackExactly) {
  constexpr uint64_t kMost = ~uint64_t{0};
  const std::array<Key, 4> keys{{{}, {0, kMost}, {kMost, 0}, {kMost, kMost}}};
  Entries entries(3);
  for (size_t i = 0; const double count : {std::numeric_limits<double>::max(), 5e-324, -1e300, 0.1,
                                           0x1p30, 0x1p30 + 1, 0x1p53, 1.0}) {
    entries.append({keys[i % 4], keys[i / 4 * 3], keys[i / 2]}, count);
    ++i;
  }
  CellStore store(3, Values::kCount);
  store.apply(entries);
  for (const size_t page_cells : {1, 8}) {
    const Sample sample(store, {page_cells});
    verify(sample.reader);
    EXPECT_EQ(searched(sample.reader), counts_of(entries));
  }
}

TEST(Search, AFibreMayBeLongerThanAPage) {
  Entries entries(3);
  for (uint64_t i = 0; i < 3000; ++i) entries.append({{0, 1}, {0, i < 2000 ? 0 : i}, {0, i}}, 1);
  CellStore store(3, Values::kLog1p);
  store.apply(entries);
  const Sample sample(store, {.page_cells = 300});
  verify(sample.reader);
  const Position fibre = entries.position(0, Atom::kFibre);
  EXPECT_EQ(sample.reader.pages_meeting({fibre, fibre}).size(), 7);
  EXPECT_EQ(totals_in(sample.reader, {fibre, fibre}).nonzeros, 2000);
  EXPECT_EQ(searched(sample.reader), counts_of(entries));
}

TEST(Writer, AnIndexThatTakesManyPassesIsTheSame) {
  std::mt19937_64 random(5);
  CellStore store(4, Values::kLog1p);
  store.apply(tensor::random_entries(random, 4, 30'000, 10'000));
  const Sample whole(store, {.page_cells = 100});
  for (const size_t budget : {0, 3000, 20'000}) {
    EXPECT_EQ(Sample(store, {.page_cells = 100, .index_bytes = budget}).identity, whole.identity);
  }
}

TEST(Writer, JoinsUnmergedAndCancelledPiecesInBandsOfAnySize) {
  std::mt19937_64 random(6);
  CellStore store(3, Values::kCount);
  Entries all(3);
  for (int round = 0; round < 6; ++round) {
    Entries entries(3);
    for (int i = 0; i < 3000; ++i) {
      const uint64_t source = random() % 2 == 0 ? 0 : random() % 900;
      entries.append({{0, source}, {0, random() % (source == 0 ? 2000 : 2)}, {0, random() % 2}},
                     random() % 2 == 0 ? 1 : -1);
    }
    store.apply(entries);
    all.append(entries);
  }
  auto expected = counts_of(all);
  std::erase_if(expected, [](const auto& cell) { return cell.second == 0; });
  for (const size_t bytes : {0, 20'000, 1 << 20}) {
    const Sample sample(store, {.page_cells = 50, .unpacked_bytes = bytes});
    verify(sample.reader);
    EXPECT_EQ(searched(sample.reader), expected);
  }
}

TEST(Writer, AnIndexKeepsToItsBudget) {
  constexpr size_t kBudget = 200'000;
  std::vector<uint32_t> all(10'000);
  std::iota(all.begin(), all.end(), 0);
  IndexBuilder index(all.size(), 1000, kBudget);
  std::vector<IndexEntry> entries;
  while (index.needs_pass()) {
    for (uint32_t page = 0; page < 50; ++page) {
      index.add(page, all);
      ASSERT_LE(index.gathered_bytes(), kBudget);
    }
    index.end_pass([](BytesView /*bytes*/) { return Part(); }, entries);
  }
  EXPECT_EQ(entries.size(), 500);
}

class LargeFile : public testing::Test {
 protected:
  static CellStore make_store() {
    std::mt19937_64 random(3);
    CellStore store(4, Values::kLog1p);
    Entries entries = tensor::random_entries(random, 4, 300'000, 100'000);
    entries.append({kRare, kRare, kRare, kRare}, 1);
    store.apply(entries);
    return store;
  }

  static constexpr Key kRare{0, 777'777};
  const Sample sample_{make_store()};
};

TEST_F(LargeFile, ARareLabelOfAnyModeIsFoundByReadingLittle) {
  EXPECT_LT(sample_.file->read_bytes, sample_.identity.bytes / 50) << "to open it";
  for (int mode = 0; mode < 4; ++mode) {
    Filter filter;
    filter.keys[mode] = {{kRare, kRare}};
    sample_.file->read_bytes = 0;
    EXPECT_EQ(searched(sample_.reader, filter).size(), 1);
    EXPECT_LT(sample_.file->read_bytes, sample_.identity.bytes / 20) << mode;
  }
}

TEST_F(LargeFile, ASearchEndsWhenItsVisitorSaysSo) {
  int calls = 0;
  search(sample_.reader, {}, [&](const Entries& /*cells*/) { return ++calls < 2; });
  EXPECT_EQ(calls, 2);
}

}  // namespace
}  // namespace tidecp::sealed
