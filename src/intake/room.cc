#include "intake/room.h"

#include <cmath>

#include "intake/policy.h"

namespace tidecp::intake {
namespace {

uint64_t excess_of(const Batch& batch) { return batch.weight() - batch.stub.entries; }

// The share of a limit that a batch takes, with the weight that is `ahead` of it. One with few
// labels is priced by those and its bare entries. These are not divided among the workers, since
// each of them may take such a batch at the same moment.
double share_of(const Allowance::Limit& limit, size_t workers, const Batch& batch,
                uint64_t ahead = 0) {
  if (limit.weight == 0) return ahead + batch.weight() == 0 ? 0 : HUGE_VAL;
  const double all = static_cast<double>(limit.weight) * workers;
  const double by_weight = (ahead + batch.weight()) / all;
  if (batch.labels.value == 0 || limit.bare_entries == 0) return by_weight;
  const double bare = static_cast<double>(batch.stub.entries) / limit.bare_entries;
  return std::min(by_weight, (ahead + batch.labels.value) / all + bare);
}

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
  return !allowance_ || share_of(allowance_->usual, workers(), batch, on_its_way()) <= 1;
}

bool Room::is_large(const Batch& batch) const {
  return allowance_ && batch.weight() > kPolicy.least_large_batch &&
         share_of(allowance_->if_empty, workers(), batch) > kPolicy.large_batch_share;
}

// The answer is final, so the members that are away count too.
bool Room::never_fits(const Batch& batch) const {
  if (!allowance_ || !is_large(batch)) return false;
  const size_t nodes = std::max(workers(), state_.roster.members.size());
  // A cluster that holds far less than the batch will never have more room than now.
  const uint64_t held =
      state_.pending_entries + (state_.latest() ? state_.latest()->figures.nonzeros : 0);
  const bool is_empty = held < kPolicy.large_batch_share * batch.stub.entries &&
                        !is_provisional() && state_.refusing.empty();
  return (is_empty || share_of(allowance_->if_empty, nodes, batch) > 1) &&
         share_of(allowance_->usual, nodes, batch) > 1;
}

bool Room::fits_with_spare(const Batch& batch) {
  if (!allowance_) return true;
  const uint64_t usual = allowance_->usual.weight;
  const uint64_t spare = allowance_->spare;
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
