#pragma once

#include <absl/functional/function_ref.h>

#include "findings/book/events.h"
#include "serve/finding_filter.h"

namespace tidecp::serve {

// A finding may grow into a filter and shrink out of it. So its end matches if any event since its
// opening passed.
enum class Match : uint8_t {
  kPlain,
  kFirst,    // A growth, before which no event that is kept passed.
  kUnknown,  // An end that does not pass, though forgotten events may have.
};

// An event that matches, with the finding by which it was judged.
struct MatchedEvent {
  const findings::Event& event;
  Match match;
  findings::Packed finding;
  bool passes;
  findings::Growth growth;  // As the caller sees it, if it grew.
};

// Calls `visit` for the matches after that id, for as long as it returns true. Returns the id of
// the last event that was looked at.
uint64_t visit_matches(const findings::Events& events, const FindingFilter& filter, uint64_t after,
                       absl::FunctionRef<bool(const MatchedEvent&)> visit);

}  // namespace tidecp::serve
