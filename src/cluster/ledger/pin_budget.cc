#include "cluster/ledger/pin_budget.h"

namespace tidecp::ledger {
namespace {

constexpr size_t kColumnBytes = 64;
constexpr size_t kTileBytes = 12;

}  // namespace

size_t pinned_bytes_with(const State& state, Version chosen, const std::string& name) {
  if (state.versions.at(chosen).pins > 0) return 0;
  const auto replaced = state.pins.find(name);
  size_t pinned = 0;
  size_t bytes = 0;
  Shared<partition::Placement> placement;
  for (const auto& [version, retained] : state.versions) {
    const bool loses_pin = replaced != state.pins.end() && replaced->second.version == version;
    if (retained.pins == (loses_pin ? 1 : 0) && version != chosen) continue;
    ++pinned;
    const Published& published = *retained.published;
    bytes += kColumnBytes * published.figures.columns.size();
    if (std::exchange(placement, published.placement) != published.placement) {
      bytes += kTileBytes * placement->size();
    }
  }
  return pinned == 1 ? 0 : bytes;
}

}  // namespace tidecp::ledger
