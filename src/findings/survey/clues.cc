#include "findings/survey/clues.h"

#include <absl/container/flat_hash_set.h>

#include <bit>

#include "findings/rules/moving.h"

namespace tidecp::findings {

using flows::kDst;
using flows::kPort;
using flows::kSrc;

size_t Clues::bytes() const {
  size_t bytes = 2 * (sizeof *this + leads.size() * sizeof(Leads::value_type));
  for (const Track& it : moving) bytes += sizeof it + it.beats.size() * sizeof(Beat);
  for (const auto& [target, it] : shares) {
    bytes += 3 * sizeof it;
    for (const auto& bin : it.bins) bytes += sizeof bin + bin.second.packed.size();
  }
  return bytes;
}

void Tracks::add(const Tracks& other) {
  const auto vote = [&](const Tracks& small) {
    for (const Track& it : small.all) votes.add(it.destination, it.port);
  };
  if (size == Size::kSmall && other.size != Size::kSmall) vote(*this);
  if (size != Size::kSmall && other.size == Size::kSmall) vote(other);
  votes.add(other.votes);
  size = std::max(size, other.size);
  if (size != Size::kVast) std::ranges::copy(other.all, std::back_inserter(all));
  if (size == Size::kSmall && all.size() <= kPolicy.fibres_of_small_source) return;
  if (size == Size::kSmall) vote(*this);
  std::erase_if(all, std::not_fn(may_be_address));
  size = std::max(size, all.size() > kPolicy.fibres_of_small_source ? Size::kVast : Size::kLarge);
  if (size == Size::kVast) all.clear();
  all.shrink_to_fit();
}

Track track_of(const Fibre& fibre, std::span<const tensor::Labels> labels, const BusyHosts& busy) {
  const Key host = labels[kDst][fibre.dst];
  const Beats beats = beats_of(fibre, labels[flows::kHour]);
  return {host,
          labels[kPort][fibre.port],
          busy.contains(fibre.dst, circle_of(labels[kSrc][fibre.src], host)),
          {beats.begin(), beats.end()}};
}

Clues clues_of(Key source, const Tracks& tracks, const Terms& terms) {
  return {moving_candidates(source, tracks.all, terms.bin_seconds),
          tracks.size == Tracks::Size::kSmall ? shares_of(source, tracks.all, terms) : Shares(),
          tracks.votes.leads(source)};
}

void ClueFinder::add(const Fibre& fibre) {
  const KnownGood& good = terms_.known_good;
  const auto key = [&](int mode, tensor::Index index) { return labels_[mode][index]; };
  if (!has_scopes_) has_scopes_ = good.has_scopes(key(kSrc, fibre.src));
  if (*has_scopes_ &&
      good.covers(key(kSrc, fibre.src), key(kDst, fibre.dst), key(kPort, fibre.port)))
    return;
  if (kept_.size == Tracks::Size::kVast)
    return kept_.votes.add(key(kDst, fibre.dst), key(kPort, fibre.port));
  fibres_.push_back(fibre);
  cells_.insert(cells_.end(), fibre.cells.begin(), fibre.cells.end());
  if (fibres_.size() > kPolicy.fibres_of_small_source) keep_few();
}

// An address has only a few fibres, so the victim of a port scan is none.
void ClueFinder::keep_few() {
  link_cells();
  absl::flat_hash_set<tensor::Index> victims;
  for (size_t i = kPolicy.most_fibres_of_address; i < fibres_.size(); ++i) {
    if (fibres_[i].dst == fibres_[i - kPolicy.most_fibres_of_address].dst)
      victims.insert(fibres_[i].dst);
  }
  Tracks more =
      tracks([&](const Fibre& it) { return is_address(it) && !victims.contains(it.dst); });
  more.size = Tracks::Size::kLarge;
  kept_.add(more);
  for (const Fibre& it : fibres_) kept_.votes.add(labels_[kDst][it.dst], labels_[kPort][it.port]);
  clear();
}

// The cells have moved since their fibres were added.
void ClueFinder::link_cells() {
  size_t first = 0;
  for (Fibre& fibre : fibres_) {
    fibre.cells = std::span(cells_).subspan(first, fibre.cells.size());
    first += fibre.cells.size();
  }
}

void ClueFinder::clear() {
  fibres_.clear();
  cells_.clear();
  hosts_.clear();
}

bool ClueFinder::is_address(const Fibre& fibre) const {
  return may_be_moving(fibre.cells.size(), fibre.flows()) &&
         !busy_.contains(fibre.dst, circle_of(labels_[kSrc][fibre.src], labels_[kDst][fibre.dst]));
}

bool ClueFinder::may_move() {
  bool has_pair = false;
  for (const Fibre& fibre : fibres_) has_pair |= is_address(fibre) && by_port_[fibre.port]++ > 0;
  for (const Fibre& fibre : fibres_) by_port_[fibre.port] = 0;
  return has_pair;
}

bool ClueFinder::may_span_sites() const {
  return site_of(labels_[kSrc][fibres_.front().src]) == 0 &&
         std::ranges::any_of(hosts_,
                             [&](Key it) { return site_of(it) != site_of(hosts_.front()); });
}

bool ClueFinder::may_share_a_host() const {
  const size_t least =
      std::max<size_t>(kPolicy.ports_of_share, kPolicy.victim_share * fibres_.size());
  size_t light = 0;
  for (size_t i = 0; i < fibres_.size(); ++i) {
    if (i > 0 && fibres_[i].dst != fibres_[i - 1].dst) light = 0;
    light += is_light(fibres_[i]);
    if (light >= least) return true;
  }
  return false;
}

// It counts under hashes of port and network, and a collision only costs time.
bool ClueFinder::may_share_a_network() {
  for (const Fibre& fibre : fibres_) ++by_port_[fibre.port];
  bool is_dense = false;
  for (const Policy::Region& region : kPolicy.regions) {
    by_network_.assign(std::bit_ceil(2 * fibres_.size()), 0);
    for (size_t i = 0; i < fibres_.size() && !is_dense; ++i) {
      const uint16_t on_port = by_port_[fibres_[i].port];
      if (on_port < region.least_hosts || !is_light(fibres_[i])) continue;
      const uint64_t spot = hash(network_of(hosts_[i], region.host_bits), fibres_[i].port);
      is_dense |= ++by_network_[spot & (by_network_.size() - 1)] >=

                  std::max<double>(region.least_hosts, region.least_share * on_port);
    }
  }
  for (const Fibre& fibre : fibres_) by_port_[fibre.port] = 0;
  return is_dense;
}

Tracks ClueFinder::tracks(absl::FunctionRef<bool(const Fibre&)> is_wanted) const {
  Tracks tracks;
  for (const Fibre& fibre : fibres_) {
    if (is_wanted(fibre)) tracks.all.push_back(track_of(fibre, labels_, busy_));
  }
  return tracks;
}

Clues ClueFinder::take_clues(Key source) {
  if (kept_.size != Tracks::Size::kSmall) return clues_of(source, take_tracks(1), terms_);
  has_scopes_.reset();
  Clues clues;
  if (fibres_.size() > 1) {
    link_cells();
    for (const Fibre& fibre : fibres_) hosts_.push_back(labels_[kDst][fibre.dst]);
    const bool may_share = may_share_a_host() || may_share_a_network() || may_span_sites();
    if (may_share || may_move()) {
      clues = clues_of(source, tracks([&](const Fibre& it) { return may_share || is_address(it); }),
                       terms_);
    }
    if (!may_share) clues.shares.clear();
  }
  clear();
  return clues;
}

Tracks ClueFinder::take_tracks(double share) {
  has_scopes_.reset();
  // Fibres lie at random in a source's positions, so twice its share shows that a bound is passed.
  const size_t bound = kPolicy.fibres_of_small_source;
  const double most = std::min<double>(bound, 2 * share * bound + 64);
  if (kept_.size != Tracks::Size::kSmall || fibres_.size() > most) {
    keep_few();
    if (kept_.all.size() > most) kept_.add({.size = Tracks::Size::kVast});
    return std::exchange(kept_, {});
  }
  link_cells();
  Tracks taken = tracks([](const Fibre& /*fibre*/) { return true; });
  clear();
  return taken;
}

}  // namespace tidecp::findings
