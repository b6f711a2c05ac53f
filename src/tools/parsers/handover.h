#pragma once

#include "base/wire.h"
#include "tools/parsers/connection.h"
#include "tools/parsers/coverage.h"

namespace tidecp::parsers {

// What the reader of one log leaves to the reader of the next, in another run. Without it, that one
// stores more rows as unsure, and loses none. A stored format.
struct Handover {
  static constexpr size_t kMaxSize = 1 << 15;  // Of each list.

  // Connections that may have another record, by their ends. They are stored in order of start.
  struct Open {
    std::vector<std::pair<uint64_t, Connection>> all;

    void write(wire::Writer& writer) const;
    static Open read(wire::Reader& reader);
  };

  // A session that counted at its end, since no log had shown a beginning. An earlier log may yet.
  struct Ended {
    uint64_t session = 0;
    int64_t from = 0;  // It began between these two.
    int64_t until = 0;
  };

  // The flows that the run has stored, if their rows name an observer.
  struct Starts {
    static constexpr size_t kMaxSize = 1 << 12;

    struct Entry {
      uint64_t ends = 0;
      int64_t time = 0;
      uint16_t observer = 0;
      bool client_is_first = false;
    };

    struct Period {
      int64_t from = 0;
      int64_t until = 0;
    };

    std::vector<Entry> first;
    std::optional<Period> unlisted;  // When the first records of the others ended.
  };

  Starts starts;  // It comes first, so its pages stay as they are while a log grows.
  bool has_begins = false;
  uint32_t last_log = 0;                     // As Span::name() gives it.
  std::vector<Coverage::Stretch> stretches;  // None if `open` lacks some that need them.
  Open open;
  std::vector<Ended> ended;
};

// What a cursor says of its feed. Its stored form has the further fields of release 0.7.0, which
// are left empty.
struct Prelude {
  uint64_t groups = 0;  // A bit for each group_of() that the feed has had.
  bool has_begins = false;

  void write(wire::Writer& writer) const;
  static Prelude read(wire::Reader& reader);
};

}  // namespace tidecp::parsers
