#pragma once

#include "tools/ingest/logs/identity.h"
#include "tools/ingest/logs/replays.h"
#include "tools/ingest/send/echo.h"

namespace tidecp::ingest {

// A log that begins as one that was sent, and is shorter. Only a longer file can show that it is
// the start of that one.
struct ShortCopy {
  SentLog of;
  Place end;
  uint64_t first_line = 0;
  uint64_t flows = 0;
  bool may_be_chance = false;  // It has only a few flows of one second.
  bool is_unfinished = false;  // Its file may go on.
  uint64_t first_record = 0;   // In its file.
  bool is_piece = false;       // It lacks the start of that log too.
};

// One log on its way to the cluster. It checks its records against the cursor, and sends the flows
// of those below it. Rows that it shares with another log are left out only where a hash proves
// that, and are otherwise unsure: see journal/unproven-rows.md. Borrows the run, the outbox and the
// listener. One thread at a time.
class Log {
 public:
  // Hears why some of the log is not sent, and of what the user may want to know.
  class Listener {
   public:
    virtual ~Listener() = default;
    virtual void fail(std::string_view cause) = 0;
    virtual void note(std::string_view note) = 0;
  };

  // kChecking becomes kSending at the cursor if the records above it are the ones that were sent,
  // and otherwise kRefused.
  enum class State : uint8_t { kChecking, kSending, kRefused };

  // `start` has the scope and the reading of this run.
  Log(Identity identity, Cursor start, Catalog::Lease lease, Run& run, Outbox& outbox,
      Listener& listener);

  void take(const Record& record);

  // Sets what the next cursor says of the log's place in its feed. With `has_ties`, records were
  // left out for those before them, and the cursor passes them even if no flow follows: a later run
  // may lack those before.
  void reach(const Extent& extent, bool has_ties);

  // Leaves out the flows of `records`, which are the next to be taken, and fails.
  void doubt(Records records);

  // Whether it has a use for the echo of that log, from a landmark that the next record begins.
  bool would_hear(const std::string& producer, const Landmark& landmark,
                  std::pair<uint64_t, uint64_t> reach) const;

  // Leaves out `records`, which come next, as far as they prove to be that other log's. Its own
  // cursor passes them, and the other's never moves. Up to `lead` records above may be of that log
  // too, and are unsure.
  void hear(Echo echo, Records records, uint64_t lead, bool may_be_chance);

  // Whether it goes on from another log's middle. Then all its unproven rows of that log's time are
  // unsure. A log that only shares some rows doubts just those next to them.
  bool began_as_piece() const { return began_as_piece_; }

  // The number of its records since its top, or since the time last went far back.
  uint64_t depth_in_feed() const { return cursor_.place.records - setback_.records; }

  // Leaves out `records`, which are the next to be taken, as far as they repeat its own.
  void spot_replay(Records records);
  void spot_setback(Records records);

  // If the log is as it was sent down to a setback, and `next` is not what came there, it takes no
  // more, and returns the landmark at which it should go on further down.
  std::optional<Landmark> break_off(const Record& next);

  // Makes it wait with its rows, as if any of them might begin a piece.
  void hold_all() { hold_.lead = {UINT64_MAX, UINT64_MAX}; }

  // Whether its first new rows wait, since a landmark may yet show that they were sent.
  bool is_holding() const;

  // Whether it has flows that are neither sent nor left out.
  bool has_unsent() const { return !batch_.entries.empty(); }

  // Sends nothing more, and fails.
  void refuse(std::string_view cause);

  // Sends what it has, if that is a full batch or has waited for a while.
  void send_if_due();

  // It has no more records, so those that await a proof get none.
  void end();

  // Sends what it has, and gives up its lease.
  void send_all();

  // Nothing unless all that it has so far is the start of a longer log that was sent.
  std::optional<ShortCopy> short_copy() const;

  State state() const { return state_; }
  const Cursor& cursor() const { return cursor_; }  // Below the last record that it took.
  const std::string& producer() const { return producer_; }
  uint64_t first_line() const { return start_.line; }

  // The number of records above the last cursor that it found or sent.
  uint64_t stored_records() const { return stored_records_; }

  // How many of its flows the cluster is known to have had.
  uint64_t sent_before() const { return is_proven() ? flows_above_ : 0; }

