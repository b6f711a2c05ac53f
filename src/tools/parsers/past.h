#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>

#include "tools/parsers/limits.h"
#include "tools/parsers/other_runs.h"
#include "tools/parsers/span.h"
#include "tools/parsers/volleys.h"

namespace tidecp::parsers {

// The recent connections of a series of logs, and what those logs have shown of their exporter.
// They take about 50 MB, or up to 200 MB while millions are open. What it forgets follows from the
// records alone, so two readings of the same bytes agree. One thread at a time.
class Past {
 public:
  explicit Past(Limits limits = {})
      : limits_(limits),
        room_(limits.connections / 4),
        departed_(4 * limits.connections),
        other_runs_(limits.first_starts) {}

  // Either tells of the rows before its first one.
  void take_over(const Handover& handover);
  void follow(const Prelude& prelude) { has_begins_ |= prelude.has_begins; }

  // `log` is the span of the log in hand.
  Handover hand_over(const Span& log) const;
  Prelude prelude() const { return {groups_, has_begins_}; }

  // Says that other readers get some of the feed's rows, as with the partitions of a topic that
  // has no keys. Any other record of a connection may then be out of sight.
  void scatter() { is_scattered_ = true; }
  bool is_scattered() const { return is_scattered_; }

  // An unknown exporter's rows are whole connections, until one comes from a service's port.
  void note_one_way() { may_be_one_way_ = true; }
  bool may_scatter_pairs() const { return is_scattered_ && may_be_one_way_; }

  // Notes the name of the log whose rows come next, and returns that of the one before, or 0.
  uint32_t begin_log(const Span& start);
  bool has_log() const { return groups_ != 0; }

  // Numbers the rows, from 1 and across logs.
  void next_row(const Sighting& record);
  uint64_t rows() const { return rows_; }

  // For a row which says that its device had no flow.
  void note_idle(const Sighting& record);

  const Coverage& coverage() const { return coverage_; }

  // Whether a record of the last one's device that ended then may be out of sight.
  bool may_lack(int64_t time) const { return is_scattered_ || coverage_.may_lack(time); }

  // Whether the last record, a bare ACK, may be of an open connection that it has had no room for.
  bool may_lack_open(const Sighting& record) const {
    return coverage_.has_lost(Coverage::Loss::kOpen, record.start - kMaxSilence);
  }

  // The same for one that had just closed.
  bool may_lack_closed(const Sighting& record) const {
    return is_scattered_ ||
           coverage_.has_lost(Coverage::Loss::kClosed, record.start - kMaxPacketGap);
  }

  // Late records at a log's start may hide a missing log that is as long as their wait, until a
  // prompt one leaps ahead. For a record that lies so early, this gives the log's first row, and
  // otherwise 0.
  uint64_t doubtful_seam() const {
    const bool is_early = coverage_.elapsed_in_log() <= longest_lag_ + kMaxAnswerTime;
    return has_last_acks_ && is_early ? coverage_.log_row() : 0;
  }

  // The same for a start that may be a copy of another observer's.
  bool may_lack_copy(const Start& start, const Sighting& record) const {
    return departed_.may_lack_copy(start) ||
           (has_copies_ && (coverage_.has_any_lost_copy(record.end - kMaxSkew) ||
                            coverage_.has_lost(Coverage::Loss::kOpen, record.start - kMaxSkew)));
  }

  // The longest that a record has waited in its exporter.
  int64_t longest_lag() const { return longest_lag_; }

  // For the first record of another observer's copy.
  void note_copy() { has_copies_ = true; }

  // Whether the end of a session has the time of its beginning. NetFlow's events may have their
  // own.
  bool dates_sessions() const { return dates_sessions_; }

  // Learns these from a record that goes on with a connection.
  void note_further(const Connection& connection, const Sighting& record);

  void prefetch(uint64_t ends) const { places_.prefetch(ends); }

  // Valid until the next put().
  Connection* find(uint64_t ends);
  Connection& put(uint64_t ends, const Connection& connection);

  size_t size() const { return connections_.size(); }

  // Keeps the start of a connection that is not its last between those ports: one that is about to
  // be replaced, or that another reader has stored.
  void set_aside(const Start& start);

  // Whether `record` begins with such a connection of another observer, and is its copy.
  Copy copy_aside(uint64_t ends, bool client_is_first, const Sighting& record);

  // For a record that begins with the connection of another observer that began at `start`. Where
  // windows blur the times, a connection stands for only one call that each other observer saw.
  Copy take_copy(uint64_t ends, int64_t start, const Sighting& record);

  // Those that it has forgotten, and whose copies may be yet to come.
  const Departed& departed() const { return departed_; }

