#pragma once

#include "tools/ingest/logs/run.h"

namespace tidecp::ingest {

// Which of the cluster's logs some first records belong to.
struct Identity {
  enum class Kind : uint8_t {
    kKnown,    // They begin with the whole opening of `log`.
    kOpen,     // They begin as `log` does, and those that tell have yet to come.
    kEdited,   // They have nearly all of a log's opening, or its first flows, and yet part from it.
    kUnknown,  // They begin a new log, unless that ends within the `shared` records of `log`.
  };

  Kind kind = Kind::kUnknown;
  std::optional<SentLog> log;
  size_t shared = 0;
  Slot free;                    // For a new log.
  bool has_other_site = false;  // A log of another site has the same opening.
  Retained retained;

  // If it is set, they are kKnown from this place in `log` on, and lack what lies above.
  std::optional<Landmark> landmark;
};

// Whether a log of `scope` may be the one that has a cursor of `other`. Two sites' logs are never
// the same, but one may have been sent with no site.
bool may_be_same(const Scope& scope, const Scope& other);

// Where a log lies. `file` is null for a pipe.
struct Origin {
  const LogFile* file = nullptr;
  uint64_t part = 0;  // The number of the logs above it.
  uint64_t first_record = 0;
};

// `records` begin a log, and with `is_all` no more will follow them.
Identity identify(Records records, bool is_all, const Scope& scope, const Origin& origin, Run& run);

}  // namespace tidecp::ingest
