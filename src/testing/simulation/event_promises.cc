#include <algorithm>

#include "testing/simulation/promises.h"
#include "testing/simulation/verdict.h"

namespace tidecp::simulation {
namespace {

using findings::Event;

// What a resume leaves alone. It gives the changes that had no version yet to the next one.
Bytes lasting_part(Event event) {
  event.version = event.finding.born = 0;
  return wire::encode(event);
}

// The findings that are open after the events which that version shows.
std::set<uint64_t> replay(const findings::Events& events, Version version) {
  std::set<uint64_t> open;
  std::set<uint64_t> shown;
  for (const Event& event : events.kept().all()) {
    const uint64_t id = event.finding.id;
    require(open.contains(id) == (event.type != Event::Type::kOpened),
            "event {} does not follow from those before", event.number);
    require((event.type == Event::Type::kGrew) != event.growth.empty() &&
                (event.type == Event::Type::kEnded) == (event.cause != findings::Cause::kUnknown),
            "event {} does not say what happened", event.number);
    event.type == Event::Type::kEnded ? void(open.erase(id)) : void(open.insert(id));
    if (event.version <= version) shown = open;
  }
  return shown;
}

}  // namespace

void check_events(const History& history) {
  std::map<uint64_t, Bytes> by_id;
  std::map<Time, uint64_t> last_by = {{Time::min(), 0}};
  for (const EventsRead& read : history.events) {
    for (const Event& event : read.events.kept().all()) {
      const Bytes bytes = lasting_part(event);
      require(by_id.emplace(event.number, bytes).first->second == bytes, "two events have id {}",
              event.number);
    }
    require(replay(read.events, read.version) == read.listed,
            "the events do not add up to the findings of version {}", read.version);
    const uint64_t known = std::prev(last_by.lower_bound(read.began))->second;
    const auto served =
        static_cast<size_t>(std::distance(by_id.begin(), by_id.upper_bound(read.events.last())));
    require(read.events.kept().size() == served && (read.is_stale || read.events.last() >= known),
            "an event up to {} was served, and later missing", known);
    last_by[read.ended] = std::max(last_by.rbegin()->second, read.events.last());
  }
}

}  // namespace tidecp::simulation
