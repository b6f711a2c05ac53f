#include "tools/parsers/repeats.h"

#include <algorithm>

namespace tidecp::parsers {
namespace {

// No active timeout is shorter than Argus's 5 s, whose records end a little earlier.
constexpr int64_t kMinCutRecord = 9 * kSecond / 2;

// The headers of IP and TCP, with the usual options, are no longer.
constexpr uint64_t kMaxBareBytes = 72;

bool follows_cut(const Connection& connection, const Sighting& record, int64_t gap) {
  const bool is_later = record.start >= connection.start;
  if (!(is_later ? connection.was_cut : seems_cut(record))) return false;
  // Flows overlap by much only if an unknown exporter's durations are not in seconds.
  if (record.unit == Unit::kUnknown && gap < -kMaxSkew) return false;
  const int64_t lasted = is_later ? connection.end() - connection.start : record.end - record.start;
  return gap <= max_cut_gap(record, lasted);
}

// For a record with the connection's start. Two UDP calls may well share their ports and a second.
bool is_later_report(const Connection& connection, const Sighting& record) {
  if (connection.is_closed()) return false;
  const bool is_unique =
      record.protocol == kTcp ||
      (record.has_start &&
       (record.protocol != kUdp || record.unit != Unit::kUnknown || record.start % kSecond != 0));
  return connection.was_reported_again || record.end >= connection.end() + 1000 ||
         (is_unique && (record.bytes > connection.bytes || record.text != connection.text));
}

// A log may give the time of each report, and how long the connection has lasted until then.
bool has_lasted_on(const Connection& connection, const Sighting& record) {
  const int64_t later = record.start - connection.start;
  const int64_t longer = record.end - record.start - (connection.end() - connection.start);
  return !record.has_start && later >= kMinCutRecord && std::abs(later - longer) <= kSecond;
}

// Every TCP connection has a SYN, and only at its start.
bool continues_by_flags(const Connection& connection, const Sighting& record, int64_t gap) {
  if ((record.flags & kSyn) == 0) {
    return gap <= (connection.is_closed() ? kMaxPacketGap : kMaxSilence);
  }
  if (record.start < connection.start && !connection.had_syn) {
    return (record.flags & (kFin | kRst)) == 0 && gap <= kMaxSilence;
  }
  // Some exporters keep the flags from one record to the next.
  return !connection.is_closed() && (connection.flags & record.flags & kAck) != 0 &&
         follows_cut(connection, record, gap) && gap <= kMaxPacketGap;
}

bool is_begun(const Connection& connection) {
  return connection.phase == Phase::kBegin || connection.phase == Phase::kInterim;
}

// The id may be common to many calls, so the record must show that it goes on with one.
bool continues_users_call(const Connection& connection, const Sighting& record) {
  if (record.phase == Phase::kBegin) return false;
  if (record.phase != Phase::kNone) {
    return connection.unended > 0 || connection.phase != Phase::kEnd;
  }
  return (record.start == connection.start && is_later_report(connection, record)) ||
         has_lasted_on(connection, record);
}

// An id may be a hash of the two ends, or be used again, so it does not tie records for ever.
bool continues_by_id(const Connection& connection, const Sighting& record, int64_t gap) {
  if (record.id != connection.id) return false;
  if (record.id_may_be_users) return continues_users_call(connection, record);
  if (std::abs(record.start - connection.start) <= kSecond) return true;
  if (connection.phase == Phase::kEnd) return record.phase != Phase::kBegin && gap <= kMaxSkew;
  if (record.unit != Unit::kUnknown || is_begun(connection)) return true;
  return gap <= kMaxReportGap && !(connection.is_closed() && (record.flags & kSyn) != 0);
}

// For a record that names an update or an end. An unknown exporter may so name the state of a whole
// connection, and then no earlier record is of its beginning.
bool is_later_event(const Connection& connection, const Sighting& record, int64_t gap) {
  if (record.src_port == 0) return connection.unended > 0;
  if (record.unit != Unit::kUnknown) return is_begun(connection);
  if (connection.phase == Phase::kNone) {
    return record.protocol == kTcp && !connection.is_closed() && gap <= kMaxSilence;
  }
  return connection.unended > 0 ||
         (is_begun(connection) && (record.phase == Phase::kEnd || record.protocol != kUdp));
}

// How far apart two packets or samples of one connection may be, or zero if these are neither.
int64_t max_packet_gap(const Connection& connection, const Sighting& record) {
  const bool is_tcp_midway = record.protocol == kTcp && (record.flags & kSyn) == 0;
  if (record.is_sampled && is_tcp_midway && !connection.is_closed()) return kMaxCutGap;
  // A refused call may be tried again within a second, so only a log with replies shows packets.
  const bool is_packet = record.unit == Unit::kUnknown && is_tcp_midway &&
                         connection.was_answered && record.start != connection.start &&
                         std::abs(record.start - connection.start) < kSecond;
  return record.unit == Unit::kPacket || record.is_sampled || is_packet ? kMaxPacketGap : 0;
}

bool has_payload(const Sighting& record) {
  return record.packets > 0 && record.bytes > 0
             ? record.bytes > record.packets * kMaxBareBytes &&
                   (record.hides_ack || (record.flags & kPush) != 0)
             : (record.flags & kPush) != 0;
}

}  // namespace

bool seems_cut(const Sighting& record) {
  return record.end - record.start >= kMinCutRecord && (record.packets == 0 || record.packets > 2);
}

int64_t gap_between(const Connection& connection, const Sighting& record) {
  return record.start >= connection.start ? record.start - connection.end()
                                          : connection.earliest() - record.end;
}

// A flow that is cut goes on at once, while a beacon is silent for most of its period.
int64_t max_cut_gap(const Sighting& record, int64_t lasted) {
  if (lasted < kMinCutRecord) return kMaxCutGap;  // The exporter said that it was cut.
  if (record.protocol != kTcp || record.unit == Unit::kUnknown) {
    return std::min(kMaxCutGap, lasted / 4 + kSecond);
  }
  return std::clamp(lasted, record.has_windows ? kWindow : 0, kMaxCutGap);
}

bool continues(const Connection& connection, const Sighting& record) {
  const int64_t gap = gap_between(connection, record);
  const bool starts_alike = std::abs(record.start - connection.start) <= kSecond;
  // Another connection between two ports, or a second firewall's, may be built before one is torn
  // down, and may end first.
  if (record.is_undirected) {
    return record.id == connection.id || connection.was_built || is_begun(connection);
  }
  if (record.id != 0 && connection.id != 0 &&
      (record.observer == connection.observer || record.id == connection.id)) {
    return continues_by_id(connection, record, gap);
  }
  if (record.unit != Unit::kPacket) {
    if (record.phase == Phase::kBegin) return false;
    if (record.phase != Phase::kNone && is_later_event(connection, record, gap)) return true;
  }
  // Each record's count is its own share. With no source port, a log adds up many connections.
  if (record.has_count || record.src_port == 0) return false;

  if (record.observer != connection.observer && gap <= record.skew()) return true;
  if (const int64_t most = max_packet_gap(connection, record); most > 0 && gap <= most) {
    return !connection.is_closed() || (record.flags & kSyn) == 0 || starts_alike;
  }
  if (record.start == connection.start) {
    if (is_later_report(connection, record)) return true;
    if (record.flags == connection.flags) return false;  // Equal rows are common, and each counts.
  }
  if (has_lasted_on(connection, record) && !connection.is_closed()) return true;
  // An unknown exporter's flags are believed if they are named as TCP's, or have shown a SYN.
  const bool has_flags = record.unit == Unit::kUnknown && !record.has_tcp_flags
                             ? connection.had_syn
                             : connection.had_flags || record.flags != 0;
  return has_flags ? continues_by_flags(connection, record, gap)
                   : connection.phase != Phase::kEnd && follows_cut(connection, record, gap);
}

Midway midway_of(const Sighting& record) {
  const bool has_flags = record.unit != Unit::kUnknown || record.has_tcp_flags;
  // The samples of a connection need not include its start.
  if (record.protocol != kTcp || !has_flags || (record.flags & kSyn) != 0 || record.is_sampled ||
      record.has_count || record.src_port == 0 || record.phase != Phase::kNone) {
    return Midway::kNo;
  }
  if (!record.hides_ack && (record.flags & (kAck | kRst)) == 0) return Midway::kNo;
  // A probe may have FIN. Only its answer has RST.
  const bool may_have_answer =
      record.has_both_ways || (record.unit == Unit::kUnknown && record.packets == 2);
  const bool may_be_probe = may_have_answer ? record.packets == 1 || record.packets == 2
                                            : record.packets == 1 && (record.flags & kRst) == 0;
  const bool closes = (record.flags & (kFin | kRst)) != 0 && !may_be_probe;
  return has_payload(record) || closes || seems_cut(record) ? Midway::kYes : Midway::kPerhaps;
}

bool may_go_on(const Connection& connection, const Sighting& record) {
  if (record.has_count || record.src_port == 0 || record.phase != Phase::kNone) return false;
  // A second router's record of its beginning may come after the rest.
  if (connection.age > 0 && record.start < connection.start) {
    return record.start >= connection.earliest() - record.skew();
  }
  // A handshake takes more than two packets, so no call fits into these.
  const bool may_keep_alive = record.packets > 0 && record.packets <= 2 && !connection.had_flags &&
                              connection.was_answered &&
                              (connection.is_unsure || connection.bytes > 2 * kMaxBareBytes);
  return record.protocol == kTcp && record.flags == 0 && record.start > connection.start &&
         (connection.is_said_open || may_keep_alive) &&
         gap_between(connection, record) <= kMaxSilence;
}

// A firewall's session has an id, which its other records would have too.
std::optional<int64_t> earliest_forerunner(const Sighting& record) {
  const bool has_flags = record.unit == Unit::kUnknown && !record.has_tcp_flags
                             ? (record.flags & kSyn) != 0
                             : record.flags != 0;
  if (has_flags || record.has_count || record.phase != Phase::kNone ||
      (record.unit == Unit::kSession && record.id != 0) || !(record.was_cut || seems_cut(record))) {
    return {};
  }
  // Its time may be that of a report on all that has been so far.
  const int64_t lasted =
      record.has_start || record.unit != Unit::kUnknown ? 0 : record.end - record.start;
  return record.start - lasted - kMaxCutGap;
}

bool is_any_packet(const Sighting& record) {
  return (record.is_sampled || record.unit == Unit::kPacket) && record.phase == Phase::kNone &&
         !record.has_count && (record.flags & (kSyn | kAck)) != kSyn;
}

bool may_be_copy(const Sighting& record) {
  return record.names_observer && !record.has_count && record.src_port != 0 &&
         record.phase == Phase::kNone;
}

void extend(Connection& connection, const Sighting& record) {
  connection.had_syn |= (record.flags & kSyn) != 0;
  connection.had_flags |= record.flags != 0;
  connection.was_built |= record.phase == Phase::kBegin && record.id != 0;
  if (record.phase != Phase::kNone) connection.phase = record.phase;
  if (record.phase == Phase::kBegin) connection.unended = 1;
  if (record.phase == Phase::kEnd && connection.unended > 0) --connection.unended;
  const int64_t earliest = std::min(connection.earliest(), record.start);
  const auto age_at = [&](int64_t time) {
    return std::min<int64_t>((time - earliest) / kSecond, UINT32_MAX);
  };
  connection.age = age_at(connection.start);
  // A record that comes late or from a second observer says nothing of what comes next, unless it
  // reaches further. One with a SYN or a window may be of the next connection.
  const bool may_take_over = (record.flags & kSyn) == 0 && !record.has_windows;
  const bool is_later =
      (may_take_over ? record.end : record.start) > connection.end() + record.skew();
  if (!is_later && (record.start < connection.start || record.observer != connection.observer))
    return;
  connection.start = record.start;
  connection.age = age_at(record.start);
  connection.milliseconds = std::min<int64_t>((record.end - record.start) / 1000, UINT32_MAX);
  connection.bytes = std::min<uint64_t>(record.bytes, UINT32_MAX);
  connection.id = record.id;
  connection.text = record.text;
  connection.observer = record.observer;
  connection.flags = record.flags | (connection.flags & (kFin | kRst));
  const bool had_ack = record.hides_ack && record.protocol == kTcp &&
                       ((record.flags & kSyn) == 0 || has_payload(record));
  if (had_ack) connection.flags |= kAck;
  connection.is_said_open = record.is_said_open;
  connection.was_cut = record.was_cut || seems_cut(record);
}

}  // namespace tidecp::parsers
