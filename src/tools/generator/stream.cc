#include "tools/generator/stream.h"

#include <algorithm>
#include <atomic>
#include <map>
#include <mutex>
#include <numeric>
#include <ranges>

#include "base/error.h"
#include "base/parallel.h"
#include "flows/batch.h"

namespace tidecp::generator {
namespace {

// With `part` marked items spread evenly among `whole`, how many are among the first `taken`. The
// very first item is marked.
uint64_t spread(uint64_t taken, uint64_t part, uint64_t whole) {
  return whole == 0 ? 0 : (__uint128_t{taken} * part + whole - 1) / whole;
}

Spec checked(const Spec& spec) {
  const auto require = [](std::string_view what, uint64_t value, uint64_t most) {
    if (value < 1 || value > most) {
      throw Error(Code::kInvalid, "{} must be from 1 to {}, not {}", what, most, value);
    }
  };
  const bool classic = is_classic(spec.scenario);
  require("a stream's hours", spec.hours, classic ? 1000 : 100'000);
  require(
      "a stream's entries", spec.entries,
      classic ? std::min<uint64_t>(spec.hours, 25) * 4'000'000'000 : spec.hours * 8'000'000'000);
  require("a batch's entries", spec.batch_entries, flows::kMaxBatchEntries);
  return spec;
}

// Real batches come in no helpful order.
tensor::Entries shuffled(const std::vector<Flow>& made, uint64_t bin_seconds, Dice dice) {
  std::vector<uint32_t> order(made.size());
  std::iota(order.begin(), order.end(), 0);
  for (size_t i = 1; i < order.size(); ++i) std::swap(order[i], order[dice.below(i + 1)]);

  tensor::Entries entries(flows::kFlowModes);
  for (auto& keys : entries.keys) keys.resize(made.size());
  entries.counts.resize(made.size());
  for (size_t i = 0; i < made.size(); ++i) {
    __builtin_prefetch(&made[order[std::min(i + 16, made.size() - 1)]].dst);
    const Flow& flow = made[order[i]];
    entries.keys[flows::kSrc][i] = flow.src;
    entries.keys[flows::kDst][i] = flow.dst;
    entries.keys[flows::kPort][i].low = flow.port;
    entries.keys[flows::kHour][i].low = kStartSeconds + bin_seconds * flow.bin;
    entries.counts[i] = flow.count;
  }
  return entries;
}

__uint128_t square(uint64_t number) { return __uint128_t{number} * number; }

// How many new cells the lane's first `sent` entries make.
uint64_t fresh_among(const Lane& lane, uint64_t sent) {
  if (lane.order == Order::kInTurn) return std::min(sent, lane.fresh);
  if (lane.order == Order::kEven) return spread(sent, lane.fresh, lane.entries);
  // Both entries of a cell that has two are among those sent with the square of their share.
  return sent - square(sent) * (lane.entries - lane.fresh) / square(lane.entries);
}

// Whether fresh_among() grows with this entry, given that it is `made` before. It does not divide.
bool is_fresh(const Lane& lane, uint64_t entry, uint64_t made) {
  if (lane.order == Order::kRandom) {
    return square(entry + 1) * (lane.entries - lane.fresh) <
           square(lane.entries) * (entry - made + 1);
  }
  return __uint128_t{entry + 1} * lane.fresh > __uint128_t{made} * lane.entries;
}

void emit(const Lane& lane, uint64_t from, uint64_t to, uint64_t one_in, std::vector<Flow>& out) {
  // Late lanes have the dice of the lane that they continue, so they sample the same cells.
  const Dice repeats = lane.campaign->dice[~lane.bin];
  const uint64_t salt = Dice(repeats).bits();
  const uint64_t last_sampled = ~uint64_t{0} / one_in;
  uint64_t made = fresh_among(lane, from);
  for (uint64_t entry = from; entry < to; ++entry) {
    const bool is_new = is_fresh(lane, entry, made);
    const uint64_t known = lane.earlier + made;
    const uint64_t repeated = repeats[entry].below(known);
    uint64_t cell = is_new ? known : repeated;
    if (lane.order == Order::kInTurn) cell = entry % lane.fresh;
    if (mix(cell + salt) <= last_sampled) out.emplace_back((*lane.cells)[cell]).bin = lane.bin;
    made += is_new ? 1 : 0;
  }
}

}  // namespace

// What is sent during one bin. Each lane's entries are spread evenly over it.
struct Stream::Plan {
  uint64_t first_entry = 0;
  uint64_t entries = 0;
  std::vector<Lane> lanes;

