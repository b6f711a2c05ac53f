#include "findings/busy_hosts.h"

#include <atomic>

#include "base/parallel.h"
#include "findings/policy.h"
#include "flows/schema.h"
#include "tensor/run.h"

namespace tidecp::findings {

using flows::kDst;

// Threads that race may lose a count, which is much cheaper than to prevent it.
void BusyHosts::count(const tensor::Run& run) {
  tensor::Block block{};
  for (size_t b = 0; b < run.blocks(); ++b) {
    run.read_ahead(b);
    run.decode(b, kDst, block.index[kDst]);
    for (size_t i = 0; i < run.block_size(b); ++i) {
      const std::atomic_ref cells(cells_[block.index[kDst][i]]);
      const uint8_t before = cells.load(std::memory_order_relaxed);
      if (before < kPolicy.cells_of_busy_host) cells.store(before + 1, std::memory_order_relaxed);
    }
  }
}

void BusyHosts::update(const tensor::CellStore& store, const tensor::Cells& changes) {
  const tensor::Labels destinations = store.labels()[kDst];
  const auto stored = static_cast<uint64_t>(store.nonzeros());
  counted_ += changes.pieces();
  // Tiles that move in bring cells that were not counted, and counted cells expire.
  const bool is_current = destinations.agrees_with(known_) && counted_ >= stored - stored / 4 &&
                          counted_ <= 3 * stored &&
                          (changes.empty() || changes.labels(kDst).agrees_with(destinations));
  if (!is_current) cells_.clear();
  cells_.resize(destinations.size());
  known_ = destinations;
  if (is_current) {
    for (const tensor::RunPointer& run : changes.runs()) count(*run);
    return;
  }
  counted_ = stored;
  parallel_for(store.tiles().size(), [&](size_t i, int /*slot*/) {
    for (const tensor::RunPointer& run : store.tiles()[i].runs()) count(*run);
  });
}

bool BusyHosts::contains(tensor::Index destination) const {
  return cells_[destination] == kPolicy.cells_of_busy_host;
}

}  // namespace tidecp::findings
