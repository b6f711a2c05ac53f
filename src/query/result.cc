#include "query/result.h"

#include "tensor/columns/loops.h"

namespace tidecp::query {

void Page::for_each(size_t chunk, Visit visit) const {
  const auto rows = wire::decode<Rows>(chunks[chunk]);
  uint64_t number = (first / std::max<uint64_t>(chunk_rows, 1) + chunk) * chunk_rows;
  for (size_t row = 0; row < rows.size(); ++row, ++number) {
    if (first <= number && number < end) visit(rows.keys(row), rows.total(row));
  }
}

Result::Result(std::vector<Bytes> chunks, size_t chunk_rows, size_t rows, Memory& memory)
    : chunks_(std::move(chunks)), chunk_rows_(chunk_rows), rows_(rows), lease_(memory) {
  size_t bytes = sizeof *this;
  for (const Bytes& chunk : chunks_) bytes += sizeof(Bytes) + chunk.capacity();
  lease_.resize(bytes);
}

Page Result::page(uint64_t first, uint64_t most) const {
  first = std::min<uint64_t>(first, rows_);
  const uint64_t end = first + std::min<uint64_t>(most, rows_ - first);
  return {.total = rows_,
          .first = first,
          .end = end,
          .chunk_rows = chunk_rows_,
          .chunks = {chunks_.begin() + first / chunk_rows_,
                     chunks_.begin() + tensor::divide_up(end, chunk_rows_)}};
}

}  // namespace tidecp::query
