#include "findings/book/room.h"

#include <absl/container/flat_hash_map.h>

namespace tidecp::findings {
namespace {

// A finding's turn comes when its group has had as much as every other.
template <class Cost>
std::vector<bool> share(std::span<const Packed* const> findings, size_t room, Cost cost) {
  std::vector<bool> granted(findings.size(), true);
  size_t wanted = 0;
  for (const Packed* finding : findings) wanted += cost(*finding);
  if (wanted <= room) return granted;

  std::vector<std::pair<size_t, size_t>> turns;  // What the group has had then, and the finding.
  turns.reserve(findings.size());
  absl::flat_hash_map<std::pair<Kind, uint64_t>, size_t> of_site;
  for (const Packed* it : findings)
    turns.emplace_back(of_site[{it->kind, it->site}] += cost(*it), turns.size());
  std::ranges::sort(turns);
  absl::flat_hash_map<Kind, size_t> of_kind;
  for (auto& [had, i] : turns) had = of_kind[findings[i]->kind] += cost(*findings[i]);
  std::ranges::stable_sort(turns, {}, &std::pair<size_t, size_t>::first);
  for (const auto& [had, i] : turns) {
    granted[i] = cost(*findings[i]) <= room;
    if (granted[i]) room -= cost(*findings[i]);
  }
  return granted;
}

}  // namespace

std::vector<bool> share_places(std::span<const Packed* const> findings, size_t most) {
  return share(findings, most, [](const Packed& /*finding*/) { return size_t{1}; });
}

std::vector<bool> share_bytes(std::span<const Packed* const> findings, size_t most_bytes) {
  return share(findings, most_bytes, [](const Packed& it) { return it.whole.size(); });
}

}  // namespace tidecp::findings
