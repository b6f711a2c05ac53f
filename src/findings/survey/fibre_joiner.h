#pragma once

#include <absl/functional/function_ref.h>

#include "findings/rules/fibres.h"
#include "tensor/cells/walk.h"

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

  // Of a cell that comes again, the last count holds.
  void add(const tensor::Streak& streak);

  // Gives the fibres of the cells since the last call, which are all that their sources have in
  // this range.
  void finish(Range range, BundleVisitor visitor);

 private:
  struct Cells {
    tensor::Buffer<uint64_t> keys;  // The indexes of each one's destination and port.
    tensor::Buffer<Beat> beats;

    size_t size() const { return keys.size(); }
    void resize(size_t size);
    void gather(const Cells& from, std::span<const uint32_t> rows);
  };

  void give(tensor::Index source, const Cells& cells, Range range, BundleVisitor visitor);
  void find_firsts(std::span<const uint64_t> keys);
  std::span<const Fibre> join(const Cells& cells);

  std::span<const tensor::Labels> labels_;
  const tensor::LabelSet& unsure_ports_;
  const uint32_t* by_host_;
  Cells cells_;
  // Each source of `cells_`, with its first row. Nearly always there is one.
  std::vector<std::pair<tensor::Index, uint32_t>> sources_;

  // Room for one bundle.
  Cells chosen_;
  tensor::Buffer<uint32_t> slots_;
  tensor::Buffer<uint32_t> slot_of_;  // These go by cell.
  tensor::Buffer<uint32_t> first_of_;
  tensor::Buffer<uint32_t> tally_;
  tensor::Buffer<uint32_t> listed_;  // Some cells.
  tensor::Buffer<Beat> beats_;
  std::vector<Fibre> fibres_;
};

}  // namespace tidecp::findings
