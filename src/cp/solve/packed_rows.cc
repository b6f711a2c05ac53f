#include "cp/solve/packed_rows.h"

#include <ranges>

#include "tensor/columns/loops.h"
#include "tensor/kernels/kernels.h"

namespace tidecp::cp {
namespace {

using factors::Word;
using tensor::Index;
using tensor::LabelSet;
using tensor::Matrix;
using tensor::Subset;

constexpr size_t kParcelRows = 2048;

// Packs each row i from `first` to before `end` that is wanted(i), under the label label_of(i).
Parcel pack(const Matrix& rows, size_t first, size_t end, auto wanted, auto label_of) {
  Parcel parcel;
  tensor::Buffer<Word> room((end - first) * (factors::mask_words(rows.cols()) + rows.cols()));
  size_t words = 0;
  for (size_t i = first; i < end; ++i) {
    if (!wanted(i)) continue;
    parcel.labels.push_back(label_of(i));
    words += factors::pack_row(rows.row(i).data(), rows.cols(), room.data() + words);
  }
  parcel.rows.resize(words);
  std::copy_n(room.begin(), words, parcel.rows.begin());
  return parcel;
}

void add_rows(const Parcel& parcel, const Subset* subset, Matrix& out) {
  constexpr size_t kAhead = 8;
  const auto place = [&](size_t k) {
    return subset != nullptr ? (*subset)[parcel.labels[k]] : parcel.labels[k];
  };
  const Word* row = parcel.rows.data();
  for (size_t k = 0; k < parcel.labels.size(); ++k) {
    const float* soon = out.row(place(std::min(k + kAhead, parcel.labels.size() - 1))).data();
    for (size_t r = 0; r < out.stride(); r += Matrix::kPadding) __builtin_prefetch(soon + r);
    const bool wanted = subset == nullptr || subset->labels().contains(parcel.labels[k]);
    row += wanted ? factors::add_row(row, out.cols(), out.row(place(k)).data())
                  : factors::packed_words(row, out.cols());
  }
}

Matrix dense(const Parcel& parcel, size_t cols) {
  Matrix rows(parcel.labels.size(), cols);
  const Word* row = parcel.rows.data();
  for (size_t k = 0; k < rows.rows(); ++k) row += factors::add_row(row, cols, rows.row(k).data());
  return rows;
}

// Calls visitor(label, words, energy) for each row.
void weigh_rows(const Parcel& parcel, const Eigen::VectorXd& weights, auto visitor) {
  const Word* row = parcel.rows.data();
  for (const Index label : parcel.labels) {
    double energy = 0;
    factors::for_each_entry(row, weights.size(), [&](size_t r, Word word) {
      const double value = std::bit_cast<float>(word);
      energy += weights[r] * value * value;
    });
    const size_t words = factors::packed_words(row, weights.size());
    visitor(label, std::span(row, words), static_cast<float>(energy));
    row += words;
  }
}

}  // namespace

void for_each_part(size_t rows, size_t parts, absl::FunctionRef<void(size_t)> body) {
  constexpr size_t kRowsForCell = 8;
  tensor::parallel_if_large(rows / kRowsForCell, parts, [&](size_t part, int) { body(part); });
}

LabelSet PackedRows::named() const {
  LabelSet set(labels_);
  for (const Parcel& parcel : parcels_) {
    for (const Index label : parcel.labels) set.insert(label);
  }
  return set;
}

void PackedRows::add(const Matrix& rows, const Subset* subset,
                     absl::FunctionRef<bool(size_t)> wanted) {
  const LabelSet nonzero = LabelSet::nonzero(rows);
  const Indexes labels = subset != nullptr ? subset->labels().indexes() : Indexes();
  const size_t held = parcels_.size();
  parcels_.resize(held + tensor::divide_up(rows.rows(), kParcelRows));
  parallel_for(parcels_.size() - held, [&](size_t part, int /*slot*/) {
    parcels_[held + part] = pack(
        rows, part * kParcelRows, std::min((part + 1) * kParcelRows, rows.rows()),
        [&](size_t i) { return nonzero.contains(i) && wanted(i); },
        [&](size_t i) { return subset != nullptr ? labels[i] : i; });
  });
}

void PackedRows::add(PackedRows other) {
  std::ranges::move(other.parcels_, std::back_inserter(parcels_));
}

std::vector<float> PackedRows::energies(const Eigen::VectorXd& weights) const {
  std::vector<float> all;
  for (const Parcel& parcel : parcels_)
    weigh_rows(parcel, weights, [&](Index, auto, float energy) { all.push_back(energy); });
  return all;
}

PackedRows PackedRows::take_above(const Eigen::VectorXd& weights, double least) {
  std::vector<Parcel> taken(parcels_.size());
  parallel_for(parcels_.size(), [&](size_t part, int /*slot*/) {
    Parcel left;
    weigh_rows(parcels_[part], weights, [&](Index label, std::span<const Word> row, float energy) {
      Parcel& to = energy > least ? taken[part] : left;
      to.labels.push_back(label);
      to.rows.insert(to.rows.end(), row.begin(), row.end());
    });
    if (taken[part].labels.empty()) return;
    left.rows.shrink_to_fit();
    parcels_[part] = std::move(left);
  });
  return {labels_, cols_, std::move(taken)};
}

Eigen::MatrixXd PackedRows::gram() const {
  std::vector<Eigen::MatrixXd> parts(parcels_.size());
  parallel_for(parcels_.size(), [&](size_t part, int /*slot*/) {
    parts[part] = tensor::gram(dense(parcels_[part], cols_));
  });
  Eigen::MatrixXd sum = Eigen::MatrixXd::Zero(cols_, cols_);
  for (const Eigen::MatrixXd& part : parts) sum += part;
  return sum;
}

void PackedRows::multiply(const Eigen::MatrixXd& mix) {
  parallel_for(parcels_.size(), [&](size_t part, int /*slot*/) {
    Parcel& parcel = parcels_[part];
    Matrix rows = dense(parcel, cols_);
    tensor::multiply(rows, mix, rows);
    parcel = pack(
        rows, 0, rows.rows(), [](size_t) { return true; },
        [&](size_t k) { return parcel.labels[k]; });
  });
}

void PackedRows::unpack(const Subset* subset, Matrix& out) const {
  out.reset(subset != nullptr ? subset->size() + 1 : labels_, cols_);
  if (!overlap_) {
    size_t rows = 0;
    for (const Parcel& parcel : parcels_) rows += parcel.labels.size();
    return for_each_part(rows, parcels_.size(),
                         [&](size_t i) { add_rows(parcels_[i], subset, out); });
  }
  for (const Parcel& parcel : parcels_) add_rows(parcel, subset, out);
}

Matrix PackedRows::unpacked(const Subset* subset) const {
  Matrix out;
  unpack(subset, out);
  return out;
}

void PackedRows::point_at(std::span<const Word*> rows) const {
  parallel_for(parcels_.size(), [&](size_t i, int /*slot*/) {
    const Word* row = parcels_[i].rows.data();
    for (const Index label : parcels_[i].labels) {
      rows[label] = row;
      row += factors::packed_words(row, cols_);
    }
  });
}

}  // namespace tidecp::cp
