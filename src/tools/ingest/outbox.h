#pragma once

#include <atomic>
#include <deque>
#include <future>
#include <semaphore>

#include "tools/ingest/catalog.h"

namespace tidecp::ingest {

// The flows of some records of one log.
struct Batch {
  // Where a batch that is too large may be split.
  struct Stop {
    size_t entries = 0;
    Place place;
  };

  tensor::Entries entries;
  std::vector<Stop> stops;
  Cursor cursor;  // Below its last record.

  // Another log that may have these rows next. Its cursor is stored again first, so that either
  // this batch or that log's next one meets a conflict, and its run looks again.
  std::optional<Slot> fence;
};

// What the uploads of one run share.
struct Traffic {
  Traffic(Destination& destination, flows::Schema schema, size_t jobs)
      : destination(destination), schema(schema), turns(jobs) {}

  Destination& destination;
  const flows::Schema schema;
  std::counting_semaphore<> turns;  // For a batch to be in flight.
  std::atomic<size_t> flights = 0;
};

// Entries that have been acknowledged.
struct Sent {
  std::atomic<uint64_t> entries = 0;
  std::atomic<uint64_t> unsure = 0;
  std::atomic<uint64_t> outside_window = 0;  // See Outside for these two.
  std::atomic<uint64_t> outside_history = 0;
};

// Sends the batches of one file. Those of one log go in turn, and those of joined logs side by
// side. Any call may throw what an earlier batch met. Borrows what it is given. One thread at a
// time.
class Outbox {
 public:
  // A log's place in the cluster. It belongs to the log's batch while that is in flight.
  struct Lane {
    Slot slot;
    std::optional<uint64_t> time;  // That of the log's first record that has one, or else 1.
    std::shared_future<void> flight;

    bool is_busy() const;
  };

  // A pipe does not heed fences, since a long one cannot be read again.
  Outbox(Traffic& traffic, Sent& sent, bool heeds_fences)
      : traffic_(traffic), sent_(sent), heeds_fences_(heeds_fences) {}
  Outbox(const Outbox&) = delete;
  ~Outbox();

  // Waits for the lane's batch before, if any. The lease is kept until this one has landed.
  void send(const std::shared_ptr<Lane>& lane, Batch batch, Catalog::Lease lease);

  // Returns once all batches are acknowledged.
  void flush();

 private:
  struct Flight {
    std::shared_ptr<Lane> lane;
    size_t entries = 0;
    std::shared_future<void> landed;
  };

  void put(Lane& lane, const Batch& batch);
  void put_in_parts(Lane& lane, const Batch& batch);
  bool pass_fence(Lane& lane);
  void await_oldest();

  Traffic& traffic_;
  Sent& sent_;
  const bool heeds_fences_;
  std::deque<Flight> flights_;
  size_t entries_in_flight_ = 0;
};

}  // namespace tidecp::ingest
