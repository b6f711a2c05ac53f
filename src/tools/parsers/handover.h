#pragma once

#include "base/wire.h"
#include "tools/parsers/connection.h"
#include "tools/parsers/coverage.h"

namespace tidecp::parsers {

// Cursors keep their routers as bits of 64 groups. Group 0 has the records that name none.
inline size_t group_of(const Sighting& record) {
  return record.names_router ? 1 + record.router % 63 : 0;
}

// What the reader of one log leaves to the reader of the next, in another run. Without it, that one
// stores more rows as unsure, and loses none. A stored format.
struct Handover {
  // Connections that may have another record, by their ends. They are stored in order of start.
  struct Open {
    std::vector<std::pair<uint64_t, Connection>> all;

    void write(wire::Writer& writer) const;
    static Open read(wire::Reader& reader);
  };

  // A session that counted at its end, since no log had shown a beginning. An earlier log may yet.
  struct Ended {
    uint64_t session = 0;
    int64_t from = 0;  // It began between these two. Session 0 stands for any that had no room.
    int64_t until = 0;
  };

  // The flows that the run has stored, if their rows name an observer.
  struct Starts {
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

  // Release 0.8.0 wrote these in place of `devices`. They are not used.
  struct OldStretch {
    uint8_t group = 0;
    int64_t since = 0;
    int64_t until = 0;
  };

  Starts starts;  // It comes first, so its pages stay as they are while a log grows.
  bool has_begins = false;
  uint32_t last_log = 0;  // As Span::name() gives it.
  std::vector<OldStretch> old_stretches;
  Open open;
  std::vector<Ended> ended;
  wire::Added<std::vector<Coverage::Device>> devices;
  wire::Added<int64_t> lasted;       // The time that the last log covered.
  wire::Added<int64_t> longest_lag;  // This and the rest are as in a Past.
  wire::Added<bool> has_last_acks;
  wire::Added<bool> has_copies;
  wire::Added<bool> dates_sessions;
};

// What a cursor says of its feed. Its stored form has the further fields of release 0.7.0, which
// are left empty.
struct Prelude {
  uint64_t groups = 0;  // A bit for each group_of() that the feed has had.
  bool has_begins = false;

  // For a partition, the offset behind the last message that its flows have waited for, or 0. It is
  // stored where 0.7.0 had a time, which no offset reaches.
  int64_t waited_until = 0;

  void write(wire::Writer& writer) const;
  static Prelude read(wire::Reader& reader);
};

}  // namespace tidecp::parsers
