// A store whose cells lie in files must do all that one in memory does.

#include <gtest/gtest.h>

#include "sealed/search.h"
#include "sealed/test_files.h"
#include "sealed/verify.h"
#include "tensor/cells/walk.h"
#include "tensor/kernels/kernels.h"
#include "tensor/labels/shared_keys.h"
#include "tensor/test_data.h"

namespace tidecp::sealed {
namespace {

using namespace tensor;  // NOLINT(google-build-using-namespace)

constexpr size_t kRank = 3;

Counts counts_in(const CellStore& store) { return counts_of(store.cells().entries()); }

// A label's row follows from its key, so that any two stores have the same. Many are zeros.
float entry_of(int mode, Key key, size_t r) {
  return mode < 2 && hash(key, 9) % 3 == 0 ? 0 : 1 + hash(key, r) % 4;
}

std::vector<Matrix> factors_for(const Cells& cells, const Subsets& subsets = {}) {
  std::vector<Matrix> factors;
  for (int mode = 0; mode < cells.modes(); ++mode) {
    const Labels& keys = cells.labels(mode);
    const auto rows =
        (subsets[mode] != nullptr ? subsets[mode]->labels() : LabelSet::all(keys.size())).indexes();
    Matrix& factor = factors.emplace_back(rows.size() + (subsets[mode] != nullptr), kRank);
    for (size_t i = 0; i < rows.size() * kRank; ++i) {
      factor(i / kRank, i % kRank) = entry_of(mode, keys[rows[i / kRank]], i % kRank);
    }
  }
  return factors;
}

// With a `one_in` above 1, only that share of the sources have rows.
void expect_mttkrps(const Cells& cells, const Counts& counts, uint64_t one_in) {
  const auto is_kept = [&](Key source) { return hash(source, 5) % one_in == 0; };
  const Subset some(LabelSet::where(cells.labels(0).size(),
                                    [&](size_t i) { return is_kept(cells.labels(0)[i]); }));
  const Subsets subsets{one_in > 1 ? &some : nullptr};
  const std::vector<Matrix> factors = factors_for(cells, subsets);
  Sweep sweep;
  for (int mode = cells.modes(); mode-- > 0;) {
    std::map<Key, std::pair<double, double>> sums;  // Of the last column's terms, and their sizes.
    for (const auto& [cell, count] : counts) {
      double term = is_kept(cell[0]) ? value_of(cells.values(), count) : 0;
      for (int k = 0; k < cells.modes(); ++k)
        term *= k == mode ? 1 : entry_of(k, cell[k], kRank - 1);
      sums[cell[mode]].first += term;
      sums[cell[mode]].second += std::abs(term);
    }
    Matrix out;
    sweep.mttkrp(cells, {factors, subsets}, mode, out);
    for (Index i = 0; i < cells.labels(mode).size(); ++i) {
      const auto [sum, size] = sums[cells.labels(mode)[i]];
      ASSERT_NEAR(out(subsets[mode] != nullptr ? some[i] : i, kRank - 1), sum, 1e-4 * size + 1e-2)
          << mode;
    }
  }
  Counts among = counts;
  std::erase_if(among, [&](const auto& it) { return !is_kept(it.first[0]); });
  EXPECT_EQ(counts_of(cells.among(subsets).entries()), among);
}

void expect_other_kernels(const Cells& cells, int mode) {
  const Cells loaded = cells.loaded();
  const std::vector<Matrix> factors = factors_for(cells);
  EXPECT_EQ(sums_on_nonzeros(cells, factors), sums_on_nonzeros(loaded, factors));
  Sizes sizes;
  for (int k = 0; k < cells.modes(); ++k) {
    for (size_t i = 0; i < factors[k].rows(); ++i) sizes[k].push_back(factors[k](i, 0));
  }
  EXPECT_EQ(reached(cells, factors, mode, sizes, 100).words,
            reached(loaded, factors, mode, sizes, 100).words);
}

// Each cell must come once, and each source's together and in order.
Counts walked(const CellStore& store) {
  Counts found;
  const std::vector<Labels> labels = store.labels();
  for (const Tile& tile : store.tiles()) {
    std::set<Index> sources;
    Tuple last = kAfterAllCells;
    walk(tile, labels[0], {}, [&](const Table& table) {
      for (size_t row = 0; row < table.size(); last = table.cell(row++)) {
        const Tuple cell = table.cell(row);
        EXPECT_TRUE(cell[0] == last[0] ? precedes(last, cell) : sources.insert(cell[0]).second);
        std::vector<Key> keys(labels.size());
        for (size_t mode = 0; mode < keys.size(); ++mode) keys[mode] = labels[mode][cell[mode]];
        if (table.after[row] != 0) found[keys] = table.after[row];
      }
    });
  }
  return found;
}

struct Shape {
  int modes;
  Values values;
  Atom atom;
  size_t page_cells;
  size_t batch;
  int steps;
};

class StoreOnFiles : public testing::TestWithParam<Shape> {
 protected:
  struct Written {
    std::shared_ptr<const Reader> file;
    Stamp stamp;
  };