  // Whether the rows that were sent go on below those that it has.
  bool is_inside_sent() const {
    return state_ == State::kChecking || (!is_known_ && cursor_.place.records < shared_);
  }

  // Whether no flow has come since the place at which an earlier run left the log.
  bool is_at_old_end() const { return is_known_ && state_ == State::kSending && !has_new_flows_; }

  bool opening_spans_times() const { return start_.spans_times; }
  bool has_repeated_start() const { return start_.is_repeated; }
  bool is_half_line() const {
    return start_.may_be_half && cursor_.place.records == 1 && has_new_flows_;
  }

 private:
  // The first and the last of some lines, or 0.
  struct Lines {
    uint64_t first = 0;
    uint64_t last = 0;

    void add(uint64_t line) { *this = {first == 0 ? line : first, line}; }
  };

  // What its first records show.
  struct Start {
    uint64_t line = 0;
    uint64_t seconds = 0;
    bool spans_times = false;
    bool is_repeated = false;
    bool may_be_half = false;
  };

  // The first of its new records wait, for as long as a landmark may show that they were sent.
  struct Hold {
    uint64_t new_records = 0;  // Below the last that another run or log has sent.
    std::optional<Atlas::Lead> lead;
    Time since;
  };

  // Where it went on from the end of another log, and its own cursor there.
  struct Fence {
    Slot other;
    Cursor own;
  };

  bool is_proven() const { return state_ == State::kSending; }
  bool may_be_copy() const { return other_ && !is_known_ && cursor_.place.records <= shared_; }
  uint64_t missing_before() const;
  bool may_be_missing(const Record& record) const;
  void pass(const Record& record);
  void note_new(const Record& record);
  void listen(const Record& record);
  void doubt_times_of(const Echo& echo);
  void part_from_echo();
  void end_echo();
  void make_unsure(size_t count, const TimeSpan& times);
  void leave_out(size_t count);
  void name_unsure();
  void check(const Record& record);
  void accept(const Record& last);
  void add(const Record& record);
  void append(tensor::Entries& entries, const parsers::Flow& flow) const;
  void fence_off();
  void send();

  Run& run_;
  Outbox& outbox_;
  Listener& listener_;
  Catalog::Lease lease_;

  const std::optional<SentLog> other_;  // The cluster's log that it is, or begins most like.
  const bool is_known_;                 // It is that log, if the rest agrees.
  const size_t shared_;                 // If not, it has so many records in common with it.
  const bool is_piece_;                 // It takes that log up where it had broken off.
  const Retained retained_;
  const std::string producer_;
  State state_;

  Cursor cursor_;
  const std::shared_ptr<Outbox::Lane> lane_;
  Batch batch_;
  tensor::Entries owed_;        // The flows of the records that the cluster's cursor calls owed.
  uint64_t unsure_digest_ = 0;  // Of the records that were checked.
  Time sent_at_ = std::chrono::steady_clock::now();
  bool must_store_ = false;
  bool has_ties_ = false;

  TrailMaker trail_maker_;
  Hold hold_;

  uint64_t last_seconds_ = 0;
  uint64_t sure_seconds_ = 0;  // The lesser of the last two times, since one may be a stray.
  struct {
    uint64_t records = 0;
    uint64_t seconds = 0;
    size_t count = 0;
  } setback_;  // Above the last new record at which the time went far back.

  std::optional<Fence> fence_;  // Until a batch has flows from below it.
  Replays replays_;
  std::optional<Echo> echo_;       // While it is set, the batch's rows await its proof.
  std::optional<Echo> next_echo_;  // That of a log which may go on where that one does not.
  Lines unproven_lines_;           // Those that are unsure, and yet to be named.
  bool began_as_piece_ = false;
  bool is_replayed_ = false;  // The record in hand is.

  uint64_t flows_above_ = 0;  // Above the cluster's cursor, or sent by release 0.5.0.
  uint64_t stored_records_ = 0;
  uint64_t doubted_until_ = 0;
  uint64_t doubted_line_ = 0;
  uint64_t changed_above_ = 0;  // A line, if that is still to be told.
  Lines missing_;               // The rows that may_be_missing().
  Start start_;
  bool has_new_flows_ = false;
};

}  // namespace tidecp::ingest
