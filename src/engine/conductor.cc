#include "engine/conductor.h"

#include "cp/gate.h"
#include "engine/checkpoint.h"
#include "engine/delivery.h"
#include "ledger/messages.h"

namespace tidecp::engine {
namespace {

constexpr Duration kIdle = 1s;

// A checkpoint connects every two nodes, which a larger cluster should not do for a short log.
constexpr size_t kMostIdleSavers = 32;

ledger::Figures figures_of(const Share& share, std::span<const Tally> tallies) {
  const cp::Description description = cp::describe(share.model.summary);
  ledger::Figures figures{.next_component_id = share.model.summary.next_id,
                          .fit = description.fit,
                          .fit_is_exact = description.exact,
                          .window_start = share.window_start};
  for (uint32_t place = 0; place < description.components.size(); ++place) {
    const cp::Component& component = description.components[place];
    if (component.id == cp::kNoComponent) continue;
    figures.columns.push_back({place, component.id, component.weight, component.scales});
  }
  for (const Tally& tally : tallies) {
    figures.nonzeros += static_cast<uint64_t>(tally.load.stored);
    figures.cell_digest += tally.digest;
  }
  return figures;
}

}  // namespace

std::optional<Step> Conductor::decide(const Situation& now) {
  const ledger::State& state = attempt_.state();
  if (state.catalog.last() == 0) return std::nullopt;  // The first version needs a batch.
  const bool closed = cp::need(now.share.model.summary) == cp::Need::kRefreshNow;
  Step step{.version = state.latest_version() + 1, .through = now.share.through};

  if (!now.unpublished) {
    step.start_checkpoint = !now.checkpointing && attempt_.env().now() >= next_checkpoint_ &&
                            checkpoint_is_due(attempt_, is_idle());
    step.start_verify = now.verify_seed;
  }
  step.replay_refresh = now.refresh_has_model && !closed && wants_replay();
  step.finish_refresh = now.refresh_done && !step.replay_refresh;
  if (step.replay_refresh) {
    last_replay_ = entries_since_refresh_ - entries_replayed_;
    entries_replayed_ = entries_since_refresh_;
  }
  // A refresh that began before cells expired would bring them back.
  if (!closed && (!now.refreshing || step.finish_refresh) && wants_window_check()) {
    step.retain_bins = checked_bins_ = state.retained_bins;
    next_window_check_ = attempt_.env().now() + 2s;
    newest_time_ = {};
  } else if (!now.refreshing && (closed || wants_refresh(now.share))) {
    step.start_refresh = attempt_.env().random();
    entries_since_refresh_ = entries_replayed_ = last_replay_ = 0;
  }
  // Rounds stop behind a closed gate, so that the refresh is sure to open it.
  if (!closed || step.finish_refresh) {
    step.through = round_end(attempt_, now.share.through, state.catalog.last());
    for (auto stripe = now.share.through + 1; stripe <= step.through; ++stripe) {
      entries_since_refresh_ += state.catalog.stripe(stripe).entries;
    }
  }
  if (step.through > now.share.through) last_round_at_ = attempt_.env().now();
  step.rebalance = wants_rebalance();

  const bool busy = step.start_checkpoint || step.start_verify || step.replay_refresh ||
                    step.finish_refresh || step.retain_bins || step.start_refresh ||
                    step.through > now.share.through || step.rebalance ||
                    (now.unpublished && !closed);
  return busy ? std::optional(step) : std::nullopt;
}

bool Conductor::is_idle() const {
  return attempt_.workers->size() <= kMostIdleSavers && attempt_.state().pending_entries == 0 &&
         attempt_.env().now() > last_round_at_ + kIdle;
}

// Even a model that explains everything is refreshed now and then, to free the recent changes.
bool Conductor::wants_refresh(const Share& share) const {
  const cp::Summary& summary = share.model.summary;
  return entries_since_refresh_ > 100'000 + summary.nonzeros / 4 ||
         (entries_since_refresh_ > 0 && cp::need(summary) == cp::Need::kRefreshSoon);
}

// Finishing a refresh holds up the rounds while it replays what it missed. So more than a round's
// worth is replayed in the background first, for as long as that gains on the stream.
bool Conductor::wants_replay() const {
  const uint64_t missed = entries_since_refresh_ - entries_replayed_;
  return missed > attempt_.site.options.round_entries * attempt_.workers->size() &&
         (last_replay_ == 0 || 2 * missed < last_replay_);
}

bool Conductor::wants_window_check() const {
  const ledger::State& state = attempt_.state();
  if (state.retained_bins == 0 || state.latest() == nullptr ||
      attempt_.env().now() < next_window_check_) {
    return false;
  }
  const uint64_t width = std::max<uint64_t>(attempt_.settings.schema.bin_seconds(), 1);
  const Key start = state.latest()->figures.window_start.value_or(Key());
  return state.retained_bins != checked_bins_ ||
         (newest_time_ > start && (newest_time_.low - start.low) / width >= state.retained_bins);
}

std::optional<partition::Limits> Conductor::wants_rebalance() const {
  if (tallies_.empty() || attempt_.env().now() < next_rebalance_) return std::nullopt;
  const std::vector<NodeId> wanted = hosts();
  if (settled_ && wanted.size() == settled_hosts_) return std::nullopt;

  partition::Load total;
  partition::TileLoad largest;
  std::vector<partition::Load> totals;
  bool draining = false;
  for (size_t seat = 0; seat < tallies_.size(); ++seat) {
    const Tally& tally = tallies_[seat];
    total.stored += tally.load.stored;
    total.arriving += tally.load.arriving;
    largest.stored = std::max<uint64_t>(largest.stored, tally.largest_tile.stored);
    largest.arriving = std::max(largest.arriving, tally.largest_tile.arriving);
    if (std::ranges::binary_search(wanted, (*attempt_.workers)[seat])) {
      totals.push_back(tally.load);
    } else {
      draining |= tally.tiles > 0;
    }
  }
  const auto limits = partition::limits(total, wanted.size(), attempt_.site.options.strategy);
  const bool needed = draining || wants_split(largest, limits) || !partition::is_balanced(totals);
  return needed || continuing_ ? std::optional(limits) : std::nullopt;
}

void Conductor::note(const Step& step, std::vector<Tally> tallies, bool rebalanced,
                     Duration rebalancing) {
  for (size_t seat = 0; seat < tallies.size(); ++seat) {
    newest_time_ = std::max(newest_time_, tallies[seat].newest_time);
    if (tallies_.empty() || tallies[seat].digest != tallies_[seat].digest) settled_ = false;
  }
  tallies_ = std::move(tallies);
  if (!step.rebalance) return;
  // Rebalancing delays a round, so it gets at most a third of the time.
  next_rebalance_ = attempt_.env().now() + (rebalanced ? 2 * rebalancing : 1s + 20 * rebalancing);
  continuing_ = rebalanced;
  settled_ = !rebalanced;
  settled_hosts_ = hosts().size();
}

void Conductor::note_failed_checkpoint() { next_checkpoint_ = attempt_.env().now() + 5s; }

std::vector<NodeId> Conductor::hosts() const {
  std::vector<NodeId> staying;
  std::ranges::copy_if(*attempt_.workers, std::back_inserter(staying), [&](NodeId node) {
    const ledger::Member* member = attempt_.state().roster.find(node);
    return member != nullptr && !member->leaving;
  });
  return staying.empty() ? *attempt_.workers : staying;
}

bool Conductor::publish(const Share& share) {
  const ledger::State& state = attempt_.state();
  if (cp::need(share.model.summary) == cp::Need::kRefreshNow) return false;
  const partition::Placement before =
      state.latest() != nullptr ? *state.latest()->placement : partition::Placement();
  const ledger::PleasePublish request{{attempt_.number, state.latest_version() + 1, share.through,
                                       before.edits_to(*share.placement),
                                       figures_of(share, tallies_)}};
  attempt_.site.ledger.petition(request, [&] { return !state.accepts(request.publication); });
  attempt_.insist_on_current();
  return state.latest_version() == request.publication.version;
}

}  // namespace tidecp::engine
