#pragma once

#include <absl/container/flat_hash_set.h>

#include <functional>

#include "tools/ingest/parsing.h"
#include "tools/ingest/read_ahead.h"
#include "tools/ingest/readings.h"
#include "tools/ingest/replies.h"

namespace tidecp::ingest {

// What became of a log's rows. Each row is counted under one heading.
struct Tally {
  uint64_t entries = 0;
  uint64_t portless = 0;
  uint64_t replies = 0;
  uint64_t zeros = 0;
  uint64_t others = 0;
  uint64_t broken = 0;
  uint64_t left = 0;  // For later: an unfinished line, or flows that wait for their opposites.

  uint64_t rows() const { return entries + portless + replies + zeros + others + broken + left; }
};

// How a file that rotation has made goes on from the one before it.
struct Lead {
  std::string header;
  bool skips_line = false;  // Its first line is the end of one that began there.

  friend bool operator==(const Lead&, const Lead&) = default;
};

// What a file's name and time tell of it. Empty for a pipe.
struct Origin {
  std::string log;  // The path of the live log that it is, or was rotated from.
  std::chrono::system_clock::time_point written;
};

// The entries of one log, in whichever format its first lines show. Borrows its input and options.
class Log {
 public:
  // Hears of each broken row once, also if the log is read again.
  using Complaint = std::function<void(uint64_t line, std::string_view fault)>;

  using Names = absl::flat_hash_set<uint64_t>;

  // `known` names the logs that may be joined into this one.
  Log(Input& input, const Options& options, Complaint complain, Lead lead = {},
      const Names* known = nullptr);

  // The next entry, valid until the next call, or null for now. `complete` says that a file is to
  // be read to its end, as far as that is finished. Throws kInvalid if this is not a log that can
  // be read.
  const Entry* next(bool complete);

  // Whether the last null meant that there will be no more.
  bool ended() const { return ended_; }

  // Whether it stops early, by a fault of the file and not of its rows.
  bool is_cut_off() const { return input_.is_cut_off(); }
  bool is_pipe() const { return input_.is_pipe(); }

  // Says whether a last line with no ending is known to be cut short.
  void expect_cut(bool is_cut) { is_cut_ = is_cut; }

  // Says whether its file has the name of one of Zeek's other logs.
  void expect_other_records(bool is_named_so) { is_named_as_other_ = is_named_so; }

  // Names later files of the log that it was rotated from, which therefore are not joined into it.
  // Each start of such a file is named by its first entry's name plus the digest of all.
  void precede(Names names) { later_names_ = std::move(names); }
  bool precedes(uint64_t name) const { return later_names_.contains(name); }

  void come_from(Origin origin) { origin_ = std::move(origin); }
  const Origin& origin() const { return origin_; }

  void rewind();

  // Whether the entry may be no more than the end of a line that began in another file.
  bool may_be_half(const Entry& entry) const;

  // For such an entry: whether its time is the first field, which a split would have cut.
  bool starts_with_time(const Entry& entry) const;

  // Counts as broken an entry that was given.
  void take_back_entry();

  // A fault makes the file fail, although the rest of it is sent.
  void add_fault(std::string cause) { faults_.push_back(std::move(cause)); }
  std::vector<std::string> take_faults() { return std::exchange(faults_, {}); }

  uint64_t line_number() const { return lines_->number(); }

  // What `entry` would have been had its line been cut short. Empty unless it is the last given.
  std::vector<Entry> cut_forms(const Entry& entry);

  // The cut forms of the rows that were left out just before it, or before the end.
  std::vector<Entry> left_out_forms();

  // As the functions of these names in readings.h give them.
  std::vector<uint64_t> other_names(const Entry& first) const;
  std::vector<uint64_t> other_successors(const Entry& entry) const;
  bool may_differ_in_count(const Entry& entry, uint64_t digest) const;

  // The entry, fit for other_successors() if it is the last given.
  Entry with_lines_below(Entry entry);

  // The entries that other flags would give above the first of a log, or of a part.
  std::vector<Entry> left_out_above(const Entry& first) const;

  // The entries that have been read, and wait to see whether they are replies.
  std::vector<Entry> waiting() const { return replies_.waiting(); }

  // Those, and the entry that an unfinished last line would give.
  std::vector<Entry> left() const;

  // The first line, of those not passed or settled, that has the name of a known log and may be
  // paired with a row above it. Flows are paired across such a line unless a join is accepted.
  std::optional<uint64_t> possible_join() const;
  bool may_join_between(uint64_t above, uint64_t line) const;  // Below the one, down to the other.
  void pass_joins(uint64_t line);                              // None is there, or above.

