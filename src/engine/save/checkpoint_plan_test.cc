#include "engine/save/checkpoint_plan.h"

#include <gtest/gtest.h>

#include <random>

#include "engine/save/checkpoint_format.h"
#include "engine/save/stretch.h"
#include "sealed/test_files.h"

namespace tidecp::engine {
namespace {

using ledger::Checkpoint;
using partition::Placement;

constexpr std::array<NodeId, 3> kNodes{0, 1, 2};
constexpr size_t kWhole = 1'000'000;  // More checkpoints than any save has.

// Sealed files in memory.
class Files final : public FileSource {
 public:
  ledger::SealedFile write(NodeId writer, const tensor::CellStore& store, tensor::Times times) {
    const auto file = std::make_shared<sealed::MemoryFile>();
    const sealed::Identity identity = sealed::write_file(*file, store, times, {.page_cells = 64});
    const auto reader = std::make_shared<const sealed::Reader>(file, identity);
    const ledger::SealedFile name{writer, identity, {{files_.size()}}, count_labels(*reader)};
    files_.try_emplace(identity.checksum, name, reader);
    return name;
  }

  std::shared_ptr<const sealed::Reader> open(const ledger::SealedFile& file) override {
    return files_.at(file.identity.checksum).second;
  }
  ledger::SealedFile name_of(const tensor::Extent& extent) const override {
    return files_.at(reader_of(extent).identity().checksum).first;
  }

 private:
  std::map<uint64_t, std::pair<ledger::SealedFile, std::shared_ptr<const sealed::Reader>>> files_;
};

// A cluster's cells in one store, with its catalog, and a map in place of the coded store.
class Disks {
 public:
  FilePolicy policy{.least_cells = 100};
  Scatter scatter = Scatter::kAll;

  explicit Disks(uint64_t least_bytes) : least_bytes_(least_bytes) {
    state.founding.settings = settings_;
    for (const NodeId node : kNodes) state.roster.members[node].voter = true;
    state.work.workers = Shared(std::vector(kNodes.begin(), kNodes.end()));
    retile(2);
  }

  void add(uint64_t time, size_t count, double amount = 1, uint64_t hosts = 300) {
    tensor::Entries entries;
    while (count-- > 0 && Key{0, time} >= share.window_start) {
      entries.append({{0, random() % hosts}, {0, random() % hosts}, {0, random() % 4}, {0, time}},
                     amount);
    }
    if (entries.empty()) return;
    if (amount < 0) state.batches.counts.negative_squares += 1;
    state.catalog.append({.receipt = {.holders = {0, 1, 2}}});
    share.store.compact(10 * share.store.apply(entries, ++share.through).pieces());
    log_.push_back(std::move(entries));
  }

  void expire(uint64_t first_kept) {
    share.window_start = std::max(share.window_start, std::optional(Key{0, first_kept}));
    share.store.drop_before(*share.window_start);
  }

  void retile(size_t tiles_per_node) {
    share.placement = Shared(Placement::even(kNodes, tiles_per_node));
    share.store.recut(ranges());
  }

  // As when a tile goes to another node.
  void move(size_t tile, bool names_files) {
    const Bytes cells = names_files ? share.store.encode_unsealed(tile) : share.store.encode(tile);
    const std::vector<FilePart> parts = saved_files_.parts_of(share.store.tiles()[tile]);
    std::vector<Range> others = ranges();
    others.erase(others.begin() + static_cast<ptrdiff_t>(tile));
    share.store.recut(others);
    share.store.recut(ranges());
    if (names_files) saved_files_.attach(parts, share.store);
    share.store.adopt(std::array{tensor::CellStore::Part{share.placement->range(tile), cells}});
  }

