#pragma once

#include <deque>
#include <future>

#include "tools/ingest/destination.h"
#include "tools/ingest/log.h"

namespace tidecp::ingest {

// Sends each entry of one log exactly once, with no state but the cluster's receipts.
//
// The log's first entry names its producer, so the name survives growth, renaming and gzip. Batches
// go one at a time, as seq 0, 1, 2 and so on, so what is admitted is always a prefix of the log.
// An upload first checks the log against the receipts, and sends what follows them. If they are of
// another log that begins alike, it moves on to the next name. An id takes only one content, so of
// two uploads that race, one gets a conflict and starts over.
//
// Borrows what it is given. One thread at a time.
class Upload {
 public:
  struct Settings {
    std::string sensor = "log";  // Begins the producer's name.
    size_t batch_entries = 1 << 17;
  };

  using Note = std::function<void(std::string_view)>;

  Upload(Input& input, Log& log, const Options& options, const Settings& settings,
         Destination& destination, Note note);

  // Handles up to a batch of entries, and returns whether there may be more right now. When it
  // returns false, all that was read is acknowledged. `complete` says that a file will not grow.
  bool step(bool complete);

  uint64_t sent() const { return sent_; }  // Entries that this upload had acknowledged.
  uint64_t safe() const { return safe_; }  // Entries that the cluster is known to have.

 private:
  bool advance(bool complete);
  void look_up(const Row& first);
  bool matches_receipts(const Row& row);
  bool is_accounted_for();
  uint64_t name_of(const Row& row) const;
  uint64_t digest_of(const Row& row) const;
  void send();
  void await_acknowledgement();
  void start_over();

  Input& input_;
  Log& log_;
  const size_t modes_;
  const Settings& settings_;
  Destination& destination_;
  Note note_;

  size_t rivals_ = 0;  // Other logs that begin alike and came first.
  std::string producer_;
  std::deque<Receipt> unchecked_;
  Receipt checked_;  // What the log has given so far toward the first of those.
  uint64_t next_seq_ = 0;
  tensor::Entries batch_;
  uint64_t sent_ = 0;
  uint64_t safe_ = 0;
  size_t conflicts_ = 0;
  std::future<size_t> in_flight_;
};

}  // namespace tidecp::ingest