  // How many entries each lane has sent before this entry of the stream.
  std::vector<uint64_t> split(uint64_t entry) const {
    uint64_t sent = std::clamp(entry, first_entry, first_entry + entries) - first_entry;
    uint64_t whole = entries;
    std::vector<uint64_t> parts;
    parts.reserve(lanes.size());
    for (const Lane& lane : lanes) {
      parts.push_back(spread(sent, lane.entries, whole));
      sent -= parts.back();
      whole -= lane.entries;
    }
    return parts;
  }
};

// Makes plans on demand and keeps the recent ones, so that a stream may last for years.
class Stream::Plans {
 public:
  Plans(const Spec& spec, const Script& script) : spec_(spec), script_(script) {}

  std::shared_ptr<const Plan> at(uint64_t bin) {
    const std::scoped_lock lock(mutex_);
    if (const auto kept = kept_.find(bin); kept != kept_.end()) return kept->second;
    if (kept_.size() == kMostKept) kept_.clear();
    const uint64_t first = first_entry_of(spec_, bin);
    const uint64_t entries = first_entry_of(spec_, bin + 1) - first;
    return kept_[bin] = std::make_shared<Plan>(Plan{first, entries, script_.lanes(bin)});
  }

 private:
  static constexpr size_t kMostKept = 512;

  const Spec spec_;
  const Script& script_;
  std::mutex mutex_;
  std::map<uint64_t, std::shared_ptr<const Plan>> kept_;
};

Stream::Stream(const Spec& spec)
    : spec_(checked(spec)),
      script_(is_classic(spec.scenario) ? classic_script(spec) : standard_script(spec)),
      plans_(std::make_shared<Plans>(spec, *script_)) {}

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

tensor::Entries Stream::sample(uint64_t first_batch, uint64_t end_batch, uint64_t one_in,
                               Bins bins) const {
  const uint64_t first = entries_before(first_batch);
  const uint64_t end = entries_before(end_batch);
  std::vector<Flow> made;
  made.reserve((end - first) / one_in);
  for (uint64_t entry = first; entry < end;) {
    const auto plan = plans_->at(bin_sending(spec_, entry));
    const auto from = plan->split(first);
    const auto to = plan->split(end);
    for (size_t i = 0; i < plan->lanes.size(); ++i) {
      if (bins.contains(plan->lanes[i].bin)) emit(plan->lanes[i], from[i], to[i], one_in, made);
    }
    entry = plan->first_entry + plan->entries;
  }
  return shuffled(made, bin_seconds(spec_), Dice(mix(first_batch)));
}

uint64_t Stream::digest(uint64_t first_batch, uint64_t end_batch, Bins bins) const {
  constexpr uint64_t kPartEntries = 50'000;
  if (bins.first >= bins.end) return 0;
  const uint64_t step = divide_up(kPartEntries, spec_.batch_entries);
  std::atomic<uint64_t> sum = 0;
  parallel_for(divide_up(end_batch - first_batch, step), [&](size_t part, int) {
    const uint64_t first = first_batch + part * step;
    sum += sample(first, std::min(end_batch, first + step), 1, bins).digest();
  });
  return sum;
}

uint64_t Stream::cells_before(uint64_t batch, Bins bins) const {
  const uint64_t end = entries_before(batch);
  uint64_t cells = 0;
  for (uint64_t bin = bins.first; first_entry_of(spec_, bin) < end; ++bin) {
    const auto plan = plans_->at(bin);
    const auto sent = plan->split(end);
    for (size_t i = 0; i < plan->lanes.size(); ++i) {
      if (bins.contains(plan->lanes[i].bin)) cells += fresh_among(plan->lanes[i], sent[i]);
    }
  }
  return cells;
}

std::optional<uint64_t> Stream::first_batch(const Campaign& campaign) const {
  for (uint64_t bin = campaign.first_bin; bin < std::min(campaign.end_bin, bin_count(spec_));
       ++bin) {
    const auto plan = plans_->at(bin);
    for (size_t i = 0; i < plan->lanes.size(); ++i) {
      if (plan->lanes[i].campaign != &campaign || plan->lanes[i].entries == 0) continue;
      const auto entries = std::views::iota(plan->first_entry, plan->first_entry + plan->entries);
      const auto is_before = [&](uint64_t entry) { return plan->split(entry + 1)[i] == 0; };
      return *std::ranges::partition_point(entries, is_before) / spec_.batch_entries;
    }
  }
  return std::nullopt;
}

}  // namespace tidecp::generator
