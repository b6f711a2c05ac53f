#include "node/memory_watch.h"

#include "intake/policy.h"

namespace tidecp::node {
namespace {

using Phase = intake::MemorySample::Phase;

uint64_t usable_bytes(const Options& options) {
  return static_cast<uint64_t>(options.memory_limit_bytes * (1 - intake::kPolicy.spare_memory)) -
         options.client_memory_bytes;
}

// Room is kept for an even part of the tensor among all nodes but one. A node that has that much
// already, because a peer is away or has only just come back, keeps no more.
double failover(const ledger::State& state, uint64_t cells) {
  const size_t nodes = state.roster.voters().size();
  if (nodes < 3) return 1;
  const double most = nodes / (nodes - 1.0);
  if (cells == 0) return most;
  const double even_part = state.latest()->figures.nonzeros / (nodes - 1.0);
  return std::clamp(even_part / cells, 1.0, most);
}

}  // namespace

MemoryWatch::MemoryWatch(const engine::Site& site, const engine::Worker& worker,
                         intake::Intake& intake, const Options& options)
    : site_(site),
      worker_(worker),
      intake_(intake),
      options_(options),
      headroom_(usable_bytes(options)) {}

leader::Memory MemoryWatch::look() {
  if (options_.memory_limit_bytes == 0) return leader::Memory::kFree;
  const intake::MemorySample now = sample();
  headroom_.note(now);
  steer_allocator(now);
  const uint32_t rank = site_.ledger.state().settings.value_or(options_.settings).rank;
  intake_.set_room(headroom_.entries(rank));
  if (headroom_.is_full() || intake_.lacks_room_for_a_batch()) return leader::Memory::kFull;
  const bool blind = now.phase == Phase::kRecovering && !headroom_.is_known();
  return blind ? leader::Memory::kUnknown : leader::Memory::kFree;
}

// Freed pages that wait to be reused can be a quarter of a refresh's peak. Giving them back costs
// page faults, so it is done only near the limit.
void MemoryWatch::steer_allocator(const intake::MemorySample& now) {
  const bool was_thrifty = thrifty_until_.has_value();
  if (now.resident_bytes + intake::kPolicy.thrifty_within_bytes > usable_bytes(options_)) {
    thrifty_until_ = now.at + intake::kPolicy.rest_window;
  } else if (thrifty_until_ < now.at) {
    thrifty_until_.reset();
  }
  if (thrifty_until_.has_value() != was_thrifty) options_.set_thrifty(!was_thrifty);
}

intake::MemorySample MemoryWatch::sample() const {
  const ledger::State& state = site_.ledger.state();
  const engine::Progress& progress = worker_.progress();
  intake::MemorySample sample{
      .at = site_.rpc.env().now(),
      .phase = progress.refreshing_since ? Phase::kRefreshing : Phase::kRounds,
      .resident_bytes = site_.rpc.env().memory_bytes(),
      .peak_bytes = options_.usage().peak_memory_bytes,
      .entries_applied = progress.entries_applied};
  const auto share = worker_.published_share();
  if (share) {
    sample.share_bytes = share->store.bytes() + share->model.rows.bytes();
    sample.cells = share->store.nonzeros();
  }
  sample.failover = failover(state, sample.cells);
  if (state.latest() != nullptr && state.is_worker(options_.self) &&
      (!share || state.latest()->attempt != state.attempt)) {
    sample.phase = Phase::kRecovering;
  } else if (share && progress.stored_through > state.published_through()) {
    const ledger::Catalog& catalog = state.catalog;
    const auto through = std::clamp(progress.stored_through, catalog.saved_through, catalog.last());
    sample.stored_entries =
        (state.pending_entries - catalog.entries(through, catalog.last())) / state.workers->size();
    sample.new_labels =
        progress.stored_labels - std::min(progress.stored_labels, progress.staged_labels);
  }
  return sample;
}

}  // namespace tidecp::node
