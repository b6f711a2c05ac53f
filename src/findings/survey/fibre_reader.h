#pragma once

#include "findings/rules/fibres.h"
#include "findings/rules/report.h"
#include "tensor/cell_store.h"

namespace tidecp::findings {

// Reads a worker's fibres for one survey, but for those of known-good sources. Any thread may use
// it. It borrows its arguments.
class FibreReader {
 public:
  // It returns whether to go on.
  using Visitor = absl::FunctionRef<bool(const Fibre&)>;

  FibreReader(const tensor::CellStore& store, const Terms& terms)
      : store(store), terms(terms), labels(store.labels()) {}

  // Those of the keys that the mode has.
  tensor::LabelSet set_of(int mode, std::span<const Key> keys) const;

  // To read a source from files takes memory for all of its cells. So this gives a tile in
  // *pieces*, which cut each large source into parts of a bounded size.
  void for_each_piece(size_t tile, absl::FunctionRef<void(const tensor::Tile&)> visitor) const;

  // Calls visit(fibre) for the selected fibres of each source in turn, in their order.
  template <class Visit>
  void read(const tensor::Tile& piece, tensor::Selection selection, Visit visit) const {
    const Networks& good = terms.known_good.hosts();
    std::optional<tensor::Index> source;
    bool is_good = false;
    for_each_fibre(piece, labels, selection, [&](const Fibre& fibre) {
      if (!good.empty() && std::exchange(source, fibre.src) != fibre.src)
        is_good = good.contains(labels[flows::kSrc][fibre.src]);
      if (!is_good) visit(fibre);
      return true;
    });
  }

  // A tile's fibres of one source. Those of a large one are in order only within each piece, and
  // may lack the ones that are not selected.
  void read_source(size_t tile, tensor::Index source, tensor::Selection selection,
                   Visitor visitor) const;

  // A tile's files have at least about so many cells in a source's slice.
  uint64_t sealed_cells(size_t tile, Key source) const;

  // The fibres to some destinations, of one source or of all, on all threads. The slots are those
  // of parallel_for(). Sums go by slot, since a worker may have a thousand tiles.
  void read_destinations(std::span<const Key> destinations, std::optional<Key> source,
                         absl::FunctionRef<void(int slot, const Fibre&)> visitor) const;

  const tensor::CellStore& store;
  const Terms& terms;
  const std::vector<tensor::Labels> labels;
};

}  // namespace tidecp::findings
