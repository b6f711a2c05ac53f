#include "tensor/kernels/file_mttkrp.h"

#include "tensor/kernels/scatter.h"
#include "tensor/store/store_policy.h"

namespace tidecp::tensor {
namespace {

// Calls use(at, line) for each cache line of `rows`, on all threads, where `at` is its offset in a
// copy of those rows.
template <class Float, class Use>
void for_each_row(std::span<const Index> rows, Float* data, size_t stride, Use use) {
  constexpr size_t kChunkRows = 8192;
  constexpr size_t kAhead = 24;
  parallel_for(divide_up(rows.size(), kChunkRows), [&](size_t chunk, int /*slot*/) {
    const size_t end = std::min((chunk + 1) * kChunkRows, rows.size());
    for (size_t place = chunk * kChunkRows; place < end; ++place) {
      const float* const later = data + rows[std::min(place + kAhead, end - 1)] * stride;
      for (size_t at = 0; at < stride; at += Matrix::kPadding) __builtin_prefetch(later + at);
      for (size_t at = 0; at < stride; at += Matrix::kPadding)
        use(place * stride + at, data + rows[place] * stride + at);
    }
  });
}

}  // namespace

void add_mttkrp(const FileSieve& sieve, const Operands& factors, int mode, Matrix& out) {
  using Line = Eigen::Array<float, Matrix::kPadding, 1>;
  const size_t stride = factors.stride;
  const size_t most_rows =
      std::min(count_pieces(sieve.stretches()) / kStorePolicy.cells_for_copied_row,
               kStorePolicy.most_copied_bytes / (stride * sizeof(float)));
  Operands local{.modes = factors.modes, .stride = stride, .rows = factors.rows};
  std::array<Buffer<Index>, kMaxModes> rows;  // By place.
  std::array<Buffer<float>, kMaxModes> copies;
  for (int k = 0; k < factors.modes; ++k) {
    rows[k] = sieve.rows(k, factors.subsets[k]);
    if (k == mode || rows[k].size() > most_rows) continue;
    copies[k].resize(rows[k].size() * stride);
    local.rows[k] = copies[k].data();
    for_each_row(rows[k], factors.rows[k], stride, [&](size_t at, const float* line) {
      Line::Map(&copies[k][at]) = Line::Map(line);
    });
  }
  const auto read = [&](std::span<const Stretch> some, absl::FunctionRef<void(Block&)> visitor) {
    sieve.read(some, [&](Block& block) {
      for (int k = 0; k < factors.modes; ++k) {
        if (rows[k].size() > most_rows)
          translate_cold(rows[k].data(), slice(block.index[k], 0, block.size));
      }
      visitor(block);
    });
  };
  if (rows[mode].size() > most_rows) return scatter(sieve.stretches(), read, local, mode, out);
  Matrix sums(rows[mode].size(), out.cols());
  scatter(sieve.stretches(), read, local, mode, sums);
  for_each_row(rows[mode], out.data(), stride,
               [&](size_t at, float* line) { Line::Map(line) += Line::Map(sums.data() + at); });
}

void add_sealed_mttkrp(const Cells& cells, const Operands& factors, int mode, Matrix& out) {
  if (cells.extents().empty()) return;
  FileSieve::for_each(cells, labels_with_rows(factors, cells.modes() - 2, mode),
                      [&](const FileSieve& sieve) { add_mttkrp(sieve, factors, mode, out); });
}

}  // namespace tidecp::tensor
