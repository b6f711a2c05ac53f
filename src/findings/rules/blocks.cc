#include "findings/rules/blocks.h"

#include "findings/reach.h"

namespace tidecp::findings {
namespace {

constexpr size_t kSampled = 16;

void add_to(std::vector<uint32_t>& sample, std::span<const uint32_t> more) {
  sample.insert(sample.end(), more.begin(), more.end());
  make_distinct(sample);
  sample.resize(std::min(sample.size(), kSampled));
}

// Only the hosts that the earlier sample would have taken can tell, and a few prove nothing.
bool has_other_hosts(std::span<const uint32_t> before, std::span<const uint32_t> now) {
  now = {now.begin(), std::ranges::upper_bound(now, before.back())};
  const size_t known = std::ranges::count_if(
      now, [&](uint32_t it) { return std::ranges::binary_search(before, it); });
  return now.size() >= kSampled / 4 && 4 * known < now.size();
}

Networks all_pivots_of(const Finding& scan) {
  return scans_ports(scan) ? all_destinations_of(scan) : all_ports_of(scan);
}

// Of a scan that has one pivot now.
Blocks blocks_of_one(const Finding& scan, const Networks& labels) {
  std::map<Key, Fan> fans;
  Fan& fan = fans[(scans_ports(scan) ? scan.dst : scan.port).front()];
  for (const Key it : keys_of(labels.ranges(), kPolicy.most_scanned_hosts)) {
    ++fan.by_network[network_of(it)];
    if (!scans_ports(scan)) fan.by_site[0].add_to_sample(it);
  }
  return Blocks::of(scan.kind, fans);
}

}  // namespace

Blocks Blocks::of(Kind kind, const std::map<Key, Fan>& fans) {
  const uint64_t of_scan =
      kind == Kind::kPortScan ? kPolicy.ports_of_quiet_source : kPolicy.hosts_in_network;
  std::vector<Key> dense;
  std::vector<Key> known;
  Samples samples;
  for (const auto& [pivot, fan] : fans) {
    for (const Fan::Spread& spread : std::views::values(fan.by_site)) {
      std::vector<uint32_t> hashes(spread.sample.size());
      std::ranges::transform(spread.sample, hashes.begin(), hash_of);
      add_to(samples[pivot], hashes);
    }
    for (const auto& [block, labels] : fan.by_network) {
      if (labels >= of_scan) dense.push_back(key_of(pivot, block));
      if (2 * labels >= of_scan) known.push_back(key_of(pivot, block));
    }
  }
  make_distinct(dense);
  make_distinct(known);
  return {KeySet::of(dense), KeySet::of(known), samples, samples};
}

std::optional<Blocks> Blocks::of(const Finding& scan) {
  if (!is_of_one_source(scan.kind)) return std::nullopt;
  if (!scan.parts.empty()) return wire::decode<Blocks>(scan.parts);
  const bool of_ports = scans_ports(scan);
  if ((of_ports ? scan.destinations : scan.ports) > 1 || !scan.detail.hosts.is_exact)
    return std::nullopt;
  if (all_pivots_of(scan).size() > 1)
    return blocks_of_one(scan, of_ports ? ports_of(scan) : destinations_of(scan));
  return blocks_of_one(scan, of_ports ? all_ports_of(scan) : all_destinations_of(scan));
}

bool has_new_block(const Finding& before, const Finding& now) {
  if (before.parts.empty()) return false;
  const std::optional<Blocks> old = Blocks::of(before);
  const std::optional<Blocks> own = Blocks::of(now);
  if (!old || !own) return false;
  for (const auto& [port, sample] : own->samples) {
    const auto known = old->known_samples.find(port);
    if (known != old->known_samples.end() && has_other_hosts(known->second, sample)) return true;
  }
  return own->dense.is_exact &&
         !Networks::of(old->known.ranges()).left_of(own->dense.ranges()).empty();
}

void keep_blocks(const Finding& before, Finding& now) {
  if (!is_of_one_source(now.kind) || all_pivots_of(now).size() <= 1) return;
  const std::optional<Blocks> old = Blocks::of(before);
  if (!old) return;
  Blocks own = Blocks::of(now).value_or(Blocks());
  own.known = KeySet::of(Networks::of(own.known.ranges()).with(old->known.ranges()).ranges(),
                         kPolicy.most_ranges);
  for (const auto& [port, sample] : old->known_samples) add_to(own.known_samples[port], sample);
  now.parts = wire::encode(own);
}

}  // namespace tidecp::findings