  // Lets ended connections use all the room that open ones leave, for when another observer's
  // copies of them come a whole file later.
  void keep_ended() { keeps_ended_ = true; }

  // Takes from `other` each connection that it lacks, or has only an earlier record of.
  void absorb(const Past& other);

  // Whether the firewall logs the beginnings of any connections, and whether its rows so far are
  // enough to show that it does not.
  bool has_begins() const { return has_begins_; }
  bool has_only_ends() const { return !has_begins_ && records_ > kTellingRows; }

  // For the sessions that a Handover calls ended.
  void note_ended(const Handover::Ended& ended);
  void forget_ended(uint64_t session) { ended_.erase(session); }
  Copy has_ended(uint64_t session, int64_t start) const;

  // How long after one record of a flow with no flags the next may come, or 0 if none was cut.
  int64_t cut_interval() const { return longest_cut_ == 0 ? 0 : longest_cut_ + kMaxCutGap; }

  // To be called for each record that has become a connection's last.
  void note(Connection& connection, const Sighting& record);

  // An unknown exporter logs replies if most flows from a service's port have an opposite. A few
  // pairs show nothing, since a log of whole connections has some too.
  bool has_replies() const { return paired_ > unpaired_; }
  void count_paired() { ++paired_; }
  void count_unpaired(int change) { unpaired_ += change; }

  // Whether the exporter counts a flow's answers in the same record.
  bool has_both_ways() const { return has_both_ways_; }

  // A record has come after a later one that ended then, so others may be yet to come.
  void note_disorder(int64_t until) { coverage_.lose_until(Coverage::Loss::kRecords, until); }

  // Whether most records have had an opposite, so that a lone one stands out.
  bool has_pairs() const { return 2 * (2 * pairs_) >= records_; }
  void note_pair(const Connection& opposite) {
    ++pairs_;
    far_pairs_ += rows_ - opposite.row > kLongWait / 2;
  }

  // Whether nearly all of those lay close together, as in a log that is in order.
  bool has_close_pairs() const { return has_pairs() && 8 * far_pairs_ <= pairs_; }

  Volleys& volleys() { return volleys_; }
  OtherRuns& other_runs() { return other_runs_; }

 private:
  // Why a later log needs a connection, the weightiest reason first. If one of the first kind is
  // not handed over, its next record would count.
  enum class Need : uint8_t { kToCountOnce, kOpen, kRecent, kNone };

  // What one handover has brought. Its connections have the rows up to `last_row`.
  struct Loan {
    uint64_t last_row = 0;
    std::vector<uint32_t> devices;
  };

  class Forgetting;

  Need need_of(const Connection& connection, int64_t now) const;
  bool is_foreign(const Loan& loan) const;
  void merge(uint64_t ends, Connection connection);
  void forget_oldest();

  const Limits limits_;
  size_t room_;  // At this size it forgets some.
  // New ones are appended, since a write to a large table's slot waits for the memory.
  std::vector<std::pair<uint64_t, Connection>> connections_;
  absl::flat_hash_map<uint64_t, uint32_t> places_;
  absl::flat_hash_map<uint64_t, Handover::Ended> ended_;
  absl::flat_hash_map<uint16_t, uint32_t> devices_;  // By observer, or 0 if it has several.
  std::vector<Loan> loans_;
  // Elapsed times of the last minutes, and `rows_` then.
  std::deque<std::pair<int64_t, uint64_t>> milestones_{{0, 0}};
  Coverage coverage_;
  Volleys volleys_;
  Departed departed_;
  OtherRuns other_runs_;

  uint64_t rows_ = 0;  // Besides the records, it counts the connections that came without one.
  uint64_t records_ = 0;
  uint64_t pairs_ = 0;
  uint64_t far_pairs_ = 0;
  uint64_t groups_ = 0;
  uint32_t last_log_ = 0;
  int64_t log_first_ = 0;             // The end of the first record of the log in hand.
  std::optional<int64_t> forgot_at_;  // In elapsed time. `departed_` is not handed over.
  int64_t last_end_ = 0;
  int64_t longest_lag_ = 0;
  int64_t longest_cut_ = 0;
  int64_t paired_ = 0;
  int64_t unpaired_ = 0;
  bool has_begins_ = false;
  bool has_ends_ = false;
  bool has_last_acks_ = false;  // They have records of their own.
  bool has_copies_ = false;
  bool dates_sessions_ = false;
  bool has_both_ways_ = false;
  bool is_scattered_ = false;
  bool may_be_one_way_ = false;
  bool keeps_ended_ = false;
};

}  // namespace tidecp::parsers
