#include "findings/source_counter.h"

#include <bit>

#include "findings/finding.h"
#include "findings/policy.h"

namespace tidecp::findings {

using flows::kDst;
using flows::kHour;
using flows::kPort;
using flows::kSrc;
using tensor::Index;

bool is_split(const tensor::Tile& tile, Key source) {
  const Range slice = slice_of(source);
  return !tile.range.contains(slice.first) || !tile.range.contains(slice.last);
}

SourceCounter::SourceCounter(const tensor::Tile& tile, std::span<const tensor::Labels> labels,
                             size_t fibres, const Crowds& crowds, const BusyHosts& busy)
    : tile_(tile),
      labels_(labels),
      crowds_(crowds),
      busy_(busy),
      density_(std::bit_ceil(fibres / 8 + 64)) {}

void SourceCounter::begin(Index source) {
  source_ = source;
  split_ = is_split(tile_, labels_[kSrc][source]);
}

void SourceCounter::add(const Fibre& fibre) {
  if (counts_.fibres++ == 0) begin(fibre.src);
  if (fibre.dst != destination_) end_destination();
  destination_ = fibre.dst;
  for (const Fibre::Cell& cell : fibre.cells) cells_.push_back(cell);
  ports_.emplace_back(fibre.port, cells_.size());
  screen_port(fibre);
}

void SourceCounter::add_to(Fan& fan, Key label, std::span<const Fibre::Cell> cells) const {
  ++fan.width;
  fan.cells += cells.size();
  fan.seen_once += cells.size() == 1;
  fan.labels.push_back(label);
  for (const Fibre::Cell& cell : cells) {
    fan.flows += cell.flows;
    ++fan.by_bin[labels_[kHour][cell.bin]];
  }
}

// Keeps the widest fans. Part of a scan can be of any width, so a split source has no lower bar.
void SourceCounter::end_destination() {
  const size_t most = split_ ? kPolicy.widest_fans_if_split : kPolicy.widest_fans;
  const bool suspect = ports_.size() >= (split_ ? 1 : kPolicy.ports_of_quiet_source);
  const bool full = widths_.size() == most;
  counts_.has_more_destinations |=
      suspect && full && std::min<uint64_t>(ports_.size(), widths_.begin()->first) > 1;
  if (suspect && (!full || ports_.size() > widths_.begin()->first)) {
    if (full) counts_.by_destination.erase(widths_.extract(widths_.begin()).value().second);
    const Key destination = labels_[kDst][destination_];
    Fan& fan = counts_.by_destination[destination];
    for (size_t first = 0; const auto [index, end] : ports_) {
      const Key port = labels_[kPort][index];
      add_to(fan, port, std::span(cells_).subspan(first, end - first));
      fan.reply_ports += port.low >= kPolicy.first_reply_port;
      first = end;
    }
    fan.trim(kPolicy.listed_ports);
    widths_.emplace(fan.width, destination);
  }
  ports_.clear();
  cells_.clear();
}

void SourceCounter::screen_port(const Fibre& fibre) {
  if (split_) {
    ++fibres_by_port_[fibre.port];
    return;
  }
  if (lead_ == 0) leading_port_ = fibre.port;
  lead_ += fibre.port == leading_port_ ? 1 : -1;
  if (!crowds_.contains(fibre.dst)) return;

  const uint64_t spot =
      hash(network_of(labels_[kDst][fibre.dst]), uint64_t{source_} << 32 | fibre.port);
  uint8_t& density = density_[spot & (density_.size() - 1)];
  if (density < kPolicy.hosts_in_network - Crowds::kUnmarked) ++density;
  if (density == kPolicy.hosts_in_network - Crowds::kUnmarked) suspect_ports_.insert(fibre.port);
}

// Reads the source again, for the few ports that the first reading made suspect.
void SourceCounter::count_ports() {
  if (split_) {
    std::vector<std::pair<uint64_t, Index>> busiest;
    for (const auto [port, fibres] : fibres_by_port_) busiest.emplace_back(fibres, port);
    std::ranges::sort(busiest, std::greater());
    busiest.resize(std::min(busiest.size(), kPolicy.widest_fans_if_split));
    for (const auto& [fibres, port] : busiest) suspect_ports_.insert(port);
  } else if (counts_.fibres >= kPolicy.scattered_hosts &&
             lead_ >= (2 * kPolicy.scattered_source_share - 1) * counts_.fibres &&
             !kPolicy.is_everyday(labels_[kPort][leading_port_])) {
    suspect_ports_.insert(leading_port_);
  }
  if (suspect_ports_.empty() || (!split_ && counts_.fibres < kPolicy.hosts_in_network)) return;

  absl::flat_hash_map<Index, Fan> fans;
  for (const Index port : suspect_ports_) fans[port];
  for_each_fibre(tile_.runs(), source_, [&](const Fibre& fibre) {
    const auto fan = fans.find(fibre.port);
    if (fan == fans.end()) return true;
    add_to(fan->second, labels_[kDst][fibre.dst], fibre.cells);
    fan->second.busy += busy_.contains(fibre.dst);
    return true;
  });
  for (auto& [port, fan] : fans) {
    std::ranges::sort(fan.labels);
    for (auto first = fan.labels.begin(), end = first; first != fan.labels.end(); first = end) {
      const Key network = network_of(*first);
      while (end != fan.labels.end() && network_of(*end) == network) ++end;
      if (end - first > 1) fan.by_network.emplace_hint(fan.by_network.end(), network, end - first);
    }
    fan.trim(kPolicy.listed_hosts);
    fan.labels.shrink_to_fit();
    counts_.by_port[labels_[kPort][port]] = std::move(fan);
  }
}

SourceCounts SourceCounter::finish() {
  end_destination();
  count_ports();
  SourceCounts counts = std::move(counts_);
  abandon();
  return counts;
}

void SourceCounter::abandon() {
  counts_ = {};
  widths_.clear();
  ports_.clear();
  cells_.clear();
  suspect_ports_.clear();
  fibres_by_port_.clear();
  lead_ = 0;
}

}  // namespace tidecp::findings
