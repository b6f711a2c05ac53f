#include "tools/parsers/connections.h"

#include <algorithm>

#include "tools/parsers/repeats.h"

namespace tidecp::parsers {
namespace {

constexpr uint64_t kZeekSampleRows = 16;

// How long a flow waits for its opposite: between like ports, and from an unknown exporter.
constexpr uint64_t kRowsOfDoubt = 256;
constexpr uint64_t kRowsOfUnknown = 1 << 15;
constexpr uint64_t kSecondsOfUnknown = 120;

constexpr int64_t kMaxAnswerTime = 30 * kSecond;

// With no flags, a flow to a reserved port is doubted only if it is as short as one answer.
constexpr uint64_t kMaxAnswerPackets = 8;

// NFS itself, and its mount service.
bool is_nfs(uint64_t port) { return port == 2049 || port == 20048; }

// Lower for ports that are more likely to be a service's: well known, registered, ephemeral.
int tier(uint64_t port) { return (port >= 1024) + (port >= 32768); }

// Clients of NFS, rsh and the like call from these ports.
bool is_reserved(uint64_t port) { return port >= 600 && port < 1024; }

// The usual services among them. Public ones are called through NAT, and so from any port.
constexpr uint64_t kPublicServices[] = {631, 636, 853, 873, 989, 990, 992, 993, 995};
constexpr uint64_t kManagementServices[] = {623, 646, 749, 830, 902};

// Whether the record's start, beside its opposite's, can show which end called. In the middle of
// a connection, either end's record begins first.
bool shows_start(const Sighting& record) {
  return record.unit == Unit::kFlow && !record.is_sampled && !record.has_windows &&
         (record.flags == 0 ? !seems_cut(record) && !record.was_cut : (record.flags & kSyn) != 0);
}

uint64_t session_of(const Sighting& event, uint64_t ends) { return hash(Key{ends, event.id}); }

// With neither an id nor a duration, nothing tells its beginning from another between its ports.
std::optional<Counted> ended_by(const Sighting& event, uint64_t ends) {
  const bool tells_start = event.end > event.start;
  if (event.id == 0 && !tells_start) return {};
  const int64_t before = event.id == 0 || tells_start ? kMaxSkew : kMaxSilence - kMaxCutGap;
  return Counted{Counted::key_of(session_of(event, ends)), false, event.start - before,
                 event.start + kMaxSkew};
}

void turn_round(Sighting& record, Flow& flow) {
  std::swap(flow.cell[flows::kSrc], flow.cell[flows::kDst]);
  record.src_port = std::exchange(flow.cell[flows::kPort].low, record.src_port);
}

}  // namespace

// The two ends of a record, the same for both directions.
struct Connections::Ends {
  Ends(const Sighting& record, const Flow& flow) {
    const uint64_t port = flow.cell[flows::kPort].low;
    const uint64_t from = hash(flow.cell[flows::kSrc], record.src_port);
    const uint64_t to = hash(flow.cell[flows::kDst], port);
    // With no source port, only its id tells a connection from the others between its hosts.
    const uint64_t id = record.src_port == 0 ? record.id : 0;
    key = hash(Key{std::min(from, to), std::max(from, to)}, id << 8 | record.protocol);
    src_is_first = from <= to;
    rise = tier(port) - tier(record.src_port);
    const uint64_t low = std::min<uint64_t>(port, record.src_port);
    if (!is_reserved(low)) return;
    const bool is_public = std::ranges::count(kPublicServices, low) != 0;
    const bool low_serves = is_public || std::ranges::count(kManagementServices, low) != 0;
    const bool high_serves = is_nfs(port) || is_nfs(record.src_port);
    if (high_serves && !is_public) rise = -rise;
    if (low_serves == high_serves && shows_start(record)) lean = std::exchange(rise, 0);
  }

