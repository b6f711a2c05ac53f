#include "node/memory_watch.h"

#include <cmath>

#include "cluster/ledger/refusals.h"
#include "intake/failover.h"
#include "intake/policy.h"
#include "node/memory_file.h"
#include "tensor/buffer.h"

namespace tidecp::node {
namespace {

using Phase = intake::MemorySample::Phase;

constexpr Duration kLessonsGap = 2s;

uint64_t usable_bytes(const Options& options) {
  return static_cast<uint64_t>(options.memory_limit_bytes * (1 - intake::kPolicy.spare_memory)) -
         options.client_memory_bytes;
}

}  // namespace

MemoryWatch::MemoryWatch(const engine::Site& site, engine::Worker& worker, intake::Intake& intake,
                         const Options& options)
    : site_(site),
      worker_(worker),
      intake_(intake),
      options_(options),
      headroom_(usable_bytes(options)) {}

void MemoryWatch::start() {
  if (options_.memory_limit_bytes == 0) return;
  Env& env = site_.rpc.env();
  if (const auto lessons = read_lessons(env.disk())) headroom_.recall(*lessons);
  intake_.renew_allowance_with([this] { look(); });
  env.spawn([this, &env, kept = headroom_.lessons()]() mutable {
    for (;; env.sleep(kLessonsGap)) {
      const intake::Headroom::Lessons lessons = headroom_.lessons();
      if (lessons != kept && write_lessons(env.disk(), lessons)) kept = lessons;
    }
  });
}

leader::Memory MemoryWatch::look() {
  if (options_.memory_limit_bytes == 0) return leader::Memory::kFree;
  const intake::MemorySample now = sample();
  headroom_.note(now);
  steer_allocator(now);
  const bool recovering = now.phase == Phase::kRecovering;
  note_fewest_workers(recovering);
  note_footprint(recovering);
  const uint32_t rank = site_.ledger.state().founding.settings.value_or(options_.settings).rank;
  intake_.set_allowance(
      {.usual = {headroom_.entries(rank) + (recovering ? 0 : stored_entries()),
                 headroom_.bare_entries()},
       .if_empty = {headroom_.entries_if_empty(rank), headroom_.entries_if_empty(0)},
       .has_room_as_if_empty = headroom_.has_room_as_if_empty(),
       .spare = headroom_.spare_entries(rank),
       .is_provisional = headroom_.is_blind()});
  if (headroom_.is_full() || intake_.lacks_room_for_a_batch()) return leader::Memory::kFull;
  return recovering && !headroom_.is_known() ? leader::Memory::kUnknown : leader::Memory::kFree;
}

void MemoryWatch::note_work() {
  const Time now = site_.rpc.env().now();
  if (now > std::exchange(worked_.second, now) + intake::kPolicy.thrifty_delay) look();
}

bool MemoryWatch::takes_smaller_batches() const {
  return !headroom_.is_full() && !intake_.lacks_room_for_a_small_batch();
}

// Its part of the entries that are not published, but already counted in its share.
uint64_t MemoryWatch::stored_entries() const {
  const ledger::State& state = site_.ledger.state();
  const ledger::Catalog& catalog = state.catalog;
  const auto least = std::max(catalog.saved_through, state.published_through());
  const auto through = std::clamp(worker_.progress().stored_through, least, catalog.last());
  return (state.backlog.pending_entries - catalog.entries(through, catalog.last())) /
         std::max<size_t>(state.work.heirs()->size(), 1);
}

// A node with a small share cannot tell, since most of what it holds would not grow.
void MemoryWatch::note_fewest_workers(bool recovering) {
  const ledger::State& state = site_.ledger.state();
  const auto share = worker_.published_share();
  const uint32_t before = fewest_workers_;
  if (!recovering) fewest_workers_ = 0;
  if (!share || share->store.nonzeros() == 0) return;
  const double parts =
      static_cast<double>(state.latest()->figures.nonzeros) / share->store.nonzeros();
  if (parts > 2.0 * state.work.heirs()->size()) return;
  fewest_workers_ =
      std::min<double>(std::ceil(parts / headroom_.most_growth()), recovering ? before : kMaxNodes);
}

void MemoryWatch::note_footprint(bool recovering) {
  footprint_ = {.room_bytes = static_cast<uint64_t>(headroom_.room_bytes())};
  if (recovering || !worker_.published_share()) return;
  footprint_.share_bytes = headroom_.taken_bytes();
  if (headroom_.is_full()) return;
  footprint_.planned_bytes = footprint_.room_bytes * intake::fewest_heirs(site_.ledger.state());
}

// The kernel makes a large page whole again if any of it is in use. The allocator does not learn of
// that, so it gives those gaps back only after it has used them once more.
bool MemoryWatch::has_stray_pages(uint64_t resident_bytes) const {
  const uint64_t known = options_.allocator_bytes() + tensor::Pages::mapped_bytes();
  return resident_bytes >
         intake::kPolicy.most_stray_bytes + (1 + intake::kPolicy.most_stray_share) * known;
}

// Freed pages that wait to be reused save most page faults. But they must not raise the peak, and
// the kernel fills the gaps in large pages even while a node is idle. So a node gives them back
// when it sets a record or is nearly full, and keeps none at the limit or with nothing to do.
void MemoryWatch::steer_allocator(const intake::MemorySample& now) {
  if (now.phase != Phase::kRounds || now.entries_applied != worked_.first) {
    worked_ = {now.entries_applied, now.at};
  }
  if (now.resident_bytes + intake::kPolicy.thrifty_within_bytes > usable_bytes(options_)) {
    near_limit_until_ = now.at + intake::kPolicy.thrifty_delay;
  }
  const bool thrifty =
      now.at < near_limit_until_ || now.at > worked_.second + intake::kPolicy.thrifty_delay;
  const double filled = static_cast<double>(headroom_.needed_bytes()) / usable_bytes(options_);
  const bool has_record = std::exchange(peak_bytes_, now.peak_bytes) < now.peak_bytes;
  const bool crowded = has_record || filled > intake::kPolicy.roomy_below;
  const Duration keep = thrifty   ? 0s
                        : crowded ? intake::kPolicy.crowded_page_life
                                  : intake::kPolicy.roomy_page_life;
  if (std::exchange(page_life_, keep) != keep) options_.keep_freed_pages(keep);
  const bool large = !thrifty && !has_stray_pages(now.resident_bytes);
  if (std::exchange(uses_large_pages_, large) != large) options_.use_large_pages(large);
}

intake::MemorySample MemoryWatch::sample() const {
  const ledger::State& state = site_.ledger.state();
  const engine::Progress& progress = worker_.progress();
  intake::MemorySample sample{
      .at = site_.rpc.env().now(),
      .phase = progress.refreshing_since ? Phase::kRefreshing : Phase::kRounds,
      .cluster_is_full = state.backlog.refusing.ends_with(ledger::kLacksMemory),
      .is_upgraded = state.latest() != nullptr &&
                     state.latest_version() < state.versions.jumps_noted_from.value_or(~Version{0}),
      .resident_bytes = site_.rpc.env().memory_bytes(),
      .peak_bytes = options_.usage().peak_memory_bytes,
      .entries_applied = progress.entries_applied};
  const auto share = worker_.published_share();
  if (share) {
    sample.published_share_bytes = share->store.bytes() + share->model.rows.bytes();
    sample.share_bytes = sample.published_share_bytes;
    sample.cells = share->store.nonzeros();
  }
  if (!state.work.spared.contains(options_.self)) intake::note_failover(state, sample);
  if (state.latest() == nullptr || !state.is_worker(options_.self)) return sample;
  if (!progress.awaits_search &&
      (!share || share->lacks_files || state.latest()->attempt != state.work.attempt)) {
    sample.refreshes_to_recover = sample.phase == Phase::kRefreshing;
    sample.phase = Phase::kRecovering;
    return sample;
  }
  sample.filled =
      (sample.cells + 1.0) * state.work.heirs()->size() / (state.latest()->figures.nonzeros + 1);
  sample.is_swept = state.latest()->figures.fit_is_exact && state.backlog.pending_entries == 0;
  sample.is_inherited = progress.awaits_search;
  sample.has_refreshed_in_full = progress.has_refreshed_in_full;
  sample.is_alone = state.work.heirs()->size() == 1;
  sample.share_bytes = progress.stored_bytes;
  sample.cells = progress.stored_cells;
  sample.labels = progress.stored_labels;
  sample.dead_labels = progress.dead_labels;
  // With the gate open it is about to be published. Tiles that have just arrived are no load.
  if (!progress.gate_closed || progress.awaits_search)
    sample.published_share_bytes = sample.share_bytes;
  const size_t new_labels =
      progress.stored_labels - std::min(progress.stored_labels, progress.staged_labels);
  const size_t row_bytes = state.founding.settings->rank * sizeof(float);
  sample.owed_row_bytes = new_labels * row_bytes;
  sample.unpacked_row_bytes = (progress.stored_labels - new_labels) * row_bytes;
  return sample;
}

}  // namespace tidecp::node
