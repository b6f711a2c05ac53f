#include "serve/event_matches.h"

#include <absl/container/flat_hash_map.h>

namespace tidecp::serve {
namespace {

using findings::Event;

// Whether a finding has passed the filter since it last opened.
enum class Past : uint8_t { kPassed, kFailed, kForgotten };

// Looks back from events, which must be given in their order. It reads no event until it has to.
class Lookback {
 public:
  Lookback(const findings::Events& events, const FindingFilter& filter, uint64_t after)
      : events_(events), filter_(filter), after_(after) {}

  Past before(const Event& event) {
    if (!cursor_) next_ = cursor_.emplace(events_.kept(), choose_findings()).next();
    for (; next_ && next_->number < event.number; next_ = cursor_->next()) note(*next_);
    return pasts_.at(event.finding.id);
  }

  // The finding of the event before the last that was given, for a bound caller that may see it. It
  // has no label that came later.
  const findings::Packed* previous(uint64_t id) const {
    const auto found = previous_.find(id);
    return found == previous_.end() ? nullptr : &found->second;
  }

 private:
  // A poll asks for few events, and so the filter is applied to few findings. None has an event
  // before its own id, of which this returns the least.
  uint64_t choose_findings() {
    uint64_t least = UINT64_MAX;
    events_.kept().visit_from(after_ + 1, [&](const Event& event) {
      if (event.type == Event::Type::kOpened) return true;
      pasts_.emplace(event.finding.id, Past::kForgotten);
      least = std::min(least, event.finding.id);
      return true;
    });
    return least;
  }

  void note(const Event& event) {
    const auto found = pasts_.find(event.finding.id);
    if (found == pasts_.end()) return;
    Past& past = found->second;
    if (event.type == Event::Type::kOpened) past = Past::kFailed;
    if (past != Past::kPassed && filter_.passes(filter_.finding_of(event, events_)))
      past = Past::kPassed;
    if (filter_.scope() == nullptr) return;
    previous_.erase(event.finding.id);
    if (event.finding.names_any(filter_.scope()->own()))
      previous_.emplace(event.finding.id, events_.whole_finding_of(event));
  }

  const findings::Events& events_;
  const FindingFilter& filter_;
  const uint64_t after_;
  absl::flat_hash_map<uint64_t, Past> pasts_;  // By finding, as of the event `next_`.
  absl::flat_hash_map<uint64_t, findings::Packed> previous_;
  std::optional<findings::EventList::Cursor> cursor_;
  std::optional<Event> next_;
};

}  // namespace

uint64_t visit_matches(const findings::Events& events, const FindingFilter& filter, uint64_t after,
                       absl::FunctionRef<bool(const MatchedEvent&)> visit) {
  Lookback lookback(events, filter, after);
  events.kept().visit_from(after + 1, [&](const Event& event) {
    after = event.number;
    MatchedEvent it{event, Match::kPlain, filter.finding_of(event, events)};
    it.passes = filter.passes(it.finding);
    if (event.type != (it.passes ? Event::Type::kGrew : Event::Type::kEnded) ||
        !filter.may_vary_for(event.finding)) {
      if (it.passes) it.growth = filter.growth_of(event, it.finding, nullptr);
      return !it.passes || visit(it);
    }
    const Past past = lookback.before(event);
    if (it.passes)
      it.growth = filter.growth_of(event, it.finding, lookback.previous(event.finding.id));
    if (past == Past::kPassed) return (it.passes && it.growth.empty()) || visit(it);
    it.match = it.passes ? Match::kFirst : Match::kUnknown;
    return (!it.passes && (past == Past::kFailed || !filter.is_seen(it.finding))) || visit(it);
  });
  return after;
}

}  // namespace tidecp::serve
