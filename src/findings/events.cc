#include "findings/events.h"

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
  bytes_ += event.bytes();
  kept_.push_back(std::move(event));
}

void Events::trim() {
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
