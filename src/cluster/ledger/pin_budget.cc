#include "cluster/ledger/pin_budget.h"

#include "findings/sizes.h"

namespace tidecp::ledger {
namespace {

constexpr size_t kColumnBytes = 64;
constexpr size_t kTileBytes = 12;

}  // namespace

size_t pinned_bytes_with(const State& state, Version chosen, const std::string& name) {
  if (state.versions.at(chosen).pins > 0) return 0;
  const auto replaced = state.pins.find(name);
  std::vector<Version> pinned;
  size_t bytes = 0;
  Shared<partition::Placement> placement;
  for (const auto& [version, retained] : state.versions) {
    const bool loses_pin = replaced != state.pins.end() && replaced->second.version == version;
    if (retained.pins == (loses_pin ? 1 : 0) && version != chosen) continue;
    pinned.push_back(version);
    const Published& published = *retained.published;
    bytes += kColumnBytes * published.figures.columns.size();
    if (std::exchange(placement, published.placement) != published.placement) {
      bytes += kTileBytes * placement->size();
    }
  }
  return pinned.size() == 1 ? 0 : bytes + findings::bytes_listed_in(*state.findings, pinned);
}

}  // namespace tidecp::ledger
