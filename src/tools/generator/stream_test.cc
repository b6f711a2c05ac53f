#include "tools/generator/stream.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <gtest/gtest.h>

#include <boost/json.hpp>
#include <map>
#include <ranges>
#include <sstream>

#include "tools/generator/tally.h"
#include "tools/generator/truth.h"

namespace tidecp::generator {
namespace {

const auto kScenarios = kScenarioNames | std::views::transform(scenario_named);

void expect_exact_cell_counts(const Spec& spec, uint64_t batches = ~uint64_t{0}) {
  SCOPED_TRACE(fmt::format("{}, {} entries, {} hours", scenario_name(spec.scenario), spec.entries,
                           spec.hours));
  const Stream stream(spec);
  absl::flat_hash_set<std::array<Key, 4>> cells;
  uint64_t entries = 0;
  for (uint64_t number = 0; number < std::min(batches, stream.batches()); ++number) {
    const tensor::Entries batch = stream.batch(number);
    for (size_t i = 0; i < batch.size(); ++i) {
      cells.insert({batch.keys[0][i], batch.keys[1][i], batch.keys[2][i], batch.keys[3][i]});
    }
    entries += batch.size();
    ASSERT_EQ(stream.entries_before(number + 1), entries);
    ASSERT_EQ(stream.cells_before(number + 1), cells.size());
  }
}

TEST(Stream, ASampleHasTheWholeCountOfEachOfItsCells) {
  using Counts = absl::flat_hash_map<std::array<Key, 4>, double>;
  const auto add = [](const tensor::Entries& entries, Counts& counts) {
    const auto& keys = entries.keys;
    for (size_t i = 0; i < entries.size(); ++i) {
      counts[{keys[0][i], keys[1][i], keys[2][i], keys[3][i]}] += entries.counts[i];
    }
  };
  for (const Scenario scenario : kScenarios) {
    const Stream stream({.entries = 300'000, .scenario = scenario});
    Counts all;
    Counts sampled;
    for (uint64_t number = 0; number < 27; ++number) add(stream.batch(number), all);
    for (uint64_t number = 0; number < 27; number += 3)
      add(stream.sample(number, number + 3, 7), sampled);
    EXPECT_NEAR(sampled.size(), all.size() / 7.0, 4 * std::sqrt(all.size() / 7.0));
    for (const auto& [cell, count] : sampled) ASSERT_EQ(count, all[cell]);
  }
}

TEST(Stream, KnowsTheCellsOfEveryPrefix) {
  for (const Scenario scenario : kScenarios) {
    for (const uint64_t entries : {1, 23, 500, 7'001, 150'000}) {
      for (const uint64_t hours : {1, 2, 24, 100}) {
        expect_exact_cell_counts({.seed = entries + hours,
                                  .entries = entries,
                                  .batch_entries = entries / 37 + 1,
                                  .hours = hours,
                                  .scenario = scenario});
      }
    }
    expect_exact_cell_counts({.entries = 46'000'000'000, .scenario = scenario}, 20);
  }
}

TEST(Stream, IsTheSameHoweverItIsCutAndDiffersBySeed) {
  const auto digest = [](uint64_t seed, uint64_t batch_entries) {
    const Stream stream({.seed = seed, .entries = 100'000, .batch_entries = batch_entries});
    uint64_t sum = 0;
    for (uint64_t number = stream.batches(); number-- > 0;) sum += stream.batch(number).digest();
    return sum;
  };
  EXPECT_EQ(digest(1, 777), digest(1, 100'000));
  EXPECT_NE(digest(1, 777), digest(2, 777));
}

TEST(Stream, BeginsWithAShorterOneOfTheSamePace) {
  const Stream shorter({.entries = 90'000, .hours = 9});
  const Stream year({.entries = 87'600'000, .hours = 8760});
  EXPECT_EQ(shorter.digest(0, 9, {}), year.digest(0, 9, {}));
  EXPECT_EQ(year.batch(8759).size(), 10'000);
}

TEST(Stream, KnowsTheCellsAndTheDigestOfAWindow) {
  const Stream stream({.entries = 240'000, .scenario = Scenario::kDeepBackfill});
  tensor::Entries kept;
  for (uint64_t number = 0; number < 20; ++number) {
    const auto [keys, counts] = stream.batch(number);
    for (size_t i = 0; i < counts.size(); ++i) {
      if (keys[3][i].low < kStartSeconds + uint64_t{12} * 3600) continue;
      kept.append({keys[0][i], keys[1][i], keys[2][i], keys[3][i]}, counts[i]);
    }
  }
  Tally tally;
  tally.add(kept);
  EXPECT_EQ(stream.cells_before(20, {.first = 12}), tally.cells().size());
  EXPECT_EQ(stream.digest(0, 20, {.first = 12}), kept.digest());
}

TEST(Stream, ReachesTheFullLoadInEveryHour) {
  const Stream stream({.entries = 24 * 5'400'000'000, .hours = 24});
  EXPECT_GE(stream.cells_before(stream.batches(), {.first = 16}), 8 * 3'700'000'000);
  EXPECT_EQ(stream.batch(stream.batches() - 1).size(), 10'000);
}

// The cells of each attack are counted in the stream itself, by the host that only it has.
TEST(Truth, ListsEightAttacksOfFixedSize) {
  const Stream stream({.entries = 5'600'000, .hours = 8});
  const auto document = truth(stream);
  absl::flat_hash_map<Key, std::string> names;
  for (const auto& campaign : document.at("campaigns").as_array()) {
    const std::string_view kind = campaign.at("kind").as_string();
    if (kind != "beacon" && !kind.ends_with("scan")) continue;
    const auto& own = campaign.at(kind == "beacon" ? "dst" : "src").at(0).as_string();
    names[*flows::parse_address(own)] = campaign.at("name").as_string();
  }
  std::map<std::string, std::map<uint64_t, uint64_t>> entries;  // By name and hour.
  for (uint64_t number = 0; number < stream.batches(); ++number) {
    const auto [keys, counts] = stream.batch(number);
    for (size_t i = 0; i < counts.size(); ++i) {
      for (const Key host : {keys[0][i], keys[1][i]}) {
        if (names.contains(host)) ++entries[names[host]][keys[3][i].low];
      }
    }
  }
  const std::map<std::string, uint64_t> hourly = {
      {"1000-ports", 1000}, {"all-ports", 65535}, {"40-ports-an-hour", 40}, {"sweep-24", 254},
      {"sweep-16", 65534},  {"steady", 12},       {"jittered", 12},         {"botnet", 600}};
  ASSERT_EQ(entries.size(), hourly.size());
  for (const auto& [name, hours] : entries) {
    for (const auto& [hour, count] : hours) {
      EXPECT_NEAR(count, hourly.at(name), name == "jittered" ? 2 : 0) << name;
    }
  }
}

TEST(Stream, TheHuntHasAttacksWithNoRuleEachDayAndTheyShareNoCell) {
  const Spec spec{.entries = 48 * 50'000, .hours = 48, .scenario = Scenario::kHunt};
  const Stream stream(spec);
  EXPECT_EQ(std::ranges::count(stream.campaigns(), Kind::kOtherAttack, &Campaign::kind), 40);
  EXPECT_GT(std::ranges::count(stream.campaigns(), Kind::kNovelty, &Campaign::kind), 120);
  expect_exact_cell_counts(spec);
}

TEST(Stream, EndsAndRefusesImpossibleSpecs) {
  const Stream stream({.entries = 25'000});
  EXPECT_EQ(stream.batches(), 3);
  EXPECT_EQ(stream.batch(2).size(), 5000);
  EXPECT_TRUE(stream.batch(3).empty());
  EXPECT_THROW(Stream({.entries = 0}), Error);
  EXPECT_THROW(Stream({.batch_entries = 0}), Error);
  EXPECT_THROW(Stream({.hours = 0}), Error);
  EXPECT_THROW(Stream({.entries = 50'000'000'000, .hours = 2}), Error);
  EXPECT_THROW(scenario_named("calm"), Error);
}

TEST(Truth, NamesEachCampaignsFirstBatch) {
  const Stream stream({.entries = 200'000, .batch_entries = 500, .scenario = Scenario::kClassic});
  std::map<Key, uint64_t> first_seen;
  for (uint64_t number = 0; number < stream.batches(); ++number) {
    const tensor::Entries batch = stream.batch(number);
    for (const int mode : {flows::kSrc, flows::kDst}) {
      for (const Key key : batch.keys[mode]) first_seen.emplace(key, number);
    }
  }
  std::map<std::string, int> late_starts;
  for (const auto document = truth(stream);
       const auto& campaign : document.at("campaigns").as_array()) {
    const std::string kind(campaign.at("kind").as_string());
    uint64_t first = stream.batches();
    for (const auto& host :
         campaign.at(kind == "service" || kind == "beacon" ? "dst" : "src").as_array()) {
      first = std::min(first, first_seen.at(*flows::parse_address(host.as_string())));
    }
    EXPECT_EQ(campaign.at("first_batch"), first) << campaign;
    late_starts[kind] += first > 0 ? 1 : 0;
  }
  for (const char* kind : {"service", "port_scan", "host_scan", "beacon", "heavy_host"}) {
    EXPECT_GE(late_starts[kind], 2) << kind;
  }
}

TEST(Tally, WritesSummedCellsWithDenseIndices) {
  tensor::Entries entries;
  entries.append({{0, 9}, {0, 8}, {0, 443}, {0, 3600}}, 1);
  entries.append({{0, 5}, {0, 8}, {0, 80}, {0, 3600}}, 4);
  entries.append({{0, 9}, {0, 8}, {0, 443}, {0, 3600}}, 2);
  Tally tally;
  tally.add(entries);
  std::ostringstream out;
  tally.write_tns(out, tensor::Values::kCount);
  EXPECT_EQ(out.str(), "1 1 1 1 3\n2 1 2 1 4\n");
}

}  // namespace
}  // namespace tidecp::generator
