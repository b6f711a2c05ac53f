#include "findings/survey/widths.h"

#include "base/parallel.h"
#include "findings/runs.h"
#include "findings/sites.h"

namespace tidecp::findings {
namespace {

uint64_t fibres_at(const FibresBySite& fibres, uint64_t site) {
  const auto found = fibres.find(site);
  return found != fibres.end() ? found->second : 0;
}

// With fewer ports than this in the window, a host must have many in one bin.
double bar_of_window(uint64_t fibres) {
  return std::clamp<double>(kPolicy.quiet_source_share * fibres, kPolicy.ports_of_quiet_source,
                            kPolicy.ports_in_window);
}

bool may_be_port_scan(const Width& width, uint64_t fibres) {
  return width.fibres >= bar_of_window(fibres) ||
         std::ranges::max(width.by_bin) >= kPolicy.ports_in_bin;
}

// It stops far above any bar, and well before threads that race could make it wrap.
uint8_t raise(std::atomic<uint8_t>& counter) {
  const uint8_t before = counter.load();
  return before < 96 ? ++counter : before;
}

}  // namespace

std::vector<Sighting> sightings_of(const Bundle& bundle, std::span<const Key> hosts,
                                   const Terms& terms) {
  const bool has_scopes = terms.known_good.has_scopes(bundle.source);
  const double bins_in_second = 1.0 / terms.bin_seconds;
  std::vector<Sighting> sightings;
  sightings.reserve(hosts.size());
  for (size_t i = 0; i < hosts.size(); ++i) {
    const Fibre& fibre = bundle.fibres[i];
    const Key port = bundle.port_of(fibre);
    if (has_scopes && terms.known_good.covers(bundle.source, hosts[i], port)) continue;
    uint32_t bins = 0;
    for (const Beat& beat : fibre.beats) {
      const auto middle = static_cast<int64_t>(beat.bin + terms.bin_seconds / 2);
      bins |= 1U << static_cast<uint64_t>(static_cast<int64_t>(middle * bins_in_second)) % 32;
    }
    sightings.push_back({hosts[i], static_cast<uint32_t>(port.low), bins, may_be_probe(fibre)});
  }
  return sightings;
}

void Width::add(const Sighting& fibre) {
  ++fibres;
  for (uint32_t left = fibre.bins; left != 0; left &= left - 1) {
    uint8_t& count = by_bin[std::countr_zero(left)];
    count += count < UINT8_MAX;
  }
}

void Width::add(const Width& other) {
  fibres += other.fibres;
  std::ranges::transform(by_bin, other.by_bin, by_bin.begin(),
                         [](int a, int b) { return std::min(a + b, UINT8_MAX); });
}

void Widths::add(const Widths& other) {
  all.resize(std::max(all.size(), other.all.size()));
  for (size_t i = 0; i < other.all.size(); ++i) all[i].add(other.all[i]);
}

std::vector<Aim> Widths::sift(Key source, std::span<const Aim> aims,
                              const FibresBySite& fibres) const {
  std::vector<std::pair<uint32_t, Aim>> wide;
  for (size_t i = 0; i < all.size(); ++i) {
    const Aim& aim = aims[i];
    if (aim.port ? all[i].fibres >= kPolicy.hosts_in_network
                 : may_be_port_scan(all[i], fibres_at(fibres, site_of(source, aim.host)))) {
      wide.emplace_back(all[i].fibres, aim);
    }
  }
  std::ranges::sort(wide, std::greater());
  const auto sifted = std::views::values(wide);
  return {sifted.begin(), sifted.end()};
}

Gauge::Gauge(std::span<const Aim> aims) : by_slot_(thread_count()) {
  for (const Aim& aim : aims) places_.emplace(aim, places_.size());
}

void Gauge::add(int slot, std::span<const Sighting> fibres) {
  std::vector<Width>& widths = by_slot_[slot].all;
  widths.resize(places_.size());
  for (const Sighting& fibre : fibres) {
    if (const auto it = places_.find({fibre.host}); it != places_.end())
      widths[it->second].add(fibre);
    if (const auto it = places_.find(fibre.block()); it != places_.end())
      widths[it->second].fibres += fibre.is_light;
  }
}

Widths Gauge::sum() const {
  Widths sum{std::vector<Width>(places_.size())};
  for (const Widths& it : by_slot_) sum.add(it);
  return sum;
}

Nominees::Nominees(double share, uint64_t cells, const Terms& terms)
    : share_(share),
      most_(terms.most_nominees),
      counters_(std::bit_floor(
          std::min({8 * cells, kPolicy.most_nominee_counters, terms.bytes_of_one_use()}) + 256)),
      by_slot_(thread_count()) {}

// The counters of a host's bins lie in the cache line of the host's own.
void Nominees::add(int slot, std::span<const Sighting> fibres) {
  constexpr size_t kFibresAhead = 16;
  const size_t mask = counters_.size() - 1;
  std::vector<std::pair<size_t, size_t>> spots(fibres.size() + kFibresAhead);
  for (size_t i = 0; i < fibres.size(); ++i)
    spots[i] = {Aim{fibres[i].host}.spot() & mask, fibres[i].block().spot() & mask};

  absl::flat_hash_set<Aim>& named = by_slot_[slot];
  const double of_bin = share_ * kPolicy.ports_in_bin;
  const double of_block = share_ * kPolicy.hosts_in_network;
  const double of_window = share_ * kPolicy.ports_in_window;
  for (size_t i = 0; i < fibres.size() && named.size() <= most_; ++i) {
    __builtin_prefetch(&counters_[spots[i + kFibresAhead].first], 1);
    __builtin_prefetch(&counters_[spots[i + kFibresAhead].second], 1);
    const Sighting& fibre = fibres[i];
    const auto [host, block] = spots[i];
    bool is_wide = raise(counters_[host]) >= of_window;
    for (uint32_t left = fibre.bins; left != 0; left &= left - 1) {
      is_wide |= raise(counters_[host ^ (std::countr_zero(left) + 1)]) >= of_bin &&
                 counters_[host] >= of_bin;
    }
    if (is_wide) named.insert({fibre.host});
    if (fibre.is_light && raise(counters_[block]) >= of_block) named.insert(fibre.block());
  }
}

std::optional<std::vector<Aim>> Nominees::take() const {
  std::vector<Aim> aims;
  for (const auto& named : by_slot_) aims.insert(aims.end(), named.begin(), named.end());
  make_distinct(aims);
  return aims.size() <= most_ ? std::optional(std::move(aims)) : std::nullopt;
}

std::vector<Aim> wide_among(Key source, std::span<const Sighting> sightings,
                            const FibresBySite& fibres) {
  constexpr size_t kAtOnce = 4096;
  Nominees nominees(1, sightings.size(),
                    {.memory_bytes = 64 * sightings.size(), .most_nominees = SIZE_MAX});
  for (size_t first = 0; first < sightings.size(); first += kAtOnce)
    nominees.add(0, sightings.subspan(first, std::min(kAtOnce, sightings.size() - first)));
  const std::vector<Aim> aims = nominees.take().value_or(std::vector<Aim>());
  Gauge gauge(aims);
  if (!aims.empty()) gauge.add(0, sightings);
  return gauge.sum().sift(source, aims, fibres);
}

}  // namespace tidecp::findings
