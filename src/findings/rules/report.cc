#include "findings/rules/report.h"

#include "findings/book/room.h"
#include "findings/policy.h"
#include "networks/table.h"

namespace tidecp::findings {

uint64_t Terms::circle_of_caller(Key source) const {
  const uint64_t own = flows::site_of(source);
  if (own != 0 || networks == nullptr || flows::is_private(source)) return own;
  const std::string_view site = networks::Table::Finder(*networks).site_of(source);
  return site.empty() ? 0 : checksum(site) | uint64_t{1} << 63;
}

// The root could list only a part of so many, and they might not fit its memory.
void Scans::add(Scans other) {
  std::ranges::move(other.found, std::back_inserter(found));
  std::ranges::move(other.crowded_out, std::back_inserter(crowded_out));
  if (lapsed.size() < kPolicy.most_current)
    std::ranges::move(other.lapsed, std::back_inserter(lapsed));
  if (found.size() <= 2 * kPolicy.most_current) return;
  std::vector<const Packed*> ranked(found.size());
  std::ranges::transform(found, ranked.begin(), [](const Packed& it) { return &it; });
  std::ranges::sort(ranked, [](const Packed* a, const Packed* b) {
    return a->score != b->score ? a->score > b->score : a->subject() < b->subject();
  });
  const std::vector has_place = share_places(ranked, kPolicy.most_current);
  std::vector<Packed> kept;
  for (size_t i = 0; i < ranked.size(); ++i)
    has_place[i] ? kept.push_back(*ranked[i]) : crowded_out.push_back(ranked[i]->subject());
  found = std::move(kept);
}

Turn take_turn(Team& team, std::vector<Key>& waiting, size_t own, std::set<Key> listed) {
  const size_t share = std::min(waiting.size(), std::max<size_t>(own, 16));
  const auto end = waiting.begin() + static_cast<ptrdiff_t>(share);
  const Turn mine{{waiting.begin(), end}, waiting.size() - share};
  waiting.erase(waiting.begin(), end);
  uint64_t left = 0;
  for (const Turn& turn : team.gather(mine)) {
    listed.insert(turn.hosts.begin(), turn.hosts.end());
    left += turn.left;
  }
  return team.agree(Turn{{listed.begin(), listed.end()}, left});
}

std::set<Key> listed_hosts(const Book& book, bool beacons) {
  std::set<Key> hosts;
  for (const Packed& it : book.current()) {
    if (beacons ? it.kind == Kind::kBeacon : is_of_one_source(it.kind))
      hosts.insert(it.subject().host);
  }
  return hosts;
}

}  // namespace tidecp::findings
