#include "findings/book/known_good_list.h"

#include <ranges>

namespace tidecp::findings {
namespace {

// The bits of the number that says which optional fields follow.
constexpr uint8_t kHasEnd = 1;
constexpr uint8_t kHasSites = 2;

using Entries = std::map<KnownGoodEntry::Scope, KnownGoodEntry>;

// Whether at most so many entries count, once those of them that have ended have made room.
bool fit(Entries& entries, auto counts, size_t most, uint64_t now) {
  size_t counted = 0;
  std::multimap<uint64_t, KnownGoodEntry::Scope> ended;
  for (const auto& [scope, entry] : entries) {
    if (!counts(entry)) continue;
    ++counted;
    if (entry.has_ended(now)) ended.emplace(*entry.until, scope);
  }
  for (auto it = ended.begin(); it != ended.end() && counted > most; ++it)
    counted -= entries.erase(it->second);
  return counted <= most;
}

}  // namespace

void KnownGoodEntry::write(wire::Writer& writer) const {
  writer.put(host);
  writer.put(peer);
  writer.put(ports);
  writer.put(reason);
  writer.varint((until ? kHasEnd : 0) | (sites.empty() ? 0 : kHasSites));
  if (until) writer.put(*until);
  if (!sites.empty()) writer.put(sites);
  writer.put(author);
  writer.put(time);
}

KnownGoodEntry KnownGoodEntry::read(wire::Reader& reader) {
  KnownGoodEntry entry{reader.get<std::string>(), reader.get<std::string>(),
                       reader.get<PortRange>(), reader.get<std::string>()};
  const auto fields = reader.get<uint8_t>();
  if ((fields & kHasEnd) != 0) entry.until = reader.get<uint64_t>();
  if ((fields & kHasSites) != 0) entry.sites = reader.get<std::vector<std::string>>();
  entry.author = reader.get<std::string>();
  entry.time = reader.get<uint64_t>();
  return entry;
}

KnownGoodEntry::Scope KnownGoodEntry::scope() const {
  return {flows::parse_network(host),
          peer.empty() ? std::nullopt : std::optional(flows::parse_network(peer)), ports};
}

std::optional<KnownGoodList> changed(const KnownGoodList& list, const KnownGoodChange& change,
                                     size_t most) {
  Entries next;
  for (const KnownGoodEntry& entry : list) next[entry.scope()] = entry;
  for (const KnownGoodEntry& entry : change.remove) next.erase(entry.scope());
  for (KnownGoodEntry entry : change.add) {
    KnownGoodEntry& listed = next[entry.scope()];
    if (entry.reason.empty() && (listed.sites.empty() || listed.sites == entry.sites))
      entry.reason = listed.reason;
    listed = std::move(entry);
  }
  const auto is_own = [&](const KnownGoodEntry& it) {
    return share_a_site(it.sites, change.bound.names);
  };
  if (!change.add.empty() && !fit(next, is_own, most / kShareOneIn, change.now))
    return std::nullopt;
  if (!fit(next, [](const KnownGoodEntry& /*entry*/) { return true; }, most, change.now))
    return std::nullopt;
  const auto entries = std::views::values(next);
  return KnownGoodList(entries.begin(), entries.end());
}

std::vector<KnownGood::Rule> rules_of(const KnownGoodList& list, uint64_t now) {
  std::vector<KnownGood::Rule> rules;
  for (const KnownGoodEntry& entry : list) {
    if (entry.has_ended(now)) continue;
    const auto [host, peer, ports] = entry.scope();
    const KeyRange port_keys =
        ports == PortRange() ? KnownGood::kAny : KeyRange{{0, ports.first}, {0, ports.last}};
    rules.push_back({host, peer, port_keys, entry.sites});
  }
  return rules;
}

}  // namespace tidecp::findings
