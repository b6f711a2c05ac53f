#pragma once

#include <numeric>

#include "query/boxes.h"
#include "query/tally.h"
#include "tensor/binding.h"
#include "tensor/column.h"

namespace tidecp::query {

// Where the cells go that have passed a query's sets of keys. It borrows the query and the tally.
struct Sink {
  Sink(const Query& query, int modes, Tally& tally)
      : query(query), modes(modes), tally(tally), needed(query.group_by) {
    if (!query.boxes) return;
    boxes.emplace(*query.boxes);
    needed.resize(modes);
    std::iota(needed.begin(), needed.end(), 0);
  }

  // The total that a cell counts toward, or null. It lasts until that slot's next call.
  Total* total_of(const std::array<Key, kMaxModes>& cell, int slot) const {
    if (boxes && !boxes->any_holds({cell.data(), needed.size()})) return nullptr;
    std::array<Key, kMaxModes> keys;
    for (size_t i = 0; const uint8_t mode : query.group_by) keys[i++] = cell[mode];
    return &tally.at(slot, {keys.data(), query.group_by.size()});
  }

  const Query& query;
  const int modes;
  Tally& tally;
  std::vector<uint8_t> needed;  // The modes whose keys it reads.
  std::optional<BoxIndex> boxes;
};

// Takes one thread's cells of one run or file. It finds the rows of many at once, so that their
// cache misses overlap. It borrows its arguments.
class Collector {
 public:
  // A run's blocks hold the labels' indexes, and a file's hold numbers that its binding translates.
  Collector(const Sink& sink, int slot, std::span<const tensor::Labels> labels)
      : sink_(sink), slot_(slot), labels_(labels) {}
  Collector(const Sink& sink, int slot, const tensor::Binding& binding)
      : sink_(sink), slot_(slot), labels_(binding.labels()), binding_(&binding) {}

  // Adds the marked cells' new counts, and takes back their old ones, which null makes zeros.
  void add(const tensor::Block& block, const tensor::Marks& cells, const tensor::Column* before,
           const tensor::Column& after);

  // Call it after the last cell.
  void flush();

 private:
  struct Changes;

  static constexpr size_t kMostHeld = 256;

  struct Change {
    double before;
    double after;
    int cells;
  };

  bool has_one_row(const tensor::Block& block) const;
  void add_to_one_row(const tensor::Block& block, const tensor::Marks& cells,
                      const Changes& changes);
  void add_by_index(const tensor::Block& block, const tensor::Marks& cells, const Changes& changes);
  void hold(const tensor::Block& block, size_t i, Change change);

  const Sink& sink_;
  const int slot_;
  const std::span<const tensor::Labels> labels_;
  const tensor::Binding* const binding_ = nullptr;

  // The cells that wait for a flush.
  size_t held_ = 0;
  std::array<std::array<tensor::Index, kMostHeld>, kMaxModes> numbers_{};
  std::array<Change, kMostHeld> changes_{};
};

}  // namespace tidecp::query
