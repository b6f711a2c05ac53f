#include "findings/busy_hosts.h"

#include <atomic>
#include <bit>

#include "base/parallel.h"
#include "findings/policy.h"
#include "flows/schema.h"
#include "tensor/run.h"

namespace tidecp::findings {
namespace {

using flows::kDst;
using flows::kSrc;

void mark(uint8_t& byte, uint8_t bit) {
  const std::atomic_ref callers(byte);
  if ((callers.load(std::memory_order_relaxed) & bit) == 0) callers |= bit;
}

}  // namespace

size_t BusyHosts::spot_of(tensor::Index destination, uint64_t circle) const {
  if (shared_ == 0) return shared_ + destination;
  return mix(circle << 32 | destination) & (shared_ - 1);
}

void BusyHosts::count(const tensor::Run& run, const tensor::Labels& sources) {
  tensor::Block block{};
  std::optional<tensor::Index> source;
  bool is_good = false;
  Key caller;
  uint8_t bit = 0;
  for (size_t b = 0; b < run.blocks(); ++b) {
    run.read_ahead(b);
    run.decode(b, kDst, block.index[kDst]);
    for (size_t i = 0; i < run.block_size(b); ++i)
      __builtin_prefetch(&callers_[shared_ + block.index[kDst][i]]);
    run.decode(b, kSrc, block.index[kSrc]);
    for (size_t i = 0; i < run.block_size(b); ++i) {
      if (std::exchange(source, block.index[kSrc][i]) != block.index[kSrc][i]) {
        caller = sources[block.index[kSrc][i]];
        is_good = known_good_.contains(caller);
        bit = 1 << hash(caller) % 8;
      }
      if (is_good) continue;
      const tensor::Index host = block.index[kDst][i];
      const uint64_t circle = site_of(caller) == 0 ? 0 : circle_of(caller, known_[host]);
      mark(callers_[shared_ + host], bit);
      if (shared_ > 0) mark(callers_[spot_of(host, circle)], bit);
    }
  }
}

void BusyHosts::update(const tensor::CellStore& store, const tensor::Cells& changes,
                       const Terms& terms) {
  const Networks& known_good = terms.known_good.hosts();
  const tensor::Labels destinations = store.labels()[kDst];
  const auto stored = static_cast<uint64_t>(store.nonzeros());
  const tensor::Labels sources = store.labels()[kSrc];
  sources_.update(sources);
  const size_t shared = sources_.has_any()
                            ? std::bit_floor(std::min(stored, terms.bytes_of_one_use()) + (1 << 17))
                            : 0;
  counted_ += changes.pieces();
  // Tiles that move in bring cells that were not counted, and counted cells expire.
  const bool is_current = destinations.agrees_with(known_) && counted_ >= stored - stored / 4 &&
                          counted_ <= 3 * stored && known_good == known_good_ &&
                          shared <= shared_ &&
                          (changes.empty() || changes.labels(kDst).agrees_with(destinations));
  if (!is_current) {
    callers_.clear();
    shared_ = shared;
  }
  callers_.resize(shared_ + destinations.size());
  known_ = destinations;
  known_good_ = known_good;
  if (is_current) {
    for (const tensor::RunPointer& run : changes.runs()) count(*run, changes.labels(kSrc));
    return;
  }
  counted_ = stored;
  const tensor::Cells all = store.cells();
  parallel_for(all.parts(), [&](size_t part, int /*slot*/) {
    all.read_part(part, [&](const tensor::Run& run) { count(run, sources); });
  });
}

bool BusyHosts::contains(tensor::Index destination, uint64_t circle) const {
  return std::popcount<uint8_t>(callers_[shared_ + destination] &
                                callers_[spot_of(destination, circle)]) >=
         kPolicy.callers_of_busy_host;
}

}  // namespace tidecp::findings
