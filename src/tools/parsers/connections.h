#pragma once

#include <deque>
#include <functional>
#include <memory>

#include "base/types.h"
#include "tools/parsers/counted_late.h"
#include "tools/parsers/ends.h"
#include "tools/parsers/format.h"
#include "tools/parsers/past.h"
#include "tools/parsers/span.h"
#include "tools/parsers/tally.h"

namespace tidecp::parsers {

// What the reader knows of a row that it gives.
enum class Standing : uint8_t {
  kCounts,   // It begins a connection.
  kUnsure,   // It may, or may be a further record of a connection that is out of sight.
  kStandIn,  // It is a reply or a report, and is stored as unsure in place of a record out of
             // sight.
};

// A row that is to be stored.
struct Flow {
  std::array<Key, kMaxModes> cell;  // Unless it counts, its port is flows::unsure_port().
  double count = 1;
  uint64_t seconds = 0;  // Its time before it is binned.
  uint64_t record = 0;   // The index of its first record in its log.
  Standing standing = Standing::kCounts;
};

// Turns the records of one log into its connections. Replies would make a server look like a
// scanner of its clients' ports, and a connection's further records would look like a beacon. So a
// row counts only if it is shown to begin a connection, and is left out only if the past has a
// stored record that stands for it. Any other row is unsure. See journal/unsure-rows.md.
//
// Mostly a row and those before it tell. Otherwise the row waits, and later rows wait behind it, so
// that flows keep the order of their first records. It first waits briefly for its verdict. Then,
// if a later row could still take it back or turn it round, it waits on. Borrows the tally.
class Connections {
 public:
  static constexpr size_t kMaxStarts = 1 << 18;  // Any list of them keeps only the latest.

  struct Setup {
    // What earlier readers have left to a log that begins so. It is asked if the past has no log,
    // and may be empty.
    std::function<std::vector<Handover>(const Span& start)> recall;

    // It comes before that, with the first flows that another router may have seen too.
    std::function<void(const Span& start, std::span<const Start> flows)> announce;

    // Whether other logs show that the firewall of this end logs beginnings.
    std::function<bool(const Sighting& end)> has_begins;

    // Those that may have begun on a day, or null.
    std::function<std::shared_ptr<const CountedLate>(int64_t day)> counted_late;

    uint64_t most_waiting = kLongWait;  // In rows, for a flow whose direction is open.
    bool is_live =
        false;  // Rows come as they are written, so a pause may part two that belong together.
    bool keeps_repeats = false;
    Limits limits;
  };

  // `past` may be null.
  Connections(std::shared_ptr<Past> past, Setup setup, Tally& tally)
      : past_(std::move(past)), setup_(std::move(setup)), tally_(tally) {}

  // Takes an entry and its flow, or a row which says that its device had none, and appends the
  // flows that wait no longer.
  void add(const Row& row, Flow flow, uint64_t line, std::vector<Flow>& out);

  // No row follows for now, so the flows that have waited long enough by this clock wait no longer.
  void pause(Time now, std::vector<Flow>& out);

  // Whether a later pause() may give flows, though no row comes.
  bool awaits_time() const { return !queue_.empty() && queue_.front().doubt != Doubt::kBare; }

  // Appends the flows that still wait.
  void finish(std::vector<Flow>& out);

  // The flows of so many records wait for no later row.
  void end_waits(uint64_t records, std::vector<Flow>& out);

  // Zeek's bare rows at the start of a log wait too, since the next rows may show them to be of
  // another log. This counts those as other records.
  void drop_bare(std::vector<Flow>& out);

  // The first flow that waits, or null.
  const Flow* first_waiting() const {
    return !queue_.empty() ? &queue_.front().flow : held_.empty() ? nullptr : &held_.front().flow;
  }

  // The line of the first request whose reply had been given as a flow. It is given once.
  std::optional<uint64_t> take_late_request() { return std::exchange(late_request_, {}); }

  // Null until a row has needed it.
  const std::shared_ptr<Past>& past() const { return past_; }

  // From now on it notes the starts of the flows that name their observer, for the readers of other
  // routers' logs, and looks for theirs in its past.
  void share_starts() { starts_.emplace(); }
  std::deque<Start> take_starts() {
    return starts_ ? std::exchange(*starts_, {}) : std::deque<Start>();
  }

  const Span& span() const { return span_; }

  // The name of the log whose past it has, or 0.
  uint32_t follows() const { return follows_; }

 private:
  // Why a flow waits for its verdict.
  enum class Doubt : uint8_t {
    kNone,
    kBare,
    kLikePorts,   // Neither port is more like a service's, so the flow that began first is the
                  // request.
    kReserved,    // It is from a port that NFS and the like call from, and a reply unless it began
                  // first.
    kToReserved,  // It is to such a port, and a request unless its opposite began first.
    kExporter,    // It is a reply if its unknown exporter logs any.
    kVolley,      // It is a reply unless the next rows show a scan from its port.
    kProbe,       // It is a keep-alive of an earlier connection if the server acknowledges it.
    kProbed,      // It has had its verdict, but that answer may still come.
    kLoneEnd,     // Its beginning may be out of sight, if its firewall logs any.
  };

