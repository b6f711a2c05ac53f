#pragma once

#include <atomic>
#include <deque>
#include <future>

#include "flows/batch.h"
#include "tools/ingest/matcher.h"

namespace tidecp::ingest {

// Sends the entries of one log that the cluster lacks.
//
// A chain's batches go one at a time, so what is admitted is always its start. The chains of joined
// logs go side by side. An id takes only one content, so of two uploads that race, one is refused
// and reads the receipts again.
//
// Borrows what it is given. One thread at a time.
class Upload {
 public:
  struct Settings {
    std::string sensor = "log";  // Begins the producer's name.
    size_t batch_entries = 1 << 17;
    size_t jobs = 1024;  // Logs in flight at once, whether they are files or joined in one.

    // The cluster admits batches once for each version, however large they are. So a batch grows
    // while the one before it is in flight, up to its share of this many entries.
    size_t growth_entries = flows::kMaxBatchEntries;
  };

  struct Sent {
    uint64_t entries = 0;
    uint64_t outside_window = 0;  // Those of them that retention leaves out of the tensor.
  };

  Upload(Input& input, Log& log, const Options& options, const Settings& settings,
         const Starts& starts, Destination& destination, Matcher::Note note);

  // Handles up to a batch of entries, and returns whether there may be more right now. When it
  // returns false, all that was new is acknowledged. `complete` is as for Log::next().
  bool step(bool complete);

  // Reads on as if the log were complete, and sends nothing. Returns whether the receipts account
  // for its first `entries`. No step may follow.
  bool finds_sent(uint64_t entries);

  // Whether the last step ended at the start of a pending log.
  bool is_blocked() const { return is_blocked_; }

  Sent sent() const { return {sent_, outside_window_}; }  // What this upload had acknowledged.

  // Entries that the cluster is known to have.
  uint64_t safe() const { return matcher_->matched() + sent_ - sent_before_start_; }

 private:
  using End = Matcher::End;

  // Some batches of one chain, which a thread sends in turn.
  struct Flight {
    std::string producer;
    size_t entries = 0;
    std::future<uint64_t> landed;  // With the seq that follows them.
  };

  bool advance(bool complete);
  void add(const Entry& entry);
  bool may_grow() const;
  size_t share() const;
  void send(std::launch launch = std::launch::async);
  void put(const std::string& producer, End& end, const tensor::Entries& batch);
  uint64_t put_from_pipe(const std::string& producer, End end, const tensor::Entries& batch);
  uint64_t seq_after(const std::string& producer, uint64_t entries);
  bool has_all_before(const std::string& producer, uint64_t seq);
  void see(const std::string& producer, uint64_t next);
  void require_earlier_batches();
  void check_pipe();
  void flush();
  bool is_flying(const std::string& producer) const;
  bool has_landed() const;
  bool is_crowded() const;
  void await_oldest();
  void start();

  Input& input_;
  Log& log_;
  const size_t modes_;
  const Settings& settings_;
  const Starts& starts_;
  Destination& destination_;
  Matcher::Note note_;

  size_t rival_ = 0;
  std::optional<Matcher> matcher_;
  bool is_blocked_ = false;
  bool has_paused_ = false;  // Since the last batch.
  Time checked_at_ = std::chrono::steady_clock::now();

  struct Seen {
    std::string producer;
    uint64_t next = 0;  // The cluster had every batch below this seq.
  };
  std::deque<Seen> seen_;  // The last chains that were sent or matched.
  std::string ids_;        // The cluster's, from before any of those.

  size_t chains_ = 0;  // As the matcher counted them when `producer_` was taken.
  std::string producer_;
  End end_;
  size_t lone_entries_ = 0;            // How many more go in batches of their own.
  std::vector<tensor::Entries> full_;  // They go before `batch_`.
  tensor::Entries batch_;

  std::atomic<uint64_t> sent_ = 0;
  std::atomic<uint64_t> outside_window_ = 0;
  uint64_t sent_before_start_ = 0;
  size_t conflicts_ = 0;
  bool has_lost_rows_ = false;  // Of a pipe's earlier chains, by a restore.
  std::atomic<size_t> unlanded_ = 0;
  std::deque<Flight> flights_;
};

}  // namespace tidecp::ingest
