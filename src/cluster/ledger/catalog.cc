#include "cluster/ledger/catalog.h"

#include <algorithm>
#include <set>

#include "cluster/ledger/state.h"

namespace tidecp::ledger {
namespace {

// Takes what `newer` replaces out of the older checkpoints, and returns where it is current.
std::vector<Region> supersede(std::span<Saved> older, const Checkpoint& newer) {
  if (newer.is_lasting_overlay()) {
    const StripeNumber since = newer.overlay->empty() ? 0 : newer.overlay->front().since;
    for (Saved& saved : older) {
      const Checkpoint& it = saved.checkpoint;
      if (it.ends_save() || (it.overlay && it.through > since))
        saved.current = without(saved.current, {newer.times});
    }
    return {{newer.times}};
  }
  if (newer.overlay) {
    for (Saved& saved : older) {
      ++saved.overlays;
      if (saved.checkpoint.ends_save()) saved.current.clear();
      if (newer.window_start > Key()) {
        saved.current = without(saved.current, {{.last = key_before(*newer.window_start)}});
      }
    }
    return {Region()};
  }
  Region replaced{newer.times, {}};
  for (const Checkpoint::Tile& tile : newer.tiles) {
    if (tile.has_cells) replaced.ranges.push_back(tile.range);
  }
  if (replaced.ranges.empty()) return {};
  for (Saved& saved : older) saved.current = without(saved.current, replaced);
  return {replaced};
}

}  // namespace

const SealedFile* Checkpoint::file_of(const Tile& tile) const {
  const auto found = std::ranges::lower_bound(files, tile.writer, {}, &SealedFile::writer);
  return found != files.end() && found->writer == tile.writer ? &*found : nullptr;
}

bool is_safe(const fragments::Receipt& receipt,
             std::span<const fragments::NodeSet> configurations) {
  return std::ranges::all_of(configurations, [&](const fragments::NodeSet& voters) {
    return fragments::is_safe(receipt, voters);
  });
}

bool Catalog::save(const State& state, const Checkpoint& checkpoint) {
  const auto accepted = [&](const fragments::Receipt& receipt) { return state.accepts(receipt); };
  const auto is_stored = [&](const SealedFile& file) {
    return state.objects.contains(file.extent.object);
  };
  const bool needs_writers =
      !checkpoint.is_sealed() && !(checkpoint.overlay && checkpoint.overlay->empty());
  if (checkpoint.attempt != state.work.attempt || checkpoint.through < newest().through ||
      checkpoint.through > last() || (needs_writers && checkpoint.writers.empty()) ||
      !std::ranges::all_of(checkpoint.files, is_stored) || !checkpoint.is_written() ||
      (!checkpoint.parts.empty() && !state.objects.contains(checkpoint.parts.front().object)) ||
      !std::ranges::all_of(checkpoint.receipts, accepted)) {
    return false;
  }
  Checkpoint vetted = checkpoint;
  for (fragments::Receipt& receipt : vetted.receipts) receipt = state.roster.vetted(receipt);
  // Just far enough to free what was dropped. Stripes that wait to be admitted are mostly newer.
  fragments::Era era = add(std::move(vetted), state.is_degraded() && !checkpoint.receipts.empty());
  if (!checkpoint.cells) {
    // The record of an earlier release must void the very receipts that it voided then.
    const auto& oldest = checkpoints.front().checkpoint.receipts;
    era = oldest.empty() ? 0 : std::ranges::min(oldest, {}, &fragments::Receipt::era).era;
  }
  oldest_era = std::max(oldest_era, era);
  return true;
}

size_t Catalog::model_place() const {
  size_t place = checkpoints.size() - 1;
  while (place > 0 && !checkpoints[place].checkpoint.has_model) --place;
  return place;
}

uint64_t Catalog::entries(StripeNumber after, StripeNumber through) const {
  uint64_t sum = 0;
  while (after < through) sum += stripe(++after).entries;
  return sum;
}

uint64_t Catalog::checkpoint_bytes() const {
  uint64_t bytes = 0;
  for (const Saved& saved : checkpoints) bytes += saved.checkpoint.bytes();
  return bytes;
}

std::vector<fragments::Receipt> Catalog::receipts() const {
  std::vector<fragments::Receipt> all;
  for (const Saved& saved : checkpoints) {
    std::ranges::copy(saved.checkpoint.receipts, std::back_inserter(all));
  }
  for (const Stripe& stripe : stripes) all.push_back(stripe.receipt);
  return all;
}

void Catalog::name_objects(ObjectNames& names) const {
  for (const Saved& saved : checkpoints) {
    for (const SealedFile& file : saved.checkpoint.files) names.insert(file.extent.object);
    if (!saved.checkpoint.parts.empty()) names.insert(saved.checkpoint.parts.front().object);
  }
}

bool Catalog::is_damaged() const {
  return std::ranges::any_of(checkpoints, &Saved::damaged) ||
         std::ranges::any_of(stripes, &Stripe::damaged);
}

bool Catalog::has_degraded_checkpoint() const {
  return std::ranges::any_of(checkpoints, &Saved::degraded);
}

bool Catalog::is_safe(std::span<const fragments::NodeSet> configurations) const {
  const auto safe = [&](const fragments::Receipt& receipt) {
    return ledger::is_safe(receipt, configurations);
  };
  const auto all_safe = [&](const Saved& saved) {
    return std::ranges::all_of(saved.checkpoint.receipts, safe);
  };
  return std::ranges::all_of(checkpoints, all_safe) &&
         std::ranges::all_of(stripes, safe, &Stripe::receipt);
}

void Catalog::append(Stripe stripe) {
  stripe_bytes += stripe.receipt.bytes;
  if (stripe.degraded) degraded_bytes_per_node += stripe.receipt.bytes / stripe.receipt.k + 1;
  stripes.push_back(std::move(stripe));
}

fragments::Era Catalog::add(Checkpoint newer, bool degraded) {
  fragments::Era later = 0;
  const auto drop = [&](const fragments::Receipt& receipt) {
    later = std::max(later, receipt.era + 1);
  };
  std::vector<Region> current = supersede(checkpoints, newer);
  checkpoints.push_back({std::move(newer), std::move(current), false, degraded});
  for (size_t place = checkpoints.size(), model = model_place(); place-- > 0;) {
    if (place == model || !checkpoints[place].current.empty()) continue;
    std::ranges::for_each(checkpoints[place].checkpoint.receipts, drop);
    checkpoints.erase(checkpoints.begin() + static_cast<ptrdiff_t>(place));
  }

  const Checkpoint& complete = newest().ends_save() ? newest() : checkpoints.front().checkpoint;
  if (complete.through < saved_through) return later;
  saved_window_start = std::max(saved_window_start, complete.window_start);
  std::deque<Stripe> rest = std::exchange(stripes, {});
  for (; saved_through < complete.through; ++saved_through) {
    drop(rest.front().receipt);
    rest.pop_front();
  }
  stripe_bytes = degraded_bytes_per_node = 0;
  for (Stripe& stripe : rest) append(std::move(stripe));
  return later;
}

bool Catalog::mark_lost(NodeId node, std::span<const fragments::ObjectId> objects) {
  const std::set<fragments::ObjectId> lost(objects.begin(), objects.end());
  bool any = false;
  const auto mark = [&](fragments::Receipt& receipt, bool& damaged) {
    if (!lost.contains(receipt.id) || !receipt.holders.contains(node)) return;
    receipt.holders.erase(node);
    damaged = any = true;
  };
  for (Saved& saved : checkpoints) {
    for (fragments::Receipt& receipt : saved.checkpoint.receipts) mark(receipt, saved.damaged);
  }
  for (Stripe& stripe : stripes) mark(stripe.receipt, stripe.damaged);
  return any;
}

void Catalog::remove_holder(NodeId node) {
  for (Saved& saved : checkpoints) {
    for (fragments::Receipt& receipt : saved.checkpoint.receipts) receipt.holders.erase(node);
  }
  for (Stripe& stripe : stripes) stripe.receipt.holders.erase(node);
}

Flaw Catalog::flaw(const State& state) const {
  if (checkpoints.empty()) return "the catalog has a checkpoint";
  if (newest().through > last()) return "a checkpoint holds only admitted stripes";
  return state.published_through() <= last() ? "" : "a version covers only admitted stripes";
}

}  // namespace tidecp::ledger
