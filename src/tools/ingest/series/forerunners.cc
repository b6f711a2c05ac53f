#include "tools/ingest/series/forerunners.h"

#include <algorithm>

#include "base/bytes.h"

namespace tidecp::ingest {
namespace {

constexpr uint64_t kHourSeconds = 3600;
constexpr uint64_t kDayHours = 26;  // With a margin, for a daily rotation.

}  // namespace

// A file of this run hands on its memory itself, if it is of the same chain.
std::vector<parsers::Handover> Forerunners::recall(const parsers::Span& start,
                                                   std::string_view header) {
  return roster_.recall(start, header,
                        [&](uint32_t mark) { return neighbours_.beginning_with(mark).empty(); });
}

bool Forerunners::has_begins(const parsers::Sighting& end, std::string_view header) {
  const uint64_t hour = end.end / parsers::kSecond / kHourSeconds;
  const uint32_t reading = reading_of(plan_.flags, header);
  const uint64_t site = plan_.site.empty() ? 0 : checksum(plan_.site);
  const std::lock_guard lock(mutex_);
  if (!listed_.contains(hour)) {
    listed_.emplace(hour, catalog_.logs_in({(hour - std::min(hour, kDayHours)) * kHourSeconds,
                                            (hour + kDayHours) * kHourSeconds}));
  }
  return std::ranges::any_of(listed_.at(hour), [&](const Cursor& it) {
    return it.reading == reading && it.scope.site == site && it.extent &&
           it.extent->prelude.has_begins &&
           (it.extent->prelude.groups & (uint64_t{1} << parsers::group_of(end) | 1)) != 0;
  });
}

// A run may have died after it had sent a log, and before it had sent the one that this follows.
std::set<const LogFile*> Forerunners::sent_ahead(const Chain& chain) {
  std::set<const LogFile*> sent;
  absl::flat_hash_set<uint32_t> followed;
  std::vector<uint32_t> unsent;
  for (const Copies& copies : chain) {
    const LogFile& file = *copies.front();
    const std::optional<Catalog::Tie> tie = catalog_.tie_of(file.opening.marks.front());
    if (!tie) {
      unsent.push_back(file.span.name());
      continue;
    }
    if (!unsent.empty() && !tie->is_only_one) return {};
    sent.insert(&file);
    followed.insert(tie->follows);
  }
  if (std::ranges::any_of(unsent, [&](uint32_t it) { return followed.contains(it); })) return {};
  return sent;
}

void Forerunners::forget() {
  const std::lock_guard lock(mutex_);
  listed_.clear();
}

}  // namespace tidecp::ingest
