#include "findings/patterns/list.h"

#include <algorithm>
#include <set>

namespace tidecp::patterns {
namespace {

constexpr size_t kMostUpdateBytes = 1 << 20;

uint64_t id_of(const Shared<Pattern>& pattern) { return pattern->id; }

bool is_unlisted(const List::Revision& it, std::span<const Version> versions) {
  const auto first = std::ranges::lower_bound(versions, it.from);
  return it.until != List::kCurrent && (first == versions.end() || *first >= it.until);
}

}  // namespace

std::vector<Update> updates_between(const Patterns& before, const Patterns& after,
                                    const Progress& progress) {
  std::vector<Update> updates(1);
  for (const Shared<Pattern>& it : before) {
    if (!std::ranges::binary_search(after, it->id, {}, id_of)) updates[0].removed.push_back(it->id);
  }
  size_t bytes = 0;
  for (const Shared<Pattern>& it : after) {
    const auto old = std::ranges::lower_bound(before, it->id, {}, id_of);
    if (old != before.end() && *old == it) continue;
    if (bytes > kMostUpdateBytes) {
      updates.emplace_back();
      bytes = 0;
    }
    bytes += it->bytes();
    updates.back().put.push_back(it);
  }
  updates.back().progress = progress;
  return updates;
}

std::vector<Listed> List::in(Version version) const {
  std::vector<Listed> found;
  for (const Revision& it : revisions) {
    if (it.from <= version && version < it.until) found.push_back(it.listed);
  }
  return found;
}

uint64_t List::newest_in(Version version) const {
  const auto later = newest.from.upper_bound(version);
  uint64_t period = later == newest.from.begin() ? 0 : std::prev(later)->second;
  if (period != 0) return period;
  for (const Listed& it : in(version)) {
    if (!it.pattern->closed.empty()) period = std::max(period, it.pattern->closed.last_seen());
  }
  return period;
}

void List::note_newest(Version version) {
  if (current().empty() || newest_in(version) == progress.newest()) return;
  newest.from[version] = progress.newest();
  changed_in = version;
}

Patterns List::current() const {
  Patterns found;
  for (const Listed& it : in(kCurrent - 1)) found.push_back(it.pattern);
  return found;
}

size_t List::bytes() const {
  size_t sum = 0;
  for (const Revision& it : revisions) sum += it.listed.pattern->bytes();
  return sum;
}

void List::apply(const Update& update, Version version) {
  if (update.progress) progress = *update.progress;
  if (update.put.empty() && update.removed.empty()) return;
  changed_in = version;
  std::map<uint64_t, Listed> put;
  for (const Shared<Pattern>& it : update.put) {
    if (it->is_sound()) put[it->id] = {it, version};
  }
  const std::set removed(update.removed.begin(), update.removed.end());
  for (Revision& it : revisions) {
    if (it.until != kCurrent) continue;
    const auto next = put.find(it.listed.pattern->id);
    if (next != put.end()) next->second.born = it.listed.born;
    if (next != put.end() || removed.contains(it.listed.pattern->id)) it.until = version;
  }
  for (auto& [id, listed] : put) revisions.push_back({std::move(listed), version});
  std::ranges::stable_sort(revisions, {}, [](const Revision& it) { return it.listed.pattern->id; });
}

void List::keep_for(std::span<const Version> versions, size_t most_bytes) {
  for (;; oldest = versions[1]) {
    versions = {std::ranges::lower_bound(versions, oldest), versions.end()};
    std::erase_if(revisions, [&](const Revision& it) { return is_unlisted(it, versions); });
    while (!versions.empty() && newest.from.size() > 1 &&
           std::next(newest.from.begin())->first <= versions[0])
      newest.from.erase(newest.from.begin());
    size_t earlier = 0;
    for (const Revision& it : revisions)
      earlier += it.until != kCurrent ? it.listed.pattern->bytes() : 0;
    if (earlier <= most_bytes || versions.size() <= 1) return;
  }
}

bool List::has_unlisted(std::span<const Version> versions) const {
  return std::ranges::any_of(revisions, [&](auto& it) { return is_unlisted(it, versions); });
}

}  // namespace tidecp::patterns
