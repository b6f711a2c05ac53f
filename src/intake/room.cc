#include "intake/room.h"

#include "intake/policy.h"

namespace tidecp::intake {

void Room::set_allowance(Allowance allowance) {
  allowance_ = allowance;
  allowed_at_ = state_.latest_version();
  const ledger::Producers producers(state_);
  for (Uncounted& batch : uncounted_) {
    if (!batch.admitted_by && producers.has(batch.ticket->batch.stub.id)) {
      batch.admitted_by = state_.catalog.last();
    }
  }
}

uint64_t Room::weight(const Batch& batch) const {
  return batch.stub.entries + (allowance_ ? allowance_->label_weight * batch.new_labels() : 0);
}

// Labels are spread over all workers, but a batch's writer decodes all of its entries itself.
uint64_t Room::room_needed(const Batch& batch, uint64_t new_labels) const {
  const size_t fewest =
      ledger::fewest_heirs(state_.roster.voters().size(), state_.spared_members());
  return std::max<uint64_t>(batch.stub.entries + allowance_->label_weight * new_labels,
                            batch.stub.entries * fewest);
}

// The ledger counts only entries. Each writer may have as many labels on their way as this one.
uint64_t Room::on_its_way() {
  for (; !uncounted_.empty() && is_done(uncounted_.front()); uncounted_.pop_front()) {
    weight_of_labels_ -= uncounted_.front().weight_of_labels;
  }
  return state_.backlog.pending_entries +
         writers() * (writer_.waiting_entries() + weight_of_labels_);
}

size_t Room::writers() const {
  const size_t all = std::max<size_t>(state_.work.workers->size(), 1);
  return topology_.is_sparse(all) ? std::min(topology_.writers_of_load(all), all) : all;
}

bool Room::fits(const Batch& batch) {
  if (renew_ && allowed_at_ != state_.latest_version()) renew_();
  return !allowance_ || on_its_way() + room_needed(batch, batch.new_labels()) <= allowance_->free;
}

bool Room::fits_with_spare(const Batch& batch) {
  return !allowance_ || (allowance_->free > 0 &&
                         on_its_way() + weight(batch) <= allowance_->free + writers() * spare());
}

std::optional<uint64_t> Room::most_ahead_of(const Batch& batch) {
  if (!allowance_ || !fits(batch) || on_its_way() + writers() * weight(batch) <= allowance_->free) {
    return std::nullopt;
  }
  return allowance_->free - weight(batch);
}

bool Room::is_large(const Batch& batch) const {
  return allowance_ &&
         std::max(batch.stub.entries, batch.labels.value) > kPolicy.least_large_batch &&
         room_needed(batch, batch.labels.value) > kPolicy.large_batch_share * allowance_->if_empty;
}

bool Room::never_fits(const Batch& batch) const {
  return is_large(batch) && room_needed(batch, batch.labels.value) > allowance_->if_empty;
}

void Room::note(std::shared_ptr<const StripeWriter::Ticket> submitted) {
  const uint64_t of_labels = weight(submitted->batch) - submitted->batch.stub.entries;
  if (of_labels == 0) return;
  weight_of_labels_ += of_labels;
  uncounted_.push_back({std::move(submitted), of_labels});
}

bool Room::is_done(const Uncounted& batch) const {
  const ledger::BatchId& id = batch.ticket->batch.stub.id;
  const ledger::Producers producers(state_);
  if (!producers.has(id)) return batch.ticket->failure.has_value();
  if (batch.admitted_by && *batch.admitted_by <= allowance_->counted_through) return true;
  const auto admission = producers.find(id);
  return !admission || admission->version <= state_.latest_version();
}

}  // namespace tidecp::intake
