#include "findings/rules/inquiry.h"

#include <cmath>
#include <ranges>

#include "findings/policy.h"
#include "findings/reach.h"
#include "findings/rules/beacons.h"
#include "findings/rules/blocks.h"
#include "flows/schema.h"

namespace tidecp::findings {
namespace {

using flows::kDst, flows::kHour, flows::kPort, flows::kSrc;

constexpr auto kLabelsOfPivot =
    static_cast<size_t>(kPolicy.share_of_pass * kPolicy.ports_of_quiet_source);

// Whether the known labels are most of all, and the others too few to be a scan. One that lies next
// to a known one does not count towards that: hosts are off now and then, and records get lost.
bool is_nearly_all(const absl::flat_hash_set<Key>& known, const Networks& labels, uint64_t all) {
  if (known.size() < kPolicy.share_of_pass * all) return false;
  absl::flat_hash_set<Key> beside;
  for (const auto [high, low] : known) {
    for (const Key label : {Key{high, low - 1}, Key{high, low + 1}}) {
      if (!known.contains(label) && labels.contains(label)) beside.insert(label);
    }
  }
  return known.size() + beside.size() + kPolicy.labels_of_precedent > all;
}

// Whether old calls have a caller's level, and at least half of its frequency.
bool has_pace_of(const Caller& caller, const std::map<uint64_t, double>& flows_by_bin,
                 tensor::Times period) {
  const size_t steady = std::ranges::count_if(std::views::values(flows_by_bin), [&](double flows) {
    return std::abs(flows - caller.level) <= kPolicy.steady_tolerance * caller.level + 1;
  });
  if (steady < kPolicy.steady_bins || steady < kPolicy.steady_share * flows_by_bin.size())
    return false;
  const uint64_t gap = (caller.last_bin - caller.first_bin) / std::max(caller.steady_bins - 1, 1U);
  const uint64_t span = flows_by_bin.rbegin()->first - flows_by_bin.begin()->first;
  // A host may be on for only a quarter of its day.
  return 2 * (steady - 1) * gap >= span && 4 * steady * gap >= period.last.low - period.first.low;
}

}  // namespace

Inquiry::Inquiry(Finding finding, tensor::Times period)
    : finding_(std::move(finding)),
      period_(period),
      hosts_(destinations_of(finding_)),
      ports_(ports_of(finding_)) {
  const Blocks blocks = Blocks::of(finding_).value_or(Blocks());
  for (const Key it : keys_of(blocks.dense.ranges(), blocks.dense.is_exact ? SIZE_MAX : 0))
    labels_by_block_[it];
  for (const auto& [port, sample] : blocks.samples) {
    for (const uint32_t it : sample) is_seen_[port][it];
  }
}

std::span<const Key> Inquiry::sources() const {
  const size_t most = finding_.kind == Kind::kBeacon ? kPolicy.sources_looked_up : SIZE_MAX;
  return std::span(finding_.src).first(std::min(finding_.src.size(), most));
}

void Inquiry::add(const tensor::Entries& cells, size_t i) {
  const Key host = cells.keys[kDst][i];
  const Key port = cells.keys[kPort][i];
  const Key bin = cells.keys[kHour][i];
  if (!hosts_.contains(host) || !ports_.contains(port) || !period_.contains(bin) ||
      bin.low + kPolicy.least_routine_seconds > finding_.hours.back().low) {
    return;
  }
  first_ = std::min(first_, bin.low);
  if (finding_.kind == Kind::kBeacon) {
    flows_by_source_and_bin_[cells.keys[kSrc][i]][bin.low] += cells.counts[i];
    return;
  }
  const auto [pivot, label] = scans_ports(finding_) ? std::pair(host, port) : std::pair(port, host);
  labels_.insert(label);
  if (auto& own = first_labels_by_pivot_[pivot]; own.size() < kLabelsOfPivot) own.insert(label);
  const auto block = labels_by_block_.find(Blocks::key_of(pivot, label));
  if (block != labels_by_block_.end()) block->second.set(label.low % kNetworkHosts);
  if (const auto sample = is_seen_.find(port); sample != is_seen_.end()) {
    if (const auto it = sample->second.find(Blocks::hash_of(host)); it != sample->second.end())
      it->second = true;
  }
}

std::optional<uint64_t> Inquiry::seen_before() const {
  const bool is_same =
      finding_.kind == Kind::kBeacon ? keeps_pace() : has_targets() && has_blocks();
  return is_same ? std::optional(first_) : std::nullopt;
}

bool Inquiry::has_targets() const {
  const auto [pivots, labels] = scans_ports(finding_)
                                    ? std::pair(finding_.destinations, finding_.ports)
                                    : std::pair(finding_.ports, finding_.destinations);
  const uint64_t scanned = std::ranges::count_if(
      first_labels_by_pivot_, [](const auto& it) { return it.second.size() == kLabelsOfPivot; });
  return scanned >= pivots &&
         is_nearly_all(labels_, scans_ports(finding_) ? ports_ : hosts_, labels);
}

// A network that was swept on one port is a new target on another, and so are the ports that were
// tried on another victim.
bool Inquiry::has_blocks() const {
  const auto has_hosts = [](const auto& sample) {
    return 4 * std::ranges::count(std::views::values(sample), true) >= std::ssize(sample);
  };
  return std::ranges::all_of(std::views::values(is_seen_), has_hosts) &&
         std::ranges::all_of(labels_by_block_,
                             [](const auto& it) { return it.second.count() >= kLabelsOfPivot; });
}

bool Inquiry::keeps_pace() const {
  const size_t paced = std::ranges::count_if(callers_of(finding_), [&](const Caller& caller) {
    const auto old = flows_by_source_and_bin_.find(caller.source);
    return old != flows_by_source_and_bin_.end() && has_pace_of(caller, old->second, period_);
  });
  return 2 * paced >= sources().size();
}

}  // namespace tidecp::findings
