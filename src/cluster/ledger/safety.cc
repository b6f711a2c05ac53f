#include "cluster/ledger/safety.h"

#include <algorithm>

#include "cluster/ledger/releases.h"

namespace tidecp::ledger {

using fragments::NodeSet;
using fragments::Receipt;

Safety::Safety(const State& state) : state_(state) {
  for (const auto& [node, member] : state.roster.members) {
    if (!state.is_worker(node) && member.booted_at < state.work.attempt) continue;
    running_.insert(node);
    if (member.audited) audited_.insert(node);
  }
}

// A stripe may be visited both for the window and for its late rows.
void Safety::for_each(int kinds, absl::FunctionRef<void(const Piece&)> visit) const {
  const auto offer = [&](Kind kind, const Piece& piece) {
    if ((kinds & kind) != 0) visit(piece);
  };
  const Catalog& catalog = state_.catalog;
  // The log may be long. While it needs no repair it is safe, and the workers can read it.
  if (catalog.needs_repair || audited_ != running_) {
    for (const Saved& saved : catalog.checkpoints) {
      for (const Receipt& receipt : saved.checkpoint.receipts) offer(kWindow, {receipt});
    }
    for (const Stripe& stripe : catalog.stripes) offer(kWindow, {stripe.receipt});
  }
  for (const Receipt& receipt : state_.history.receipts()) offer(kLateRows, {receipt});
  for (const Bundle& bundle : state_.kept.bundles()) {
    offer(kPins, {bundle.receipt, bundle.trusted()});
  }
  ObjectNames of_window;
  ObjectNames packs;
  catalog.name_objects(of_window);
  state_.history.name_objects(packs);
  for (const auto& [id, receipt] : state_.objects.receipts) {
    const Kind other = packs.contains(id) ? kPacks : kLoose;
    offer(of_window.contains(id) ? kWindow : other, {receipt, receipt, /*is_object=*/true});
  }
}

NodeSet Safety::wanting() const {
  const NodeSet voters = state_.roster.voters();
  NodeSet nodes;
  for_each(kRows | kPins | kLoose, [&](const Piece& piece) {
    if (!is_safe(piece.trusted, voters)) nodes = nodes | (voters - piece.trusted.holders);
  });
  for (const auto& [node, member] : state_.roster.members) {
    if (member.repairing) nodes.insert(node);
  }
  return nodes;
}

// An object is not coded again for a voter that is away, so it may never be safe under the voters
// that still include that one.
bool Safety::is_all_safe() const {
  const std::vector<NodeSet> configurations = state_.roster.configurations();
  bool safe = true;
  for_each(kRows | kPins | kLoose, [&](const Piece& piece) {
    safe &= piece.is_object ? is_safe(piece.trusted, configurations.back())
                            : is_safe(piece.trusted, configurations);
  });
  return safe;
}

bool Safety::is_readable(const Receipt& receipt) const {
  return receipt.holders.count_in(running_) >= receipt.k;
}

uint64_t Safety::unreadable_bytes() const {
  std::set<fragments::ObjectId> counted;
  uint64_t bytes = 0;
  for_each(kRows | kPins, [&](const Piece& piece) {
    const Receipt& receipt = piece.receipt;
    if (!is_readable(receipt) && counted.insert(receipt.id).second) bytes += receipt.bytes;
  });
  return bytes;
}

bool Safety::can_read(int kinds, const NodeSet& nodes) const {
  bool all = true;
  for_each(kinds, [&](const Piece& piece) {
    all &= piece.receipt.holders.count_in(nodes) >= piece.receipt.k;
  });
  return all;
}

// An empty folder that stands in for a node's own is a holder of nothing in the log, and never
// becomes one while writes are held. A lone voter has no other folder to wait for.
bool Safety::are_original_folders(const NodeSet& nodes) const {
  const NodeSet voters = state_.roster.voters();
  if (voters.size() <= 1) return true;
  if (state_.roster.protocol() < kLevel8) return false;
  const Catalog& catalog = state_.catalog;
  NodeSet unproven = voters;
  bool has_log = false;
  const auto makes_majority = [&](const Receipt& receipt) {
    has_log = true;
    unproven = unproven - (receipt.holders - (receipt.holders - nodes));
    return 2 * unproven.size() < voters.size();
  };
  const auto of_saved = [&](const Saved& saved) {
    return std::ranges::any_of(saved.checkpoint.receipts, makes_majority);
  };
  return std::ranges::any_of(catalog.stripes | std::views::reverse, makes_majority,
                             &Stripe::receipt) ||
         std::ranges::any_of(catalog.checkpoints, of_saved) || !has_log;
}

// On the original folders, an unreadable part of the history only waits for its repair.
bool Safety::may_go_on(int kinds, const NodeSet& nodes) const {
  return can_read(kinds, nodes) || (are_original_folders(nodes) && can_read(kWindow, nodes));
}

bool Safety::must_refuse() const { return !may_go_on(kRows, running_); }

bool Safety::may_write() const { return may_go_on(kRows, audited_); }

bool Safety::may_save_window() const { return may_write() || !can_read(kWindow, running_); }

// Stripes have the smallest k, so they can be read again while most folders are still not back.
bool Safety::may_rescue_late_rows() const { return may_go_on(kRows & ~kLateRows, audited_); }

// Once all are there, those that were taken off the holders may have their fragments again.
bool Safety::must_rewrite(std::span<const Bundle> bundles) const {
  const std::vector<NodeSet> configurations = state_.roster.configurations();
  const auto safe = [&](const Bundle& bundle) { return is_safe(bundle.trusted(), configurations); };
  if (std::ranges::all_of(bundles, safe)) return false;
  const NodeSet present = standbys(state_) | NodeSet(*state_.work.workers);
  return (configurations.front() - present).size() == 0 ||
         std::ranges::all_of(bundles, [&](const Bundle& bundle) {
           return bundle.receipt.holders.count_in(present) >= bundle.receipt.k;
         });
}

}  // namespace tidecp::ledger
