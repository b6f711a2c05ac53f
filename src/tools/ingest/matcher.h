#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <map>

#include "tools/ingest/log.h"
#include "tools/ingest/opening.h"
#include "tools/ingest/starts.h"

namespace tidecp::ingest {

// Finds the entries of a log that the cluster lacks, with no state but the cluster's receipts.
//
// The cluster holds chains. A chain is a run of entries, sent in order as seq 0, 1, 2 and so on of
// a producer that is named after the first of them. A log is usually one chain. Another begins
// after a repeated header, where a known log begins, and where the log parts from what was sent.
//
// A receipt has a count and a digest, so it shows whether a whole batch matches and nothing about a
// part of one. Where that leaves it open which entries were sent, the matcher stops.
//
// Borrows what it is given. One thread at a time.
class Matcher {
 public:
  // The first entries that a run adds to a chain go in batches of their own. Their receipts show
  // whether another log goes on in the same way at that point.
  static constexpr size_t kLoneEntries = 2;

  using Note = std::function<void(std::string_view)>;
  using LookUp = std::function<std::vector<Receipt>(const std::string& producer)>;

  struct End {
    uint64_t seq = 0;      // The first that is free.
    uint64_t entries = 0;  // In the batches below it.
  };

  enum class Step : uint8_t {
    kNew,       // The cluster lacks entry().
    kProgress,  // Call again.
    kNothing,   // The log has no more for now.
    kBlocked,   // The next entry begins a pending or waiting log, which must be sent first.
    kRestart,   // Rewind the log, and match it against the next rival.
  };

  // A log whose first entry equals another's by chance is its rival, and has the same name with
  // "-1", "-2" and so on. Release 0.3.0 also made rivals of logs that differed much later, which
  // are found only by reading the log again. `rival` is the number to begin with then, or 0.
  Matcher(Log& log, const Starts& starts, std::string sensor, size_t rival, LookUp look_up,
          Note note);

  // `complete` is as for Log::next(). Throws kInvalid if it cannot tell what is new.
  Step next(bool complete);

  // After kNew: the entry, and the chain that it goes on. chains() counts the chains so far, and
  // end() is where this one ended in the cluster.
  const Entry& entry() const { return entry_; }
  size_t chains() const { return chains_; }
  const std::string& producer() const { return chain_.producer; }
  End end() const { return {chain_.next_seq, chain_.entries}; }

  uint64_t matched() const { return matched_; }  // Entries that the receipts account for.

 private:
  // Old receipts are merged, and may stand for more entries than memory should hold.
  static constexpr size_t kMaxHeldEntries = 1 << 18;

  struct Chain {
    uint64_t name = 0;
    size_t rival = 0;
    std::string producer;
    std::deque<Receipt> unchecked;
    uint64_t next_seq = 0;
    uint64_t entries = 0;  // Below `next_seq`.
    uint64_t matched = 0;
    bool has_gap = false;  // It has later receipts, which a restore cut off from these.
  };

  // How a chain began in this log.
  struct Start {
    std::string producer;
    Entry entry;
    Opening opening;
  };

  // Lines that were taken for a short log which is joined here.
  struct Doubt {
    uint64_t first_line = 0;
    uint64_t last_line = 0;
    bool is_older = false;  // This file was written before that log's.
  };

  bool read(bool complete);
  void read_ahead(size_t entries, bool complete);
  Chain fetch(uint64_t name, size_t rival = 0);
  Chain chain_for(const Entry& first);
  bool refuse_early_array(bool complete);
  void enter(Chain chain);
  Step place(bool complete);
  std::optional<Step> await_part(uint64_t name, bool complete);
  bool refuse_copy(const Start& start, bool complete);
  bool check(bool complete);
  void drop_compared();
  void pop_held();
  void begin_chain(Chain chain);
  Step mismatch(bool complete);
  void accept_trial();
  [[noreturn]] void refuse_gap() const;
  [[noreturn]] void stop(std::string_view how) const;

  // In matcher_chance.cc.
  void drop_trial();
  bool try_own_rival(size_t from);
  bool has_other_times(size_t size) const;
  bool trial_has_other_times(bool complete);
  bool trial_goes_on_otherwise(bool complete);
  const ShortLog* short_log_of_trial() const;
  bool follows_own_rows() const;
  void doubt_short_trial();
  void report_doubt();
  bool parts_from_another_file() const;
  [[noreturn]] void refuse_parting(uint64_t line) const;
  bool is_of_one_second(size_t entries) const;
  bool trial_was_chance(bool complete);
  bool is_repeat_in_one_second() const;
  void refuse_other_reading(const Chain& chain, const Entry& first, size_t second, bool complete);
  void refuse_other_successor(const Entry& entry, uint64_t digest) const;
  bool start_was_chance(bool complete);
  bool resumes_later(bool complete);

  // In matcher_joins.cc.
  bool send_scout();
  bool send_scout(uint64_t last);
  Step follow_scout(bool complete);
  Step recall_scout(bool is_join);

  // In matcher_cuts.cc.
  bool was_cut(const Entry& last, const Receipt& receipt);
  bool held_a_cut_row(uint64_t digest);
  bool held_left_rows();
  void pass_receipt();
  bool ends_above(const Chain& chain, const Entry& first) const;
  bool drop_half_line(bool complete);
  bool was_sent_from_second_entry(bool complete);

  Log& log_;
  const Starts& starts_;
  const std::string sensor_;
  const size_t rival_;
  const LookUp look_up_;
  const Note note_;
  Pieces::Watch watch_;

  Chain chain_;
  Start start_;
  std::optional<Start> first_;  // That of the first chain once it is left, if no trial can find it.
  size_t chains_ = 0;
  std::optional<Chain> trial_;  // A known log that may begin at the first held entry.
  Chain fetched_;               // The same, as it was before any of it was compared.
  absl::flat_hash_map<uint64_t, Chain> repeated_;  // Logs whose first entry came up by chance.
  std::optional<std::vector<Chain>> own_rivals_;   // The long ones of `chain_`, once looked up.

  uint64_t parted_at_ = 0;    // The line where it left another file for what may be a known log.
  bool follows_new_ = false;  // The entry above the held ones was new.
  uint64_t new_names_ = 0;    // If so, the sum of the names of the new ones in a row.

  std::optional<Doubt> doubted_;  // Until it is seen whether another log follows.

  std::shared_ptr<Matcher> scout_;  // It has the log while that supposes a join.
  bool is_scout_ = false;

  std::deque<Entry> held_;  // Read, and not yet found to be sent or new.
  size_t cursor_ = 0;       // How many of them have been compared.
  bool is_placed_ = false;  // The first of them is known to belong to `chain_`.
  Receipt checked_;         // What the log has given so far toward the next receipt.
  uint64_t checked_from_line_ = 0;
  std::map<uint64_t, uint64_t> overturned_;  // By line, what replies would add to its digest.
  Entry above_lone_;  // The last that matched, if the next receipt has one entry.
  uint64_t matched_ = 0;
  uint64_t placed_ = 0;  // Entries that have been found to be sent or new.
  Entry entry_;
};

}  // namespace tidecp::ingest
