#pragma once

#include <cstdint>

#include "tools/parsers/exporters.h"

namespace tidecp::parsers {

inline constexpr int64_t kSecond = 1'000'000;  // In the microseconds of a record's times.

// Two observers may put one connection this far apart.
inline constexpr int64_t kMaxSkew = 5 * kSecond;

// An exporter with windows may report a flow anywhere in each.
inline constexpr int64_t kWindow = 60 * kSecond;

// An exporter that reports on a connection does so at least this often.
inline constexpr int64_t kMaxReportGap = 1900 * kSecond;

// A flow that pauses for longer has met its exporter's idle timeout.
inline constexpr int64_t kMaxCutGap = 120 * kSecond;

// A connection that has ended may still have a record: a second firewall's end, or a last packet,
// which waits for its exporter's idle timeout.
inline constexpr int64_t kFlowAfterlife = 330 * kSecond;

// Packets this close are one exchange. A SYN is sent again after 1, 2, 4, 8 and 16 s.
inline constexpr int64_t kMaxPacketGap = 20 * kSecond;

// An open TCP connection may be silent for this long.
inline constexpr int64_t kMaxSilence = 24 * 3600 * kSecond;

// A reply follows its request within this time.
inline constexpr int64_t kMaxAnswerTime = 30 * kSecond;

// So many rows show the habits of their exporter.
inline constexpr uint64_t kTellingRows = 256;

// In a log that is in order, the opposite of a flow lies within so many rows.
inline constexpr uint64_t kLongWait = 1 << 15;

inline constexpr uint8_t kTcp = 6;
inline constexpr uint8_t kUdp = 17;

inline constexpr uint8_t kFin = 1;
inline constexpr uint8_t kSyn = 2;
inline constexpr uint8_t kRst = 4;
inline constexpr uint8_t kPush = 8;
inline constexpr uint8_t kAck = 16;

// The event of a connection that a record names.
enum class Phase : uint8_t { kNone, kBegin, kInterim, kEnd };

// The direction that a record shows by itself.
enum class Way : uint8_t { kUnknown, kRequest, kReply };

// Whether a record is another observer's copy of a known connection.
enum class Copy : uint8_t { kNo, kPerhaps, kYes };

// What ties a row to the other rows of its connection. A value that the log lacks is zero.
struct Sighting {
  int64_t start = 0;
  int64_t end = 0;  // At least `start`.
  uint64_t packets = 0;
  uint64_t bytes = 0;
  uint32_t id = 0;        // A hash of what the exporter calls the connection.
  uint32_t device = 0;    // A hash of any name that the row gives its router or firewall.
  uint16_t observer = 0;  // A hash of the router, and of the interfaces at which it saw the flow.
  uint16_t router = 0;    // A hash of kRouter alone. Cursors store it.
  uint16_t text = 0;      // A hash of the whole row, if its exporter is unknown.
  uint16_t src_port = 0;
  uint8_t protocol = 0;
  uint8_t flags = 0;
  Unit unit = Unit::kUnknown;
  Phase phase = Phase::kNone;
  Way way = Way::kUnknown;
  Copy copy = Copy::kNo;  // Of a record that another reader stores.
  bool is_sampled = false;
  bool has_start = false;         // `start` is when the flow began, and not when it was logged.
  bool dates_session = false;     // It is an event, and `start` is surely that of its session.
  bool has_both_ways = false;     // Its flags are also those of the answers.
  bool shows_both_ways = false;   // Its count of the answers is no mere repeat of its own.
  bool was_acknowledged = false;  // It counts answers, and none of them was RST.
  bool is_said_open = false;      // The exporter says that its TCP connection was open at its end.
  bool has_windows = false;       // Its exporter reports a flow once a minute, at most.
  bool has_tcp_flags = false;     // The name of their column says that the flags are TCP's.
  bool has_count = false;         // The row has a count of its own, such as its bytes.
  bool was_cut = false;           // The exporter says that its active timeout ended the record.
  bool is_report = false;         // The exporter marks it as a further record, so it never counts.
  bool hides_ack = false;         // It has TCP flags, but would show an ACK only beside a SYN.
  bool names_observer = false;
  bool names_router = false;
  bool id_may_be_users = false;  // The id may be that of a user's session of many connections.
  bool is_undirected = false;    // It does not say which of its ends is the client.

  // How far from this record another observer may put its connection.
  int64_t skew() const { return has_windows ? kWindow : kMaxSkew; }
};

}  // namespace tidecp::parsers
