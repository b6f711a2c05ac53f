#pragma once

#include "tensor/dictionary.h"
#include "tensor/run.h"

namespace tidecp::tensor {

// What pieces add to the sum of cell_digest() over a tensor's cells. `labels` has each mode's.
uint64_t digest_of(std::span<const Piece> pieces, std::span<const Labels> labels);
uint64_t digest_of(const Run& run, std::span<const Labels> labels);

}  // namespace tidecp::tensor
