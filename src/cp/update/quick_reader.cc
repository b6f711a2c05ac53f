#include "cp/update/quick_reader.h"

#include <algorithm>

#include "tensor/loops.h"

namespace tidecp::cp {
namespace {

using tensor::Index;
using tensor::Matrix;
using Line = Eigen::Array<float, Matrix::kPadding, 1>;

// One of the sums that a round needs.
struct Wanted {
  int mode;
  std::optional<size_t> bin;  // An open bin, or else all the others.
  std::optional<tensor::Subset> labels;
};

// Adds each cell's value times its rows in these modes to its row of `out`.
void add_products(std::span<const Sifted::Cell* const> cells, const tensor::Factors& factors,
                  std::span<const int> modes, const Wanted& wanted, Matrix& out) {
  constexpr size_t kAhead = 12;
  const auto row_in = [&](int mode, const Sifted::Cell* cell) {
    const tensor::Subset* subset = factors.subsets[mode];
    return factors[mode].row(subset ? (*subset)[cell->index[mode]] : cell->index[mode]).data();
  };
  const auto row_out = [&](const Sifted::Cell* cell) {
    return out.row(wanted.labels->before(cell->index[wanted.mode])).data();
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

// This member's part of each sum. An addend borrows the labels of what is wanted.
struct QuickReader::Parts {
  std::vector<Wanted> wanted;
  std::vector<Layout::Addend> addends;
};

QuickReader::QuickReader(Context context, Sifted sifted)
    : Reader(context, tensor::Cells(tensor::Values::kCount, sifted.labels, {}).naming_all(),
             sifted.batch),
      cells_(std::move(sifted.cells)) {}

QuickReader::Parts QuickReader::own_parts(const Shards& rows, std::span<const OpenBin> bins) const {
  const int time = layout().modes() - 1;
  std::vector<Wanted> all{{time}};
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
  std::vector<Layout::Addend> addends(all.size());
  tensor::parallel_if_large(cells_.size(), all.size(), [&](size_t i, int /*slot*/) {
    auto& [mode, bin, subset] = all[i];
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
    subset.emplace(std::move(named));
    addends[i] = {mode, Matrix(subset->size() + 1, rows.own[time].cols()), &*subset};
    add_products(chosen, factors, others, all[i], addends[i].rows);
  });
  return {std::move(all), std::move(addends)};
}

Small QuickReader::own_time_sums(const Parts& parts, int mode, const Shards& rows,
                                 std::span<const OpenBin> bins) const {
  const int time = layout().modes() - 1;
  const tensor::Factors factors = layout().for_cells(rows);
  const tensor::Subset* copied = factors.subsets[mode];
  Small sums = Small::Zero(rows.own[time].cols(), bins.size());
  const auto row_of = [&](const Matrix& matrix, size_t i) {
    return Eigen::VectorXf::Map(matrix.row(i).data(), sums.rows()).cast<double>();
  };
  for (size_t part = 0; part < parts.wanted.size(); ++part) {
    const Wanted& wanted = parts.wanted[part];
    if (wanted.mode != mode || (mode != time && !wanted.bin)) continue;
    for (size_t place = 0; const Index label : wanted.labels->labels().indexes()) {
      const auto row = row_of(parts.addends[part].rows, place++);
      if (wanted.bin) {
        sums.col(*wanted.bin) +=
            row.cwiseProduct(row_of(factors[mode], copied ? (*copied)[label] : label));
        continue;
      }
      const auto bin = std::ranges::find(bins, layout().cells().labels(time)[label], &OpenBin::key);
      if (bin != bins.end()) sums.col(bin - bins.begin()) = row;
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
  auto& [all, addends] = parts;
  sums_.assign(layout().modes() - 1, {std::vector<ModeSums::OfBin>(open_bins)});
  sums_.emplace_back();
  const bool is_alone = layout().team().size() == 1;
  std::vector<Matrix> totals =
      is_alone ? std::vector<Matrix>() : layout().sum(std::exchange(addends, {}), rider);
  for (size_t i = 0; i < all.size(); ++i) {
    ModeSums& sums = sums_[all[i].mode];
    (all[i].bin ? sums.open[*all[i].bin].changes : sums.rest) =
        is_alone ? Sums{std::move(addends[i].rows), std::move(all[i].labels)}
                 : Sums{std::move(totals[i])};
  }
}

ModeSums QuickReader::sum(int mode, Shards& rows, std::span<const OpenBin> bins,
                          const PerMode& /*grams*/) {
  if (sums_.empty()) sum_all(own_parts(rows, bins), bins.size(), nullptr);
  return std::move(sums_[mode]);
}

}  // namespace tidecp::cp
