#pragma once

#include <deque>
#include <functional>
#include <memory>

#include "tools/parsers/format.h"
#include "tools/parsers/past.h"
#include "tools/parsers/span.h"
#include "tools/parsers/tally.h"

namespace tidecp::parsers {

// A connection that is to be counted.
struct Flow {
  std::array<Key, kMaxModes> cell;
  double count = 1;
  uint64_t seconds = 0;  // Its time before it is binned.
  uint64_t record = 0;   // The index of its first record in its log.
};

// Turns the records of one log into its connections. It leaves out replies, which would make a
// server look like a scanner of its clients' ports, and a connection's further records, which would
// look like a beacon.
//
// Mostly a row and those before it tell. Otherwise the row waits for its opposite, and later rows
// wait behind it, so that flows keep the order of their first records. Borrows the tally.
class Connections {
 public:
  static constexpr size_t kMaxStarts = 1 << 18;  // Any list of them keeps only the latest.

  // Says what was counted just before a log that begins so, if anything.
  using Recall = std::function<std::optional<Prelude>(const Span& start)>;

  // Gives those whose `until` lies in a day since 1970, or null.
  using LookUp = std::function<CountedList(Counted::Kind kind, int64_t day)>;

  // Whether a log that ended in that day gave the name, as Past::names() does.
  using IsNamed = std::function<bool(uint64_t name, int64_t day)>;

  // `past` may be null. If it has no rows, `recall` is asked at the first record.
  Connections(std::shared_ptr<Past> past, Recall recall, LookUp look_up, IsNamed is_named,
              bool keeps_repeats, Tally& tally)
      : past_(std::move(past)),
        recall_(std::move(recall)),
        look_up_(std::move(look_up)),
        is_named_(std::move(is_named)),
        keeps_repeats_(keeps_repeats),
        tally_(tally) {}

  // Takes an entry and its flow, and appends the flows that are now certain.
  void add(const Row& row, Flow flow, std::vector<Flow>& out);

  // Appends the flows that still wait.
  void finish(std::vector<Flow>& out);

  // The records that finish() has left out, although more rows might have shown them to be probes.
  std::vector<uint64_t> take_unsure() { return std::exchange(unsure_, {}); }

  // Whether the first flow waits only for the rows of the next few seconds. If the log is quiet
  // for as long, note_quiet() ends that wait.
  bool awaits_quiet() const { return !queue_.empty() && ends_in_quiet(queue_.front()); }
  void note_quiet(std::vector<Flow>& out);

  // Zeek's bare rows at the start of a log wait too, since the next rows may show them to be of
  // another log. This counts those as other records.
  void drop_bare(std::vector<Flow>& out);

  // The first flow that waits, or null.
  const Flow* first_waiting() const { return queue_.empty() ? nullptr : &queue_.front().flow; }

  // Whether a request has come whose reply had been given as a flow.
  bool gave_reply() const { return gave_reply_; }

  // Null until a row has needed it.
  const std::shared_ptr<Past>& past() const { return past_; }

  // Whether it has taken a connection for counted, whose start it had not seen.
  bool has_assumed() const { return has_assumed_ || tally_.midway > 0; }

  // From now on it notes the starts of the flows that name their observer, for the readers of other
  // routers' logs, and looks for theirs in its past.
  void share_starts() { starts_.emplace(); }
  std::deque<Start> take_starts() {
    return starts_ ? std::exchange(*starts_, {}) : std::deque<Start>();
  }

  // The connections of Counted::Kind::kEnded since the last call.
  std::vector<Counted> take_ended() { return std::exchange(ended_, {}); }

  // Whether a record may be of a connection that another log counted, and had no room to name.
  bool may_have_recounted() const { return may_have_recounted_; }

  // Whether one may be the copy of a flow of another router, which its past had no room for.
  bool may_have_counted_copy() const { return may_have_counted_copy_; }

  const Span& span() const { return span_; }

  // The name of the log whose past it has, or 0.
  uint32_t follows() const { return follows_; }

 private:
  // Why a flow waits.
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
    kLoneEnd,     // It ends an earlier connection if its exporter logs their beginnings.
  };

  struct Waiting {
    Flow flow;
    Doubt doubt = Doubt::kNone;
    uint64_t ends = 0;      // Its key in the past, if it is doubted.
    uint64_t row = 0;       // As the past numbers it, if it has a record.
    uint64_t position = 0;  // Among this log's entries.
    int64_t until = 0;      // By the past's clock, for the doubts that end with time.
    uint64_t volley = 0;    // As Volleys::add() gave it.
    std::optional<Counted> ended;
    bool is_midway = false;  // It has turned out to be a further record.
    bool is_reply = false;   // Or a reply.
  };

  struct Ends;

  void begin_log();
  std::optional<Doubt> judge(Sighting record, Ends ends, Flow& flow, bool may_be_probe);
  std::optional<Doubt> judge_first(const Sighting& record, const Ends& ends,
                                   const Connection* known, Way way);
  Way way_of(const Sighting& record, const Ends& ends, const Connection* opposite) const;
  Waiting* overturned(Connection& opposite, const Sighting& record, const Ends& ends);
  std::optional<Doubt> replace(Waiting& reply, const Flow& request);
  bool is_late_copy(const Connection* known, const Sighting& record, const Ends& ends);
  Doubt doubt_by_record(const Sighting& record) const;
  Doubt doubt_about_past(const Sighting& record, const Ends& ends) const;
  bool is_named(uint64_t name, const Sighting& record) const;
  bool is_named_as_begun(const Sighting& record, const Ends& ends) const;
  std::optional<Counted> counted_late(const Sighting& record, const Ends& ends) const;
  void note_reply(const Sighting& record, Ends ends, Connection* request);
  Waiting* waiting_of(const Connection& connection);
  Connection& begin(const Sighting& record, const Ends& ends);
  const Counted* find_counted(Counted::Kind kind, uint64_t hash, int64_t start);
  bool is_counted_elsewhere(const Sighting& record, const Ends& ends, const Connection* known);
  Connection* find_or_recall(const Sighting& record, const Ends& ends);
  uint64_t volley_of(const Sighting& record, const Ends& ends, const Flow& flow);
  bool is_probe(const Waiting& waiting);
  bool has_opposite(const Waiting& waiting) const;
  bool ends_in_quiet(const Waiting& waiting) const;
  bool is_settled(const Waiting& waiting) const;
  void release(bool hurry, std::vector<Flow>& out);

  std::shared_ptr<Past> past_;
  const Recall recall_;
  const LookUp look_up_;
  const IsNamed is_named_;  // It may be empty.
  const bool keeps_repeats_;
  Tally& tally_;
  std::deque<Waiting> queue_;
  std::optional<std::deque<Start>> starts_;
  absl::flat_hash_map<std::pair<Counted::Kind, int64_t>, CountedList> counted_;
  std::vector<Counted> ended_;
  std::vector<uint64_t> unsure_;
  Span span_;
  uint32_t follows_ = 0;
  uint64_t entries_ = 0;
  uint64_t quiet_at_ = 0;  // `entries_` at the last note_quiet().
  uint64_t last_seconds_ = 0;
  bool may_have_recounted_ = false;
  bool may_have_counted_copy_ = false;
  bool gave_reply_ = false;
  bool has_assumed_ = false;  // From a reply.
};

}  // namespace tidecp::parsers
