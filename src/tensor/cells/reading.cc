#include "tensor/cells/reading.h"

namespace tidecp::tensor {

// A block's header is fetched when it is chosen, and its cells a few chosen blocks later. So the
// fetching keeps ahead across gaps and from one stretch to the next.
void Reading::operator()(std::span<const Stretch> stretches,
                         absl::FunctionRef<void(Block&)> visitor) const {
  struct Chosen {
    const Run* run;
    size_t number;
    Marks cells;
  };
  constexpr size_t kLag = 8;
  std::array<Chosen, kLag> queue{};
  size_t oldest = 0;
  Block block{};
  const auto push = [&](const Chosen& chosen) {
    const Chosen due = std::exchange(queue[oldest], chosen);
    oldest = (oldest + 1) % kLag;
    if (const Chosen& soon = queue[(oldest + 2) % kLag]; soon.run != nullptr)
      soon.run->prefetch(soon.number);
    if (due.run == nullptr) return;
    due.run->decode(due.number, due.cells, block);
    edit(*due.run, due.number, block);
    if (block.size > 0) visitor(block);
  };
  for (const Stretch& stretch : stretches) {
    const Run* const run = stretch.run;
    for (size_t number = stretch.first; number < stretch.last; ++number) {
      const Marks cells = choose(*run, number);
      if (cells.empty()) continue;
      run->prefetch_header(number);
      push({run, number, cells});
    }
  }
  for (size_t i = 0; i < kLag; ++i) push({});
}

}  // namespace tidecp::tensor
