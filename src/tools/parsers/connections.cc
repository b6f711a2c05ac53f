#include "tools/parsers/connections.h"

#include <algorithm>

#include "flows/unsure.h"
#include "tools/parsers/repeats.h"

namespace tidecp::parsers {
namespace {

constexpr uint64_t kZeekSampleRows = 16;

// How long a flow from an unknown exporter waits for its opposite.
constexpr uint64_t kSecondsOfUnknown = 120;

// With no flags, a flow of so few packets may be one question or one answer.
constexpr uint64_t kMaxAnswerPackets = 8;

// In a live input, by the reader's own clock: how long an opposite may be on its way, the silence
// that ends most doubts, and the wait that ends all.
constexpr Duration kLiveWait = 2s;
constexpr Duration kQuiet = 5s;
constexpr Duration kLongestLiveWait = 30s;

uint64_t session_of(uint64_t ends, uint32_t id) { return hash(Key{ends, id}); }

// The earliest time at which the session of an update or an end may have begun. An unknown exporter
// may give a duration beside the time of the event.
int64_t earliest_beginning(const Sighting& event, const Past& past) {
  const int64_t lasted = event.end - event.start;
  const bool is_dated = event.dates_session || (event.has_start && past.dates_sessions());
  if (lasted == 0 && !is_dated && !event.is_undirected) return event.start - kMaxSilence;
  return event.start - kMaxSkew - (event.unit == Unit::kUnknown && !event.has_start ? lasted : 0);
}

// Whether a long record may be no more than a question and its retries. An exporter with windows
// gives those the length of its window. Only a second record then shows that the flow has lasted.
bool may_be_one_call(const Sighting& record) {
  return record.packets <= kMaxAnswerPackets && !record.was_cut &&
         (record.has_windows || (record.packets > 0 && record.end - record.start < kMaxAnswerTime));
}

// Whether a record in the other direction may be of this connection.
bool may_answer(const Connection& connection, const Sighting& record) {
  return gap_between(connection, record) <=
         (connection.is_tcp && !connection.is_closed() ? kMaxSilence : kMaxReportGap);
}

// Whether the two are of one connection, where one of them is a report.
bool is_reported(const Connection& connection, const Sighting& record) {
  if (record.id != 0 && connection.id != 0) return record.id == connection.id;
  return (connection.has_reports && !connection.is_closed()) || may_answer(connection, record);
}

// Whether a record that looks like the middle of a connection may be a scanner's probe all the
// same. It is one in a volley.
bool may_be_forged(const Sighting& record) {
  return midway_of(record) == Midway::kYes && !record.was_acknowledged &&
         (record.packets > 0 ? record.packets <= kMaxAnswerPackets : !seems_cut(record));
}

void turn_round(uint16_t& src_port, Flow& flow) {
  std::swap(flow.cell[flows::kSrc], flow.cell[flows::kDst]);
  src_port = std::exchange(flow.cell[flows::kPort].low, src_port);
}

}  // namespace

void Connections::add(const Row& row, Flow flow, uint64_t line, std::vector<Flow>& out) {
  if (row.sighting) span_.add(*row.sighting, row.ends.key);
  if (has_begun_ || span_.is_empty()) return take(row, flow, line, out);
  if (!past_) past_ = std::make_shared<Past>(setup_.limits);
  held_.push_back({row, flow, line});
  tally_.left += row.kind == Row::Kind::kEntry;
  if (past_->has_log() || held_.size() == Span::kOpeningRecords) begin_log(out);
}

void Connections::begin_log(std::vector<Flow>& out) {
  if (held_.empty()) return;
  has_begun_ = true;
  if (setup_.recall && !past_->has_log()) {
    std::vector<Start> starts;
    for (const Held& it : held_) {
      const std::optional<Sighting>& record = it.row.sighting;
      if (!record || !may_be_copy(*record) || it.row.ends.rise > 0 || setup_.keeps_repeats)
        continue;
      starts.push_back(
          {it.row.ends.key, record->start, record->observer, it.row.ends.src_is_first});
    }
    setup_.announce(span_, starts);
    for (const Handover& handover : setup_.recall(span_)) past_->take_over(handover);
  }
  follows_ = past_->begin_log(span_);
  for (const auto& [row, flow, line, ended_records] : std::exchange(held_, {})) {
    tally_.left -= row.kind == Row::Kind::kEntry;
    take(row, flow, line, out);
    if (ended_records > 0) end_waits(ended_records, out);
  }
}

void Connections::take(const Row& row, Flow flow, uint64_t line, std::vector<Flow>& out) {
  if (row.kind != Row::Kind::kEntry) return past_->note_idle(*row.sighting);
  ++entries_;
  last_seconds_ = flow.seconds;
  std::optional<Doubt> doubt = Doubt::kNone;
  if (row.zeek == Row::Zeek::kBare && entries_ < kZeekSampleRows) doubt = Doubt::kBare;
  uint64_t key = 0;
  uint64_t volley = 0;
  if (row.sighting) {
    const Sighting& record = *row.sighting;
    const Ends& ends = row.ends;
    key = ends.key;
    past_->next_row(record);
    if (record.unit != Unit::kUnknown || ends.rise > 0) past_->note_one_way();
    tally_.sampled += record.is_sampled;
    volley = volley_of(record, ends, flow);
    if (record.phase == Phase::kBegin) meet_lone_end(record, ends);
    const bool gave_reply = gave_reply_;
    doubt = judge(record, ends, flow);
    if (gave_reply_ != gave_reply) late_request_ = line;
    Connection* const unsure =
        doubt && flow.standing == Standing::kUnsure ? past_->find(key) : nullptr;
    if (unsure != nullptr && unsure->may_be_probe) {
      volley = doubt == Doubt::kNone
                   ? past_->volleys().add_segment(record, flow.cell, past_->rows())
                   : 0;
      unsure->may_be_probe = volley != 0;
      if (volley != 0) doubt = Doubt::kVolley;
    } else if (unsure != nullptr && unsure->is_tcp) {
      past_->volleys().note_client(flow.cell);
    }
    if (doubt && flow.standing == Standing::kStandIn && volley != 0) doubt = Doubt::kVolley;
    if (doubt == Doubt::kProbe)
      volley = past_->volleys().add_segment(record, flow.cell, past_->rows());
    if (doubt && flow.standing != Standing::kStandIn && record.names_observer) {
      note_start({key, record.start, record.observer, ends.src_is_first, flow.record}, record);
    }
  }
  const bool may_have_lasted = doubt && row.sighting && may_lack_forerunner(*row.sighting, nullptr);
  const bool trusts_coverage = doubt && row.sighting && may_be_long_open(*row.sighting);
  if (doubt == Doubt::kNone && flow.standing == Standing::kCounts && !may_have_lasted &&
      !trusts_coverage && queue_.empty()) {
    return give(flow, out);
  }
  if (doubt) {
    ++tally_.left;
    Waiting& waiting = queue_.emplace_back(flow, key, past_ ? past_->rows() : 0, entries_);
    waiting.doubt = *doubt;
    waiting.may_have_lasted = may_have_lasted;
    if (const std::optional<Sighting>& record = row.sighting) {
      const bool is_bare = record->flags == 0 && doubt != Doubt::kLoneEnd && doubt != Doubt::kProbe;
      waiting.until = past_->coverage().elapsed() +
                      (is_bare || doubt == Doubt::kVolley ? kMaxSkew : kMaxCutGap);
      waiting.start = record->start;
      waiting.volley = volley;
      waiting.id = record->id;
      waiting.src_port = record->src_port;
      waiting.is_report = record->is_report;
      waiting.is_tcp = record->protocol == kTcp;
      waiting.may_lack_opposite = past_->may_lack(record->end - kMaxSkew);
      waiting.may_lack_open = past_->may_lack_open(*record);
      waiting.may_lack_closed = past_->may_lack_closed(*record);
      if (trusts_coverage) waiting.covered_row = past_->coverage().rows();
      waiting.seam = past_->doubtful_seam();
      waiting.since = past_->coverage().since();
      if (record->phase == Phase::kEnd && !record->is_report)
        waiting.began = earliest_beginning(*record, *past_);
    }
  }
  release(Urge::kNone, out);
}

void Connections::note_start(const Start& start, const Sighting& record) {
  past_->other_runs().note_own(start, record.end);
  if (!starts_) return;
  if (starts_->size() == kMaxStarts) starts_->pop_front();
  starts_->push_back(start);
}

void Connections::pause(Time now, std::vector<Flow>& out) {
  begin_log(out);
  paused_at_ = now;
  if (pauses_.empty() || pauses_.back().entries < entries_) pauses_.push_back({now, entries_});
  if (now >= pauses_.back().time + kQuiet) quiet_at_ = entries_;
  release(Urge::kPause, out);
  while (!pauses_.empty() &&
         (queue_.empty() || pauses_.front().entries < queue_.front().position)) {
    pauses_.pop_front();
  }
}

bool Connections::has_waited(const Waiting& waiting, Duration time) const {
  if (pauses_.empty()) return false;
  const auto next = std::ranges::lower_bound(pauses_, waiting.position, {}, &Pause::entries);
  return next != pauses_.end() && paused_at_ >= next->time + time;
}

void Connections::finish(std::vector<Flow>& out) {
  begin_log(out);
  end_waits(UINT64_MAX, out);
}

void Connections::end_waits(uint64_t records, std::vector<Flow>& out) {
  if (held_.empty()) return release(Urge::kNone, out, records);
  held_.back().ended_records = records;
}

void Connections::drop_bare(std::vector<Flow>& out) {
  const size_t dropped =
      std::erase_if(queue_, [](const Waiting& it) { return it.doubt == Doubt::kBare; });
  tally_.left -= dropped;
  tally_.others += dropped;
  release(Urge::kNone, out);
}

// Gives nothing for a row that is left out, and counts it. It may turn `flow` round, and sets its
// standing.
std::optional<Connections::Doubt> Connections::judge(Sighting record, Ends ends, Flow& flow) {
  if (record.is_report) return judge_report(record, ends, flow, past_->find(ends.key));
  // With no source port, a reply can be neither paired nor turned round.
  if (record.src_port == 0 && record.way == Way::kReply && record.unit != Unit::kSession) {
    flow.standing = Standing::kStandIn;
    return Doubt::kNone;
  }
  if (record.src_port == 0 && record.id == 0 && record.phase == Phase::kNone) return Doubt::kNone;
  Connection* known = past_->find(ends.key);
  if (known != nullptr && known->has_only_reports) {
    if (is_reported(*known, record)) take_back(*known);
    known = nullptr;
  }
  if (record.is_undirected && (known != nullptr && continues(*known, record)
                                   ? known->client_is_first != ends.src_is_first
                                   : record.src_port < flow.cell[flows::kPort].low)) {
    turn_round(record.src_port, flow);
    ends = Ends(record, flow.cell);
  }

  // NTP and the like use the same ports for every call, so an old one says nothing of a new one.
  if (known != nullptr && known->client_is_first != ends.src_is_first &&
      (ends.rise == 0 && record.protocol != kTcp
           ? gap_between(*known, record) > (known->was_answered ? kMaxReportGap : kMaxAnswerTime)
           : !may_answer(*known, record))) {
    known = nullptr;
  }
  const bool is_opposite = known != nullptr && known->client_is_first != ends.src_is_first;
  const Way way = way_of(record, ends, is_opposite ? known : nullptr);
  if (is_opposite && record.unit != Unit::kSession) {
    if (!known->has_only_replies) past_->note_pair(*known);
    Waiting* const opposite = known->is_doubted ? waiting_of(*known) : nullptr;
    if (overturns(*known, record, ends)) {
      if (opposite != nullptr) return replace(*opposite, flow);
      // The reply was given, and stands for the pair.
      flow.standing = Standing::kStandIn;
      return Doubt::kNone;
    }
    if (opposite != nullptr && opposite->doubt == Doubt::kReserved) {
      // Alone it would not have counted, so it does in its reply's place.
      known->was_answered = true;
      flow = {opposite->flow.cell, opposite->flow.count, opposite->flow.seconds, flow.record};
      return replace(*opposite, flow);
    }
  }
  if (way == Way::kReply) {
    const bool is_counted =
        is_opposite && !continues(*known, record) && gap_between(*known, record) <= kMaxAnswerTime;
    if (!record.is_sampled || is_counted) return judge_reply(record, ends, flow, known);
    // Its request may not be among the samples.
    if (is_opposite) known->was_answered = true;
    turn_round(record.src_port, flow);
    ends = Ends(record, flow.cell);
  }

  const bool is_same_way = known != nullptr && known->client_is_first == ends.src_is_first;
  const bool goes_on = is_same_way && !known->has_only_replies &&
                       (way == Way::kReply || !setup_.keeps_repeats) && continues(*known, record) &&
                       !is_second_copy(known, record, ends);
  if (goes_on) past_->note_further(*known, record);
  if (goes_on &&
      !(known->is_unsure && way != Way::kReply && shows_beginning(record, *known) &&
        counted_late(record, ends) == Copy::kNo && !may_be_forgotten_copy(record, ends))) {
    go_on(*known, record);
    ++(way == Way::kReply ? tally_.replies : tally_.repeats);
    return {};
  }
  if (!goes_on) return judge_first(record, ends, flow, known, way);
  take_beginning(*known, record);
  return Doubt::kNone;
}

// An end that still waits for its verdict counts, if its beginning comes below it and is left out.
void Connections::meet_lone_end(const Sighting& beginning, const Ends& ends) {
  const Connection* const known = past_->find(ends.key);
  Waiting* const end = known != nullptr ? waiting_of(*known) : nullptr;
  if (end != nullptr && end->doubt == Doubt::kLoneEnd &&
      past_->has_ended(session_of(ends.key, beginning.id), beginning.start) == Copy::kYes) {
    end->doubt = Doubt::kNone;
  }
}

// The beginning of an unsure connection has come after the rest, and counts.
void Connections::take_beginning(Connection& connection, const Sighting& record) {
  take_back(connection);
  connection.is_unsure = false;
  connection.row = past_->rows();
  go_on(connection, record);
}

// A datagram stays as it was seen, since it may be a probe from a service's port.
std::optional<Connections::Doubt> Connections::judge_reply(const Sighting& record, Ends ends,
                                                           Flow& flow, Connection* known) {
  const bool is_opposite = known != nullptr && known->client_is_first != ends.src_is_first;
  const bool has_request = is_opposite && !known->has_only_replies;
  if (has_request || (known != nullptr && continues(*known, record))) {
    has_request ? note_answer(record, *known) : go_on(*known, record);
    ++tally_.replies;
    return {};
  }
  ends.src_is_first = !ends.src_is_first;
  Connection& connection = begin(record, ends);
  connection.is_unsure = connection.has_only_replies = connection.was_answered = true;
  flow.standing = Standing::kStandIn;
  uint16_t src_port = record.src_port;
  if (record.protocol == kTcp) turn_round(src_port, flow);
  return Doubt::kNone;
}

std::optional<Connections::Doubt> Connections::judge_report(const Sighting& record,
                                                            const Ends& ends, Flow& flow,
                                                            Connection* known) {
  if (known != nullptr && is_reported(*known, record)) {
    known->has_reports = true;
    if (waiting_of(*known) == nullptr) known->row = past_->rows();
    ++tally_.repeats;
    return {};
  }
  Connection& connection = begin(record, ends);
  connection.is_unsure = connection.has_reports = connection.has_only_reports = true;
  flow.standing = Standing::kStandIn;
  return Doubt::kNone;
}

// For a record that does not go on with `known`, the last connection between its ports, or null.
std::optional<Connections::Doubt> Connections::judge_first(const Sighting& record, const Ends& ends,
                                                           Flow& flow, const Connection* known,
                                                           Way way) {
  const bool is_same_way = known != nullptr && known->client_is_first == ends.src_is_first;
  const bool has_reply = is_same_way && known->has_only_replies && may_answer(*known, record);
  if (has_reply) {
    past_->note_pair(*known);
    take_back(*known);
  }
  if (is_same_way && known->was_cut && known->observer == record.observer &&
      record.end < known->earliest() && earliest_forerunner(record)) {
    past_->note_disorder(known->end());
  }
  const bool is_further = may_be_further(record, ends, is_same_way ? known : nullptr);
  const bool may_have_lasted = may_lack_forerunner(record, is_same_way ? known : nullptr);
  const bool may_be_probe = may_be_forged(record) && (!has_reply || (known->flags & kRst) != 0);
  const bool was_answered = is_same_way && known->was_answered;
  const bool keeps_way = is_same_way && (record.protocol == kTcp ||
                                         gap_between(*known, record) <=
                                             (was_answered ? kMaxReportGap : kMaxAnswerTime));
  const uint16_t unended = is_same_way && record.src_port == 0 ? known->unended : 0;
  const Copy copy =
      std::max({late_copy(has_reply ? nullptr : known, record, ends), counted_late(record, ends),
                setup_.keeps_repeats ? Copy::kNo : record.copy,
                record.phase == Phase::kBegin
                    ? past_->has_ended(session_of(ends.key, record.id), record.start)
                    : Copy::kNo});
  Connection& connection = begin(record, ends);
  connection.unended = std::min(connection.unended + unended, UINT16_MAX);
  connection.was_answered = keeps_way && was_answered;
  if (copy == Copy::kYes) {
    if (record.phase == Phase::kNone) past_->note_copy();
    ++tally_.repeats;
    return {};
  }
  const bool is_lone = is_lone_end(record);
  if (is_further || copy == Copy::kPerhaps || (is_lone && past_->has_begins())) {
    connection.is_unsure = true;
    connection.may_be_probe = may_be_probe;
    flow.standing = Standing::kUnsure;
  }
  connection.may_have_lasted = may_have_lasted && !connection.is_unsure;
  if (is_lone && !connection.is_unsure) {
    // With neither an id nor a duration, nothing tells its beginning from another between its
    // ports.
    if (record.id != 0 || record.end > record.start) {
      past_->note_ended({session_of(ends.key, record.id), earliest_beginning(record, *past_),
                         record.start + kMaxSkew});
    }
    if (!past_->has_only_ends()) return Doubt::kLoneEnd;
  }
  if (!setup_.keeps_repeats && midway_of(record) == Midway::kPerhaps && !has_reply &&
      !connection.is_unsure) {
    connection.may_be_probe = true;
    return Doubt::kProbe;
  }
  if (way != Way::kUnknown || ends.rise < 0) return Doubt::kNone;
  if (ends.rise == 0 && ends.lean <= 0 && (keeps_way || record.unit == Unit::kPacket))
    return Doubt::kNone;

  if (ends.lean < 0 && record.flags == 0 && record.packets > kMaxAnswerPackets) return Doubt::kNone;

  connection.is_doubted = true;
  if (ends.lean != 0) return ends.lean > 0 ? Doubt::kReserved : Doubt::kToReserved;
  return ends.rise == 0 ? Doubt::kLikePorts : Doubt::kExporter;
}

// Whether a record that goes on with no known connection may be of one that is out of sight.
// `known` is the last connection in its direction, or null.
bool Connections::may_be_further(const Sighting& record, const Ends& ends,
                                 const Connection* known) const {
  if (setup_.keeps_repeats) return false;
  const Midway midway = midway_of(record);
  // A server answers a probe with RST, if at all.
  if (midway == Midway::kYes ||
      (midway == Midway::kPerhaps && record.was_acknowledged && past_->has_both_ways()) ||
      (midway == Midway::kPerhaps && known != nullptr &&
       (known->has_only_replies ? (known->flags & kRst) == 0 : known->had_syn))) {
    return true;
  }
  if (known != nullptr && !known->has_only_replies && may_go_on(*known, record)) return true;
  if (past_->is_scattered() && (is_any_packet(record) || midway == Midway::kPerhaps)) return true;
  if (may_lack_forerunner(record, known) && (past_->is_scattered() || !may_be_one_call(record))) {
    return true;
  }
  return may_be_copy(record) &&
         past_->may_lack_copy({ends.key, record.start, record.observer, ends.src_is_first}, record);
}

// None lies before an earlier call between the same ports. `known` is the last of those, or null.
bool Connections::may_lack_forerunner(const Sighting& record, const Connection* known) const {
  const std::optional<int64_t> end = earliest_forerunner(record);
  if (!end || setup_.keeps_repeats) return false;
  const bool follows_call =
      known != nullptr && !known->has_only_replies && known->start < record.start;
  return past_->may_lack(follows_call ? std::max(*end, known->end() + kSecond) : *end);
}

// Whether a first record would be unsure just after a gap.
bool Connections::may_be_long_open(const Sighting& record) const {
  if (setup_.keeps_repeats) return false;
  return record.phase > Phase::kBegin ? past_->has_begins()
                                      : earliest_forerunner(record) && !may_be_one_call(record);
}

// For a record of a known connection.
bool Connections::shows_beginning(const Sighting& record, const Connection& known) const {
  if (record.phase == Phase::kBegin || (record.flags & kSyn) != 0) return !known.had_syn;
  return earliest_forerunner(record) && record.start + kMaxSkew < known.earliest() &&
         !may_lack_forerunner(record, nullptr);
}

// Whether the record is a session's later event, whose beginning may be out of sight.
bool Connections::is_lone_end(const Sighting& record) {
  if (record.phase <= Phase::kBegin || setup_.keeps_repeats ||
      !past_->may_lack(earliest_beginning(record, *past_))) {
    return false;
  }
  if (!past_->has_begins() && !std::exchange(has_asked_, true)) {
    past_->follow({.has_begins = setup_.has_begins(record)});
  }
  return true;
}

// `opposite` is a connection in the other direction that the record may belong to, or null.
Way Connections::way_of(const Sighting& record, const Ends& ends,
                        const Connection* opposite) const {
  if (record.unit == Unit::kSession || record.src_port == 0) return Way::kRequest;
  // A SYN with no ACK opens a connection whatever its ports, and scanners do send from low ones.
  if (record.way != Way::kUnknown) return record.way;
  const bool is_unknown = record.unit == Unit::kUnknown;
  if (opposite != nullptr) {
    if (is_unknown && ends.rise > 0) past_->count_paired();
    // A doubted flow from a service's port does not make its opposite a reply.
    return opposite->is_doubted && ends.rise < 0 ? Way::kRequest : Way::kReply;
  }
  if (is_unknown && (ends.rise > 0 || !past_->has_replies())) return Way::kUnknown;
  const bool is_refusal = (record.flags & (kSyn | kRst | kPush | kAck)) == (kRst | kAck);
  return ends.rise > 0 || (ends.rise == 0 && is_refusal) ? Way::kReply : Way::kUnknown;
}

// Settles the doubt about the opposite flow. Returns whether that was the reply, and this record is
// to be stored as well or in its place.
bool Connections::overturns(Connection& opposite, const Sighting& record, const Ends& ends) {
  if (!opposite.is_doubted) return false;
  opposite.is_doubted = false;
  const bool is_prompt = record.flags != 0 || std::abs(record.start - opposite.start) < kSecond;
  const Waiting* const first = waiting_of(opposite);
  const int64_t start =
      first != nullptr ? std::min(first->start, opposite.start) : opposite.earliest();
  const bool times_tell = record.start != start && ends.rise == 0 &&
                          (ends.lean == 0 || (record.observer == opposite.observer && is_prompt));
  const bool began_first = times_tell ? record.start < start : ends.lean < 0;
  const bool is_request =
      record.way != Way::kReply && (ends.rise < 0 || record.way == Way::kRequest || began_first);
  if (ends.rise < 0) past_->count_paired();
  Waiting* const waiting = waiting_of(opposite);
  if (ends.rise < 0 && (waiting == nullptr || waiting->doubt != Doubt::kExporter)) {
    past_->count_unpaired(-1);
    gave_reply_ |= waiting == nullptr && past_->has_replies();
  }
  if (!is_request) {
    if (waiting != nullptr && waiting->doubt != Doubt::kReserved) waiting->doubt = Doubt::kNone;
    return false;
  }
  // Until an unknown exporter shows that it logs replies, its rows are whole connections.
  if (waiting == nullptr && ends.rise < 0 && !past_->has_replies()) return false;
  const Connection reply = opposite;
  Connection& request = begin(record, ends);
  request.was_answered = true;
  request.is_unsure = reply.is_unsure;
  return true;
}

// A request takes its reply's place only if that would have counted alone. So the same record
// counts when a log ends between the two.
std::optional<Connections::Doubt> Connections::replace(Waiting& reply, Flow& request) {
  if (std::exchange(reply.doubt, Doubt::kNone) == Doubt::kReserved) {
    request.standing = std::exchange(reply.flow.standing, Standing::kStandIn);
    reply.is_taken_back = true;
    return Doubt::kNone;
  }
  reply.flow = {request.cell, request.count, request.seconds, reply.flow.record,
                reply.flow.standing};
  ++tally_.replies;
  return {};
}

// A second router may report a call only after the first has reported later ones between its ports,
// or in another reader's log. `known` is about to be replaced, and is not valid afterwards.
Copy Connections::late_copy(const Connection* known, const Sighting& record, const Ends& ends) {
  if (!may_be_copy(record) || setup_.keeps_repeats) return Copy::kNo;
  const Start start{ends.key, record.start, record.observer, ends.src_is_first};
  std::optional<Start> last;
  if (known != nullptr)
    last = {ends.key, known->earliest(), known->observer, known->client_is_first};
  Copy copy = past_->departed().has_copy(start, record.skew()) ? Copy::kYes : Copy::kNo;
  if (copy == Copy::kNo && (last || starts_)) {
    copy = past_->copy_aside(ends.key, ends.src_is_first, record);
  }
  if (last) past_->set_aside(*last);
  return copy == Copy::kYes ? copy : std::max(copy, past_->other_runs().copy_of(start, record));
}

bool Connections::may_be_forgotten_copy(const Sighting& record, const Ends& ends) const {
  const Start start{ends.key, record.start, record.observer, ends.src_is_first};
  return may_be_copy(record) &&
         (record.copy != Copy::kNo || past_->departed().has_copy(start, record.skew()) ||
          past_->may_lack_copy(start, record));
}

// For the beginning of a connection that stays open.
Copy Connections::counted_late(const Sighting& record, const Ends& ends) {
  const bool stays_open = (record.flags & (kSyn | kAck | kFin | kRst)) == (kSyn | kAck) &&
                          record.phase == Phase::kNone && !record.has_count;
  if (setup_.keeps_repeats || (record.phase != Phase::kBegin && !stays_open)) return Copy::kNo;
  const auto [day, is_new] = counted_late_.try_emplace(record.start / CountedLate::kDay);
  if (is_new) day->second = setup_.counted_late(day->first);
  return day->second ? day->second->find(session_of(ends.key, record.id), record.start) : Copy::kNo;
}

// For a record that goes on with `known` by their times. It finds `known` anew, or sets it to null.
bool Connections::is_second_copy(Connection*& known, const Sighting& record, const Ends& ends) {
  const bool is_whole = record.flags == 0 ? midway_of(record) == Midway::kNo && !known->was_cut
                                          : (record.flags & kSyn) != 0;
  if (!record.has_windows || record.observer == known->observer || !is_whole) return false;
  const Copy copy = past_->take_copy(ends.key, std::min(known->earliest(), record.start), record);
  known = past_->find(ends.key);
  if (known == nullptr || copy == Copy::kYes) return known == nullptr;
  past_->set_aside({ends.key, known->earliest(), known->observer, known->client_is_first});
  known = past_->find(ends.key);
  return true;
}

// If its unsure flow still waits.
void Connections::take_back(const Connection& connection) {
  Waiting* const waiting = waiting_of(connection);
  if (waiting == nullptr || waiting->flow.standing == Standing::kCounts) return;
  waiting->is_taken_back = true;
}

// A server answers a probe with RST, if at all. So its ACK shows a connection that had begun.
void Connections::note_answer(const Sighting& reply, Connection& request) {
  request.was_answered = true;
  Waiting* const waiting = request.may_be_probe ? waiting_of(request) : nullptr;
  request.may_be_probe = false;
  if (waiting == nullptr || (waiting->doubt == Doubt::kVolley && (reply.flags & kRst) != 0)) return;
  waiting->doubt = Doubt::kNone;
  request.is_unsure = (reply.flags & kRst) == 0;
  if (!request.is_unsure) return;
  waiting->flow.standing = Standing::kUnsure;
  past_->volleys().note_client(waiting->flow.cell);
}

void Connections::go_on(Connection& connection, const Sighting& record) {
  if (connection.may_have_lasted && record.start >= connection.end()) {
    connection.may_have_lasted = false;
    if (Waiting* const waiting = waiting_of(connection)) {
      waiting->flow.standing = Standing::kUnsure;
      connection.is_unsure = true;
    }
  }
  connection.was_reported_again = record.start == connection.start;
  if (!record.is_undirected || record.id == connection.id || connection.id == 0) {
    extend(connection, record);
  }
  past_->note(connection, record);
  const bool may_change = connection.is_doubted || connection.may_be_probe ||
                          connection.may_have_lasted || connection.is_unsure;
  if (!may_change || waiting_of(connection) == nullptr) connection.row = past_->rows();
}

// It searches from the end, where nearly all are found.
Connections::Waiting* Connections::waiting_of(const Connection& connection) {
  if (queue_.empty() || connection.row < queue_.front().row) return nullptr;
  ptrdiff_t back = 1;
  while (back < std::ssize(queue_) && queue_.end()[-back].row >= connection.row) back *= 2;
  const auto from = queue_.end() - std::min(back, std::ssize(queue_));
  const auto waiting =
      std::ranges::lower_bound(from, queue_.end(), connection.row, {}, &Waiting::row);
  return waiting == queue_.end() || waiting->row != connection.row ? nullptr : &*waiting;
}

// Null if another has taken its place.
Connection* Connections::connection_of(const Waiting& waiting) const {
  Connection* const known = past_->find(waiting.ends);
  return known != nullptr && known->row == waiting.row ? known : nullptr;
}

Connection& Connections::begin(const Sighting& record, const Ends& ends) {
  Connection connection{.start = record.start,
                        .observer = record.observer,
                        .client_is_first = ends.src_is_first,
                        .is_tcp = record.protocol == kTcp,
                        .row = past_->rows()};
  extend(connection, record);
  past_->note(connection, record);
  return past_->put(ends.key, connection);
}

// Another router's copy of a probe is none.
uint64_t Connections::volley_of(const Sighting& record, const Ends& ends, const Flow& flow) {
  if (record.is_report || !Volleys::may_take(record, flow.cell)) return 0;
  const Connection* const known = past_->find(ends.key);
  if (known != nullptr && known->client_is_first != ends.src_is_first && !known->has_only_replies)
    return 0;
  if (record.names_observer && past_->copy_aside(ends.key, ends.src_is_first, record) == Copy::kYes)
    return 0;
  const uint64_t volley = past_->volleys().add(record, flow.cell, past_->rows());
  if (volley != 0 && record.names_observer) {
    past_->set_aside({ends.key, record.start, record.observer, ends.src_is_first});
  }
  return volley;
}

bool Connections::ends_in_quiet(const Waiting& waiting) const {
  return waiting.doubt != Doubt::kExporter &&
         (waiting.doubt != Doubt::kVolley || !past_->volleys().is_rising(waiting.volley));
}

bool Connections::has_verdict(const Waiting& waiting) const {
  if (waiting.doubt > Doubt::kBare && ((waiting.position <= quiet_at_ && ends_in_quiet(waiting)) ||
                                       has_waited(waiting, kLongestLiveWait))) {
    return true;
  }
  switch (waiting.doubt) {
    case Doubt::kNone:
    case Doubt::kProbed:
      return true;
    case Doubt::kBare:
      return entries_ >= kZeekSampleRows;
    case Doubt::kLoneEnd:
      return past_->has_begins() || past_->has_only_ends();
    case Doubt::kProbe:
    case Doubt::kReserved:
    case Doubt::kToReserved:
      if (past_->coverage().elapsed() > waiting.until) return true;
      [[fallthrough]];
    case Doubt::kLikePorts:
      return entries_ >= waiting.position + kTellingRows;
    case Doubt::kVolley:
      return entries_ >= waiting.position + kLongWait ||
             past_->coverage().elapsed() > waiting.until || waiting.is_taken_back;
    case Doubt::kExporter:
      return entries_ >= waiting.position + kLongWait ||
             last_seconds_ > waiting.flow.seconds + kSecondsOfUnknown;
  }
  return true;
}

// Only a flow between like ports and a bare ACK keep a doubt.
void Connections::give_verdict(Waiting& waiting) {
  const Doubt doubt = waiting.doubt;
  if (doubt == Doubt::kNone || doubt == Doubt::kLikePorts) return;
  waiting.doubt = doubt == Doubt::kProbe ? Doubt::kProbed : Doubt::kNone;
  if (doubt == Doubt::kBare || doubt == Doubt::kProbe) return;
  Connection* const connection = connection_of(waiting);
  if (connection != nullptr) connection->may_be_probe = false;
  if (doubt == Doubt::kLoneEnd && past_->has_begins()) {
    past_->forget_ended(session_of(waiting.ends, waiting.id));
    waiting.flow.standing = Standing::kUnsure;
    if (connection != nullptr) connection->is_unsure = true;
  }
  const bool is_reply =
      doubt == Doubt::kReserved || doubt == Doubt::kVolley ||
      (doubt == Doubt::kExporter && (past_->has_replies() || past_->is_scattered()));
  if (doubt == Doubt::kExporter) past_->count_unpaired(1);
  if (!is_reply) return;
  if (waiting.volley == 0 ||
      !past_->volleys().settle(waiting.volley, waiting.row, waiting.is_taken_back)) {
    if (doubt != Doubt::kVolley) take_for_reply(waiting);
  } else if (doubt == Doubt::kVolley) {
    waiting.flow.standing = Standing::kCounts;
    if (connection == nullptr) return;
    if (connection->has_only_replies) connection->client_is_first = !connection->client_is_first;
    connection->is_unsure = connection->has_only_replies = connection->was_answered = false;
  }
}

void Connections::take_for_reply(Waiting& waiting) {
  waiting.flow.standing = Standing::kStandIn;
  if (waiting.is_tcp) turn_round(waiting.src_port, waiting.flow);
  Connection* const connection = connection_of(waiting);
  if (connection == nullptr) return;
  connection->client_is_first = !connection->client_is_first;
  connection->is_doubted = false;
  connection->is_unsure = connection->has_only_replies = connection->was_answered = true;
}

// To hold a million rows back doubles the cost of a log, so one that is in order is spared that.
bool Connections::waits_on(const Waiting& waiting, Urge urge) const {
  const bool awaits_opposite = waiting.doubt != Doubt::kNone;
  if (urge == Urge::kPause &&
      (!awaits_opposite || !setup_.is_live || has_waited(waiting, kLiveWait))) {
    return false;
  }
  const uint64_t waited = entries_ - waiting.position;
  if (waiting.covered_row != 0 && waited <= Coverage::kSteadyRecords) return true;
  if (waiting.doubt != Doubt::kLikePorts) {
    return waited < kLongWait && (awaits_opposite || waiting.may_have_lasted ||
                                  waiting.flow.standing != Standing::kCounts);
  }
  const bool is_overdue = waited >= kLongWait && past_->has_close_pairs() &&
                          last_seconds_ > waiting.flow.seconds + kMaxAnswerTime / kSecond;
  return waited < setup_.most_waiting && !is_overdue;
}

void Connections::give_last_verdict(Waiting& waiting) {
  Standing& standing = waiting.flow.standing;
  // Its opposite may have counted in another log.
  if (waiting.doubt == Doubt::kLikePorts && waiting.may_lack_opposite &&
      (past_->has_pairs() || past_->may_scatter_pairs())) {
    standing = Standing::kUnsure;
  }
  const bool may_follow_gap = waiting.seam != 0 && past_->coverage().has_leapt_since(waiting.seam);
  const bool may_be_forgotten =
      waiting.doubt == Doubt::kProbed &&
      (waiting.may_lack_open || waiting.may_lack_closed || may_follow_gap ||
       waiting.start - kMaxPacketGap - past_->longest_lag() <= waiting.since);
  if (may_be_forgotten && !past_->volleys().settle(waiting.volley, waiting.row, false)) {
    standing = Standing::kUnsure;
  }
  if (waiting.covered_row != 0 && standing == Standing::kCounts &&
      past_->coverage().has_gap_below(waiting.covered_row))
    standing = Standing::kUnsure;
  // In a log with its newest rows first, a session's beginning would lie below its end.
  if (waiting.began != 0 && standing == Standing::kUnsure && !past_->is_scattered() &&
      past_->coverage().has_descended_to(waiting.began) && connection_of(waiting) != nullptr) {
    standing = Standing::kCounts;
  }
}

// The flows of the first `ended_records` wait for nothing.
void Connections::release(Urge urge, std::vector<Flow>& out, uint64_t ended_records) {
  const auto has_ended = [&](const Waiting& it) { return it.flow.record < ended_records; };
  for (; judged_ < queue_.size() && (has_ended(queue_[judged_]) || has_verdict(queue_[judged_]));
       ++judged_) {
    give_verdict(queue_[judged_]);
  }
  for (; judged_ > 0; --judged_, --tally_.left, queue_.pop_front()) {
    Waiting& waiting = queue_.front();
    Flow& flow = waiting.flow;
    if (waiting.is_taken_back) {
      ++(flow.standing == Standing::kStandIn && !waiting.is_report ? tally_.replies
                                                                   : tally_.repeats);
      continue;
    }
    if (!has_ended(waiting) && waits_on(waiting, urge)) return;
    give_last_verdict(waiting);
    give(flow, out);
  }
}

void Connections::give(Flow flow, std::vector<Flow>& out) {
  Key& port = flow.cell[flows::kPort];
  if (flow.standing != Standing::kCounts) port = flows::unsure_port(port);
  ++tally_.entries;
  out.push_back(flow);
}

}  // namespace tidecp::parsers
