#include "engine/replay.h"

#include <spdlog/spdlog.h>

#include <bitset>
#include <queue>

#include "base/parallel.h"
#include "engine/attempt/delivery.h"
#include "engine/attempt/tasks.h"
#include "engine/save/deferral.h"

namespace tidecp::engine {
namespace {

using ledger::StripeNumber;

// A step of a replay reads about this many entries on each member, or a round's if that is less.
constexpr uint64_t kReplayStepEntries = 500'000;

// The steps that may be under way between two of its stages.
constexpr size_t kLeastAhead = 3;
constexpr size_t kMostAhead = 9;

constexpr int kSieveBits = 14;

void store_replayed(const Attempt& attempt, const Stretch& stretch,
                    std::vector<tensor::PackedEntries> entries, Share& share) {
  parallel_for(entries.size(),
               [&](size_t i, int /*slot*/) { stretch.drop_saved(entries[i], attempt.atom); });
  // Some of the restored cells have that stamp already, and stamps must not fall.
  tensor::Cells changes = apply_entries(attempt, entries, share.through, share);
  share.store.compact(10 * changes.pieces());
  if (share.model.watch && stretch.after >= share.checked_through) {
    share.unchecked.push(std::move(changes));
  }
}

// What a member will read of its own deliveries.
struct Offer {
  std::vector<StripeNumber> stripes;
  uint64_t entries = 0;
};

// Which seat decodes each of the other stripes from the log.
struct Plan {
  std::vector<std::pair<StripeNumber, uint32_t>> readers;
  uint64_t steps = 1;
};

// What a member reads in one step.
struct Reading {
  std::vector<DeliveryLog::Excerpt> excerpts;
  std::vector<StripeNumber> stripes;
};

uint64_t entries_in(const DeliveryLog::Excerpt& excerpt, const ledger::Catalog& catalog) {
  uint64_t entries = 0;
  for (const auto& [number, id] : excerpt.stripes) entries += catalog.stripe(number).entries;
  return std::ceil(entries * excerpt.share);
}

// A member that wrote most of the log would keep all others waiting. So it offers only as much as
// an even part of the log, and drops its other excerpts.
Offer make_offer(const ledger::Catalog& catalog, uint64_t most_entries,
                 std::vector<DeliveryLog::Excerpt>& excerpts) {
  Offer offer;
  size_t count = 0;
  for (; count < excerpts.size() && offer.entries <= most_entries; ++count) {
    offer.entries += entries_in(excerpts[count], catalog);
    for (const auto& [number, id] : excerpts[count].stripes) offer.stripes.push_back(number);
  }
  excerpts.resize(count);
  return offer;
}

// Each stripe that nobody offers goes to the member that has the least to read.
Plan make_plan(const Attempt& attempt, const Stretch& stretch,
               std::span<const Offer> offers) LOCKED {
  const ledger::Catalog& catalog = attempt.state().catalog;
  using Load = std::pair<uint64_t, uint32_t>;
  std::priority_queue<Load, std::vector<Load>, std::greater<>> loads;
  std::vector<bool> is_offered(stretch.through - stretch.after);
  uint64_t most = 0;
  uint64_t offered = 0;
  for (uint32_t seat = 0; seat < offers.size(); ++seat) {
    loads.emplace(offers[seat].entries, seat);
    most = std::max(most, offers[seat].entries);
    offered += offers[seat].entries;
    for (const StripeNumber number : offers[seat].stripes) {
      is_offered.at(number - stretch.after - 1) = true;
    }
  }
  Plan plan;
  uint64_t decoded = 0;
  for (StripeNumber number = stretch.after + 1; number <= stretch.through; ++number) {
    if (is_offered[number - stretch.after - 1]) continue;
    auto [load, seat] = loads.top();
    load += reading_cost(catalog.stripe(number));
    loads.pop();
    loads.emplace(load, seat);
    most = std::max(most, load);
    decoded += catalog.stripe(number).entries;
    plan.readers.emplace_back(number, seat);
  }
  plan.steps += most / std::min(kReplayStepEntries, attempt.site.options.round_entries);
  spdlog::info("replaying {} entries: {} are read as they were delivered, and {} from the log",
               catalog.entries(stretch.after, stretch.through), offered, decoded);
  return plan;
}

// Collective. Each member spreads its own reading evenly over the steps, oldest first.
std::vector<Reading> plan_readings(const Attempt& attempt, Team& team, const Stretch& stretch,
                                   std::span<const Range> ranges,
                                   std::optional<Key> window_start) LOCKED {
  const ledger::Catalog& catalog = attempt.state().catalog;
  attempt.wait_until(kNever, [&] { return catalog.last() >= stretch.through; });
  std::vector<DeliveryLog::Excerpt> excerpts =
      attempt.site.delivery_log.find(catalog, stretch.after, stretch.through, ranges, window_start);
  const uint64_t even_part = catalog.entries(stretch.after, stretch.through) / team.size();
  const Offer offer = make_offer(catalog, even_part, excerpts);
  const std::vector<Offer> offers = team.gather(offer);
  attempt.insist_on_current();
  Plan plan = team.agree(team.is_root() ? make_plan(attempt, stretch, offers) : Plan());
  attempt.insist_on_current();

  std::erase_if(plan.readers, [&](const auto& reader) { return reader.second != team.seat(); });
  uint64_t total = offer.entries + 1;
  for (const auto& [number, seat] : plan.readers) total += reading_cost(catalog.stripe(number));
  std::vector<Reading> readings(plan.steps);
  uint64_t done = 0;
  const auto reading_for = [&](uint64_t entries) -> Reading& {
    return readings[std::exchange(done, done + entries) * plan.steps / total];
  };
  for (const auto& [number, seat] : plan.readers) {
    reading_for(reading_cost(catalog.stripe(number))).stripes.push_back(number);
  }
  for (DeliveryLog::Excerpt& excerpt : excerpts | std::views::reverse) {
    Reading& reading = reading_for(entries_in(excerpt, catalog));
    reading.excerpts.push_back(std::move(excerpt));
  }
  return readings;
}

// An excerpt that the disk has lost is made up for by its stripes.
std::vector<Fetched> fetch(const Attempt& attempt, Reading reading) LOCKED {
  std::vector<Fetched> parts;
  for (const DeliveryLog::Excerpt& excerpt : reading.excerpts) {
    try {
      parts.push_back({.bytes = std::make_shared<const Bytes>(excerpt.read())});
    } catch (const Error& error) {
      spdlog::warn("could not read an earlier delivery: {}", error.what());
      for (const auto& [number, id] : excerpt.stripes) reading.stripes.push_back(number);
    }
  }
  std::ranges::move(fetch_stripes(attempt, reading.stripes), std::back_inserter(parts));
  return parts;
}

}  // namespace

// One step's entries are fetched, the last one's are dealt out, and those of the one before are
// stored, all at the same time.
void replay(const Attempt& attempt, Team& team, const Stretch& stretch,
            std::span<const Range> ranges, absl::FunctionRef<void()> await_store, Share& share) {
  Env& env = attempt.env();
  std::vector<Reading> readings = locked(env, [&]() LOCKED {
    return plan_readings(attempt, team, stretch, ranges, share.window_start);
  });
  const size_t steps = readings.size();
  std::vector<std::vector<Fetched>> stripes(steps);
  std::vector<std::vector<tensor::PackedEntries>> entries(steps);
  const auto owner = owners_within(ranges, *share.placement, team);
  // Most entries lie in no lost tile, and their first bits tell that without a search.
  std::bitset<1 << kSieveBits> may_be_lost;
  for (const auto [first, last] : ranges) {
    for (size_t i = first >> (64 - kSieveBits); i <= last >> (64 - kSieveBits); ++i) {
      may_be_lost.set(i);
    }
  }
  const auto seat_at = [&](Position at) {
    return may_be_lost[at >> (64 - kSieveBits)] ? owner(at) : team.size();
  };
  const std::array<Stage, 3> stages{
      [&](size_t i) {
        stripes[i] = locked(env, [&]() LOCKED { return fetch(attempt, std::move(readings[i])); });
      },
      [&](size_t i) {
        entries[i] =
            deliver(team, std::exchange(stripes[i], {}), share.window_start, attempt.atom, seat_at)
                .entries;
      },
      [&](size_t i) {
        await_store();
        store_replayed(attempt, stretch, std::move(entries[i]), share);
      }};
  // Storing pauses while it reads a period. If few entries are kept, the others can go on for long.
  const size_t ahead = std::clamp(share.placement->size() / ranges.size(), kLeastAhead, kMostAhead);
  run_pipeline(env, steps, stages, Priority::kNormal, ahead);
}

}  // namespace tidecp::engine
