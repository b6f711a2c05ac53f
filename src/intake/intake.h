#pragma once

#include "base/standing_line.h"
#include "intake/claims.h"
#include "intake/policy.h"
#include "intake/reading.h"
#include "intake/refused_cells.h"
#include "intake/reserve.h"
#include "intake/stripe_writer.h"

namespace tidecp::intake {

// The door for batches: it answers resends, applies backpressure, and waits for admission. Use it
// under the node's lock. It lives as long as the node.
class Intake {
 public:
  Intake(net::Rpc& rpc, ledger::Ledger& ledger, StripeWriter& writer, uint64_t queue_entries,
         LateLimits late = {});

  // Returns once the batch is admitted. Throws kConflict if its id has other content or its cursor
  // has moved, kGone if the content can no longer be told, kInvalid if the ledger may not take its
  // id, kTooLarge if the memory could never hold it, kBusy if this attempt had no effect, or
  // kUnavailable if the outcome is unknown.
  ledger::Admission put(Batch batch);

  // For a batch that may take too much memory to read. Throws as put() does, unless it may be read.
  void check_unread(const ledger::BatchId& id, const Reading& reading);

  // For a batch that has waited too long to be decoded. Throws kBusy, unless it is a resend.
  void refuse_unread(const ledger::BatchId& id);

  // Why a new batch would be refused here, or empty.
  std::string refusing() const;
  uint64_t refused() const { return refused_; }

  // Those of the batches from first_new_time() on that even the reserve had no room for.
  const RefusedCells& refused_cells() const { return refused_cells_; }
  void note_refused_cells(const Batch& batch);

  void set_allowance(Allowance allowance) { room_.set_allowance(allowance); }
  void renew_allowance_with(std::function<void()> renew) { room_.renew_with(std::move(renew)); }

  // Whether a batch lately did not fit, although no other was on its way.
  bool lacks_room_for_a_batch() const { return rpc_.env().now() < lacks_room_until_; }
  bool lacks_room_for_a_small_batch() const { return rpc_.env().now() < lacks_small_room_until_; }

 private:
  // What is left of a batch once its entries are on their way.
  struct Request {
    ledger::BatchStub stub;
    std::optional<ledger::CursorMove> move;
  };

  bool was_sent(const ledger::BatchId& id);
  bool is_admitted(const ledger::BatchStub& stub) const;
  std::optional<ledger::Admission> outcome(const Request& request) const;
  std::optional<Error> objection(const Request& request) const;
  void insist_on_no_objection(const Request& request) const;
  bool cluster_refuses_all() const;
  bool has_room_in_queue(uint64_t entries) const;
  bool fits_in_memory(const Batch& batch);
  void note_lack_of_room(bool for_large_batch);
  std::optional<Error> refusal(const Batch& batch);
  void end_refusals();
  NodeId choose_writer(const Batch& batch) const;
  ledger::Admission forward(Batch batch);
  void wait_for_queue(const Batch& batch);
  std::optional<uint64_t> must_claim(const Batch& batch);
  ledger::Admission write_here(Batch batch);
  ledger::Admission refuse(const Request& request, const Error& cause);

  net::Rpc& rpc_;
  ledger::Ledger& ledger_;
  StripeWriter& writer_;
  const uint64_t queue_entries_;
  const LateLimits late_;
  Reserve reserve_;
  RefusedCells refused_cells_;
  Claims claims_{rpc_, ledger_};
  Room room_{rpc_.topology(), ledger_.state(), writer_};
  Time lacks_room_until_ = Time::min();
  Time lacks_small_room_until_ = Time::min();
  size_t batches_in_line_ = 0;  // They wait for a place in the queue.
  uint64_t entries_in_line_ = 0;
  StandingLine line_;
  uint64_t refused_ = 0;
};

}  // namespace tidecp::intake
