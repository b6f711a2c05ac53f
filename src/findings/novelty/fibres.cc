#include "findings/novelty/fibres.h"

#include "flows/schema.h"
#include "flows/unsure.h"
#include "tensor/cells/walk.h"

namespace tidecp::patterns {
namespace {

using flows::kDst, flows::kPort, flows::kSrc;
using tensor::Index;

// Turns cells into fibres, so many at once that their hosts' keys can be fetched together.
class Batcher {
 public:
  Batcher(std::span<const tensor::Labels> labels,
          absl::FunctionRef<void(std::span<const Fibre>)> visitor)
      : labels_(labels), visitor_(visitor) {}

  // The cells of one fibre follow each other.
  void add(Index source, const tensor::Table& table, size_t first, size_t end) {
    const Index* const hosts = table.index[kDst].data();
    const Index* const ports = table.index[kPort].data();
    const double* const counts = table.after.data();
    size_t size = size_;
    for (size_t row = first; row < end; ++row) {
      const uint64_t endpoint = uint64_t{hosts[row]} << 32 | ports[row];
      const auto flows = static_cast<float>(std::min(counts[row], 1e30));
      if (size > 0 && cells_[size - 1].endpoint == endpoint && cells_[size - 1].source == source) {
        cells_[size - 1].flows += flows;
        continue;
      }
      if (size == kSize) give(std::exchange(size, 0));
      labels_[kDst].prefetch(hosts[row]);
      labels_[kPort].prefetch(ports[row]);
      cells_[size++] = {endpoint, source, flows};
    }
    size_ = size;
    labels_[kSrc].prefetch(source);
  }

  void finish() { give(size_); }

 private:
  static constexpr size_t kSize = 256;

  struct Cell {
    uint64_t endpoint;  // The indexes of its host and its port.
    Index source;
    float flows;
  };

  void give(size_t size) {
    for (size_t i = 0; i < size; ++i) hosts_[i] = cells_[i].endpoint >> 32;
    labels_[kDst].gather({hosts_.data(), size}, keys_.data());
    Index source = UINT32_MAX;
    uint64_t seed = 0;
    uint64_t site = 0;
    size_t given = 0;
    for (size_t i = 0; i < size; ++i) {
      const Cell cell = cells_[i];
      if (cell.source != source) {
        const Key key = labels_[kSrc][source = cell.source];
        seed = source_hash(key);
        site = flows::site_of(key);
      }
      const Key host = keys_[i];
      const Key port = labels_[kPort][static_cast<Index>(cell.endpoint)];
      if (flows::is_unsure(port) || !(cell.flows > 0)) continue;
      const Target target = target_of_callee(site, host);
      fibres_[given++] = {
          source, hosts_[i],
          mix(seed + host.low * 0x9e3779b97f4a7c15 + (host.high + port.low) * 0xbf58476d1ce4e5b9),
          target_of(target, port.low, 0, level_of(cell.flows)), cell.flows};
    }
    visitor_({fibres_.data(), given});
  }

  const std::span<const tensor::Labels> labels_;
  const absl::FunctionRef<void(std::span<const Fibre>)> visitor_;
  size_t size_ = 0;
  std::array<Cell, kSize> cells_{};
  std::array<Index, kSize> hosts_{};
  std::array<Key, kSize> keys_;
  std::array<Fibre, kSize> fibres_;
};

}  // namespace

void read_fibres(const tensor::Tile& tile, std::span<const tensor::Labels> labels,
                 tensor::Times times, absl::FunctionRef<void(std::span<const Fibre>)> visitor,
                 const tensor::LabelSet* sources) {
  tensor::Tile part = tile;
  part.keep_times(times, labels);
  Batcher batcher(labels, visitor);
  // One file has each cell once, and those of a fibre together, so it needs no sorting.
  if (part.extents.size() == 1 && part.slabs.empty()) {
    const auto add = [&](const tensor::Streak& it) {
      batcher.add(it.source, it.table, it.first, it.end);
    };
    tensor::walk_unsorted(part, labels[kSrc], {kSrc, sources}, add, [] {});
  } else {
    tensor::walk(part, labels[kSrc], {kSrc, sources}, [&](const tensor::Table& table) {
      const auto& column = table.index[kSrc];
      for (size_t first = 0, end = 0; first < column.size(); first = end) {
        while (end < column.size() && column[end] == column[first]) ++end;
        batcher.add(column[first], table, first, end);
      }
    });
  }
  batcher.finish();
}

}  // namespace tidecp::patterns
