#include "intake/memory_plan.h"

#include <cmath>

#include "cluster/ledger/rooms.h"
#include "tensor/kernels/matrix.h"

namespace tidecp::intake {
namespace {

// A new label's place in a dictionary, and its row while that is mostly zeros.
constexpr Holdings kNewLabel{.cell_bytes = 24, .packed_row_bytes = 28, .labels = 1, .rows = 1};

// Work keeps this share of its least part on a node that holds more than its room.
constexpr double kWorkWhenOverfull = 0.25;

double padded_bytes(size_t columns) {
  constexpr size_t kPadding = tensor::Matrix::kPadding;
  return sizeof(float) * ((columns + kPadding - 1) & ~(kPadding - 1));
}

std::vector<double> rooms_of(std::span<const NodeId> nodes, const ledger::Roster& roster,
                             double usual_room) {
  std::vector<double> rooms;
  for (const NodeId node : nodes) {
    const ledger::Member* member = roster.find(node);
    rooms.push_back(member != nullptr && member->room_bytes > 0 ? member->room_bytes : usual_room);
  }
  return rooms;
}

}  // namespace

Prices::Prices(const MemoryPolicy& policy, size_t rank, size_t scouts, bool is_in_team)
    : policy_(policy),
      dense_row_(
          padded_bytes(rank) * (is_in_team ? policy.dense_copies_in_team : policy.dense_copies) +
          padded_bytes(scouts) * (is_in_team ? policy.scout_copies_in_team : policy.scout_copies)),
      packed_copies_(is_in_team ? policy.packed_copies_in_team : policy.packed_copies) {}

double Prices::of(const Holdings& holdings) const {
  return policy_.cell_copies * holdings.cell_bytes + packed_copies_ * holdings.packed_row_bytes +
         policy_.label_bytes * holdings.labels + policy_.row_overhead_bytes * holdings.rows +
         of_dense_rows(holdings);
}

double Prices::of_dense_rows(const Holdings& holdings) const {
  const double unpacked = policy_.cells_a_row_to_thin * holdings.rows / (holdings.cells + 1.0);
  return holdings.rows * dense_row_ * std::clamp(unpacked, policy_.least_unpacked_share, 1.0);
}

double Prices::of_new_label() const { return of(kNewLabel); }

MemoryPlan::MemoryPlan(const MemoryPolicy& policy, uint64_t limit_bytes, uint64_t client_bytes)
    : policy_(policy),
      limit_(limit_bytes),
      room_(std::max(
          most_resident() - policy.work_share * limit_ - client_bytes - policy.empty_node_bytes,
          1.0)) {}

double MemoryPlan::excess_allowed(double free_disk_bytes) const {
  return policy_.most_excess * std::min(free_disk_bytes / limit_, 1.0);
}

spill::Ceilings MemoryPlan::ceilings(double price) const {
  const double excess = std::clamp((price / room_ - 1) / policy_.most_excess, 0.0, 1.0);
  const auto bytes = [&](double share) -> size_t {
    return share * std::max(limit_ - policy_.empty_node_bytes, 0.0);
  };
  const size_t heap = bytes(policy_.heap_share);
  return {.arrays = bytes(std::lerp(policy_.heap_share, policy_.heap_share_at_most_excess, excess)),
          .others = bytes(policy_.trimmed_share),
          .cold = heap - std::min<size_t>(heap, policy_.spare_bytes_for_cold)};
}

MemoryBudget MemoryPlan::budget(double price, double price_of_dense_rows) const {
  const double least = policy_.work_share * limit_;
  const double bytes = std::max(least + room_ - price, kWorkWhenOverfull * least);
  return {.refresh = price_of_dense_rows + policy_.refresh_share * bytes,
          .flush = policy_.flush_share * bytes,
          .survey = policy_.survey_share * bytes,
          .save = policy_.save_share * bytes,
          .old_versions = policy_.old_versions_share * bytes};
}

double room_of_voters(const ledger::State& state, double usual_room, double excess) {
  const std::vector<double> rooms =
      rooms_of(state.roster.voters().list(), state.roster, usual_room);
  return rooms.empty() ? usual_room
                       : ledger::room_after_failure(rooms, state.spared_members(), excess);
}

double cluster_room(const ledger::State& state, double usual_room, double excess) {
  const double most = room_of_voters(state, usual_room, excess);
  const std::vector<double> rooms = rooms_of(*state.work.heirs(), state.roster, usual_room);
  return rooms.empty() ? most : std::min(most, std::ranges::min(rooms) * rooms.size());
}

}  // namespace tidecp::intake