  SavePlan whole_plan() const {
    const std::vector<Period> periods = periods_of(state);
    Inventory inventory = Inventory::of(share.store, periods, scatter);
    inventory.least_room_bytes = room_bytes;
    if (is_quiet) inventory.busy.clear();
    return plan_save({state.catalog, periods, inventory, *share.placement, least_bytes_, true,
                      seals ? &policy : nullptr, 1, 0, chains});
  }
  std::vector<Checkpoint> plan() const { return whole_plan().checkpoints; }

  bool swap_files() {
    return saved_files_.swap_in(state.catalog.checkpoints, share.window(), share.store);
  }

  // Stops after `most` checkpoints.
  void save(size_t most = kWhole) {
    std::vector<Checkpoint> checkpoints = plan();
    checkpoints.resize(std::min(most, checkpoints.size()));
    write(std::move(checkpoints));
  }

  void write(std::vector<Checkpoint> checkpoints) {
    for (Checkpoint& checkpoint : checkpoints) {
      checkpoint.through = share.through;
      checkpoint.window_start = share.window_start;
      if (checkpoint.is_sealed()) write_files(checkpoint);
      if (!checkpoint.tiles.empty() && !checkpoint.is_sealed())
        checkpoint.writers = {kNodes.begin(), kNodes.end()};
      // Tiles are far too small here for the plan to give a writer several lists.
      if (checkpoint.tiles_sharing_keys > 0 && varies_sharing)
        checkpoint.tiles_sharing_keys = random() % 3 * 2;
      for (size_t writer = 0; writer < checkpoint.writers.size(); ++writer) {
        ObjectEncoder object(checkpoint, share, writer, most_list_bytes, {});
        fragments::Receipt receipt{.id = {objects_.size()}, .holders = {0, 1, 2}};
        objects_.emplace_back();
        for (size_t segment = 0; segment < object.segments(); ++segment) {
          objects_.back().push_back(object.take(segment));
          receipt.bytes += objects_.back().back().size();
          largest_segment = std::max(largest_segment, objects_.back().back().size());
        }
        checkpoint.receipts.push_back(receipt);
      }
      written_bytes += checkpoint.bytes();
      peak_bytes = std::max(peak_bytes, state.catalog.checkpoint_bytes() + checkpoint.bytes());
      state.catalog.add(checkpoint, false);
    }
  }

  // The cells as a recovery would find them.
  tensor::CellStore restored() const {
    tensor::CellStore store = Share(settings_, Atom::kFibre).store;
    store.recut(ranges());
    const auto read = [&](std::span<const SegmentPlace> segments) {
      std::vector<Bytes> bytes;
      for (const auto [checkpoint, writer, segment] : segments) {
        bytes.push_back(objects_[checkpoint->receipts[writer].id.value].at(segment));
      }
      return bytes;
    };
    for (const ledger::Saved& saved : state.catalog.checkpoints) {
      tensor::CellStore sealed = store.blank();
      saved_files_.attach(saved, {share.window(), ranges()}, sealed);
      store.join(sealed);
    }
    adopt_cells(locate_cells(state.catalog.checkpoints, {share.window(), ranges()}), read, store);
    for (const Stretch& stretch : stretches_to_replay(state.catalog, share.through)) {
      for (ledger::StripeNumber stripe = stretch.after; stripe < stretch.through; ++stripe) {
        tensor::PackedEntries entries(log_[stripe]);
        stretch.drop_saved(entries, Atom::kFibre);
        store.apply(std::span(&entries, 1), share.through);
      }
    }
    if (share.window_start) store.drop_before(*share.window_start);
    return store;
  }

  bool is_restorable() const {
    const tensor::CellStore store = restored();
    return store.digest() == share.store.digest() &&
           store.nonzeros_by_time() == share.store.nonzeros_by_time();
  }

  std::vector<Range> ranges() const {
    std::vector<Range> all(share.placement->size());
    for (size_t tile = 0; tile < all.size(); ++tile) all[tile] = share.placement->range(tile);
    return all;
  }