  uint64_t key;
  bool src_is_first;
  int rise;      // It is positive if the source's port is more like a service's.
  int lean = 0;  // What `rise` would be, where the times go before the ports.
};

void Connections::add(const Row& row, Flow flow, std::vector<Flow>& out) {
  ++entries_;
  last_seconds_ = flow.seconds;
  std::optional<Doubt> doubt = Doubt::kNone;
  if (row.zeek == Row::Zeek::kBare && entries_ < kZeekSampleRows) doubt = Doubt::kBare;
  uint64_t volley = 0;
  std::optional<Counted> ended;
  if (row.sighting) {
    const Ends ends(*row.sighting, flow);
    const bool is_first = span_.is_empty();
    span_.add(*row.sighting, ends.key);
    if (is_first) begin_log();
    past_->next_row(*row.sighting);
    tally_.sampled += row.sighting->is_sampled;
    volley = volley_of(*row.sighting, ends, flow);
    doubt = judge(*row.sighting, ends, flow, volley != 0);
    if (doubt) ended = counted_late(*row.sighting, ends);
    if (doubt && starts_ && row.sighting->names_observer) {
      if (starts_->size() == kMaxStarts) starts_->pop_front();
      starts_->push_back(
          {ends.key, row.sighting->start, row.sighting->observer, ends.src_is_first, flow.record});
    }
  }
  if (doubt == Doubt::kNone && queue_.empty()) {
    ++tally_.entries;
    out.push_back(flow);
    if (ended) append(ended_, *ended, past_->stretch());
    return;
  }
  if (doubt) {
    ++tally_.left;
    const bool is_bare = row.sighting && row.sighting->flags == 0 && *doubt != Doubt::kLoneEnd &&
                         *doubt != Doubt::kProbe;
    const int64_t patience = is_bare ? kMaxSkew : kMaxCutGap;
    queue_.push_back({flow, *doubt, row.sighting ? Ends(*row.sighting, flow).key : 0,
                      past_ ? past_->rows() : 0, entries_, past_ ? past_->now() + patience : 0,
                      volley, ended});
  }
  release(/*hurry=*/false, out);
}

void Connections::finish(std::vector<Flow>& out) {
  unsure_.clear();
  release(/*hurry=*/true, out);
}

bool Connections::ends_in_quiet(const Waiting& waiting) const {
  return waiting.doubt == Doubt::kVolley && !past_->volleys().is_rising(waiting.volley);
}

void Connections::note_quiet(std::vector<Flow>& out) {
  quiet_at_ = entries_;
  release(/*hurry=*/false, out);
}

void Connections::drop_bare(std::vector<Flow>& out) {
  const size_t dropped =
      std::erase_if(queue_, [](const Waiting& it) { return it.doubt == Doubt::kBare; });
  tally_.left -= dropped;
  tally_.others += dropped;
  release(/*hurry=*/false, out);
}

void Connections::begin_log() {
  if (!past_) past_ = std::make_shared<Past>();
  if (past_->rows() == 0) {
    if (const std::optional<Prelude> prelude = recall_(span_)) past_->follow(*prelude);
  }
  follows_ = past_->begin_log(span_.name(), span_.first_record());
}

const Counted* Connections::find_counted(Counted::Kind kind, uint64_t hash, int64_t start) {
  if (keeps_repeats_) return nullptr;
  bool may_lack_it = false;
  for (const int64_t day : {start / Counted::kDay, start / Counted::kDay + 1}) {
    const auto [place, is_new] = counted_.try_emplace({kind, day});
    if (is_new) place->second = look_up_(kind, day);
    if (!place->second || place->second->empty()) continue;
    const std::vector<Counted>& list = *place->second;
    for (const Counted& it :
         std::ranges::equal_range(list, Counted::key_of(hash), {}, &Counted::key)) {
      if (it.covers(start)) return &it;
    }
    for (auto it = list.begin(); it != list.end() && it->key < Counted::kLeastKey; ++it) {
      may_lack_it |= it->covers(start) && (it->key == 0 || it->key != past_->stretch());
    }
  }
  may_have_recounted_ |= may_lack_it;
  return nullptr;
}

// What a log that has the start of this record's connection must know, if it is sent later.
std::optional<Counted> Connections::counted_late(const Sighting& record, const Ends& ends) const {
  if (record.phase > Phase::kBegin) {
    const bool is_late = past_->may_begin_before_feed(record) ||
                         (past_->is_roster_whole(record) && past_->may_lack_begin(record));
    return is_late ? ended_by(record, ends.key) : std::nullopt;
  }
  if (midway_of(record) != Midway::kYes || !past_->takes_late_flow(record)) return {};
  return Counted{Counted::key_of(session_of(record, ends.key)), false,
                 record.start - kMaxSilence + kMaxCutGap,
                 std::min(record.start, past_->first()) - kSecond};
}

bool Connections::is_named(uint64_t name, const Sighting& record) const {
  for (auto [first, day] = past_->roster_days(record); is_named_ && day >= first; --day) {
    if (is_named_(name, day)) return true;
  }
  return false;
}

bool Connections::is_named_as_begun(const Sighting& record, const Ends& ends) const {
  return std::ranges::any_of(past_->names_of_begun(ends.key, record),
                             [&](uint64_t name) { return is_named(name, record); });
}

// Whether a log that was sent by itself has counted another event of the record's session.
bool Connections::is_counted_elsewhere(const Sighting& record, const Ends& ends,
                                       const Connection* known) {
  const bool stays_open =
      (record.flags & (kFin | kRst)) == 0 &&
      ((record.flags & (kSyn | kAck)) == (kSyn | kAck) || midway_of(record) == Midway::kYes) &&
      record.phase == Phase::kNone && !record.has_count;
  if (record.phase == Phase::kBegin || stays_open) {
    return find_counted(Counted::Kind::kEnded, session_of(record, ends.key), record.start) !=
           nullptr;
  }
  if (record.phase != Phase::kEnd || known != nullptr || keeps_repeats_ ||
      !past_->may_lack_record(record)) {
    return false;
  }
  return is_named_as_begun(record, ends) ||
         find_counted(Counted::Kind::kLasting, ~ends.key, record.start) != nullptr;
}

Connection* Connections::find_or_recall(const Sighting& record, const Ends& ends) {
  Connection* const known = past_->find_or_recall(ends.key, record);
  if (known != nullptr || record.flags != 0 || record.phase != Phase::kNone || record.has_count ||
      !past_->may_lack_record(record)) {
    return known;
  }
  const Counted* const flow = find_counted(Counted::Kind::kLasting, ends.key, record.start);
  if (flow == nullptr) return nullptr;
  return &past_->recall({ends.key, flow->client_is_first, flow->until, flow->until - flow->from},
                        record);
}

// Gives nothing for a row that is left out, and counts it. It may turn `flow` round.
std::optional<Connections::Doubt> Connections::judge(Sighting record, Ends ends, Flow& flow,
                                                     bool may_be_probe) {
  // With no source port, a reply can be neither paired nor turned round.
  if (record.src_port == 0 && record.way == Way::kReply && record.unit != Unit::kSession) {
    ++tally_.replies;
    return {};
  }
  if (record.src_port == 0 && record.id == 0 && record.phase == Phase::kNone) return Doubt::kNone;
  Connection* known = find_or_recall(record, ends);
  const bool is_start = record.phase == Phase::kBegin || (record.flags & kSyn) != 0;
  if (known != nullptr && known->was_assumed && is_start) known = nullptr;
  if (record.is_undirected && (known != nullptr && continues(*known, record)
                                   ? known->client_is_first != ends.src_is_first
                                   : record.src_port < flow.cell[flows::kPort].low)) {
    turn_round(record, flow);
    ends = Ends(record, flow);
  }

  // NTP and the like use the same ports for every call, so an old one says nothing of a new one.
  if (known != nullptr && known->client_is_first != ends.src_is_first && ends.rise == 0 &&
      record.protocol != kTcp &&
      gap_between(*known, record) > (known->was_answered ? kMaxReportGap : kMaxAnswerTime)) {
    known = nullptr;
  }
  const bool is_opposite = known != nullptr && known->client_is_first != ends.src_is_first;
  const Way way = way_of(record, ends, is_opposite ? known : nullptr);
  if (is_opposite && record.unit != Unit::kSession) {
    if (Waiting* const reply = overturned(*known, record, ends)) return replace(*reply, flow);
    if (Waiting* const call = waiting_of(*known); call && call->doubt == Doubt::kReserved) {
      // Alone it would not have counted, so it does in its reply's place.
      known->was_answered = true;
      flow = {call->flow.cell, call->flow.count, call->flow.seconds, flow.record};
      return replace(*call, flow);
    }
  }
  if (way == Way::kReply) {
    if (may_be_probe) return Doubt::kVolley;
    if (is_opposite) known->was_answered = true;
    const bool is_counted =
        is_opposite && !continues(*known, record) && gap_between(*known, record) <= kMaxAnswerTime;
    if (!record.is_sampled || is_counted) {
      if (known == nullptr || is_opposite) note_reply(record, ends, known);
      ++tally_.replies;
      return {};
    }
    // Its request may not be among the samples.
    turn_round(record, flow);
    ends = Ends(record, flow);
  }

  const bool is_same_way = known != nullptr && known->client_is_first == ends.src_is_first;
  if (is_same_way && (way == Way::kReply || !keeps_repeats_) && continues(*known, record)) {
    known->was_reported_again = record.start == known->start;
    if (!record.is_undirected || record.id == known->id || known->id == 0) extend(*known, record);
    past_->note(ends.key, *known, record);
    if (!known->is_doubted && !known->may_be_probe) known->row = past_->rows();
    ++(way == Way::kReply ? tally_.replies : tally_.repeats);
    return {};
  }
  return judge_first(record, ends, known, way);
}

// For a record that does not go on with `known`, the last connection between its ports, or null.
std::optional<Connections::Doubt> Connections::judge_first(const Sighting& record, const Ends& ends,
                                                           const Connection* known, Way way) {
  const bool is_same_way = known != nullptr && known->client_is_first == ends.src_is_first;
  const Doubt about_past =
      known == nullptr || record.is_undirected ? doubt_about_past(record, ends) : Doubt::kNone;
  if (about_past == Doubt::kProbe ? midway_of(record) == Midway::kYes
                                  : about_past == Doubt::kLoneEnd && past_->has_begins()) {
    begin(record, ends).was_assumed = true;
    ++tally_.midway;
    return {};
  }
  if (record.phase == Phase::kEnd &&
      ((known != nullptr && !record.is_undirected) || doubt_by_record(record) == Doubt::kNone)) {
    past_->count_lone_end(record);
  }
  const bool was_answered = is_same_way && known->was_answered;
  const bool keeps_way = is_same_way && (record.protocol == kTcp ||
                                         gap_between(*known, record) <=
                                             (was_answered ? kMaxReportGap : kMaxAnswerTime));
  const uint16_t unended = is_same_way && record.src_port == 0 ? known->unended : 0;
  const bool is_counted = is_counted_elsewhere(record, ends, known);
  const bool is_copy = is_late_copy(known, record, ends) || is_counted;
  Connection& connection = begin(record, ends);
  connection.unended = std::min(connection.unended + unended, UINT16_MAX);
  connection.was_answered = keeps_way && was_answered;
  if (is_copy) {
    ++tally_.repeats;
    return {};
  }
  connection.may_be_probe = about_past == Doubt::kProbe;
  if (about_past != Doubt::kNone) return about_past;
  if (way != Way::kUnknown || ends.rise < 0) return Doubt::kNone;
  if (ends.rise == 0 && ends.lean <= 0 && (keeps_way || record.unit == Unit::kPacket))
    return Doubt::kNone;

  if (ends.lean < 0 && record.flags == 0 && record.packets > kMaxAnswerPackets) return Doubt::kNone;

  connection.is_doubted = true;
  if (ends.lean != 0) return ends.lean > 0 ? Doubt::kReserved : Doubt::kToReserved;
  return ends.rise == 0 ? Doubt::kLikePorts : Doubt::kExporter;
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

// Settles the doubt about the opposite flow. Returns that if it was the reply, and still waits.
Connections::Waiting* Connections::overturned(Connection& opposite, const Sighting& record,
                                              const Ends& ends) {
  if (!opposite.is_doubted) return nullptr;
  opposite.is_doubted = false;
  const bool is_prompt = record.flags != 0 || std::abs(record.start - opposite.start) < kSecond;
  const bool times_tell = record.start != opposite.start && ends.rise == 0 &&
                          (ends.lean == 0 || (record.observer == opposite.observer && is_prompt));
  const bool began_first = times_tell ? record.start < opposite.start : ends.lean < 0;
  const bool is_request =
      record.way != Way::kReply && (ends.rise < 0 || record.way == Way::kRequest || began_first);
  if (ends.rise < 0) past_->count_paired();
  Waiting* const waiting = waiting_of(opposite);
  if (waiting == nullptr) {
    // The opposite was given. Between like ports, it stands for the pair.
    if (ends.rise < 0) {
      past_->count_unpaired(-1);
      gave_reply_ |= past_->has_replies();
    }
    return nullptr;
  }
  if (!is_request) {
    if (waiting->doubt != Doubt::kReserved) waiting->doubt = Doubt::kNone;
    return nullptr;
  }
  begin(record, ends).was_answered = true;
  return waiting;
}

// A request takes its reply's place only if that would have counted alone. So the same record
// counts when a log ends between the two.
std::optional<Connections::Doubt> Connections::replace(Waiting& reply, const Flow& request) {
  if (reply.doubt == Doubt::kReserved) {
    reply.doubt = Doubt::kNone;
    reply.is_reply = true;
    reply.volley = 0;
    return Doubt::kNone;
  }
  reply.doubt = Doubt::kNone;
  reply.flow = {request.cell, request.count, request.seconds, reply.flow.record};
  ++tally_.replies;
  return {};
}

// A second router may report a call only after the first has reported later ones between its ports,
// or in another reader's log. `known` is about to be replaced, and is not valid afterwards.
bool Connections::is_late_copy(const Connection* known, const Sighting& record, const Ends& ends) {
  if (!record.names_observer || record.has_count || record.src_port == 0 || keeps_repeats_ ||
      record.phase != Phase::kNone) {
    return false;
  }
  const Start start{ends.key, record.start, record.observer, ends.src_is_first};
  const bool is_copy =
      past_->departed().has_copy(start, record.skew()) ||
      ((known != nullptr || starts_) && past_->has_aside(ends.key, ends.src_is_first, record));
  may_have_counted_copy_ |= !is_copy && past_->departed().may_lack_copy(start);
  if (known != nullptr) {
    past_->set_aside({ends.key, known->earliest(), known->observer, known->client_is_first});
  }
  return is_copy;
}

// Why a record of no known connection may still be of one that was counted.
Connections::Doubt Connections::doubt_by_record(const Sighting& record) const {
  if (keeps_repeats_) return Doubt::kNone;
  if (record.phase == Phase::kEnd) {
    return past_->may_lack_begin(record) ? Doubt::kLoneEnd : Doubt::kNone;
  }
  return past_->may_lack_record(record) && midway_of(record) != Midway::kNo ? Doubt::kProbe
                                                                            : Doubt::kNone;
}

// The same, unless the roster shows that no log has counted it.
Connections::Doubt Connections::doubt_about_past(const Sighting& record, const Ends& ends) const {
  const Doubt doubt = doubt_by_record(record);
  const bool is_new = doubt != Doubt::kNone && is_named_ && past_->is_roster_whole(record) &&
                      !is_named_as_begun(record, ends) && !is_named(ends.key, record);
  return is_new ? Doubt::kNone : doubt;
}

// A server answers a probe with RST, if at all. So its ACK shows a connection that had begun.
void Connections::note_reply(const Sighting& record, Ends ends, Connection* request) {
  if (request != nullptr && !request->may_be_probe) return;
  const bool acknowledges =
      (record.flags & kRst) == 0 && doubt_about_past(record, ends) == Doubt::kProbe;
  if (request == nullptr && acknowledges) {
    ends.src_is_first = !ends.src_is_first;
    Connection& connection = begin(record, ends);
    connection.was_answered = connection.was_assumed = has_assumed_ = true;
  }
  Waiting* const waiting =
      request != nullptr && request->may_be_probe ? waiting_of(*request) : nullptr;
  if (waiting != nullptr) {
    waiting->doubt = Doubt::kNone;
    waiting->is_midway = request->was_assumed = acknowledges;
  }
}

Connections::Waiting* Connections::waiting_of(const Connection& connection) {
  const auto waiting = std::ranges::lower_bound(queue_, connection.row, {}, &Waiting::row);
  return waiting == queue_.end() || waiting->row != connection.row ? nullptr : &*waiting;
}

Connection& Connections::begin(const Sighting& record, const Ends& ends) {
  Connection connection{.start = record.start,
                        .observer = record.observer,
                        .client_is_first = ends.src_is_first,
                        .is_tcp = record.protocol == kTcp,
                        .row = past_->rows()};
  extend(connection, record);
  past_->note(ends.key, connection, record);
  return past_->put(ends.key, connection);
}

// Another router's copy of a probe is none.
uint64_t Connections::volley_of(const Sighting& record, const Ends& ends, const Flow& flow) {
  if (!Volleys::may_take(record, flow.cell)) return 0;
  const Connection* const known = past_->find(ends.key);
  if (known != nullptr && known->client_is_first != ends.src_is_first) return 0;
  if (record.names_observer && past_->has_aside(ends.key, ends.src_is_first, record)) return 0;
  const uint64_t volley = past_->volleys().add(record, flow.cell, past_->rows());
  if (volley != 0 && record.names_observer) {
    past_->set_aside({ends.key, record.start, record.observer, ends.src_is_first});
  }
  return volley;
}

// Whether a connection between its ports has begun below it.
bool Connections::has_opposite(const Waiting& waiting) const {
  const Connection* const known = past_->find(waiting.ends);
  return known != nullptr && known->row > waiting.row;
}

bool Connections::is_probe(const Waiting& waiting) {
  return waiting.volley != 0 &&
         past_->volleys().settle(waiting.volley, waiting.row, has_opposite(waiting));
}

bool Connections::is_settled(const Waiting& waiting) const {
  switch (waiting.doubt) {
    case Doubt::kNone:
      return true;
    case Doubt::kBare:
      return entries_ >= kZeekSampleRows;
    case Doubt::kLoneEnd:
      if (past_->has_begins()) return true;
      if (past_->awaits_begin()) return false;
      [[fallthrough]];
    case Doubt::kProbe:
    case Doubt::kReserved:
    case Doubt::kToReserved:
      if (past_->now() > waiting.until) return true;
      [[fallthrough]];
    case Doubt::kLikePorts:
      return entries_ >= waiting.position + kRowsOfDoubt;
    case Doubt::kVolley:
      return entries_ >= waiting.position + kRowsOfUnknown || past_->now() > waiting.until ||
             has_opposite(waiting) || (waiting.position <= quiet_at_ && ends_in_quiet(waiting));
    case Doubt::kExporter:
      return entries_ >= waiting.position + kRowsOfUnknown ||
             last_seconds_ > waiting.flow.seconds + kSecondsOfUnknown;
  }
  return true;
}

void Connections::release(bool hurry, std::vector<Flow>& out) {
  for (; !queue_.empty() && (hurry || is_settled(queue_.front())); queue_.pop_front()) {
    --tally_.left;
    Waiting& waiting = queue_.front();
    if (waiting.doubt == Doubt::kProbe || waiting.is_midway) {
      if (Connection* const known = past_->find(waiting.ends)) known->may_be_probe = false;
    }
    if (waiting.is_midway || (waiting.doubt == Doubt::kLoneEnd && past_->has_begins())) {
      ++tally_.midway;
      continue;
    }
    const bool is_reply = waiting.is_reply || waiting.doubt == Doubt::kReserved ||
                          waiting.doubt == Doubt::kVolley ||
                          (waiting.doubt == Doubt::kExporter && past_->has_replies());
    if (waiting.doubt == Doubt::kExporter) past_->count_unpaired(1);
    if (is_reply && !is_probe(waiting)) {
      if (waiting.volley != 0 && !is_settled(waiting)) unsure_.push_back(waiting.flow.record);
      ++tally_.replies;
      const Connection* const known = past_->find(waiting.ends);
      if (known != nullptr && known->row == waiting.row) past_->forget(waiting.ends);
      continue;
    }
    ++tally_.entries;
    out.push_back(waiting.flow);
    if (waiting.ended) append(ended_, *waiting.ended, past_->stretch());
  }
}

}  // namespace tidecp::parsers
