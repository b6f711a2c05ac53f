#include "findings/known_good.h"

#include "findings/reach.h"
#include "networks/table.h"

namespace tidecp::findings {
namespace {

// In a site's own entry, the peer ::/0@SITE also has the hosts that the table gives to that site.
bool is_for_whole_site(const KnownGood::Rule& rule) {
  return rule.peers && rule.peers->addresses == KnownGood::kAny &&
         std::ranges::binary_search(rule.sites, rule.peers->site);
}

}  // namespace

KnownGood::KnownGood(std::span<const Rule> rules, const flows::Sites& sites, Table table)
    : sites_(sites), table_(std::move(table)) {
  std::vector<flows::Network> hosts;
  std::map<std::vector<KeyRange>, std::map<KeyRange, Places>> narrowed;
  for (const Rule& rule : rules) {
    if (!rule.peers && rule.ports == kAny && rule.sites.empty()) {
      hosts.push_back(rule.hosts);
    } else {
      narrowed_.push_back(rule);
      if (is_for_whole_site(rule) && table_ && !table_hosts_.contains(rule.peers->site)) {
        table_hosts_[rule.peers->site] =
            table_->addresses_of([&](std::string_view it) { return it == rule.peers->site; });
      }
      auto& group = narrowed[sites.in_order(rule.hosts)];
      for (const KeyRange peers : peers_of(rule)) group[peers].push_back(narrowed_.size() - 1);
    }
  }
  hosts_ = Networks::of(sites.keys_of(std::move(hosts)));
  std::map<KeyRange, Places> places;
  for (const auto& [ranges, group] : narrowed) {
    for (const KeyRange range : ranges) places[range].push_back(groups_.size());
    groups_.emplace_back(group);
  }
  by_host_ = RangeIndex<Places>(places);
}

bool KnownGood::needs_table(std::span<const Rule> rules) {
  return std::ranges::any_of(rules, [](const Rule& it) { return !it.sites.empty(); });
}

bool KnownGood::may_be_of_other_site(Key host, const Rule& rule) const {
  if (rule.sites.empty()) return false;
  const bool is_sited = flows::is_sited(host);
  if (!is_sited && !table_) return true;
  const std::string_view site =
      is_sited ? sites_.host_of(host).site : networks::Table::Finder(*table_).site_of(host);
  return site.empty() ? is_sited : !std::ranges::binary_search(rule.sites, site);
}

std::vector<KeyRange> KnownGood::peers_of(const Rule& rule) const {
  if (!rule.peers) return {kAny};
  std::vector<KeyRange> peers = sites_.in_order(*rule.peers);
  if (is_for_whole_site(rule) && table_)
    std::ranges::copy(table_hosts_.at(rule.peers->site), std::back_inserter(peers));
  return peers;
}

bool KnownGood::covers(Key source, Key destination, Key port) const {
  const auto applies = [&](size_t place) {
    const Rule& rule = narrowed_[place];
    return rule.ports.contains(port) && !may_be_of_other_site(source, rule) &&
           !may_be_of_other_site(destination, rule);
  };
  const auto has_peer = [&](size_t place) {
    return groups_[place].any_at(sites_.in_order(destination), [&](const Places& it) {
      return std::ranges::any_of(it, applies);
    });
  };
  return by_host_.any_at(sites_.in_order(source),
                         [&](const auto& places) { return std::ranges::any_of(places, has_peer); });
}

bool KnownGood::has_scopes(Key source) const {
  return by_host_.any_at(sites_.in_order(source), [](const auto& /*places*/) { return true; });
}

bool KnownGood::excuses_call(Key source, Key destination, Key port) const {
  const auto excuses = [&](Key host, Key peer) {
    return hosts_.contains(host) || covers(host, peer, port);
  };
  return excuses(source, destination) || excuses(destination, source);
}

bool KnownGood::touches(const Finding& finding) const {
  const auto is_scoped = [this](Key host) { return has_scopes(host); };
  if (finding.src.size() == finding.sources && std::ranges::none_of(finding.src, is_scoped) &&
      std::ranges::none_of(finding.dst, is_scoped)) {
    return false;
  }
  const auto in_order = [this](const Networks& hosts) {
    std::vector ranges = hosts.ranges();
    for (auto& [first, last] : ranges)
      std::tie(first, last) = std::minmax({sites_.in_order(first), sites_.in_order(last)});
    return Networks::of(std::move(ranges));
  };
  const auto has_any = [](std::span<const KeyRange> ranges, const Networks& hosts) {
    return std::ranges::any_of(ranges, [&](KeyRange it) { return hosts.meets(it); });
  };
  const Networks sources = in_order(sources_of(finding));
  const Networks destinations = in_order(destinations_of(finding));
  const Networks ports = ports_of(finding);
  const auto is_beyond = [&](const std::vector<Key>& listed, uint64_t count, const Rule& rule) {
    return listed.size() >= count &&
           std::ranges::all_of(listed, [&](Key it) { return may_be_of_other_site(it, rule); });
  };
  const auto touches_from = [&](const Networks& hosts, const Networks& peers) {
    return std::ranges::any_of(narrowed_, [&](const Rule& it) {
      return ports.meets(it.ports) && has_any(sites_.in_order(it.hosts), hosts) &&
             has_any(peers_of(it), peers) && !is_beyond(finding.src, finding.sources, it) &&
             !is_beyond(finding.dst, finding.destinations, it);
    });
  };
  return touches_from(sources, destinations) ||
         (finding.kind == Kind::kBeacon && touches_from(destinations, sources));
}

}  // namespace tidecp::findings