  void add() {
    Entries entries = random_entries(random_, shape_.modes, 1 + random_() % shape_.batch, 3000);
    for (double& count : entries.counts) count = std::min(count, 300.0);
    entries.keep_times(window_.first);
    for (const uint64_t one_in = 1 + random_() % 40; const auto& [cell, count] : counts_) {
      if (shape_.values == Values::kCount && random_() % one_in == 0) entries.append(cell, -count);
    }
    const Cells changes = store_.apply(entries, ++stamp_);
    EXPECT_EQ(counts_of(changes.entries()), counts_of(entries));
    std::ranges::copy(changes.runs(), std::back_inserter(changes_));
    add_counts(counts_, entries);
    store_.compact(random_() % 2 * 1'000'000);
  }

  Times any_times() {
    const uint64_t first = random_() % 8;
    return {{0, first}, {0, first + random_() % 2 * (random_() % 8)}};
  }

  // Many cuts fall inside a heavy source.
  std::vector<Range> any_tiles() {
    std::set<Position> cuts;
    for (size_t left = random_() % 5; left > 0; --left) {
      cuts.insert(random_() % 2 == 0 ? random_() : row_position(0, {0, 1}) | random_() >> 32);
    }
    std::vector<Range> tiles(1);
    for (const Position cut : cuts) tiles.back().last = cut - 1, tiles.push_back({cut});
    return tiles;
  }

  // The swap comes some steps later. Some files are of only the first tile.
  void write() {
    CellStore snapshot = store_;
    if (random_() % 4 == 0) snapshot.recut(std::array{store_.tiles()[0].range});
    written_ = {written(snapshot, any_times(), {shape_.page_cells}), stamp_};
    verify(*written_->file);
  }

  void seal() {
    if (!written_) write();
    store_.seal(written_->file, written_->stamp, window_);
    written_.reset();
  }

  // The heir has other tiles and indexes. It gets the cells whole, or with their files, which it
  // may have loaded before the changes come.
  void move() {
    CellStore heir(shape_.modes, shape_.values, shape_.atom);
    heir.recut(any_tiles());
    for (size_t i = 0; i < store_.tiles().size(); ++i) {
      const Tile& tile = store_.tiles()[i];
      const bool is_whole = random_() % 8 == 0;
      for (const ExtentPointer& it : is_whole ? Extents() : tile.extents) {
        heir.attach(it->file(), std::array{it->range()}, it->times(), it->stamp());
      }
      if (random_() % 8 == 0) heir.load(any_times());
      const SharedKeys keys(store_.cells_of(i));
      const Bytes bytes =
          is_whole ? store_.encode(i, {}, {}, &keys) : store_.encode_unsealed(i, &keys);
      heir.adopt(std::array{CellStore::Part{tile.range, bytes, {}, &keys}});
    }
    random_() % 2 == 0 ? void(store_ = heir) : store_.graft(heir, std::array{Range()});
  }

  void expire() {
    store_.keep_times(window_ = {{0, std::min<uint64_t>(window_.first.low + 1, 5)}});
    std::erase_if(counts_, [&](const auto& it) { return !window_.contains(it.first.back()); });
  }

  void expect_totals() {
    std::map<Key, int64_t> by_time;
    double energy = 0;
    for (const auto& [cell, count] : counts_) {
      ++by_time[cell.back()];
      energy += std::pow(value_of(shape_.values, count), 2);
    }
    EXPECT_EQ(store_.nonzeros(), counts_.size());
    EXPECT_EQ(store_.nonzeros_by_time(), by_time);
    EXPECT_EQ(store_.digest(), entries_of(counts_, shape_.modes).digest());
    EXPECT_EQ(store_.cells().digest(), store_.digest());
    EXPECT_NEAR(store_.energy(), energy, 1e-9 * energy);
  }

