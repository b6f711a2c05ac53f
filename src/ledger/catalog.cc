#include "ledger/catalog.h"

#include <algorithm>
#include <set>

namespace tidecp::ledger {

bool is_safe(const log::Receipt& receipt, std::span<const log::NodeSet> configurations) {
  return std::ranges::all_of(
      configurations, [&](const log::NodeSet& voters) { return log::is_safe(receipt, voters); });
}

uint64_t Catalog::checkpoint_bytes() const {
  uint64_t bytes = 0;
  for (const log::Receipt& receipt : checkpoint.receipts) bytes += receipt.bytes;
  return bytes;
}

std::vector<log::Receipt> Catalog::receipts() const {
  std::vector<log::Receipt> all = checkpoint.receipts;
  for (const Stripe& stripe : stripes) all.push_back(stripe.receipt);
  return all;
}

bool Catalog::is_damaged() const {
  return checkpoint_damaged || std::ranges::any_of(stripes, &Stripe::damaged);
}

bool Catalog::is_safe(std::span<const log::NodeSet> configurations) const {
  const auto safe = [&](const log::Receipt& receipt) {
    return ledger::is_safe(receipt, configurations);
  };
  return std::ranges::all_of(checkpoint.receipts, safe) &&
         std::ranges::all_of(stripes, safe, &Stripe::receipt);
}

void Catalog::append(Stripe stripe) {
  stripe_bytes += stripe.receipt.bytes;
  if (stripe.degraded) degraded_bytes_per_node += stripe.receipt.bytes / stripe.receipt.k + 1;
  stripes.push_back(std::move(stripe));
}

void Catalog::replace_prefix(Checkpoint newer, bool degraded) {
  std::deque<Stripe> rest = std::exchange(stripes, {});
  rest.erase(rest.begin(),
             rest.begin() + static_cast<ptrdiff_t>(newer.through - checkpoint.through));
  *this = {.checkpoint = std::move(newer), .checkpoint_degraded = degraded};
  for (Stripe& stripe : rest) append(std::move(stripe));
}

bool Catalog::mark_lost(NodeId node, std::span<const log::ObjectId> objects) {
  const std::set<log::ObjectId> lost(objects.begin(), objects.end());
  bool any = false;
  const auto mark = [&](log::Receipt& receipt, bool& damaged) {
    if (!lost.contains(receipt.id) || !receipt.holders.contains(node)) return;
    receipt.holders.erase(node);
    damaged = any = true;
  };
  for (log::Receipt& receipt : checkpoint.receipts) mark(receipt, checkpoint_damaged);
  for (Stripe& stripe : stripes) mark(stripe.receipt, stripe.damaged);
  return any;
}

void Catalog::remove_holder(NodeId node) {
  for (log::Receipt& receipt : checkpoint.receipts) receipt.holders.erase(node);
  for (Stripe& stripe : stripes) stripe.receipt.holders.erase(node);
}

}  // namespace tidecp::ledger
