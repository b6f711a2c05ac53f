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
  for (const Event& event : kept_.all()) {
    if (kept_.size() - count <= kPolicy.most_events && bytes_ <= kPolicy.most_event_bytes) break;
    ++count;
    bytes_ -= event.bytes();
    forgotten_ = event.number;
  }
  kept_.drop_first(count);
}

void Events::renumber(Version last, Version next) {
  kept_.edit_all([&](Event& event) {
    if (event.version > last) event.version = next;
    if (event.finding.born > last) event.finding.born = next;
  });
}

}  // namespace tidecp::findings
