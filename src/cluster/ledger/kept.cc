#include "cluster/ledger/kept.h"

#include "cluster/ledger/state.h"

namespace tidecp::ledger {
namespace {

constexpr size_t kRememberedCopies = 64;

}  // namespace

void KeptBook::apply(const Entry& entry, const Keep& keep) {
  const State& state = entry.state;
  const auto accepted = [&](const Bundle& bundle) { return state.accepts(bundle.receipt); };
  if (!state.versions.retained.contains(keep.version) || keep.bundles.empty() ||
      !std::ranges::all_of(keep.bundles, accepted)) {
    return;
  }
  std::vector<Bundle>& stored = versions[keep.version] = keep.bundles;
  for (Bundle& bundle : stored) bundle.receipt = state.roster.vetted(bundle.receipt);
}

void KeptBook::free(Version version) {
  const auto copy = versions.extract(version);
  if (!copy) return;
  if (freed.size() > kRememberedCopies) freed.erase(freed.begin(), freed.end() - kRememberedCopies);
  for (const Bundle& bundle : copy.mapped()) freed.push_back(bundle.receipt.id);
}

void KeptBook::mark_lost(NodeId node, uint64_t booted_at,
                         std::span<const fragments::ObjectId> lost) {
  for (Bundle& bundle : versions | std::views::values | std::views::join) {
    // Only those from before this boot, or a rotting disk would have all rewritten again and again.
    if (!lost.empty() && bundle.receipt.era < booted_at) bundle.doubted.insert(node);
    if (std::ranges::binary_search(lost, bundle.receipt.id)) bundle.receipt.holders.erase(node);
  }
}

void KeptBook::remove_holder(NodeId node) {
  for (Bundle& bundle : versions | std::views::values | std::views::join) {
    bundle.receipt.holders.erase(node);
  }
}

bool KeptBook::has_findings(Version version) const {
  const auto copy = versions.find(version);
  return copy != versions.end() && copy->second.back().has_findings();
}

Flaw KeptBook::flaw(const State& state) const {
  for (const auto& [version, copy] : versions) {
    if (copy.empty()) return "a kept version has a bundle";
    if (!state.versions.retained.contains(version)) return "a kept version is retained";
  }
  return {};
}

}  // namespace tidecp::ledger