  void expect_passes() {
    const Cells cells = store_.cells();
    EXPECT_EQ(counts_of(cells.narrowed().entries()), counts_);
    EXPECT_EQ(cells.named(), cells.loaded().named());
    EXPECT_EQ(cells.sample(0.1, 3).entries(), cells.loaded().sample(0.1, 3).entries());
    EXPECT_EQ(walked(store_), counts_);
    expect_mttkrps(cells, counts_, std::array{1, 2, 200}[random_() % 3]);
    const double inner = exact_inner(cells.loaded(), factors_for(cells));
    EXPECT_NEAR(exact_inner(cells, factors_for(cells)), inner, 1e-9 * std::abs(inner));
    expect_other_kernels(cells, random_() % shape_.modes);

    CellStore plain(shape_.modes, shape_.values, shape_.atom);
    plain.apply(entries_of(counts_, shape_.modes));
    std::vector<std::vector<Key>> wanted(shape_.modes);
    wanted[random_() % shape_.modes] = {{0, 1}, {0, 2 + random_() % 9}};
    EXPECT_EQ(store_.find(wanted, 50), plain.find(wanted, 50));
    const Times times = any_times();
    EXPECT_EQ(counts_of(store_.cells(times).entries()), counts_of(plain.cells(times).entries()));
  }

