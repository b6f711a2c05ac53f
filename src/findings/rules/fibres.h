#pragma once

#include <span>
#include <vector>

#include "flows/schema.h"
#include "flows/unsure.h"
#include "tensor/merge.h"
#include "tensor/walk.h"

namespace tidecp::findings {

// The cells that share a source, a destination and a port.
struct Fibre {
  struct Cell {
    tensor::Index bin;
    double flows;
  };

  tensor::Index src = 0;
  tensor::Index dst = 0;
  tensor::Index port = 0;
  std::span<const Cell> cells;   // In no order of time.
  tensor::Index coming_dst = 0;  // That of a later fibre, whose counters it is time to fetch.

  double flows() const {
    double sum = 0;
    for (const Cell& cell : cells) sum += cell.flows;
    return sum;
  }
};

// The keys that some cells name in a mode.
inline std::vector<Key> keys_named(const tensor::Cells& cells, int mode) {
  if (cells.empty()) return {};
  const std::vector<tensor::Index> indexes = cells.named(mode);
  std::vector<Key> keys(indexes.size());
  cells.labels(mode).gather(indexes, keys.data());
  return keys;
}

// What one source's fibre is known by.
struct Endpoint {
  Key host;
  Key port;

  friend auto operator<=>(const Endpoint&, const Endpoint&) = default;
};

// Joins the cells of sorted tables into fibres, and calls visit(fibre) for as long as that returns
// true. A fibre may go on in the next table. Unsure cells make no fibre, so no finding rests on
// one.
template <class Visit>
class FibreJoiner {
 public:
  FibreJoiner(const tensor::Labels& ports, Visit& visit) : ports_(ports), visit_(visit) {}

  // Returns whether more is wanted.
  bool add(const tensor::Table& table) {
    const auto& index = table.index;
    const size_t count = list_starts(table);
    size_t taken = 0;
    for (size_t row = 0; row < table.size() && wants_more_; ++row) {
      const Fibre next{index[flows::kSrc][row], index[flows::kDst][row], index[flows::kPort][row]};
      if (next.dst != fibre_.dst || next.port != fibre_.port || next.src != fibre_.src) {
        finish();
        fibre_ = next;
        fibre_.coming_dst = starts_[std::min(++taken + kFibresAhead, count - 1)];
      }
      if (table.after[row] != 0) cells_.push_back({index[flows::kHour][row], table.after[row]});
    }
    return wants_more_;
  }

  void finish() {
    fibre_.cells = cells_;
    if (wants_more_ && !cells_.empty() && !flows::is_unsure(ports_[fibre_.port]))
      wants_more_ = visit_(fibre_);
    cells_.clear();
  }

 private:
  static constexpr size_t kFibresAhead = 8;

  // Sets the first `starts_` to the destination of about each fibre, and returns how many.
  size_t list_starts(const tensor::Table& table) {
    const auto& hosts = table.index[flows::kDst];
    const auto& ports = table.index[flows::kPort];
    starts_.resize(std::max(starts_.size(), table.size() + 1));
    size_t count = 1;
    for (size_t row = 1; row < table.size(); ++row) {
      starts_[count] = hosts[row];
      count += ((hosts[row] ^ hosts[row - 1]) | (ports[row] ^ ports[row - 1])) != 0;
    }
    return count;
  }

  const tensor::Labels& ports_;
  Visit& visit_;
  std::vector<tensor::Index> starts_;
  Fibre fibre_;
  std::vector<Fibre::Cell> cells_;
  bool wants_more_ = true;
};

// Calls visit(fibre) for the fibres of one source in a tile, in the order of their indexes, for as
// long as it returns true. `labels` are the store's.
template <class Visit>
void for_each_fibre(const tensor::Tile& tile, std::span<const tensor::Labels> labels,
                    tensor::Index source, Visit visit) {
  const tensor::Runs runs = tensor::runs_with_source(tile, labels[flows::kSrc][source]);
  tensor::Merger merger(runs, {source}, {source + 1});
  FibreJoiner joiner(labels[flows::kPort], visit);
  while (const tensor::Table* table = merger.next_table()) {
    if (!joiner.add(*table)) return;
  }
  joiner.finish();
}

// The same for the selected cells of each source in turn.
template <class Visit>
void for_each_fibre(const tensor::Tile& tile, std::span<const tensor::Labels> labels,
                    tensor::Selection selection, Visit visit) {
  FibreJoiner joiner(labels[flows::kPort], visit);
  tensor::walk(tile, labels[flows::kSrc], selection,
               [&](const tensor::Table& table) { joiner.add(table); });
  joiner.finish();
}

}  // namespace tidecp::findings
