#pragma once

#include <absl/functional/function_ref.h>

#include "findings/rules/fibres.h"
#include "tensor/columns/table.h"
#include "tensor/labels/label_set.h"

namespace tidecp::findings {

using BundleVisitor = absl::FunctionRef<void(const Bundle&)>;

// Joins the cells that a source has in all bins into fibres, by a hash table that stays in the
// processor's cache. Unsure cells make no fibre, so no finding rests on one. It is for one thread,
// and borrows its arguments.
class FibreJoiner {
 public:
  // `by_host` is a table that the visitor will look at for each fibre. Its items are fetched during
  // the join, which hides their cache misses.
  FibreJoiner(std::span<const tensor::Labels> labels, const tensor::LabelSet& unsure_ports,
              const uint32_t* by_host = nullptr)
      : labels_(labels), unsure_ports_(unsure_ports), by_host_(by_host) {}

  // The rows have one source. Of a cell that comes again, the last count holds.
  void add(const tensor::Table& table, size_t first, size_t end);

  // Gives the fibres of the cells since the last call, which are all that their sources have in
  // this range.
  void finish(Range range, BundleVisitor visitor);

 private:
  struct Cell {
    uint64_t fibre;  // The indexes of its destination and its port.
    Beat beat;
  };
  struct Streak {
    tensor::Index source;
    size_t first;
    size_t end;
  };

  void give(tensor::Index source, std::span<const Cell> cells, Range range, BundleVisitor visitor);
  void number_fibres(std::span<const Cell> cells);
  std::span<const Fibre> join(std::span<const Cell> cells);

  std::span<const tensor::Labels> labels_;
  const tensor::LabelSet& unsure_ports_;
  const uint32_t* by_host_;
  tensor::Buffer<Cell> cells_;
  std::vector<Streak> streaks_;  // Of `cells_`. Nearly always there is one.

  // Room for one bundle. Its fibres are numbered from 1.
  tensor::Buffer<Cell> chosen_;
  tensor::Buffer<uint32_t> slots_;
  tensor::Buffer<uint32_t> fibre_of_cell_;
  tensor::Buffer<uint64_t> keys_;
  tensor::Buffer<uint32_t> ends_;  // Of each fibre's beats.
  tensor::Buffer<Beat> beats_;
  std::vector<Fibre> fibres_;
};

}  // namespace tidecp::findings
