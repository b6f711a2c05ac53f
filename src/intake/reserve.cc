#include "intake/reserve.h"

#include "cluster/ledger/refusals.h"
#include "intake/policy.h"

namespace tidecp::intake {

std::optional<uint64_t> first_new_time(const ledger::State& state) {
  const std::optional<uint64_t> end = state.window_end();
  return end && state.history.span ? std::min(*end, state.history.span->traffic_end) : end;
}

bool Reserve::take(const ledger::State& state, const Batch& batch, Room& room) {
  if (!state.window_end() ||
      !(state.backlog.refusing.empty() || ledger::is_for_room(state.refusal()))) {
    return false;
  }
  taken_.erase(taken_.begin(), taken_.lower_bound(state.latest()->figures.window_start->low));
  if (!is_wanted(state, batch) || !is_affordable(state, batch, room)) return false;
  last_loan_ = {batch.time, {batch.stub.entries, room.weight(batch), batch.entries.size()}};
  Taken& taken = taken_[batch.time];
  taken.entries += last_loan_->taken.entries;
  taken.weight += last_loan_->taken.weight;
  taken.bytes += last_loan_->taken.bytes;
  return true;
}

void Reserve::give_back(const Loan& loan) {
  const auto bin = taken_.find(loan.time);
  if (bin == taken_.end()) return;
  Taken& taken = bin->second;
  taken.entries -= std::min(taken.entries, loan.taken.entries);
  taken.weight -= std::min(taken.weight, loan.taken.weight);
  taken.bytes -= std::min(taken.bytes, loan.taken.bytes);
  if (taken.entries == 0) taken_.erase(bin);
}

// A new bin gets more than its part, since it must hold real traffic to move anything. If the
// window has crossed a gap ahead of the history, its own bins have had their turn.
bool Reserve::is_wanted(const ledger::State& state, const Batch& batch) const {
  const bool has_crossed_gap = first_new_time(state) < state.latest()->figures.window_start->low;
  const bool is_new = batch.time >= (has_crossed_gap ? state.window_end() : first_new_time(state));
  const auto bin = taken_.find(batch.time);
  if (bin == taken_.end()) return is_new;
  const uint64_t parts =
      is_new ? 1 : state.retention.bins * std::max<size_t>(state.work.workers->size(), 1);
  return bin->second.entries < kPolicy.reserve_share * state.latest()->figures.nonzeros / parts;
}

// Even the first batch of a bin must not take a node past its memory limit, or leave a disk without
// room for the checkpoint that would free it. A bin's further batches leave half of the
// reserve to the first batches of the bins that follow.
bool Reserve::is_affordable(const ledger::State& state, const Batch& batch, Room& room) const {
  uint64_t weight = room.weight(batch);
  uint64_t bytes = batch.entries.size();
  for (const auto& [time, taken] : taken_) {
    weight += taken.weight;
    bytes += taken.bytes;
  }
  const bool is_further = taken_.contains(batch.time);
  if (is_further) {
    weight *= 2;
    bytes *= 2;
  }
  const double saved_each = static_cast<double>(state.catalog.checkpoint_bytes()) /
                            std::max<size_t>(state.work.workers->size(), 1);
  const double most_bytes = kPolicy.reserve_bytes + kPolicy.reserve_share_of_saved * saved_each;
  if (state.refusal() == ledger::Refusal::kDisk && bytes > most_bytes) return false;
  return weight <= room.spare() || (is_further ? room.fits(batch) : room.fits_with_spare(batch));
}

}  // namespace tidecp::intake
