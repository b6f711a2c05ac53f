#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <utility>

#include "tools/parsers/counted.h"
#include "tools/parsers/departed.h"
#include "tools/parsers/lasting.h"
#include "tools/parsers/volleys.h"

namespace tidecp::parsers {

// What is remembered of the last connection between two ports.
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
  bool is_doubted : 1 = false;    // Its only direction so far may be the server's.
  bool may_be_probe : 1 = false;  // Its flow waits for the server's answer.
  bool was_assumed : 1 = false;   // It was taken for counted, although its start was not seen.
  bool was_built : 1 = false;     // An event began it, and gave it an id.
  bool was_reported_again : 1 = false;  // Its last two records have the same start.
  uint8_t cut_gap = 0;     // The seconds that it may pause, if it was cut and has no flags.
  uint16_t unended = 0;    // Begun and not ended. With no source port, there may be many.
  uint32_t age = 0;        // The seconds from the start of its earliest record to `start`.
  uint64_t row : 48 = 0;   // The number of its last record, or while in doubt, of its first.
  uint64_t text : 16 = 0;  // That of its last record.

  int64_t earliest() const { return start - age * kSecond; }
  int64_t end() const { return start + int64_t{milliseconds} * 1000; }
  bool is_closed() const { return phase == Phase::kEnd || (flags & (kFin | kRst)) != 0; }
};

// A time between two logs of a feed, of which rows may be missing.
struct Gap {
  int64_t from = 0;
  int64_t until = 0;
  bool is_outage = false;  // The feed was too busy to have been silent for so long.

  bool covers(int64_t time) const {
    return time > from + (is_outage ? 0 : kMaxSkew) && time <= until + kMaxSkew;
  }
};

// What is known of a feed up to some log, without its rows. Cursors store it.
struct Prelude {
  int64_t since = 0;               // The end of the feed's first record.
  uint64_t observers = 0;          // The bits of observer_bit().
  std::optional<bool> has_begins;  // As Past::has_begins(), if that is known.
  uint32_t last_log = 0;           // As Span::name() gives it.
  std::vector<uint64_t> lasting;   // As Lasting packs them.
  std::optional<Gap> gap;          // The last one. `since` lies after any other.

  // The roster names each open connection that has had a record since this time. 0 for never.
  int64_t named_since = 0;

  int64_t unbroken_since() const { return gap ? gap->until : since; }
};

// The lowest bit stands for the records that name no observer.
inline uint64_t observer_bit(const Sighting& record) {
  return record.names_router ? uint64_t{2} << record.router % 63 : 1;
}

// The recent connections of a series of logs. They take about 50 MB, or up to 200 MB while millions
// are open. It also knows up to when it lacks connections that were counted, since it has forgotten
// them or has not read their rows. What it forgets follows from the records alone, so two readings
// of the same bytes agree. One thread at a time.
class Past {
 public:
  static constexpr size_t kMaxConnections = 3'000'000;
  static constexpr size_t kMaxNames = 100'000;  // In a day of the roster.

  explicit Past(size_t max_connections = kMaxConnections)
      : max_connections_(max_connections),
        room_(max_connections / 4),
        departed_(4 * max_connections) {}

  // Says that the rows before its first one were counted.
  void follow(const Prelude& prelude);
  Prelude prelude() const;

  // A name for the logs that follow each other with no gap, up to the one in hand.
  uint32_t stretch() const { return static_cast<uint32_t>(feed_.unbroken_since() / kSecond); }

  // Notes the name of the log whose rows come next, and returns that of the one before, or 0.
  uint32_t begin_log(uint32_t name, const Sighting& first);

  // Numbers the rows, from 1 and across logs.
  void next_row(const Sighting& record);
  uint64_t rows() const { return rows_; }
  int64_t first() const { return first_; }
  int64_t now() const { return now_; }

  // Valid until the next put().
  Connection* find(uint64_t ends);
  Connection* find_or_recall(uint64_t ends, const Sighting& record);
  Connection& recall(const Lasting::Flow& flow, const Sighting& record);
  Connection& put(uint64_t ends, const Connection& connection);
  void forget(uint64_t ends) { connections_.erase(ends); }

  size_t size() const { return connections_.size(); }

  // Keeps the start of a connection that is not its last between those ports: one that is about to
  // be replaced, or that another reader has counted.
  void set_aside(const Start& start);

  // Whether `record` begins with such a connection of another observer.
  bool has_aside(uint64_t ends, bool client_is_first, const Sighting& record);

  // Those that it has forgotten since keep_ended(), and whose copies may be yet to come.
  const Departed& departed() const { return departed_; }

