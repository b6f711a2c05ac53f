#pragma once

#include "tools/parsers/sighting.h"

namespace tidecp::parsers {

// What is remembered of the last connection between two ports. One of its records is stored, or
// waits to be, and stands for the others.
struct Connection {
  int64_t start = 0;  // This and the next seven are of the last record in the client's direction.
  uint32_t milliseconds = 0;
  uint32_t bytes = 0;
  uint32_t id = 0;
  uint16_t observer = 0;
  uint8_t flags = 0;
  Phase phase : 2 = Phase::kNone;
  bool was_cut : 1 = false;  // The exporter says so, or the record was long and had many packets.

  bool client_is_first : 1 = false;  // Of the two ends, in the order in which they are hashed.
  bool is_tcp : 1 = false;
  bool had_syn : 1 = false;
  bool had_flags : 1 = false;
  bool was_answered : 1 = false;
  bool is_doubted : 1 = false;        // Its only direction so far may be the server's.
  bool may_be_probe : 1 = false;      // Its flow waits for the server's answer.
  bool may_have_lasted : 1 = false;   // Its flow is unsure if a later record goes on with it.
  bool is_unsure : 1 = false;         // The record that stands for it is.
  bool has_only_replies : 1 = false;  // Then they take the place of the client's records.
  bool has_reports : 1 = false;       // They leave it as it is, but show that it is open.
  bool has_only_reports : 1 = false;
  bool was_built : 1 = false;           // An event began it, and gave it an id.
  bool was_reported_again : 1 = false;  // Its last two records have the same start.
  bool is_said_open : 1 = false;        // As its last record is.
  uint8_t cut_gap : 7 = 0;  // The seconds that it may pause, if it was cut and has no flags.
  uint16_t unended = 0;     // Begun and not ended. With no source port, there may be many.
  uint32_t age = 0;         // The seconds from the start of its earliest record to `start`.
  uint64_t row : 48 = 0;    // The number of its last record, or while its flow waits, of its first.
  uint64_t text : 16 = 0;   // That of its last record.

  int64_t earliest() const { return start - age * kSecond; }
  int64_t end() const { return start + int64_t{milliseconds} * 1000; }
  bool is_closed() const { return phase == Phase::kEnd || (flags & (kFin | kRst)) != 0; }
};

}  // namespace tidecp::parsers