 private:
  void write_files(Checkpoint& checkpoint) {
    checkpoint.files.clear();
    for (const NodeId node : kNodes) {
      tensor::CellStore own = share.store;
      own.recut(ranges_of(*share.placement, node));
      checkpoint.files.push_back(files_.write(node, own, checkpoint.times));
      state.objects.receipts[checkpoint.files.back().extent.object].holders = {0, 1, 2};
    }
  }

  Files files_;
  const SavedFiles saved_files_{files_, policy, 0};
  const ledger::Settings settings_{flows::Schema::tensor(4), tensor::Values::kCount, 2};
  uint64_t least_bytes_;
  std::vector<tensor::Entries> log_;
  std::vector<std::vector<Bytes>> objects_;

 public:
  ledger::State state;
  Share share{settings_, Atom::kFibre};
  std::mt19937_64 random;
  bool varies_sharing = false;
  bool seals = false;
  bool chains = false;
  bool is_quiet = true;
  uint64_t room_bytes = 1 << 30;
  size_t most_list_bytes = SIZE_MAX;
  uint64_t written_bytes = 0;
  uint64_t peak_bytes = 0;
  size_t largest_segment = 0;
};

void take_random_step(Disks& disks, uint64_t& now, bool cancels) {
  const auto below = [&](uint64_t limit) { return disks.random() % limit; };
  std::vector<ledger::Saved>& checkpoints = disks.state.catalog.checkpoints;
  switch (below(17)) {
    case 0:
      now += 1 + below(2);
      break;
    case 1:
      disks.add(now - below(6), 1 + below(20));
      break;
    case 2:
      disks.add(now - below(6), below(3000));
      break;
    case 3:
      disks.add(now - below(6), 30, cancels && below(2) == 0 ? -1 : 1, 2);
      break;
    case 4:
      disks.retile(1 + below(4));
      break;
    case 5:
      disks.move(below(disks.share.placement->size()), below(2) == 0);
      break;
    case 6:
      disks.expire(now - 3 - below(5));
      break;
    case 7:
      checkpoints[below(checkpoints.size())].damaged = below(3) == 0;
      break;
    case 8:
      disks.share.store = disks.restored();
      break;
    case 9:
      disks.save(below(6));
      break;
    case 10:
    case 11:
      disks.save();
      if (below(2) == 0) disks.swap_files();
      break;
    case 12:
      disks.swap_files();
      break;
    default:
      disks.add(now, below(2000));
  }
}

// Repeat it for more seeds with --gtest_shuffle --gtest_repeat=N.
TEST(CheckpointPlan, WhateverHappensBetweenSavesTheCellsComeBack) {
  const uint64_t first =
      GTEST_FLAG_GET(shuffle) ? 20 * testing::UnitTest::GetInstance()->random_seed() : 0;
  for (uint64_t seed = first; seed < first + 20; ++seed) {
    Disks disks(seed % 2 == 0 ? 2'000 : 40'000);
    disks.random.seed(seed);
    disks.varies_sharing = true;
    disks.policy.least_cells_per_label = seed % 3;
    uint64_t now = 10;
    for (int step = 0; step < 150; ++step) {
      disks.seals = seed % 4 != 3 && step % 8 != 0;
      disks.is_quiet = step % 3 != 0;
      disks.chains = seed % 7 != 6 && step % 11 != 0;
      take_random_step(disks, now, seed % 5 == 0);
      if (step % 3 == 0) ASSERT_TRUE(disks.is_restorable()) << "seed " << seed << ", step " << step;
    }
    disks.save();
    EXPECT_TRUE(disks.state.catalog.stripes.empty());
    EXPECT_FALSE(disks.state.catalog.is_damaged());
    ASSERT_TRUE(disks.is_restorable()) << "seed " << seed;
  }
}

std::vector<fragments::ObjectId> objects_at(const Disks& disks, uint64_t time) {
  std::vector<fragments::ObjectId> ids;
  for (const ledger::Saved& saved : disks.state.catalog.checkpoints) {
    const Checkpoint& checkpoint = saved.checkpoint;
    if (checkpoint.overlay || checkpoint.has_model || !checkpoint.times.contains(Key{0, time})) {
      continue;
    }
    ids.push_back(checkpoint.receipts.at(0).id);
  }
  return ids;
}

TEST(CheckpointPlan, ASealedBinsLateRowsAreNotWrittenInEverySave) {
  Disks disks(10'000);
  disks.seals = true;
  for (uint64_t time = 1; time <= 2; ++time) disks.add(time, 60'000);
  disks.save();
  disks.swap_files();
  const auto bytes_of_save = [&](size_t late_rows) {
    disks.add(1, late_rows);
    disks.written_bytes = 0;
    disks.save();
    EXPECT_TRUE(disks.is_restorable());
    return disks.written_bytes;
  };
  const uint64_t first = bytes_of_save(3000);
  for (int save = 0; save < 3; ++save) EXPECT_LT(bytes_of_save(5), first / 5);
  for (ledger::Saved& saved : disks.state.catalog.checkpoints) {
    saved.damaged = saved.checkpoint.is_lasting_overlay();
  }
  EXPECT_GT(bytes_of_save(0), first / 2);
  EXPECT_FALSE(disks.state.catalog.is_damaged());
}

size_t count_lasting(const Disks& disks) {
  return std::ranges::count_if(disks.state.catalog.checkpoints, [](const ledger::Saved& saved) {
    return saved.checkpoint.is_lasting_overlay();
  });
}

TEST(CheckpointPlan, TheOpenBinIsSavedAsAShortChainOfItsChanges) {
  const auto bytes_to_fill_a_bin = [](bool chains) {
    Disks disks(2'000);
    disks.chains = chains;
    size_t longest = 0;
    for (int save = 0; save < 40; ++save) {
      disks.add(1, 3'000, 1, 2'000);
      disks.save();
      longest = std::max(longest, count_lasting(disks));
      if (save % 5 == 4) EXPECT_TRUE(disks.is_restorable());
    }
    EXPECT_LE(longest, 16);
    return disks.written_bytes;
  };
  EXPECT_LT(bytes_to_fill_a_bin(true), 0.7 * bytes_to_fill_a_bin(false));
}

TEST(CheckpointPlan, AChainIsWrittenAgainFromItsDamagedPartOn) {
  Disks disks(2'000);
  disks.chains = true;
  for (const size_t entries : {20'000, 1'000, 1'000, 1'000}) {
    disks.add(1, entries, 1, 100);
    disks.save();
  }
  ASSERT_EQ(count_lasting(disks), 3);
  for (ledger::Saved& saved : disks.state.catalog.checkpoints) {
    saved.damaged = saved.checkpoint.is_lasting_overlay() && saved.checkpoint.through == 3;
  }
  disks.share.store = disks.restored();
  disks.save();
  EXPECT_FALSE(disks.state.catalog.is_damaged());
  EXPECT_TRUE(disks.is_restorable());
}

TEST(CheckpointPlan, ADamagedChainIsReplacedAfterAllEarlierBinsHaveExpired) {
  Disks disks(2'000);
  disks.chains = true;
  disks.add(1, 20'000, 1, 100);
  for (const size_t entries : {20'000, 1'000}) {
    disks.add(2, entries, 1, 100);
    disks.save();
  }
  ASSERT_GT(count_lasting(disks), 0);
  disks.expire(2);
  disks.save();
  for (ledger::Saved& saved : disks.state.catalog.checkpoints)
    saved.damaged = saved.checkpoint.is_lasting_overlay();
  disks.save();
  EXPECT_FALSE(disks.state.catalog.is_damaged());
  EXPECT_TRUE(disks.is_restorable());
}

TEST(CheckpointPlan, NoChainSpansManyBins) {
  Disks disks(10'000);
  disks.chains = true;
  for (uint64_t time = 1; time <= 6; ++time) {
    disks.add(time, 20'000);
    disks.save();
    EXPECT_GE(periods_of(disks.state).size() + 2, time);
  }
  EXPECT_TRUE(disks.is_restorable());
}

TEST(CheckpointPlan, CellsThatKeepChangingAreNotKeptManyTimes) {
  Disks disks(200);
  disks.chains = true;
  disks.add(1, 100'000, 1, 60);
  disks.save();
  const uint64_t whole = disks.state.catalog.checkpoint_bytes();
  for (int save = 0; save < 30; ++save) {
    disks.add(1, 3'000, 1, 60);
    disks.save();
    EXPECT_LT(disks.state.catalog.checkpoint_bytes(), 9 * whole);
  }
  EXPECT_TRUE(disks.is_restorable());
}

TEST(CheckpointPlan, AnOldBinIsWrittenOnceAndExpiresWithNoWrite) {
  Disks disks(10'000);
  for (uint64_t time = 1; time <= 3; ++time) disks.add(time, 60'000);
  disks.save();
  const auto sealed = objects_at(disks, 2);
  ASSERT_FALSE(sealed.empty());
  for (uint64_t time = 4; time <= 6; ++time) {
    disks.add(time, 60'000);
    disks.save();
  }
  EXPECT_EQ(objects_at(disks, 2), sealed);

  const uint64_t written = disks.written_bytes;
  const uint64_t held = disks.state.catalog.checkpoint_bytes();
  disks.expire(2);
  disks.save();
  EXPECT_TRUE(objects_at(disks, 1).empty());
  EXPECT_EQ(objects_at(disks, 2), sealed);
  EXPECT_LT(disks.written_bytes - written, held / 100);
  EXPECT_LT(disks.state.catalog.checkpoint_bytes(), 0.85 * held);
  EXPECT_TRUE(disks.is_restorable());
}

// Bins 1 to 4, of which the last is open.
class Sealing : public testing::Test {
 protected:
  Sealing() {
    disks_.seals = true;
    for (uint64_t time = 1; time <= 4; ++time) disks_.add(time, 60'000);
  }

  // The last time of each period that a save would seal.
  std::vector<uint64_t> to_seal() const {
    std::vector<uint64_t> times;
    for (const Checkpoint& checkpoint : disks_.plan()) {
      if (checkpoint.is_sealed()) times.push_back(checkpoint.times.last.low);
    }
    return times;
  }

  void save_and_swap() {
    disks_.save();
    disks_.swap_files();
  }

  Disks disks_{10'000};
};

using Bins = std::vector<uint64_t>;

TEST_F(Sealing, AllButTheOpenBinAreSealedOnceAndLeaveMemory) {
  EXPECT_EQ(to_seal(), (Bins{1, 2, 3}));
  disks_.save();
  EXPECT_TRUE(disks_.swap_files());
  EXPECT_FALSE(disks_.swap_files());
  EXPECT_LE(disks_.share.store.unsealed(), 60'000);
  disks_.add(2, 500);
  disks_.add(5, 60'000);
  disks_.expire(2);
  EXPECT_EQ(to_seal(), Bins{4});
}

TEST_F(Sealing, TilesThatMoveOneByOneShareTheBindingsOfTheirFiles) {
  save_and_swap();
  for (size_t tile = 0; tile < 6; ++tile) disks_.move(tile, true);
  std::set<const tensor::Binding*> bindings;
  for (const tensor::Tile& tile : disks_.share.store.tiles()) {
    for (const auto& extent : tile.extents) bindings.insert(&extent->binding());
  }
  EXPECT_EQ(bindings.size(), 3 * kNodes.size());
}

TEST_F(Sealing, AFewRowsOfTheFutureDoNotSealTheOpenBin) {
  disks_.add(100, 20);
  EXPECT_EQ(to_seal(), (Bins{1, 2, 3}));
}

TEST_F(Sealing, ABusyBinWaitsUntilItIsQuiet) {
  disks_.is_quiet = false;
  for (int round = 0; round < 20; ++round) disks_.add(3 + round % 2, 100);
  EXPECT_EQ(to_seal(), (Bins{1, 2}));
  EXPECT_EQ(disks_.whole_plan().outcome, SaveOutcome::kAwaitsQuiet);
}

TEST_F(Sealing, ManyLateRowsHaveABinSealedAgain) {
  save_and_swap();
  disks_.add(2, 10'000);
  EXPECT_EQ(to_seal(), Bins{2});
}

// resealing_never_ends
TEST_F(Sealing, ChangesThatCameToNothingHaveABinSealedAgainOnlyOnce) {
  save_and_swap();
  disks_.add(2, 20'000, 0);
  EXPECT_EQ(to_seal(), Bins{2});
  save_and_swap();
  EXPECT_EQ(to_seal(), Bins{});
  EXPECT_TRUE(disks_.is_restorable());
}

// The one store has the files of all three writers, as the heir of the other two would.
TEST_F(Sealing, TheFilesOfAbsentNodesAreNotSealedAgainButLateRowsAre) {
  disks_.add(1, 60'000, 1, 1'000'000);
  save_and_swap();
  disks_.add(2, 10'000);
  EXPECT_EQ(to_seal(), (Bins{1, 2}));
  disks_.scatter = Scatter::kInMemory;
  EXPECT_EQ(to_seal(), Bins{2});
  disks_.scatter = Scatter::kNone;
  EXPECT_EQ(to_seal(), Bins{});
}

TEST_F(Sealing, WithNegativeCountsOnlyTheBinsThatChangedAreSealedAgain) {
  save_and_swap();
  disks_.add(2, 10, -1);
  EXPECT_EQ(to_seal(), Bins{2});
}

TEST_F(Sealing, OldCheckpointsAreConvertedAFewAtATime) {
  disks_.seals = false;
  disks_.save();
  disks_.seals = true;
  disks_.policy.cells_in_a_save = 70'000;
  EXPECT_EQ(to_seal(), (Bins{1, 2}));
  EXPECT_EQ(disks_.whole_plan().outcome, SaveOutcome::kMoreToSeal);
  save_and_swap();
  EXPECT_EQ(to_seal(), Bins{3});
  EXPECT_EQ(disks_.whole_plan().outcome, SaveOutcome::kComplete);
}

TEST_F(Sealing, StopsWhereTheDisksHaveNoRoom) {
  disks_.room_bytes = 70'000 * kCheckpointPolicy.bytes_per_sealed_cell;
  EXPECT_EQ(to_seal(), Bins{1});
  EXPECT_EQ(disks_.whole_plan().outcome, SaveOutcome::kComplete);
}

TEST(CheckpointPlan, ARepairRewritesOnlyWhatWasWeakened) {
  Disks disks(10'000);
  for (uint64_t time = 1; time <= 3; ++time) disks.add(time, 60'000);
  disks.save();
  const auto sound = objects_at(disks, 1);
  const auto weakened = objects_at(disks, 2);
  ASSERT_TRUE(disks.state.catalog.mark_lost(1, weakened));
  disks.save();
  EXPECT_FALSE(disks.state.catalog.is_damaged());
  EXPECT_EQ(objects_at(disks, 1), sound);
  EXPECT_NE(objects_at(disks, 2), weakened);
}

TEST(CheckpointPlan, OneGrowingBinGoesInPartsWhichTheOwnersWriteAlike) {
  Disks disks(1'000);
  disks.retile(32);
  disks.add(1, 100'000);
  disks.save();
  // Retiles and saves everything again. Returns the most bytes held, as a share of those kept.
  const auto rewrite = [&](size_t tiles) {
    disks.retile(tiles);
    disks.peak_bytes = 0;
    for (ledger::Saved& saved : disks.state.catalog.checkpoints) saved.damaged = true;
    EXPECT_EQ(std::ranges::count(disks.plan(), true, &Checkpoint::has_model), 1);
    disks.save();
    return static_cast<double>(disks.peak_bytes) / disks.state.catalog.checkpoint_bytes();
  };
  const auto expect_even_within = [&](int tiles) {
    for (const ledger::Saved& saved : disks.state.catalog.checkpoints) {
      std::array<int, 3> written{};
      for (const auto& tile : saved.checkpoint.tiles) ++written[tile.writer];
      EXPECT_LE(std::ranges::max(written) - std::ranges::min(written), tiles);
    }
  };
  rewrite(32);  // Nothing was known of the size at first, so that save was one part.
  EXPECT_LE(rewrite(32), 1.25);
  expect_even_within(1);
  EXPECT_LT(rewrite(40), 1.4);
  expect_even_within(3);

  // As a tensor grows, its tiles change a little at each save.
  for (size_t tiles = 100; tiles < 200; tiles += 5) {
    const double peak = rewrite(tiles);
    if (tiles > 105) EXPECT_LE(peak, 1.25) << tiles;
  }
}

// Eight rolling checkpoints of all times, each of a later version, and the first with the model.
void save_as_an_earlier_release(Disks& disks) {
  disks.retile(8);
  for (uint64_t time = 1; time <= 4; ++time) disks.add(time, 10'000);
  for (size_t part = 0; part < 8; ++part) {
    Checkpoint checkpoint{.tiles = {}, .has_model = part == 0, .cells = std::nullopt};
    for (size_t tile = 0; tile < disks.share.placement->size(); ++tile) {
      if (tile / 3 != part && part != 0) continue;
      checkpoint.tiles.push_back({disks.share.placement->range(tile),
                                  disks.share.placement->owner(tile), tile / 3 == part});
    }
    disks.write({checkpoint});
    disks.add(1 + (part % 4), 100);
  }
}

TEST(CheckpointPlan, TheFirstSaveOfAnEarlierReleaseMayStopAnywhereAndNeedsNoSecondCopy) {
  for (size_t stop = 0; stop < 30; stop += 1 + (stop / 8)) {
    SCOPED_TRACE(stop);
    Disks disks(2'000);
    save_as_an_earlier_release(disks);
    const uint64_t before = disks.state.catalog.checkpoint_bytes();
    disks.share.store = disks.restored();
    disks.save(stop);
    disks.add(2, 100);
    ASSERT_TRUE(disks.is_restorable());
    disks.save();
    ASSERT_TRUE(disks.is_restorable());
    EXPECT_EQ(periods_of(disks.state).size(), 4);
    EXPECT_LT(disks.peak_bytes, 1.35 * std::max(before, disks.state.catalog.checkpoint_bytes()));
  }
}

TEST(CheckpointPlan, TilesWhoseListWouldBeTooLongShareNone) {
  const auto largest_segment = [](size_t most_list_bytes) {
    Disks disks(1 << 20);
    disks.most_list_bytes = most_list_bytes;
    disks.retile(16);
    disks.add(1, 20'000, 1, UINT64_MAX);
    disks.save();
    EXPECT_TRUE(disks.is_restorable());
    return disks.largest_segment;
  };
  EXPECT_GT(largest_segment(SIZE_MAX), 30'000);
  EXPECT_LT(largest_segment(30'000), 30'000);
}

TEST(CheckpointPlan, ThousandsOfSmallBinsShareAFewCheckpoints) {
  Disks disks(100);
  for (uint64_t time = 1; time <= 2000; ++time) {
    disks.add(time, 20);
    if (time % 40 == 0) disks.save();
  }
  EXPECT_LE(disks.state.catalog.checkpoints.size(), 2 * kCheckpointPolicy.most_periods + 2);
  EXPECT_TRUE(disks.is_restorable());
}

}  // namespace
}  // namespace tidecp::engine
