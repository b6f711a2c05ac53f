#include "tools/generator/stream.h"

#include <algorithm>
#include <numeric>

#include "base/error.h"
#include "flows/batch.h"
#include "tools/generator/cast.h"

namespace tidecp::generator {
namespace {

constexpr uint64_t kMaxEntries = 100'000'000'000;
constexpr uint64_t kMaxHours = 1000;
constexpr uint64_t kMaxHourEntries = 4'000'000'000;  // Products of two such fit in 64 bits.
constexpr double kEchoShare = 0.005;                 // Late entries that hit old cells.

// With `part` marked items spread evenly among `whole`, how many are among the first `taken`. The
// very first item is marked.
uint64_t spread(uint64_t taken, uint64_t part, uint64_t whole) {
  return whole == 0 ? 0 : (taken * part + whole - 1) / whole;
}

Spec checked(const Spec& spec) {
  const auto require = [](std::string_view what, uint64_t value, uint64_t most) {
    if (value < 1 || value > most) {
      throw Error(Code::kInvalid, "{} must be from 1 to {}, not {}", what, most, value);
    }
  };
  require("a stream's hours", spec.hours, kMaxHours);
  require("a stream's entries", spec.entries, std::min(kMaxEntries, spec.hours * kMaxHourEntries));
  require("a batch's entries", spec.batch_entries, flows::kMaxBatchEntries);
  return spec;
}

// Real batches come in no helpful order.
tensor::Entries shuffled(const std::vector<Flow>& made, Dice dice) {
  std::vector<uint32_t> order(made.size());
  std::iota(order.begin(), order.end(), 0);
  for (size_t i = 1; i < order.size(); ++i) std::swap(order[i], order[dice.below(i + 1)]);

  tensor::Entries entries(flows::kFlowModes);
  for (auto& keys : entries.keys) keys.resize(made.size());
  entries.counts.resize(made.size());
  for (size_t i = 0; i < made.size(); ++i) {
    const Flow& flow = made[order[i]];
    entries.keys[flows::kSrc][i] = flow.src;
    entries.keys[flows::kDst][i] = flow.dst;
    entries.keys[flows::kPort][i].low = flow.port;
    entries.keys[flows::kHour][i].low = kStartSeconds + 3600 * flow.hour;
    entries.counts[i] = flow.count;
  }
  return entries;
}

}  // namespace

Stream::Stream(const Spec& spec)
    : spec_(checked(spec)), campaigns_(std::make_shared<std::vector<Campaign>>(cast(spec))) {
  std::vector<Hour> hours;
  hours.reserve(spec.hours);
  for (uint64_t hour = 0; hour < spec.hours; ++hour) {
    hours.push_back(plan(hour, hours.empty() ? nullptr : &hours.back()));
  }
  hours_ = std::make_shared<std::vector<Hour>>(std::move(hours));
}

Stream::Hour Stream::plan(uint64_t hour, const Hour* previous) const {
  Hour plan{.first_entry = spec_.entries * hour / spec_.hours};
  plan.entries = spec_.entries * (hour + 1) / spec_.hours - plan.first_entry;
  uint64_t left = plan.entries;

  if (previous != nullptr && previous->entries > 0) {
    const Lane& echoed = *std::ranges::max_element(previous->lanes, {}, [](const Lane& lane) {
      return lane.cells.campaign().kind == Kind::kService && !lane.echoes ? lane.entries : 0;
    });
    const uint64_t entries = echoed.cells.cells() == 0 ? 0 : kEchoShare * plan.entries;
    plan.lanes.push_back({echoed.cells, entries, echoed.hour, true});
    left -= entries;
  }
  for (const Campaign& campaign : *campaigns_) {
    if (hour < campaign.first_hour || hour >= campaign.end_hour || left == 0) continue;
    const bool takes_rest = &campaign == &campaigns_->back();
    uint64_t most = std::max<uint64_t>(1, left / (1 + campaign.repeats));
    if (!is_planted(campaign.kind) && !takes_rest) most = std::min(most, campaign.cells);
    const CampaignHour cells(campaign, hour, most);
    const uint64_t entries = takes_rest ? left : cells.cells() * (1 + campaign.repeats);
    plan.lanes.push_back({cells, std::min(entries, left), hour - campaign.lag_hours});
    left -= plan.lanes.back().entries;
  }
  return plan;
}

std::vector<uint64_t> Stream::Hour::split(uint64_t sent) const {
  std::vector<uint64_t> parts;
  uint64_t whole = entries;
  for (const Lane& lane : lanes) {
    parts.push_back(spread(sent, lane.entries, whole));
    sent -= parts.back();
    whole -= lane.entries;
  }
  return parts;
}

uint64_t Stream::batches_holding(uint64_t entries) const {
  return (std::min(entries, spec_.entries) + spec_.batch_entries - 1) / spec_.batch_entries;
}

uint64_t Stream::entries_before(uint64_t batch) const {
  return batch >= batches() ? spec_.entries : batch * spec_.batch_entries;
}

uint64_t Stream::batch_at(uint64_t entry) const {
  const uint64_t batch = batches_holding(entry);
  if (entries_before(batch) != entry) {
    throw Error(Code::kInvalid,
                "no batch starts at entry {}: the stream has {} entries, in batches of {}", entry,
                spec_.entries, spec_.batch_entries);
  }
  return batch;
}

tensor::Entries Stream::batch(uint64_t number) const { return sample(number, number + 1, 1); }

tensor::Entries Stream::sample(uint64_t first_batch, uint64_t end_batch, uint64_t one_in) const {
  const uint64_t first = entries_before(first_batch);
  const uint64_t end = entries_before(end_batch);
  std::vector<Flow> made;
  made.reserve((end - first) / one_in);
  for (const Hour& hour : *hours_) {
    const uint64_t hour_end = hour.first_entry + hour.entries;
    if (hour_end <= first || hour.first_entry >= end) continue;
    const auto from = hour.split(std::max(first, hour.first_entry) - hour.first_entry);
    const auto to = hour.split(std::min(end, hour_end) - hour.first_entry);
    for (size_t lane = 0; lane < hour.lanes.size(); ++lane) {
      hour.lanes[lane].emit(from[lane], to[lane], one_in, made);
    }
  }
  return shuffled(made, Dice(mix(first_batch)));
}

void Stream::Lane::emit(uint64_t from, uint64_t to, uint64_t one_in, std::vector<Flow>& out) const {
  const Dice repeats = cells.campaign().dice[~hour];
  const uint64_t salt = Dice(repeats).bits();  // An echo has that of the lane that it repeats.
  const uint64_t last_sampled = ~uint64_t{0} / one_in;
  const uint64_t fresh = echoes ? 0 : cells.cells();
  uint64_t made = echoes ? cells.cells() : spread(from, fresh, entries);
  for (uint64_t entry = from; entry < to; ++entry) {
    const bool is_new = (entry + 1) * fresh > made * entries;
    const uint64_t repeated = repeats[entry].below(made);
    const uint64_t cell = is_new ? made : repeated;
    if (mix(cell + salt) <= last_sampled) out.emplace_back(cells[cell]).hour = hour;
    made += is_new ? 1 : 0;
  }
}

uint64_t Stream::cells_before(uint64_t batch) const {
  const uint64_t end = entries_before(batch);
  uint64_t cells = 0;
  for (const Hour& hour : *hours_) {
    if (hour.first_entry >= end) break;
    const auto sent = hour.split(std::min(end - hour.first_entry, hour.entries));
    for (size_t i = 0; i < hour.lanes.size(); ++i) {
      const Lane& lane = hour.lanes[i];
      if (!lane.echoes) cells += spread(sent[i], lane.cells.cells(), lane.entries);
    }
  }
  return cells;
}

std::optional<uint64_t> Stream::first_batch(const Campaign& campaign) const {
  for (const Hour& hour : *hours_) {
    for (size_t i = 0; i < hour.lanes.size(); ++i) {
      if (&hour.lanes[i].cells.campaign() != &campaign || hour.lanes[i].entries == 0) continue;
      uint64_t low = 0;
      for (uint64_t high = hour.entries - 1; low < high;) {
        const uint64_t middle = std::midpoint(low, high);
        if (hour.split(middle + 1)[i] > 0) {
          high = middle;
        } else {
          low = middle + 1;
        }
      }
      return (hour.first_entry + low) / spec_.batch_entries;
    }
  }
  return std::nullopt;
}

}  // namespace tidecp::generator
