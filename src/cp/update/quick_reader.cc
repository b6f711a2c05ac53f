#include "cp/update/quick_reader.h"

#include <algorithm>

#include "cp/solve/row_ops.h"
#include "tensor/columns/loops.h"
#include "tensor/kernels/adder.h"
#include "tensor/kernels/sieve.h"

namespace tidecp::cp {
namespace {

using tensor::Index;
using tensor::Matrix;

// One of the sums that a round needs.
struct Wanted {
  int mode;
  std::optional<size_t> bin;  // An open bin, or else all the others.
  Sums sums;
};

// Adds the MTTKRP of the `chosen` cells to `out`.
void add_products(std::span<const Sifted::Cell> cells, std::span<const uint32_t> chosen,
                  const tensor::Operands& operands, int mode, Matrix& out) {
  tensor::Adder adder(operands, mode, out.data());
  tensor::Block block{};
  for (size_t first = 0; first < chosen.size(); first += tensor::kBlockCells) {
    block.size = 0;
    for (const uint32_t i : tensor::slice(chosen, first, tensor::kBlockCells)) {
      for (int k = 0; k < kMaxModes; ++k) block.index[k][block.size] = cells[i].index[k];
      block.value[block.size++] = cells[i].value;
    }
    tensor::keep_cells(tensor::renumber_block(block, operands.subsets), operands, block);
    adder.add(block);
  }
  adder.finish();
}

// A preview travels as whole numbers, which are short, and have the same sum in any order.
constexpr double kGrainsInLimit = 0x1p32;

int64_t in_grains(double value, double limit) {
  const double share = value / limit;
  return std::isnan(share) ? 0 : std::llround(std::clamp(share, -1.0, 1.0) * kGrainsInLimit);
}

Bytes add_whole_numbers(const Bytes& earlier, const Bytes& later) {
  auto sums = wire::decode<std::vector<int64_t>>(earlier);
  const auto more = wire::decode<std::vector<int64_t>>(later);
  if (more.size() != sums.size()) throw Error(Code::kCorrupt, "previews of different sizes");
  std::ranges::transform(sums, more, sums.begin(), std::plus<uint64_t>());
  return wire::encode(sums);
}

}  // namespace

// This member's part of each sum.
struct QuickReader::Parts : std::vector<Wanted> {};

QuickReader::QuickReader(Context context, Sifted sifted)
    : Reader(context, tensor::Cells(tensor::Values::kCount, sifted.labels, {}).naming_all(),
             sifted.batch),
      cells_(std::move(sifted.cells)) {}

QuickReader::Parts QuickReader::own_parts(const Shards& rows, std::span<const OpenBin> bins) const {
  const int time = layout().modes() - 1;
  Parts all{{{time}}};
  for (int mode = 0; mode < time; ++mode) {
    if (batch().unsettled[mode] == 0) continue;
    if (has_other_bins(batch(), bins)) all.push_back({mode});
    for (size_t b = 0; b < bins.size(); ++b) {
      if (batch().pieces_in(bins[b].key) > 0) all.push_back({mode, b});
    }
  }
  const std::vector<tensor::Labels>& labels = layout().cells().labels();
  std::vector<size_t> bin_of(labels[time].size());
  for (size_t i = 0; i < bin_of.size(); ++i)
    bin_of[i] = std::ranges::find(bins, labels[time][i], &OpenBin::key) - bins.begin();

  const tensor::Operands whole = tensor::operands_of(layout().cells(), layout().for_cells(rows));
  const Matrix ones = all_ones(labels[time].size(), rows.own[time].cols());
  tensor::parallel_if_large(cells_.size(), all.size(), [&](size_t i, int /*slot*/) {
    auto& [mode, bin, sums] = all[i];
    tensor::Buffer<uint32_t> chosen(cells_.size());
    size_t count = 0;
    for (size_t k = 0; k < cells_.size(); ++k) {
      const Sifted::Cell& cell = cells_[k];
      chosen[count] = k;
      count += uint32_t{mode == time} |
               (cell.unsettled >> mode &
                uint32_t{bin_of[cell.index[time]] == bin.value_or(bins.size())});
    }
    chosen.resize(count);
    // The round adds to the sums of time, so they have a row for every label.
    const size_t size = labels[mode].size();
    tensor::LabelSet named = mode == time ? tensor::LabelSet::all(size) : tensor::LabelSet(size);
    for (size_t k = 0; mode != time && k < count; ++k) named.insert(cells_[chosen[k]].index[mode]);
    tensor::Operands operands = whole;
    operands.subsets[mode] = &sums.labels.emplace(std::move(named));
    if (bin) operands.rows[time] = ones.data();
    sums.rows.reset(sums.labels->size() + 1, ones.cols());
    add_products(cells_, chosen, operands, mode, sums.rows);
  });
  return all;
}

Small QuickReader::own_time_sums(const Parts& parts, int mode, const Shards& rows,
                                 std::span<const OpenBin> bins) const {
  const int time = layout().modes() - 1;
  const tensor::Factors factors = layout().for_cells(rows);
  Small sums = Small::Zero(rows.own[time].cols(), bins.size());
  for (const auto& [of, bin, some] : parts) {
    if (of != mode) continue;
    if (bin)
      sums.col(*bin) = column_dots(some.rows, some.subset(), factors[mode], factors.subsets[mode]);
    for (size_t label = 0; mode == time && label < some.labels->size(); ++label) {
      const auto open =
          std::ranges::find(bins, layout().cells().labels(time)[label], &OpenBin::key);
      if (open == bins.end()) continue;
      sums.col(open - bins.begin()) =
          Eigen::VectorXf::Map(some.rows.row(label).data(), sums.rows()).cast<double>();
    }
  }
  return sums;
}

std::optional<Preview> QuickReader::preview(const Shards& shared, std::span<const OpenBin> bins,
                                            const Small& rows, const Eigen::VectorXd& limits) {
  Parts parts = own_parts(shared, bins);
  std::vector<int64_t> numbers;
  for (const double entry : rows.reshaped()) numbers.push_back(std::bit_cast<int64_t>(entry + 0.0));
  for (int mode = 0; mode < layout().modes(); ++mode) {
    const Small sums = own_time_sums(parts, mode, shared, bins);
    for (Eigen::Index i = 0; i < sums.size(); ++i)
      numbers.push_back(in_grains(sums(i), limits(i % sums.rows())));
  }
  Rider rider{wire::encode(numbers), add_whole_numbers};
  sum_all(std::move(parts), bins.size(), &rider);

  numbers = wire::decode<std::vector<int64_t>>(rider.value);
  size_t next = 0;
  Preview preview{rows, PerMode(layout().modes(), Small(limits.size(), bins.size()))};
  for (double& entry : preview.rows.reshaped()) entry = std::bit_cast<double>(numbers.at(next++));
  for (Small& sums : preview.time_sums) {
    for (Eigen::Index i = 0; i < sums.size(); ++i)
      sums(i) = numbers.at(next++) / kGrainsInLimit * limits(i % sums.rows());
  }
  return preview;
}

void QuickReader::sum_all(Parts parts, size_t open_bins, Rider* rider) {
  std::vector<Layout::Addend> addends;
  for (Wanted& part : parts) addends.push_back(layout().addend(part.mode, std::move(part.sums)));
  std::vector<Sums> totals = layout().sum(std::move(addends), rider);
  sums_.assign(layout().modes() - 1, {std::vector<ModeSums::OfBin>(open_bins)});
  sums_.emplace_back();
  for (size_t i = 0; i < parts.size(); ++i) {
    ModeSums& sums = sums_[parts[i].mode];
    (parts[i].bin ? sums.open[*parts[i].bin].changes : sums.rest) = std::move(totals[i]);
  }
}

ModeSums QuickReader::sum(int mode, Shards& rows, std::span<const OpenBin> bins,
                          const PerMode& /*grams*/) {
  if (sums_.empty()) sum_all(own_parts(rows, bins), bins.size(), nullptr);
  return std::move(sums_[mode]);
}

}  // namespace tidecp::cp
