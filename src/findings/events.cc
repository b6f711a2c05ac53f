#include "findings/events.h"

#include "findings/policy.h"

namespace tidecp::findings {
namespace {

bool fit(size_t events, size_t bytes, double share, size_t wanted) {
  if (events <= wanted) share = 1;
  return events <= share * kPolicy.most_events && bytes <= share * kPolicy.most_event_bytes;
}

}  // namespace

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

bool Events::need_trim(double share, size_t wanted) const {
  return !fit(kept_.size(), bytes_, share, wanted);
}

void Events::trim(double share, size_t wanted) {
  size_t count = 0;
  for (const Event& event : kept_.all()) {
    if (fit(kept_.size() - count, bytes_, share, wanted)) break;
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
