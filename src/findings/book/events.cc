#include "findings/book/events.h"

#include "findings/book/room.h"
#include "findings/policy.h"

namespace tidecp::findings {

Events Events::after(uint64_t forgotten) {
  Events events;
  events.forgotten_ = events.last_ = forgotten;
  return events;
}

void Events::add(Event event) {
  check(event.number > last_, "the ids of events ascend");
  last_ = event.number;
  if (!event.finding.whole.empty()) {
    whole_.push_back({.number = event.number, .finding = event.finding});
    whole_bytes_ += std::exchange(event.finding.whole, {}).size();
  }
  bytes_ += event.bytes();
  kept_.push_back(std::move(event));
}

Packed Events::whole_finding_of(const Event& event) const {
  Packed finding = event.finding;
  if (const Event* it = whole_.find(event.number)) finding.whole = it->finding.whole;
  return finding;
}

void Events::shorten_scans() {
  const auto is_scan = [](const Event& it) { return is_of_one_source(it.finding.kind); };
  for (const Event& it : whole_.all() | std::views::filter(is_scan))
    whole_bytes_ -= it.finding.whole.size();
  whole_.erase_if(is_scan);
}

void Events::trim(size_t most_whole_bytes) {
  size_t count = 0;
  kept_.visit_from(0, [&](const Event& event) {
    if (kept_.size() - count <= kPolicy.most_events && bytes_ <= kPolicy.most_event_bytes)
      return false;
    ++count;
    bytes_ -= event.bytes();
    forgotten_ = event.number;
    return true;
  });
  kept_.drop_first(count);
  trim_whole(most_whole_bytes);
}

// It frees an eighth more than it must, so that most calls find nothing to do.
void Events::trim_whole(size_t most_bytes) {
  size_t count = 0;
  for (const Event& it : whole_.all()) {
    if (it.number > forgotten_) break;
    ++count;
    whole_bytes_ -= it.finding.whole.size();
  }
  whole_.drop_first(count);
  if (whole_bytes_ <= most_bytes) return;
  const Pages<Event> before = std::exchange(whole_, {});
  std::vector<const Packed*> newest_first;
  for (const Event& it : before.all()) newest_first.push_back(&it.finding);
  std::ranges::reverse(newest_first);
  const std::vector stays = share_bytes(newest_first, most_bytes - most_bytes / 8);
  whole_bytes_ = 0;
  for (size_t place = stays.size(); const Event& it : before.all()) {
    if (!stays[--place]) continue;
    whole_.push_back(it);
    whole_bytes_ += it.finding.whole.size();
  }
}

void Events::renumber(Version last, Version next) {
  EventList renumbered;
  kept_.visit_from(0, [&](Event event) {
    if (event.version > last) event.version = next;
    if (event.finding.born > last) event.finding.born = next;
    renumbered.push_back(std::move(event));
    return true;
  });
  kept_ = std::move(renumbered);
}

}  // namespace tidecp::findings
