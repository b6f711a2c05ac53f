// The questions that span books.

#include <algorithm>

#include "cluster/ledger/state.h"

namespace tidecp::ledger {

bool State::must_open_window() const {
  // A version first lengthens the history, so that acknowledgements go by one start or the other.
  if (history.span) return history.widened_start >= history.span->start;
  return has_window() && (retention.bins == 0 || retention.window_is_short);
}

std::optional<uint64_t> State::window_end() const {
  if (retention.bins == 0 || latest() == nullptr || !founding.settings) return std::nullopt;
  const std::optional<Key> start = latest()->figures.window_start;
  if (!start) return std::nullopt;
  return start->low + window_seconds();
}

uint64_t State::dropped_before(Version version) const {
  const uint64_t start = latest() == nullptr ? 0 : latest()->stored_start().value_or(Key()).low;
  const auto former = retention.former_starts.upper_bound(version);
  return former == retention.former_starts.end() ? start : std::max(start, former->second);
}

uint64_t State::unmodelled_before(Version version) const {
  return std::max(dropped_before(version), has_window() ? latest()->figures.window_start->low : 0);
}

bool State::is_saved_ahead() const {
  const Checkpoint& newest = catalog.newest();
  const auto is_of_later_version = [this](const Saved& saved) {
    return saved.checkpoint.version > latest_version();
  };
  return latest() != nullptr && (newest.through > latest()->through ||
                                 newest.window_start > latest()->figures.window_start ||
                                 std::ranges::any_of(catalog.checkpoints, is_of_later_version));
}

std::vector<fragments::Receipt> State::receipts() const {
  std::vector<fragments::Receipt> all = catalog.receipts();
  std::ranges::move(history.receipts(), std::back_inserter(all));
  for (const Bundle& bundle : kept.bundles()) {
    all.push_back(bundle.receipt);
  }
  return all;
}

Relief State::relief_of(NodeId node) const {
  const auto found = roster.relieved.find(node);
  return found == roster.relieved.end() ? Relief::kNone : found->second;
}

size_t State::spared_members() const {
  return work.spared.size() + work.spared_away.count_in(roster.voters());
}

bool State::is_staying(NodeId node) const {
  const Member* member = roster.find(node);
  return member != nullptr && (is_worker(node) || member->booted_at > work.attempt) &&
         !is_stopping(node);
}

size_t State::tiles_of(NodeId node) const {
  if (latest() == nullptr) return 0;
  const partition::Placement& placement = *latest()->placement;
  size_t tiles = 0;
  for (size_t tile = 0; tile < placement.size(); ++tile) tiles += placement.owner(tile) == node;
  return tiles;
}

std::vector<fragments::ObjectId> State::inherited(NodeId node) const {
  const uint64_t booted_at = roster.members.at(node).booted_at;
  std::vector<fragments::ObjectId> objects;
  for (const fragments::Receipt& receipt : receipts()) {
    if (receipt.era < booted_at && receipt.holders.contains(node)) objects.push_back(receipt.id);
  }
  return objects;
}

bool State::is_degraded() const {
  const fragments::NodeSet voters = roster.voters();
  const size_t away = voters.size() - voters.count_in(fragments::NodeSet(*work.workers));
  return away * 2 > largest_minority(voters.size());
}

bool State::accepts(const fragments::Receipt& receipt) const {
  return receipt.k > 0 && receipt.era >= catalog.oldest_era &&
         is_safe(roster.vetted(receipt), roster.configurations());
}

bool State::accepts(const Offer& offer) const {
  return offer.receipt.era >= overload.oldest_era && accepts(offer.receipt);
}

bool State::accepts(const Publication& publication) const {
  return publication.attempt == work.attempt && publication.version == next_version() &&
         publication.through == catalog.last();
}

}  // namespace tidecp::ledger
