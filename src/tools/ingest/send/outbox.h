#pragma once

#include <atomic>
#include <deque>
#include <future>
#include <semaphore>

#include "tools/ingest/send/batch.h"
#include "tools/ingest/send/echo.h"

namespace tidecp::ingest {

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
    std::optional<Echo> rival;  // A piece that goes on from where this one is stored.

    bool is_busy() const;
  };

  // A file that meets a fence is read again, which a long pipe cannot be. For that, the outbox
  // itself checks the rows in hand against the log that has set the fence.
  Outbox(Traffic& traffic, Catalog& catalog, Sent& sent, bool is_pipe)
      : traffic_(traffic), catalog_(catalog), sent_(sent), is_pipe_(is_pipe) {}
  Outbox(const Outbox&) = delete;
  ~Outbox();

  // Waits for the lane's batch before, if any. The lease is kept until this one has landed.
  void send(const std::shared_ptr<Lane>& lane, Batch batch, Catalog::Lease lease);

  // Returns once all batches are acknowledged.
  void flush();

  // The flows that it has left out, since another log had just sent them.
  uint64_t sent_before() const { return sent_before_; }

 private:
  struct Flight {
    std::shared_ptr<Lane> lane;
    size_t entries = 0;
    std::shared_future<void> landed;
  };

  void put(Lane& lane, Batch& batch);
  void put_in_parts(Lane& lane, const Batch& batch);
  bool pass_fence(Lane& lane);
  void find_sibling(Lane& lane, const Batch& batch);
  std::optional<Echo> find_rival(const Lane& lane, uint64_t hash, const TimeSpan& times);
  void check_against_rival(Lane& lane, Batch& batch);
  void await_oldest();

  Traffic& traffic_;
  Catalog& catalog_;
  Sent& sent_;
  const bool is_pipe_;
  std::atomic<uint64_t> sent_before_ = 0;
  std::deque<Flight> flights_;
  size_t entries_in_flight_ = 0;
};

}  // namespace tidecp::ingest