  // Gives the entries from possible_join() on again, as if a log began there, until one of the next
  // two is called. `held` has the last entries that were given, back to above that line.
  void suppose_join(const std::deque<Entry>& held);
  // Leaves in `held` the entries of the rows above the join. Those below it are given again.
  void accept_join(std::deque<Entry>& held);
  // Goes on from the end of `held`.
  void reject_join();

  Tally tally() const;

 private:
  // A row that may have to be paired again, or with no row, a header.
  struct Kept {
    std::optional<Row> row;
    Entry entry;
    std::string line;
  };

  struct Counts {
    uint64_t entries = 0;
    uint64_t replies = 0;
  };

  // How things stood when a join was supposed.
  struct Aside {
    Replies replies;
    size_t paired = 0;  // Of `kept_`.
    Counts as_read;
    Counts above;  // The join.
    size_t held_above = 0;
    size_t waiting_above = 0;
    Entry entry;
    std::string line;
  };

  Row parse(std::string_view line);
  bool is_other_zeek_record(const Row& row);
  void notice_unread_part(const Row& row, std::string_view line);
  void begin();
  const Entry* search(bool complete);
  bool is_unfinished(std::string_view line);
  bool is_finished() const;
  bool has_lost_digits(const Row& row) const;
  void add_cut_forms(std::string_view line, std::vector<Entry>& forms);
  bool count(const Row& row);
  bool admit(const Row& row, std::string_view line);
  Replies::Verdict pair(const Row& row, std::string_view line);
  bool pair_again();
  void go_back(size_t paired, Counts counts);
  bool release(bool hurry);
  const Entry* at_end(bool complete);
  void count_broken(uint64_t line, std::string_view fault);
  void give_up_quote();
  void give_up_quote(std::string_view fault);
  void flush_complaints();
  uint64_t printed_name(uint64_t name) const;
  Excerpt down_to(const Entry& first) const;
  [[noreturn]] void refuse() const;

  Input& input_;
  const Options& options_;
  const int modes_;
  Complaint complain_;
  const Lead lead_;
  const Names* const known_;
  bool is_cut_ = false;
  Names later_names_;
  Origin origin_;
  std::optional<ReadAhead> lines_;
  std::unique_ptr<Format> format_;
  Replies replies_;
  Tally tally_;
  Entry entry_;
  std::string_view line_;  // That of `entry_`, until the next call.
  std::string released_line_;
  Excerpt start_;  // Up to the first entry, if that comes early.

  std::deque<uint64_t> joins_;  // The lines of the possible ones.
  std::deque<Kept> kept_;       // From the first of those on.
  size_t to_pair_again_ = 0;    // So many of the last that are kept.
  std::optional<Aside> aside_;

  // Those that still take lines. The entries that they are for keep them.
  std::shared_ptr<Excerpt> part_;             // From a later header, until it has an entry.
  std::shared_ptr<Excerpt> excerpt_;          // From an entry that has the name of a known log.
  std::shared_ptr<Excerpt> earlier_excerpt_;  // It overlaps that, so none ends just below an entry.
  std::shared_ptr<Excerpt> asked_;            // By with_lines_below().

  std::optional<Entry> unfinished_;
  std::optional<uint64_t> first_name_;
  std::array<std::string, 8> left_out_;  // A ring of the last such lines.
  size_t left_out_count_ = 0;            // Since the entry before the last.
  std::string header_;
  bool gave_entry_ = false;
  bool follows_header_ = false;
  bool opens_array_ = false;  // A bracket has come since the last entry.
  uint64_t last_time_ = 0;
  bool ended_ = false;
  bool is_named_as_other_ = false;
  bool is_as_zeek_wrote_ = false;  // Otherwise its bare rows are connections.
  std::string unread_line_;        // The line above, if it is broken or a comment.
  std::vector<std::string> faults_;

  std::string unclosed_;     // The lines of a row that is inside quotes so far.
  bool is_printed_ = false;  // The last row was a JSON object on those lines.
  uint64_t unclosed_from_ = 0;
  uint64_t unclosed_lines_ = 0;

  // Complaints wait for a good row, since a file with none gets one error instead.
  std::vector<std::pair<uint64_t, std::string>> complaints_;
  std::pair<uint64_t, std::string> last_complaint_;
  uint64_t complained_up_to_ = 0;
  uint64_t torn_ = 0;  // Of the broken rows.
};

}  // namespace tidecp::ingest
