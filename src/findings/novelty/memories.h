#pragma once

#include <memory>

#include "findings/novelty/fibre_memory.h"
#include "tensor/store/cell_store.h"

namespace tidecp::patterns {

// A period that has cells.
struct Period {
  uint64_t start = 0;
  uint64_t seconds = 0;
  uint32_t tick = 0;

  tensor::Times times() const { return {{0, start}, {0, start + seconds - 1}}; }
};

// The first periods show which fibres are usual.
inline constexpr uint32_t kSettlingTicks = 2;

// So many periods tell which fibres are young.
inline constexpr uint32_t kRelearntTicks = FibreMemory::kTicks + FibreMemory::kYoungTicks;

// The same where traffic came before the periods that are learnt again. A fibre is then new only if
// a day of them lacked it, or most of them if they are few.
constexpr uint32_t settling_ticks_of(size_t relearnt) {
  return std::clamp<size_t>(3 * relearnt / 4, kSettlingTicks, FibreMemory::kTicks);
}

// One worker's memory of its fibres. There is one for each tile, so that threads share none. A
// tile that is cut keeps its memory, and one that arrives gets a new one from its own cells.
class Memories {
 public:
  struct Group {
    Range range;  // It has learnt all fibres of the tiles that the worker has had here since.
    std::vector<size_t> tiles;  // Their places in the store.
    std::shared_ptr<FibreMemory> memory;
    double single_share = 0.5;           // Of the fibres of its last period, those that were new.
    std::shared_ptr<FibreMemory> draft;  // If set, it learns the young fibres of open periods.
  };

  explicit Memories(uint32_t settling_ticks = kSettlingTicks) : settling_ticks_(settling_ticks) {}

  // Gives each of the store's tiles a memory that has the `learnt` periods, as far as the store
  // still has those, and room for the `coming` ones. All together take `most_bytes` at most.
  std::span<Group> prepare(const tensor::CellStore& store, std::span<const Period> learnt,
                           std::span<const Period> coming, uint64_t window_periods,
                           double most_bytes);

  // Those that there are, without the tiles that have come since. A new one would know the late
  // rows already.
  std::span<Group> as_they_are(const tensor::CellStore& store);

  // Copies of some groups, each with a draft that has room for these periods.
  static std::vector<Group> with_drafts(std::span<const Group> groups,
                                        const tensor::CellStore& store,
                                        std::span<const Period> open);

  size_t bytes() const;

 private:
  void assign(const tensor::CellStore& store);

  uint32_t settling_ticks_;
  std::vector<Group> groups_;
  std::vector<Range> held_;  // The store's tiles at the last call.
};

}  // namespace tidecp::patterns
