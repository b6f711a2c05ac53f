#include "cp/update/quick_reader.h"

#include <algorithm>

#include "cp/solve/row_ops.h"
#include "tensor/columns/loops.h"

namespace tidecp::cp {
namespace {

using tensor::Index;
using tensor::Matrix;
using Line = Eigen::Array<float, Matrix::kPadding, 1>;

// One of the sums that a round needs.
struct Wanted {
  int mode;
  std::optional<size_t> bin;  // An open bin, or else all the others.
  Sums sums;
};

// Adds each cell's value times its rows in these modes to its row of `out`.
void add_products(std::span<const Sifted::Cell* const> cells, const tensor::Factors& factors,
                  std::span<const int> modes, Wanted& wanted) {
  constexpr size_t kAhead = 12;
  Matrix& out = wanted.sums.rows;
  const auto row_in = [&](int mode, const Sifted::Cell* cell) {
    const tensor::Subset* subset = factors.subsets[mode];
    return factors[mode].row(subset ? (*subset)[cell->index[mode]] : cell->index[mode]).data();
  };
  const auto row_out = [&](const Sifted::Cell* cell) {
    return out.row(wanted.sums.labels->before(cell->index[wanted.mode])).data();
  };
  const auto fetch = [&](const float* row) {
    for (size_t r = 0; r < out.stride(); r += Matrix::kPadding) __builtin_prefetch(row + r);
  };
  std::array<const float*, kMaxModes> rows{};
  for (size_t i = 0; i < cells.size(); ++i) {
    const Sifted::Cell* later = cells[std::min(i + kAhead, cells.size() - 1)];
    for (const int mode : modes) fetch(row_in(mode, later));
    fetch(row_out(later));
    for (size_t k = 0; k < modes.size(); ++k) rows[k] = row_in(modes[k], cells[i]);
    float* sums = row_out(cells[i]);
    for (size_t r = 0; r < out.stride(); r += Matrix::kPadding) {
      Line product = Line::Constant(cells[i]->value);
      for (size_t k = 0; k < modes.size(); ++k) product *= Line::Map(rows[k] + r);
      Line::Map(sums + r) += product;
    }
  }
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

  const tensor::Factors factors = layout().for_cells(rows);
  tensor::parallel_if_large(cells_.size(), all.size(), [&](size_t i, int /*slot*/) {
    auto& [mode, bin, sums] = all[i];
    std::vector<const Sifted::Cell*> chosen;
    // The round adds to the sums of time, so they have a row for every label.
    const size_t count = labels[mode].size();
    tensor::LabelSet named = mode == time ? tensor::LabelSet::all(count) : tensor::LabelSet(count);
    for (const Sifted::Cell& cell : cells_) {
      if (mode != time && ((cell.unsettled >> mode & 1) == 0 ||
                           bin_of[cell.index[time]] != bin.value_or(bins.size())))
        continue;
      chosen.push_back(&cell);
      named.insert(cell.index[mode]);
    }
    std::vector<int> others;
    for (int other = 0; other < (bin ? time : time + 1); ++other) {
      if (other != mode) others.push_back(other);
    }
    sums.rows.reset(sums.labels.emplace(std::move(named)).size() + 1, rows.own[time].cols());
    add_products(chosen, factors, others, all[i]);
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
