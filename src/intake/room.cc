#include "intake/room.h"

namespace tidecp::intake {
namespace {

uint64_t excess_of(const Batch& batch) { return batch.weight() - batch.stub.entries; }

}  // namespace

// Every writer's batches are spread over all workers, and each writer may have as many as this one.
uint64_t Room::on_its_way() {
  for (; !heavy_.empty() && is_done(*heavy_.front()); heavy_.pop_front()) {
    excess_ -= excess_of(heavy_.front()->batch);
  }
  const size_t writers = topology_.is_sparse(workers()) ? topology_.writers(workers()) : workers();
  return state_.pending_entries + writers * (writer_.waiting_entries() + excess_);
}

bool Room::fits(const Batch& batch) {
  return !allowance_ || on_its_way() + batch.weight() <= allowance_->usual * workers();
}

bool Room::fits_with_spare(const Batch& batch) {
  if (!allowance_) return true;
  const auto [usual, spare] = *allowance_;
  return usual > 0 && on_its_way() + batch.weight() <= (usual + spare) * workers();
}

void Room::note(std::shared_ptr<const StripeWriter::Ticket> submitted) {
  if (!allowance_ || excess_of(submitted->batch) == 0) return;
  excess_ += excess_of(submitted->batch);
  heavy_.push_back(std::move(submitted));
}

bool Room::is_done(const StripeWriter::Ticket& ticket) const {
  const ledger::BatchId& id = ticket.batch.stub.id;
  if (!covers(state_.book.admitted, id)) return ticket.failure.has_value();
  const auto admission = state_.book.find(id);
  return !admission || admission->version <= state_.latest_version();
}

}  // namespace tidecp::intake