  // Lets ended connections use all the room that open ones leave, for when another observer's
  // copies of them come a whole file later.
  void keep_ended() { keeps_ended_ = true; }

  // Takes from `other` each connection that it lacks, or has only an earlier record of.
  void absorb(const Past& other);

  // Whether it may lack an earlier record of this one's connection.
  bool may_lack_record(const Sighting& record) const {
    return (lacked_observers_ & observer_bit(record)) != 0 &&
           record.start + kMaxSkew >= feed_.since && record.start <= lacks_until_ + kMaxSilence;
  }

  // The same, for the event that began the connection which this one ends.
  bool may_lack_begin(const Sighting& end) const;

  // Whether that event may lie in a log from before the feed's start.
  bool may_begin_before_feed(const Sighting& event) const;

  // A firewall may log the beginnings under some of its rules only.
  bool has_begins() const {
    return begins_ > kBeginsPerLoneEnd * lone_ends_ && 2 * begins_ > early_ends_;
  }
  void count_lone_end(const Sighting& end);

  // Whether an ASA's rows have yet to show if it logs the beginnings. Its next connection will.
  bool awaits_begin() const { return has_undirected_ && !has_begins() && !has_only_ends(); }

  // Whether it has had to forget a flow whose next record would not show that it is a further one.
  bool has_overflowed() const { return has_overflowed_; }

  // How long after one record of such a flow the next may come, or 0 if there has been none.
  int64_t cut_interval() const { return longest_cut_ == 0 ? 0 : longest_cut_ + kMaxCutGap; }

  // To be called for each record that has become a connection's last.
  void note(uint64_t ends, Connection& connection, const Sighting& record);

  // The connections that are due for another record, which would not show that it is one. Those in
  // prelude() are among them, since the next log's cursor may have no room for those.
  std::vector<Counted> all_lasting() const;

  // For the roster: the connections that may have another record. Each is named by its ends,
  // unless an event has begun it. Nothing if no later log could use them.
  std::optional<std::vector<uint64_t>> names() const;

  // Whether the roster would name the record's connection, had an earlier log counted it.
  bool is_roster_whole(const Sighting& record) const;

  // Whether a flow that counts at this further record is to go on the shelf. An exporter that shows
  // few SYNs would fill that.
  bool takes_late_flow(const Sighting& record) {
    return (is_roster_whole(record) || record.start <= feed_.since + kMaxReportGap) &&
           ++late_flows_ <= Counted::kMaxInLog;
  }

  // The first and the last day in which the roster would name it.
  std::pair<int64_t, int64_t> roster_days(const Sighting& record) const;

  // The names that the connection of this end may have, if an earlier log had its beginning.
  absl::InlinedVector<uint64_t, 4> names_of_begun(uint64_t ends, const Sighting& end) const;

  // An unknown exporter logs replies if most flows from a service's port have an opposite. A few
  // pairs show nothing, since a log of whole connections has some too.
  bool has_replies() const { return paired_ > unpaired_; }
  void count_paired() { ++paired_; }
  void count_unpaired(int change) { unpaired_ += change; }

  Volleys& volleys() { return volleys_; }

 private:
  static constexpr uint64_t kBeginsPerLoneEnd = 8;

  void forget_oldest(int64_t now);
  bool has_only_ends() const;
  bool began_before_feed(const Sighting& end) const;

  const size_t max_connections_;
  size_t room_;  // At this size it forgets some.
  absl::flat_hash_map<uint64_t, Connection> connections_;
  uint64_t rows_ = 0;
  int64_t paired_ = 0;
  int64_t unpaired_ = 0;

  Prelude feed_;
  Lasting lasting_;
  Volleys volleys_;
  Departed departed_;
  int64_t log_first_ = 0;          // As `first_`, for the log in hand.
  int64_t first_ = 0;              // The end of the first record.
  int64_t now_ = 0;                // The end of the last record.
  uint64_t lacked_observers_ = 0;  // It lacks connections of these,
  int64_t lacks_until_ = 0;        // whose last records had ended by this time.
  uint64_t late_flows_ = 0;
  uint64_t begins_ = 0;
  uint64_t lone_ends_ = 0;
  uint64_t early_ends_ = 0;  // Other lone ends, which may well have begun before the feed.
  int64_t longest_cut_ = 0;
  bool has_ends_ = false;
  bool has_dated_ends_ = false;
  bool has_tcp_flags_ = false;
  bool has_roster_ = false;  // It names what the logs before its first row left open.
  bool has_undirected_ = false;
  bool has_overflowed_ = false;
  bool keeps_ended_ = false;
};

}  // namespace tidecp::parsers
