#include "tools/bench/record.h"

#include <algorithm>

namespace tidecp::bench {
namespace {

constexpr size_t kMaxFaults = 10;

}  // namespace

void Record::saw(const VersionDocument& document, Version floor, const std::string& url,
                 Time when) {
  const std::lock_guard lock(mutex_);
  if (document.version < floor) {
    note_fault(fmt::format("{} gave version {} as latest after {} had been read", url,
                           document.version, floor));
  }
  const auto [place, is_new] = seen_.try_emplace(document.version, Seen{document, {}});
  auto& [known, sightings] = place->second;
  if (is_new) {
    if (place != seen_.begin()) check_order(std::prev(place)->second.document, document);
    if (std::next(place) != seen_.end()) check_order(document, std::next(place)->second.document);
  } else if (known != document) {
    note_fault(fmt::format("version {} differs between {} and {}", document.version,
                           sightings[0].url, url));
  }
  if (is_new || (sightings.size() == 1 && sightings[0].url != url))
    sightings.push_back({when, url});
}

void Record::check_order(const VersionDocument& earlier, const VersionDocument& later) {
  for (const auto& [first, last] : earlier.covered) {
    if (later.covers(first, last)) continue;
    note_fault(fmt::format("version {} lacks batches that version {} covers", later.version,
                           earlier.version));
    return;
  }
}

VersionDocument Record::newest() const {
  const std::lock_guard lock(mutex_);
  return seen_.empty() ? VersionDocument() : seen_.rbegin()->second.document;
}

size_t Record::versions_seen() const {
  const std::lock_guard lock(mutex_);
  return seen_.size();
}

std::vector<double> Freshness::course(Time start, Duration step) const {
  std::vector<double> worst;
  for (size_t i = 0; i < seconds.size(); ++i) {
    const size_t place = (std::max(due[i], start) - start) / step;
    worst.resize(std::max(worst.size(), place + 1));
    worst[place] = std::max(worst[place], seconds[i]);
  }
  return worst;
}

Freshness Record::freshness(std::span<const Delivery> deliveries, bool any_node) const {
  const std::lock_guard lock(mutex_);
  Freshness freshness;
  for (const Delivery& delivery : deliveries) {
    std::optional<Time> covered;
    for (auto it = seen_.lower_bound(delivery.ack.version); it != seen_.end() && !covered; ++it) {
      if (!it->second.document.covers(delivery.seq)) continue;
      const auto sighting = std::ranges::find_if(
          it->second.sightings,
          [&](const Sighting& sighting) { return any_node || sighting.url != delivery.ack.url; });
      if (sighting != it->second.sightings.end()) covered = sighting->when;
    }
    if (!covered) continue;
    freshness.seconds.push_back(to_seconds(*covered - delivery.due));
    freshness.due.push_back(delivery.due);
    freshness.last_covered = std::max(freshness.last_covered, *covered);
  }
  return freshness;
}

void Record::check_acknowledgements(std::span<const Delivery> deliveries) {
  const std::lock_guard lock(mutex_);
  for (const Delivery& delivery : deliveries) {
    const auto next = seen_.lower_bound(delivery.ack.version);
    if (next == seen_.end() || next->second.document.covers(delivery.seq)) continue;
    note_fault(fmt::format("batch {} was acknowledged for version {}, and version {} lacks it",
                           delivery.seq, delivery.ack.version, next->first));
  }
}

void Record::note_fault(std::string fault) {
  const std::lock_guard lock(mutex_);
  if (faults_.size() < kMaxFaults) faults_.push_back(std::move(fault));
}

std::vector<std::string> Record::faults() const {
  const std::lock_guard lock(mutex_);
  return faults_;
}

}  // namespace tidecp::bench
