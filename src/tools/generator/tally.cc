#include "tools/generator/tally.h"

#include <algorithm>
#include <ostream>
#include <utility>

#include "flows/number.h"

namespace tidecp::generator {

void Tally::add(const tensor::Entries& entries) {
  for (size_t i = 0; i < entries.size(); ++i) {
    Cell cell{.count = entries.counts[i]};
    for (int mode = 0; mode < flows::kFlowModes; ++mode) {
      const auto [found, is_new] =
          indices_[mode].try_emplace(entries.keys[mode][i], labels_[mode].size());
      if (is_new) labels_[mode].push_back(found->first);
      cell.index[mode] = found->second;
    }
    cells_.push_back(cell);
  }
  summed_ = false;
}

const std::vector<Tally::Cell>& Tally::cells() {
  if (std::exchange(summed_, true)) return cells_;
  std::ranges::sort(cells_, {}, [](const Cell& cell) {
    const auto [src, dst, port, hour] = cell.index;
    return __uint128_t{uint64_t{hour} << 32 | src} << 64 | uint64_t{dst} << 32 | port;
  });
  size_t kept = 0;
  for (const Cell& cell : cells_) {
    if (kept > 0 && cells_[kept - 1].index == cell.index) {
      cells_[kept - 1].count += cell.count;
    } else {
      cells_[kept++] = cell;
    }
  }
  cells_.resize(kept);
  return cells_;
}

void Tally::write_tns(std::ostream& out, tensor::Values values) {
  std::string line;
  for (const Cell& cell : cells()) {
    line.clear();
    for (const uint32_t index : cell.index) {
      flows::append_number(line, index + 1);
      line += ' ';
    }
    flows::append_number(line, static_cast<float>(tensor::value_of(values, cell.count)));
    out << line << '\n';
  }
}

}  // namespace tidecp::generator
