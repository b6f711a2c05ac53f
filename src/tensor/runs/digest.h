#pragma once

#include "tensor/labels/labels.h"
#include "tensor/runs/run.h"

namespace tidecp::tensor {

Position position_of(const Tuple& cell, std::span<const Labels> labels, Atom atom);

// The same for each row, at a third of the cost. The rows of a source are adjacent.
Buffer<Position> positions_of(const Table& table, std::span<const Labels> labels, Atom atom);

// The name of each cell, as in cell_digest(). `labels` has each mode's.
Buffer<uint64_t> names_of(const Table& table, std::span<const Labels> labels);

// What a run adds to the sum of cell_digest() over a tensor's cells.
uint64_t digest_of(const Run& run, std::span<const Labels> labels);

}  // namespace tidecp::tensor
