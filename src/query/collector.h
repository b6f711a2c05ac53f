#pragma once

#include "query/sink.h"
#include "tensor/cells/condition.h"
#include "tensor/columns/column.h"
#include "tensor/files/binding.h"

namespace tidecp::query {

// Takes one thread's cells of one run or file. It finds the rows of many at once, so that their
// cache misses overlap. It borrows its arguments.
class Collector {
 public:
  // A run's blocks hold the labels' indexes, and a file's hold numbers that its binding translates.
  // `unsure` allows the unsure ports among those, if there are any.
  using Unsure = std::optional<tensor::Condition>;
  Collector(const Sink& sink, int slot, const Unsure& unsure,
            std::span<const tensor::Labels> labels)
      : sink_(sink), slot_(slot), unsure_(unsure), labels_(labels) {}
  Collector(const Sink& sink, int slot, const Unsure& unsure, const tensor::Binding& binding)
      : sink_(sink), slot_(slot), unsure_(unsure), labels_(binding.labels()), binding_(&binding) {}

  // Adds the marked cells' new counts, and takes back their old ones, which null makes zeros.
  void add(const tensor::Block& block, tensor::Marks cells, const tensor::Column* before,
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
    bool is_unsure = false;
  };

  bool has_one_row(const tensor::Block& block) const;
  void add_to_one_row(const tensor::Block& block, const tensor::Marks& cells,
                      const Changes& changes);
  void add_by_index(const tensor::Block& block, const tensor::Marks& cells, const Changes& changes);
  void hold(const tensor::Block& block, size_t i, Change change);

  const Sink& sink_;
  const int slot_;
  const Unsure& unsure_;
  const std::span<const tensor::Labels> labels_;
  const tensor::Binding* const binding_ = nullptr;

  // The cells that wait for a flush.
  size_t held_ = 0;
  std::array<std::array<tensor::Index, kMostHeld>, kMaxModes> numbers_{};
  std::array<Change, kMostHeld> changes_{};
};

}  // namespace tidecp::query