  const Shape shape_ = GetParam();
  std::mt19937_64 random_{shape_.page_cells};
  CellStore store_{shape_.modes, shape_.values, shape_.atom};
  Counts counts_;
  Runs changes_;
  Stamp stamp_ = 0;
  Times window_;
  std::optional<Written> written_;
};

TEST_P(StoreOnFiles, HasTheCellsOfAMapThroughEveryChange) {
  size_t steps_on_files = 0;
  for (int step = 0; step < shape_.steps && !HasFailure(); ++step) {
    const uint64_t draw = step < 6 ? step * 3 : random_() % 24;
    SCOPED_TRACE(fmt::format("step {}, draw {}", step, draw));
    if (draw < 8) add();
    if (draw >= 8 && draw < 11) write();
    if (draw >= 11 && draw < 16) seal();
    if (draw >= 16 && draw < 19) store_.recut(any_tiles());
    if (draw == 19 || draw == 20) move();
    if (draw == 21) expire();
    if (draw == 22) store_.shed_all_dead_labels();
    if (draw == 23) store_.load(any_times());
    expect_totals();
    expect_passes();
    steps_on_files += !store_.files().empty();
  }
  EXPECT_GT(steps_on_files, shape_.steps / 3);
}

// Only entries come between the copy and the swap in the even steps, so those must leave no tile.
TEST_P(StoreOnFiles, TakesTheFilesOfACopyThatHasMissedChanges) {
  size_t swapped = 0;
  for (int step = 0; step < shape_.steps / 8 && !HasFailure(); ++step) {
    SCOPED_TRACE(step);
    add();
    store_.recut(any_tiles());
    write();
    add();
    CellStore copy = store_;
    copy.seal(written_->file, written_->stamp, window_);
    if (random_() % 3 == 0) copy.load(any_times());
    changes_.clear();
    for (size_t left = random_() % 4; left > 0; --left) add();
    if (step % 8 == 1) store_.recut(any_tiles());
    if (step % 8 == 3) expire();
    if (step % 8 == 5) store_.shed_all_dead_labels();
    if (step % 8 == 7) changes_.clear();
    const CellStore::Taken taken = store_.take_files_of(copy, changes_);
    swapped += taken.swapped;
    if (step % 2 == 0) {
      EXPECT_EQ(taken.left, 0);
      EXPECT_TRUE(std::ranges::is_permutation(store_.files(), copy.files()));
    }
    add();
    expect_totals();
    expect_passes();
  }
  EXPECT_GT(swapped, 0);
}

TEST_P(StoreOnFiles, ReadsInPartsOfAFile) {
  for (int batch = 0; batch < 5; ++batch) add();
  const auto file = written(store_, {}, {shape_.page_cells});
  store_ = CellStore(shape_.modes, shape_.values, shape_.atom);
  store_.recut(any_tiles());
  for (const Times times : {Times{.last = {0, 3}}, Times{.first = {0, 4}}}) {
    for (const Range part : any_tiles()) store_.read_in(file, {&part, 1}, times, stamp_);
  }
  EXPECT_TRUE(store_.files().empty());
  add();
  expect_totals();
  expect_passes();
}

INSTANTIATE_TEST_SUITE_P(Shapes, StoreOnFiles,
                         testing::Values(Shape{4, Values::kLog1p, Atom::kFibre, 5, 200, 200},
                                         Shape{4, Values::kBinary, Atom::kFibre, 64, 400, 150},
                                         Shape{3, Values::kCount, Atom::kSegment, 3, 300, 400},
                                         Shape{5, Values::kCount, Atom::kFibre, 200, 1000, 200},
                                         Shape{4, Values::kLog1p, Atom::kFibre, 1000, 40'000, 16}));

// Fails its reads on demand.
class FlakyFile final : public File {
 public:
  uint64_t size() override { return held.size(); }
  Bytes read(uint64_t offset, size_t size) override {
    if (fails) throw Error(Code::kIo, "the disk has failed");
    ++trips;
    return held.read(offset, size);
  }
  std::vector<Bytes> read_many(std::span<const ByteRange> ranges) override {
    trips -= std::ssize(ranges) - 1;
    return File::read_many(ranges);
  }
  void write(uint64_t offset, BytesView bytes) override { held.write(offset, bytes); }
  void truncate(uint64_t size) override { held.truncate(size); }
  void reserve(uint64_t /*size*/) override {}
  void sync() override {}

  MemoryFile held;
  bool fails = false;
  std::atomic<int64_t> trips = 0;  // That a file on another node would have cost.
};

// Each cell has a destination of its own, much as on a node of a large cluster.
class FileOfManyLabels : public testing::Test {
 protected:
  static constexpr uint64_t kCells = 200'000;
  static constexpr Range kSliver{.last = ~Position{0} / 100};
  static constexpr Range kRest{.first = kSliver.last + 1};

  FileOfManyLabels() {
    for (uint64_t i = 0; i < kCells; ++i) entries_.append({{0, i / 100}, {0, i}, {0, 1}}, 1);
    store_.recut(std::array{kSliver, kRest});
    heir_.recut(std::array{kSliver, kRest});
    store_.apply(entries_, 1);
    reader_ = std::make_shared<Reader>(file_, write_file(*file_, store_, {}, {.page_cells = 256}));
  }

  Entries entries_{3};
  CellStore store_{3, Values::kLog1p};
  CellStore heir_{3, Values::kLog1p};
  const std::shared_ptr<FlakyFile> file_ = std::make_shared<FlakyFile>();
  std::shared_ptr<const Reader> reader_;
};

TEST_F(FileOfManyLabels, ASliverBringsOnlyItsOwnLabels) {
  heir_.read_in(reader_, {&kSliver, 1}, {}, 1);
  EXPECT_EQ(heir_.digest(), store_.tiles()[0].digest());
  EXPECT_GT(heir_.nonzeros(), 0);
  EXPECT_LT(heir_.label_count(), kCells / 20);
}

TEST(Search, OfManyHostsReadsTheirKeysInFewTrips) {
  Entries entries(4);
  for (uint64_t i = 0; i < 200'000; ++i) entries.append({{0, i}, {0, i}, {0, 1}, {0, 1}}, 1);
  CellStore store(4, Values::kCount);
  store.apply(entries, 1);
  const auto file = std::make_shared<FlakyFile>();
  const Reader reader(file, write_file(*file, store, {}, {}));
  file->trips = 0;
  size_t found = 0;
  search(reader, {{.last = ~Position{0} / 16}}, [&](const Entries& cells) {
    EXPECT_EQ(cells.keys[0], cells.keys[1]);
    found += cells.size();
    return true;
  });
  EXPECT_GT(found, 10'000);
  EXPECT_LT(file->trips, 50);
}

TEST_F(FileOfManyLabels, TakingItFromACopyReadsNothing) {
  CellStore copy = store_;
  copy.seal(reader_, 1);
  const Cells changes = store_.apply(entries_, 2);
  const Counts counts = counts_in(store_);
  file_->fails = true;
  EXPECT_EQ(store_.take_files_of(copy, changes.runs()).swapped, 2);
  file_->fails = false;
  EXPECT_TRUE(counts_in(store_) == counts);
}

TEST_F(FileOfManyLabels, APartThatComesAfterItsLabelsWereShedIsWhole) {
  heir_.attach(reader_, {&kSliver, 1}, {}, 1);
  heir_.shed_all_dead_labels();
  CellStore joined = heir_;
  CellStore rest = heir_.blank();
  rest.attach(reader_, {&kRest, 1}, {}, 1);
  joined.join(rest);
  heir_.attach(reader_, {&kRest, 1}, {}, 1);
  EXPECT_TRUE(counts_in(heir_) == counts_in(store_));
  EXPECT_TRUE(counts_in(joined) == counts_in(store_));
}

// One source has more cells than a walk holds unpacked.
class SealedStore : public testing::Test {
 protected:
  SealedStore() {
    Entries entries = random_entries(random_, 4, 150'000, 3000);
    for (uint64_t i = 0; i < 70'000; ++i)
      entries.append({{0, 2}, {0, i % 2000}, {0, i / 2000}, {0, 1}}, 1);
    counts_ = counts_of(entries);
    store_.apply(entries, 1);
    identity_ = write_file(*file_, store_, {}, {.page_cells = 512});
  }

  void seal(Reader::Reread reread = {}) {
    store_.seal(std::make_shared<Reader>(file_, identity_, std::move(reread)), 1);
  }

  void rot() {
    for (size_t at = 0; at < file_->held.bytes.size(); at += 100) file_->held.bytes[at] ^= 4;
  }

  // The share of the file that the action reads.
  double share_read(absl::FunctionRef<void()> action) {
    file_->held.read_bytes = 0;
    action();
    return static_cast<double>(file_->held.read_bytes) / identity_.bytes;
  }

  std::mt19937_64 random_{1};
  CellStore store_{4, Values::kLog1p};
  Counts counts_;
  const Entries late_ = random_entries(random_, 4, 3000, 3000);
  const std::shared_ptr<FlakyFile> file_ = std::make_shared<FlakyFile>();
  Identity identity_;
};

TEST_F(SealedStore, FreesTheCellsAndKeepsThem) {
  const size_t labels = store_.blank().bytes();
  seal();
  EXPECT_EQ(store_.unsealed(), 0);
  EXPECT_LT(store_.bytes() - labels, counts_.size() / 2);
  EXPECT_EQ(store_.changed(0, {}, 1), 0);
  EXPECT_EQ(store_.changed(0, {}, 0), counts_.size());
  EXPECT_EQ(walked(store_), counts_);
  for (const uint64_t one_in : {1, 2, 200}) expect_mttkrps(store_.cells(), counts_, one_in);
  EXPECT_EQ(written(store_, {}, {.page_cells = 512})->identity(), identity_);
}

TEST_F(SealedStore, IsCutEvenlyAndSplitByReadingLittle) {
  seal();
  const auto split = [&] {
    const Position cut = store_.cuts(0, 2, Load::kStored).at(0);
    store_.recut(std::array{Range{0, cut - 1}, Range{cut}});
  };
  EXPECT_LT(share_read(split), 0.02);
  EXPECT_NEAR(store_.tiles()[0].nonzeros(), 0.5 * counts_.size(), 0.06 * counts_.size());
}

TEST_F(SealedStore, AnOverlayIsAdoptedAboveTheSameFileWithoutReadingIt) {
  seal();
  store_.apply(late_, 2);
  add_counts(counts_, late_);
  CellStore heir(4, Values::kLog1p);
  heir.recut(std::array{Range{0, Position{1} << 63}, Range{(Position{1} << 63) + 1}});
  heir.attach(store_.files().at(0), std::array{Range()}, {}, 1);
  EXPECT_EQ(
      share_read([&] { heir.adopt(std::array{CellStore::Part{{}, store_.encode(0, {}, 1)}}); }), 0);
  EXPECT_EQ(counts_in(heir), counts_);
  EXPECT_EQ(heir.digest(), store_.digest());
}

// An overlay may repeat counts that have not changed. Saves would then never stop sealing them.
TEST_F(SealedStore, TheSameFileUnderALaterStampFreesChangesThatCameToNothing) {
  store_.apply(late_, 1);
  const auto file = written(store_);
  const Bytes overlay = store_.encode(0, {}, 0);
  store_.seal(file, 1);
  store_.adopt(std::array{CellStore::Part{{}, overlay}});
  ASSERT_GT(store_.unsealed(), 0);
  const uint64_t digest = store_.digest();
  store_.seal(file, 2);
  EXPECT_EQ(store_.unsealed(), 0);
  EXPECT_EQ(store_.digest(), digest);
}

TEST_F(SealedStore, AnOverlaySetsItsCountsAboveAnotherFile) {
  seal();
  CellStore heir = store_;
  store_.apply(late_, 2);
  store_.seal(written(store_), 2);
  store_.apply(late_, 3);
  heir.adopt(std::array{CellStore::Part{{}, store_.encode(0, {}, 2)}});
  EXPECT_EQ(counts_in(heir), counts_in(store_));
  EXPECT_EQ(heir.digest(), store_.digest());
}

TEST_F(SealedStore, SlabsOfSourcesByPositionReadEachPageAboutOnce) {
  seal();
  const Cells cells = store_.cells();
  const Labels& sources = cells.labels(0);
  size_t found = 0;
  const auto read_slabs = [&] {
    for (LabelSet& some : LabelSet::all(sources.size()).split_by_position(500, sources)) {
      const Subset slab(std::move(some));
      EXPECT_LE(slab.size(), 500);
      found += cells.among({&slab}).pieces();
    }
  };
  EXPECT_LT(share_read(read_slabs), 1);
  EXPECT_EQ(found, counts_.size());
}

TEST_F(SealedStore, RefusesAFileThatLacksAChange) {
  store_.apply(late_, 1);
  add_counts(counts_, late_);
  EXPECT_THROW(seal(), Error);
  EXPECT_TRUE(store_.files().empty());
  EXPECT_EQ(counts_in(store_), counts_);
}

TEST_F(SealedStore, APassOverABadFileThrowsAndChangesNothing) {
  seal();
  const Cells cells = store_.cells();
  const std::vector<Matrix> factors = factors_for(cells);
  const Position cut = row_position(0, {0, 2}) | 123'456'789;
  for (const bool is_rot : {true, false}) {
    is_rot ? rot() : void(file_->fails = true);
    Matrix out;
    for (int mode = 0; mode < 4; ++mode) EXPECT_THROW(mttkrp(cells, factors, mode, out), Error);
    EXPECT_THROW(store_.apply(late_, 2), Error);
    EXPECT_THROW(store_.recut(std::array{Range{0, cut - 1}, Range{cut}}), Error);
    EXPECT_THROW(store_.drop_before({0, 3}), Error);
    EXPECT_THROW(store_.load({}), Error);
    EXPECT_THROW(store_.find({}, 1), Error);
    EXPECT_THROW(store_.encode(0), Error);
    EXPECT_THROW(written(store_), Error);
    is_rot ? rot() : void(file_->fails = false);
    EXPECT_EQ(counts_in(store_), counts_);
  }
}

TEST_F(SealedStore, APassGoesOnWithAnotherCopy) {
  seal([copy = file_->held.bytes](const Error&, uint64_t offset, size_t size) {
    return copy.substr(offset, size);
  });
  rot();
  for (const bool fails : {false, true}) {
    file_->fails = fails;
    store_.apply(late_, 2);
    add_counts(counts_, late_);
    EXPECT_EQ(counts_in(store_), counts_);
  }
}

// Such files have enough cells for each port that a sweep keeps their sums.
TEST(FilesOfOneTime, GiveASweepItsMttkrps) {
  std::mt19937_64 random(1);
  Entries entries = random_entries(random, 4, 100'000, 3000);
  for (Key& port : entries.keys[2]) port.low %= 20;
  CellStore store(4, Values::kLog1p);
  store.apply(entries, 1);
  for (uint64_t time = 1; time < 5; ++time)
    store.seal(written(store, {{0, time}, {0, time}}, {256}), 1);
  for (const uint64_t one_in : {1, 2}) expect_mttkrps(store.cells(), counts_of(entries), one_in);
}

TEST(Cancelling, AHugeSealedCountThatIsTakenBackLeavesNoRounding) {
  std::mt19937_64 random(1);
  Entries huge(3);
  huge.append({{0, 1}, {0, 1}, {0, 1}}, 0x1p50);
  Entries entries = random_entries(random, 3, 500, 30);
  const Counts counts = counts_of(entries);
  entries.append(huge);
  CellStore store(3, Values::kCount);
  store.apply(entries, 1);
  store.seal(written(store), 1);
  huge.counts[0] *= -1;
  store.apply(huge, 2);
  expect_mttkrps(store.cells(), counts, 1);
  store.compact(1);
  EXPECT_EQ(store.energy(), Cells::of(entries_of(counts, 3), Values::kCount).energy());
}

}  // namespace
}  // namespace tidecp::sealed