  enum class Urge : uint8_t {
    kNone,
    kPause,  // No flow waits on, unless its opposite may be on its way.
  };

  struct Waiting {
    Flow flow;
    uint64_t ends = 0;      // Its key in the past.
    uint64_t row = 0;       // As the past numbers it, if it has a record.
    uint64_t position = 0;  // Among this log's entries.
    int64_t start = 0;
    int64_t since = 0;         // As in a Coverage.
    int64_t began = 0;         // For an end, the earliest beginning of its session.
    int64_t until = 0;         // In the feed's elapsed time, for the doubts that end with time.
    uint64_t volley = 0;       // As Volleys::add() gave it.
    uint64_t covered_row = 0;  // If it counts for want of a forerunner, its row in the Coverage.
    uint64_t seam = 0;         // As Past::doubtful_seam() gave it.
    uint32_t id = 0;
    uint16_t src_port = 0;
    Doubt doubt = Doubt::kNone;
    bool is_tcp = false;
    bool is_report = false;
    bool may_lack_opposite = false;  // That may be out of sight.
    bool may_have_lasted = false;    // As in a Connection.
    bool may_lack_open = false;      // These two are as in a Past.
    bool may_lack_closed = false;
    bool is_taken_back = false;  // A later row stands for it.
  };

  // How many entries there were at a pause.
  struct Pause {
    Time time;
    uint64_t entries = 0;
  };

  // A log's first rows wait until they show which log it goes on from.
  struct Held {
    Row row;
    Flow flow;
    uint64_t line = 0;
    uint64_t ended_records = 0;  // As for end_waits().
  };

  void begin_log(std::vector<Flow>& out);
  void take(const Row& row, Flow flow, uint64_t line, std::vector<Flow>& out);
  void note_start(const Start& start, const Sighting& record);
  std::optional<Doubt> judge(Sighting record, Ends ends, Flow& flow);
  std::optional<Doubt> judge_reply(const Sighting& record, Ends ends, Flow& flow,
                                   Connection* known);
  std::optional<Doubt> judge_report(const Sighting& record, const Ends& ends, Flow& flow,
                                    Connection* known);
  std::optional<Doubt> judge_first(const Sighting& record, const Ends& ends, Flow& flow,
                                   const Connection* known, Way way);
  Way way_of(const Sighting& record, const Ends& ends, const Connection* opposite) const;
  bool overturns(Connection& opposite, const Sighting& record, const Ends& ends);
  std::optional<Doubt> replace(Waiting& reply, Flow& request);
  Copy late_copy(const Connection* known, const Sighting& record, const Ends& ends);
  Copy counted_late(const Sighting& record, const Ends& ends);
  bool may_be_forgotten_copy(const Sighting& record, const Ends& ends) const;
  bool is_second_copy(Connection*& known, const Sighting& record, const Ends& ends);
  bool may_be_further(const Sighting& record, const Ends& ends, const Connection* known) const;
  bool may_lack_forerunner(const Sighting& record, const Connection* known) const;
  bool may_be_long_open(const Sighting& record) const;
  bool shows_beginning(const Sighting& record, const Connection& known) const;
  bool is_lone_end(const Sighting& record);
  void meet_lone_end(const Sighting& beginning, const Ends& ends);
  void take_beginning(Connection& connection, const Sighting& record);
  void take_back(const Connection& connection);
  void note_answer(const Sighting& reply, Connection& request);
  void go_on(Connection& connection, const Sighting& record);
  Waiting* waiting_of(const Connection& connection);
  Connection* connection_of(const Waiting& waiting) const;
  Connection& begin(const Sighting& record, const Ends& ends);
  uint64_t volley_of(const Sighting& record, const Ends& ends, const Flow& flow);
  bool ends_in_quiet(const Waiting& waiting) const;
  bool has_verdict(const Waiting& waiting) const;
  void give_verdict(Waiting& waiting);
  void take_for_reply(Waiting& waiting);
  bool waits_on(const Waiting& waiting, Urge urge) const;
  void give_last_verdict(Waiting& waiting);
  bool has_waited(const Waiting& waiting, Duration time) const;
  void release(Urge urge, std::vector<Flow>& out, uint64_t ended_records = 0);
  void give(Flow flow, std::vector<Flow>& out);

  std::shared_ptr<Past> past_;
  const Setup setup_;
  Tally& tally_;
  std::vector<Held> held_;
  std::deque<Waiting> queue_;
  size_t judged_ = 0;  // So many of the first have their verdict.
  std::optional<std::deque<Start>> starts_;
  std::map<int64_t, std::shared_ptr<const CountedLate>> counted_late_;  // By day.
  Span span_;
  uint32_t follows_ = 0;
  uint64_t entries_ = 0;
  std::deque<Pause> pauses_;  // The first after each row that waits.
  Time paused_at_;
  uint64_t quiet_at_ = 0;  // `entries_` at the last pause that followed a quiet.
  uint64_t last_seconds_ = 0;
  bool has_asked_ = false;  // For the beginnings of other logs.
  bool has_begun_ = false;
  bool gave_reply_ = false;
  std::optional<uint64_t> late_request_;
};

}  // namespace tidecp::parsers
