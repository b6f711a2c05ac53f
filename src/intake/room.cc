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
                uint64_t ahead = 0, size_t copies = 1) {
  if (limit.weight == 0) return ahead + batch.weight() == 0 ? 0 : HUGE_VAL;
  const double all = static_cast<double>(limit.weight) * workers;
  const double by_weight = (ahead + copies * batch.weight()) / all;
  if (batch.labels.value == 0 || limit.bare_entries == 0) return by_weight;
  const double bare = static_cast<double>(batch.stub.entries) / limit.bare_entries;
  return std::min(by_weight, (ahead + copies * batch.labels.value) / all + bare);
}

}  // namespace

void Room::set_allowance(Allowance allowance) {
  allowance_ = allowance;
  allowed_at_ = state_.latest_version();
}

// Every writer's batches are spread over all workers, and each writer may have as many as this one.
uint64_t Room::on_its_way() {
  for (; !heavy_.empty() && is_done(*heavy_.front()); heavy_.pop_front()) {
    excess_ -= excess_of(heavy_.front()->batch);
  }
  return state_.backlog.pending_entries + writers() * (writer_.waiting_entries() + excess_);
}

size_t Room::writers() const {
  const size_t all = std::max<size_t>(state_.work.workers->size(), 1);
  return topology_.is_sparse(all) ? topology_.writers(all) : all;
}

// Those that take tiles.
size_t Room::workers() const {
  return std::max<size_t>(state_.work.workers->size() - state_.work.spared.size(), 1);
}

// It decides a final answer, so the members that are away count too.
double Room::share_of_empty_cluster(const Batch& batch) const {
  const size_t members = std::max(state_.work.workers->size(), state_.roster.members.size());
  return share_of(allowance_->if_empty, std::max<size_t>(members - state_.work.spared.size(), 1),
                  batch);
}

// Such a cluster will never have more room than now, so it takes what an empty one would.
bool Room::finds_cluster_empty(const Batch& batch) const {
  const uint64_t held = state_.latest() ? state_.latest()->figures.nonzeros : 0;
  return held < kPolicy.large_batch_share * batch.stub.entries && !is_provisional() &&
         allowance_->has_room_as_if_empty;
}

bool Room::fits(const Batch& batch) {
  if (renew_ && allowed_at_ != state_.latest_version()) renew_();
  if (!allowance_) return true;
  const uint64_t ahead = on_its_way();
  return share_of(allowance_->usual, workers(), batch, ahead) <= 1 ||
         (ahead == 0 && finds_cluster_empty(batch) &&
          share_of(allowance_->if_empty, workers(), batch) <= 1);
}

std::optional<uint64_t> Room::most_ahead_of(const Batch& batch) {
  if (!allowance_ || writers() == 1 || !fits(batch)) return std::nullopt;
  const Allowance::Limit& usual = allowance_->usual;
  if (share_of(usual, workers(), batch, on_its_way(), writers()) <= 1) return std::nullopt;
  const double left = std::max(1 - share_of(usual, workers(), batch), 0.0);
  return static_cast<uint64_t>(left * usual.weight * workers());
}

bool Room::is_large(const Batch& batch) const {
  return allowance_ && batch.weight() > kPolicy.least_large_batch &&
         share_of(allowance_->if_empty, workers(), batch) > kPolicy.large_batch_share;
}

bool Room::never_fits(const Batch& batch) const {
  return is_large(batch) && share_of_empty_cluster(batch) > 1;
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
  const ledger::Producers producers(state_);
  if (!producers.has(id)) return ticket.failure.has_value();
  const auto admission = producers.find(id);
  return !admission || admission->version <= state_.latest_version();
}

}  // namespace tidecp::intake
