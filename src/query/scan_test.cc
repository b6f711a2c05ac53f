#include "query/scan.h"

#include <gtest/gtest.h>

#include "env/sim/world.h"
#include "flows/unsure.h"
#include "query/boxes.h"
#include "sealed/test_files.h"
#include "tensor/test_data.h"

namespace tidecp::query {
namespace {

using flows::KeyRanges;
using tensor::Counts;
using Sums = std::map<std::vector<Key>, std::pair<double, int64_t>>;

constexpr size_t kLabels = 300;
constexpr Policy kSmall{
    .files_at_once = 2, .step_blocks = 2, .step_pages = 3, .thread_rows = 50, .chunk_rows = 7};

void on_a_node(absl::FunctionRef<void(Env&)> body) {
  Env* env = nullptr;
  sim::World world(1);
  world.machine(0).start([&](Env& own) { return std::make_shared<Env*>(env = &own); });
  world.run_for(1s);
  ASSERT_TRUE(world.call(0, [&] { env->unlocked([&] { body(*env); }); }));
}

KeyRanges random_keys(std::mt19937_64& random, const Counts& counts, int mode) {
  const auto draw = [&] {
    return std::next(counts.begin(), random() % counts.size())->first[mode];
  };
  std::vector<flows::KeyRange> ranges(1 + random() % 3);
  for (auto& [first, last] : ranges) {
    first = draw();
    last = random() % 2 == 0 ? first : draw();
  }
  return KeyRanges(ranges);
}

Query random_query(std::mt19937_64& random, const Counts& counts, int modes) {
  Query query;
  std::vector<Box> boxes(random() % 4 == 0 ? 100 : 0);
  for (int mode = 0; mode < modes; ++mode) {
    if (random() % 3 == 0) query.keys[mode] = random_keys(random, counts, mode);
    if (random() % 2 == 0) query.group_by.push_back(mode);
    for (Box& box : boxes) box.push_back(random_keys(random, counts, mode));
  }
  std::ranges::shuffle(query.group_by, random);
  if (random() % 2 == 0) query.times = {{0, random() % 6}, {0, random() % 14}};
  if (!boxes.empty()) keep_to(boxes, modes, query);
  return query;
}

Sums counted(const Counts& counts, const Query& query, std::span<const Range> ranges) {
  Sums sums;
  for (const auto& entry : counts) {
    const std::vector<Key>& cell = entry.first;
    const Position place = cell_position(cell.size(), Atom::kFibre, [&](int k) { return cell[k]; });
    const auto holds = [&](const Box& it) {
      return std::ranges::equal(it, cell, &KeyRanges::contains);
    };
    bool passes = query.times.contains(cell.back()) &&
                  std::ranges::any_of(ranges, [&](Range it) { return it.contains(place); }) &&
                  (!query.boxes || std::ranges::any_of(*query.boxes, holds));
    for (size_t k = 0; k < cell.size(); ++k)
      passes &= !query.keys[k] || query.keys[k]->contains(cell[k]);
    if (!passes) continue;
    std::vector<Key> group;
    group.reserve(cell.size());
    for (const uint8_t mode : query.group_by) group.push_back(cell[mode]);
    sums[group] = {sums[group].first + entry.second, sums[group].second + 1};
  }
  return sums;
}

Sums scanned(Env& env, const tensor::CellStore& store, const Query& query,
             std::span<const Range> ranges, const Policy& policy = kSmall) {
  Memory memory(policy.memory_bytes);
  Cores cores(env, policy);
  Effort effort(env, cores, policy);
  Tally tally(query.group_by.size(), memory, policy);
  scan(store, flows::Schema::tensor(store.modes()), ranges, query, tally, effort);
  const Result result = tally.finish(Order::kLabels, effort);
  Sums sums;
  for (size_t first = 0; first < result.size(); first += 10) {
    result.page(first, 10).for_each([&](std::span<const Key> keys, const Total& total) {
      const std::vector group(keys.begin(), keys.end());
      EXPECT_TRUE(sums.empty() || sums.rbegin()->first < group);
      sums[group] = {total.count.value(), total.cells};
    });
  }
  return sums;
}

// Files of several times, which new tiles and the window then cut, with changes above them.
tensor::CellStore tangled_store(std::mt19937_64& random, int modes, Counts& counts) {
  tensor::CellStore store(modes, tensor::Values::kCount);
  for (tensor::Stamp stamp = 1; stamp <= 8; ++stamp) {
    tensor::Entries entries = tensor::random_entries(random, modes, 1500, kLabels);
    for (const auto& [cell, count] : counts) {
      if (random() % 30 == 0) entries.append(cell, -count);
    }
    store.apply(entries, stamp);
    store.compact(2000);
    tensor::add_counts(counts, entries);
    const tensor::Times times{{0, 3 * (stamp % 3)}, {0, 3 * (stamp % 3) + 2}};
    if (stamp < 6) store.seal(sealed::written(store, times, {.page_cells = 60}), stamp);
  }
  store.drop_before({0, 2});
  std::erase_if(counts, [](const auto& it) { return it.first.back().low < 2; });
  return store;
}

TEST(Scan, GivesWhatACountGives) {
  on_a_node([](Env& env) {
    for (int modes = kMinModes; modes <= kMaxModes; ++modes) {
      std::mt19937_64 random(modes);
      Counts counts;
      tensor::CellStore store = tangled_store(random, modes, counts);
      const Position cut = slice_of({0, 1}).first + (uint64_t{1} << 31);  // In the heaviest source.
      const std::vector<Range> tiles{{0, cut / 2}, {cut / 2 + 1, cut}, {cut + 1, ~Position{0}}};
      store.recut(tiles);
      ASSERT_EQ(store.files().size(), 3);
      EXPECT_TRUE(has_tiles(store, std::vector{Range()}));
      EXPECT_FALSE(has_tiles(store, std::vector{Range{0, cut - 1}}));
      size_t rows = 0;
      for (int trial = 0; trial < 150; ++trial) {
        const Query query = random_query(random, counts, modes);
        std::vector<Range> ranges;
        std::ranges::sample(tiles, std::back_inserter(ranges), 1 + trial % 3, random);
        const Sums expected = counted(counts, query, ranges);
        ASSERT_EQ(scanned(env, store, query, ranges), expected) << modes << " " << trial;
        rows += expected.size();
      }
      EXPECT_GT(rows, 5000);
    }
  });
}

// Some of them are in files, with changes above those.
TEST(Scan, GivesUnsureCellsUnderTheirPlainPorts) {
  std::mt19937_64 random(1);
  tensor::CellStore store(flows::kFlowModes, tensor::Values::kCount);
  Counts plain;
  Counts unsure;
  for (tensor::Stamp stamp = 1; stamp <= 6; ++stamp) {
    tensor::Entries entries(flows::kFlowModes);
    for (int i = 0; i < 3000; ++i) {
      std::vector<Key> cell{
          {0, random() % 8}, {0, random() % 30}, {0, random() % 6 * 13'107}, {0, random() % 9}};
      const double count = 1 + random() % 5 * (stamp == 5 ? 0.25 : 1);
      const bool is_unsure = stamp > 1 && random() % 4 == 0;
      (is_unsure ? unsure : plain)[cell] += count;
      if (is_unsure) cell[flows::kPort] = flows::unsure_port(cell[flows::kPort]);
      entries.append(cell, count);
    }
    store.apply(entries, stamp);
    const tensor::Times times{{0, 3 * (stamp % 3)}, {0, 3 * (stamp % 3) + 2}};
    if (stamp < 4) store.seal(sealed::written(store, times, {.page_cells = 60}), stamp);
  }
  on_a_node([&](Env& env) {
    const std::vector all{Range()};
    for (int trial = 0; trial < 150; ++trial) {
      const Query query = random_query(random, plain, flows::kFlowModes);
      Memory memory(kSmall.memory_bytes);
      Cores cores(env, kSmall);
      Effort effort(env, cores, kSmall);
      Tally tally(query.group_by.size(), memory, kSmall);
      scan(store, flows::Schema(), all, query, tally, effort);
      const Result result = tally.finish(Order::kLabels, effort);
      Sums sums;
      Sums unsure_sums;
      result.page(0, result.size()).for_each([&](std::span<const Key> keys, const Total& total) {
        const std::vector group(keys.begin(), keys.end());
        EXPECT_FALSE(total.empty());
        if (total.cells != 0) sums[group] = {total.count.value(), total.cells};
        if (total.has_unsure()) unsure_sums[group].first = total.unsure.value();
      });
      ASSERT_EQ(sums, counted(plain, query, all)) << trial;
      Sums expected = counted(unsure, query, all);
      for (auto& [group, sum] : expected) sum.second = 0;
      ASSERT_EQ(unsure_sums, expected) << trial;
    }
  });
}

TEST(Rows, WithNoUnsureSumAreWrittenAsProtocol7HasThem) {
  struct EarlierTotal {
    Sum count;
    int64_t cells = 0;
  };
  Rows rows;
  rows.append({}).add(Subtotal{7, 2});
  std::vector<EarlierTotal> totals(1);
  totals[0].count.add(7);
  totals[0].cells = 2;
  EXPECT_EQ(wire::encode(rows), wire::encode(size_t{0}) + wire::encode(totals));
}

TEST(Scan, SumsCountsOfAnySizeByOneMode) {
  for (const double unit : {1.0, 0.25, 0x1p20, 0x1p24 - 1, 0x1p31, 0x1p40}) {
    std::mt19937_64 random(1);
    tensor::CellStore store(3, tensor::Values::kCount);
    Counts counts;
    for (tensor::Stamp stamp = 1; stamp <= 3; ++stamp) {
      tensor::Entries entries(3);
      for (uint64_t i = 0; i < 1000; ++i) {
        if (stamp > 1 && random() % 2 == 0) continue;
        entries.append({{0, i / 300}, {0, i % 300}, {0, 7}}, stamp == 3 ? -unit : unit);
      }
      store.apply(entries, stamp);
      tensor::add_counts(counts, entries);
      if (stamp == 1) store.seal(sealed::written(store), stamp);
    }
    on_a_node([&](Env& env) {
      for (const Query& query :
           {Query{}, Query{.group_by = {0}}, Query{.group_by = {1}}, Query{.group_by = {2}}}) {
        const std::vector all{Range()};
        EXPECT_EQ(scanned(env, store, query, all), counted(counts, query, all)) << unit;
      }
    });
  }
}

TEST(Scan, ReadsLittleOfAFileForARareDestination) {
  std::mt19937_64 random(1);
  tensor::CellStore store(4, tensor::Values::kCount);
  tensor::Entries entries = tensor::random_entries(random, 4, 500'000, 5000);
  entries.append({{0, 1}, {0, 9999}, {0, 1}, {0, 1}}, 3);
  store.apply(entries, 1);
  const auto reader = sealed::written(store);
  store.seal(reader, 1);
  auto& file = static_cast<sealed::MemoryFile&>(*reader->file());
  file.read_bytes = 0;
  Query query;
  query.keys[1] = KeyRanges({{{0, 9999}, {0, 9999}}});
  on_a_node([&](Env& env) {
    EXPECT_EQ(scanned(env, store, query, std::vector{Range()}), (Sums{{{}, {3, 1}}}));
  });
  EXPECT_LT(file.read_bytes, file.bytes.size() / 20);
}

// Two tiles cut the second page, so neither has its stray cells or their labels. A scan of both
// takes that page whole.
TEST(Scan, RefusesAFileWithCellsOutsideTheirPagesRange) {
  tensor::Entries entries(4);
  for (uint64_t host = 0; host < 600; ++host) entries.append({{0, 1}, {0, host}, {}, {}}, 1);
  tensor::CellStore sound(4, tensor::Values::kCount);
  sound.apply(entries);
  const auto reader = sealed::with_swapped_pages(sound, 1);
  const Position cut = reader->page_range(1).first;
  const std::vector<Range> tiles{{0, cut}, {cut + 1, reader->page_range(2).last}};
  tensor::CellStore store(4, tensor::Values::kCount);
  store.recut(tiles);
  store.attach(reader, tiles, {}, 0);
  store.shed_all_dead_labels();
  on_a_node([&](Env& env) {
    try {
      scanned(env, store, {.group_by = {1}}, tiles);
      ADD_FAILURE() << "the scan took the file";
    } catch (const Error& error) {
      EXPECT_EQ(error.code(), Code::kCorrupt) << error.what();
    }
  });
}

TEST(Scan, RefusesWhatPassesALimit) {
  std::mt19937_64 random(1);
  Counts counts;
  const tensor::CellStore store = tangled_store(random, 3, counts);
  on_a_node([&](Env& env) {
    const auto refusal = [&](const Policy& policy) -> std::optional<Code> {
      try {
        scanned(env, store, {.group_by = {0, 1}}, std::vector{Range()}, policy);
        return std::nullopt;
      } catch (const Error& error) {
        return error.code();
      }
    };
    EXPECT_EQ(refusal({}), std::nullopt);
    EXPECT_EQ(refusal({.most_rows = 100}), Code::kTooLarge);
    EXPECT_EQ(refusal({.longest = 0s}), Code::kTooLarge);
    EXPECT_EQ(refusal({.memory_bytes = 10'000}), Code::kBusy);
  });
}

TEST(Cores, LetALongQueryBurstAndThenKeepItToItsShare) {
  on_a_node([](Env& env) {
    const Policy policy{.longest = 1h, .core_share = 0.25, .burst = 3s};
    Cores cores(env, policy);
    Effort long_one(env, cores, policy);
    const auto seconds_for = [&](Effort& effort, int steps) {
      const Time start = env.now();
      while (steps-- > 0) effort.step([&] { env.locked([&] { env.sleep(100ms); }); });
      return to_seconds(env.now() - start);
    };
    EXPECT_NEAR(seconds_for(long_one, 40), 4, 0.2);
    EXPECT_NEAR(seconds_for(long_one, 100), 40, 1);
    Effort short_one(env, cores, policy);
    EXPECT_NEAR(seconds_for(short_one, 2), 0.2, 0.05);
  });
}

TEST(Sum, IsRoundedOnlyOnce) {
  constexpr double kLargest = std::numeric_limits<double>::max();
  std::vector<double> terms{kLargest, kLargest, -kLargest, -kLargest, 1e30,
                            -1e30,    0.1,      0x1p-1074, -0.1};
  std::mt19937_64 random(1);
  for (int trial = 0; trial < 200; ++trial) {
    std::ranges::shuffle(terms, random);
    std::array<Sum, 2> parts;
    for (const double term : terms) parts[random() % 2].add(term);
    parts[0].add(wire::decode<Sum>(wire::encode(parts[1])));
    ASSERT_EQ(parts[0].value(), 0x1p-1074);
    for (int twice = 0; twice < 2; ++twice) parts[0].add(kLargest);
    ASSERT_EQ(parts[0].value(), kLargest);
  }
}

}  // namespace
}  // namespace tidecp::query
