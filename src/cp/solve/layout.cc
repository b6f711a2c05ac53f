#include "cp/solve/layout.h"

#include <algorithm>

#include "cp/solve/row_ops.h"

namespace tidecp::cp {

using tensor::LabelSet;
using tensor::Matrix;
using tensor::Subset;

namespace {

// A slab of a mode after the first costs a pass over the cells, so it may take this much for each
// of them, if that is no more than the share of a search's memory.
constexpr double kSlabBytesPerCell = 2;
constexpr double kLeastSlabBytesPerCell = 0.5;
constexpr double kSlabShare = 0.4;
constexpr size_t kMostCountedSealedCells = size_t{1} << 30;  // They bring no memory with them.

void run_kernel(const tensor::Cells& cells, tensor::Factors factors, int mode, Matrix& out,
                tensor::Sweep* sweep) {
  if (sweep != nullptr) return sweep->mttkrp(cells, factors, mode, out);
  tensor::mttkrp(cells, factors, mode, out);
}

// The norm of a product of rows is at most the norm of one times the largest entry of each other.
std::vector<float> sizes_of(const Matrix& rows, const Eigen::VectorXd& scales, bool norms) {
  const Eigen::ArrayXf narrow = scales.cast<float>();
  std::vector<float> sizes(rows.rows());
  for_each_row(rows.rows(), [&](size_t i) {
    const auto row = Eigen::Map<const Eigen::ArrayXf>(rows.row(i).data(), rows.cols()) * narrow;
    sizes[i] = norms ? row.matrix().norm() : row.abs().maxCoeff();
  });
  return sizes;
}

// They turn the squares of a row of sums into its energy.
Eigen::VectorXd weights_of(const Floor& floor, int mode) {
  Eigen::VectorXd weights = Eigen::VectorXd::Ones(floor.scales[0].size());
  for (int other = 0; other < std::ssize(floor.scales); ++other) {
    if (other != mode) weights.array() *= floor.scales[other].array().square();
  }
  return weights;
}

// Zeroes a tenth of what a solver would drop from a row, were all members' parts to add up in it.
void drop_slight(Matrix& sums, const Floor& floor, int mode, double members) {
  constexpr float kStricter = 0.1;
  tensor::Negligible slight = negligible(weights_of(floor, mode), floor.unit / (members * members));
  slight.share *= kStricter;
  slight.never *= kStricter;
  tensor::sparsify(sums, slight);
}

// There is at least one slab. If there are more, their labels ascend.
Sums joined(std::vector<Sums> slabs) {
  if (slabs.size() == 1) return std::move(slabs[0]);
  LabelSet labels = slabs[0].labels->labels();
  for (const Sums& slab : slabs) {
    std::ranges::transform(labels.words, slab.labels->labels().words, labels.words.begin(),
                           std::bit_or());
  }
  Sums all{Matrix(labels.size() + 1, slabs[0].rows.cols()), Subset(labels)};
  for (float* next = all.rows.data(); const Sums& slab : slabs)
    next = std::copy_n(slab.rows.data(), slab.labels->size() * slab.rows.stride(), next);
  return all;
}

}  // namespace

Floor Floor::of(const PerMode& grams, double energy, double unit) {
  Floor floor{.energy = energy, .unit = unit};
  std::ranges::transform(grams, std::back_inserter(floor.scales), inverse_norms);
  return floor;
}

Layout::Layout(Context context, tensor::Cells cells, size_t slab_bytes, Rider* rider)
    : team_(context.team),
      cells_(std::move(cells)),
      slab_bytes_(slab_bytes),
      spare_bytes_(kSlabShare * context.settings.search_bytes) {
  if (cells_.empty() && cells_.named().back().empty())
    cells_ = tensor::Cells(context.settings.modes, cells_.values());
  check(modes() == context.settings.modes, "the cells have the model's modes");
  const std::vector<Indexes> named = cells_.named();
  std::vector<Junction::Wanted> wanted;
  wanted.reserve(modes());
  for (int mode = 0; mode < modes(); ++mode) {
    wanted.push_back({cells_.labels(mode), named[mode]});
    named_.push_back(LabelSet::of(cells_.labels(mode).size(), named[mode]));
  }
  for (const Hop& hop : alone() ? std::vector<Hop>() : team_.hops()) {
    junctions_.emplace_back(team_, hop, context.placement, wanted, rider);
    for (int mode = 0; mode < modes(); ++mode) wanted[mode] = {junctions_.back().keys(mode)};
  }
  for (const Junction::Wanted& own : wanted) keys_.push_back(own.keys.to_vector());
}

// A label that no cell names costs about as much as narrowing does for a piece, and far less in
// mode 1.
bool Layout::pays_to_narrow(const tensor::Cells& cells) {
  constexpr size_t kLabelsForPiece = 8;
  size_t rows = cells.label_count();
  if (cells.modes() > kMinModes)
    rows -= cells.labels(1).size() - cells.labels(1).size() / kLabelsForPiece;
  return cells.pieces() <= rows;
}

tensor::Factors Layout::for_cells(const Shards& rows, const tensor::Cells& some) const {
  if (rows.copies.packed() == nullptr) return for_cells(rows);
  LabelSet labels(cells_.labels(1).size());
  for (const tensor::Index label : some.named(1)) labels.insert(label);
  return rows.copies.factors(std::move(labels));
}

// A label that no cell names has no part in the work, as it has none on a larger team. The rows
// are of the labels from `first` on.
void Layout::keep_named(int mode, size_t first, Matrix& own) const {
  if (!alone() || named_[mode].size() == keys(mode).size()) return;
  for_each_row(own.rows(), [&](size_t i) {
    if (!named_[mode].contains(first + i)) std::ranges::fill(own.row(i), 0.0F);
  });
}

Matrix Layout::read(const factors::Rows& stored, int mode) const {
  Matrix own;
  stored.gather(mode, keys(mode), own);
  keep_named(mode, 0, own);
  return own;
}

void Layout::read(const Model& model, int mode, SlabVisitor visitor) const {
  Matrix own;
  for (LabelSet& labels :
       LabelSet::all(keys(mode).size()).split(slab_rows(0, model.rows.width()))) {
    const Subset slab(std::move(labels));
    const size_t first = std::min(slab.span().first, keys(mode).size());
    model.rows.gather(mode, keys(mode).subspan(first, slab.size()), own);
    keep_named(mode, first, own);
    scale_columns(own, as_vector(model.summary.scales[mode]));
    visitor(own, &slab);
  }
}

Matrix Layout::read(const Model& model, int mode) const {
  Matrix own = read(model.rows, mode);
  scale_columns(own, as_vector(model.summary.scales[mode]));
  return own;
}

Shards Layout::read(const Model& model) const {
  Shards rows;
  for (int mode = 0; mode < modes(); ++mode) rows.own.push_back(read(model, mode));
  return rows;
}

factors::Rows Layout::written(const factors::Rows& stored, int mode, const PackedRows& own) const {
  static constexpr std::array<factors::Word, factors::kMaxRowWords> kZeros{};
  std::vector<const factors::Word*> rows(keys(mode).size(), kZeros.data());
  own.point_at(rows);
  for (size_t i = 0; alone() && i < rows.size(); ++i) {
    if (!named_[mode].contains(i)) rows[i] = nullptr;
  }
  return stored.with_packed(mode, keys(mode), rows);
}

// Every member names much of mode 1, and mostly rows of zeros. Dense copies of those would cost
// more than the cells do.
bool Layout::wants_subset() const {
  constexpr size_t kLeastLabels = 1024;
  constexpr size_t kMostPiecesPerLabel = 32;
  const size_t labels = cells_.labels(1).size();
  return !alone() && modes() > kMinModes && labels >= kLeastLabels &&
         cells_.pieces() <= kMostPiecesPerLabel * labels;
}

void Layout::share(Shards& rows, int mode) const { share(rows, mode, mode + 1); }

void Layout::share(Shards& rows) const { share(rows, 0, modes()); }

void Layout::share(Shards& rows, int first_mode, int end_mode) const {
  if (alone()) return;
  rows.copies.dense().resize(modes());
  Copies relayed;
  relayed.dense().resize(modes());
  for (size_t hop = junctions_.size(); hop-- > 0;) {
    const auto whole = [&](int mode) {
      return !rows.core[mode] && (mode != 1 || (hop == 0 && !wants_subset()));
    };
    junctions_[hop].share(hop + 1 == junctions_.size() ? rows.owned() : relayed.factors(),
                          hop == 0 ? rows.copies : relayed, first_mode, end_mode, whole);
  }
}

size_t Layout::slab_rows(int mode, size_t cols) const {
  const size_t sealed = cells_.sealed().pieces();
  const size_t cells = cells_.pieces() - sealed + std::min(sealed, kMostCountedSealedCells);
  const double earned =
      std::clamp(spare_bytes_, kLeastSlabBytesPerCell * cells, kSlabBytesPerCell * cells);
  const size_t bytes = mode == 0 ? slab_bytes_ : std::max<size_t>(slab_bytes_, earned);
  return bytes / (sizeof(float) * std::max(cols, Matrix::kPadding));
}

void Layout::for_each_slab(const PackedRows& rows, SlabVisitor visitor) const {
  Matrix dense;
  for (LabelSet& labels : rows.named().split(slab_rows(0, rows.cols()))) {
    const Subset slab(std::move(labels));
    rows.unpack(&slab, dense);
    visitor(dense, &slab);
  }
}

LabelSet Layout::named_by(const tensor::Cells& some, int mode) const {
  const size_t labels = cells_.labels(mode).size();
  return some.pieces() < labels ? LabelSet::of(labels, some.named(mode)) : named_[mode];
}

LabelSet Layout::reached(const Shards& rows, const tensor::Cells& some, int mode,
                         const Floor& floor) const {
  const tensor::Factors factors = for_cells(rows);
  tensor::Sizes sizes;
  for (int other = 0; other < modes(); ++other) {
    if (other != mode) sizes[other] = sizes_of(factors[other], floor.scales[other], other == 0);
  }
  return tensor::reached(some, factors, mode, sizes, std::sqrt(floor.energy));
}

// A cell whose row is in another slab of mode 1 counts as zero, so their MTTKRPs add up.
void Layout::local_mttkrp(const Shards& rows, const tensor::Cells& some, int mode,
                          const Subset* slab, Matrix& out, tensor::Sweep* sweep) const {
  const auto for_slab = [&](tensor::Factors factors) {
    factors.subsets[mode] = slab;
    return factors;
  };
  const LabelSet* packed = rows.copies.packed();
  auto inputs = packed ? packed->split(slab_rows(1, rows.own[0].cols())) : std::vector<LabelSet>();
  if (inputs.size() < 2) return run_kernel(some, for_slab(for_cells(rows)), mode, out, sweep);
  Matrix sum(slab != nullptr ? slab->size() + 1 : cells_.labels(mode).size(), rows.own[0].cols());
  for (LabelSet& input : inputs) {
    tensor::mttkrp(some, for_slab(rows.copies.factors(std::move(input))), mode, out);
    for_each_row(sum.rows(), [&](size_t i) {
      std::ranges::transform(sum.row(i), out.row(i), sum.row(i).begin(), std::plus());
    });
  }
  out = std::move(sum);
}

void Layout::local_slabs(const Shards& rows, const tensor::Cells& some, int mode,
                         const LabelSet& labels, SlabVisitor visitor) const {
  Matrix sums;
  const size_t most = slab_rows(mode, rows.own[0].cols());
  // A slab of sources should need few blocks, and files have them in another order than runs do.
  const bool follows_files = mode == 0 && 2 * some.sealed().pieces() > some.pieces();
  for (LabelSet& part :
       follows_files ? labels.split_by_position(most, cells_.labels(0)) : labels.split(most)) {
    const Subset slab(std::move(part));
    // Numbering every label as itself would only cost time.
    const Subset* subset = slab.size() == cells_.labels(mode).size() ? nullptr : &slab;
    local_mttkrp(rows, some, mode, subset, sums, nullptr);
    visitor(sums, subset);
  }
}

PackedRows Layout::sum(Junction::Terms terms, int mode) const {
  for (size_t hop = 1; hop < junctions_.size(); ++hop) {
    for_each_slab(
        junctions_[hop - 1].sum(std::exchange(terms, {}), mode),
        [&](Matrix& sums, const Subset* slab) { junctions_[hop].pack(sums, mode, terms, slab); });
  }
  return junctions_.back().sum(std::move(terms), mode);
}

Sums Layout::own_mttkrp(const Shards& rows, const tensor::Cells& some, int mode) const {
  Sums sums;
  if (mode + 2 < modes()) sums.labels.emplace(named_by(some, mode));
  if (sums.labels && sums.labels->size() == cells_.labels(mode).size()) sums.labels.reset();
  local_mttkrp(rows, some, mode, sums.subset(), sums.rows, nullptr);
  return sums;
}

void Layout::add(Sums sums, Addend& addend) const {
  if (alone()) return addend.slabs.push_back(std::move(sums));
  junctions_[0].pack(sums.rows, addend.mode, addend.terms, sums.subset());
}

Layout::Addend Layout::addend(int mode, Sums sums) const {
  Addend addend{mode};
  add(std::move(sums), addend);
  return addend;
}

// A pass to find the labels that are reached pays only if they need several slabs.
Layout::Addend Layout::addend_above(const Floor& floor, Shards& rows, const tensor::Cells& some,
                                    int mode) const {
  if (!alone()) rows.copies.forget(mode);
  LabelSet labels = named_by(some, mode);
  if (labels.size() > slab_rows(mode, rows.own[0].cols()))
    labels = reached(rows, some, mode, floor);
  Addend addend{mode};
  local_slabs(rows, some, mode, labels, [&](Matrix& sums, const Subset* slab) {
    const Indexes places = strong_rows(sums, weights_of(floor, mode), floor.energy).indexes();
    const Indexes in_slab = slab != nullptr ? slab->labels().indexes() : Indexes();
    LabelSet strong(cells_.labels(mode).size());
    for (const tensor::Index place : places)
      strong.insert(slab != nullptr ? in_slab[place] : place);
    Matrix kept(places.size() + 1, sums.cols());
    for_each_row(places.size(),
                 [&](size_t i) { std::ranges::copy(sums.row(places[i]), kept.row(i).begin()); });
    add({std::move(kept), Subset(std::move(strong))}, addend);
  });
  return addend;
}

std::vector<Sums> Layout::sum(std::vector<Addend> addends, Rider* rider) const {
  std::vector<Sums> out(addends.size());
  std::vector<int> modes;
  std::vector<Junction::Terms> terms;
  for (size_t i = 0; i < addends.size(); ++i) {
    modes.push_back(addends[i].mode);
    terms.push_back(std::move(addends[i].terms));
    if (alone()) out[i] = joined(std::move(addends[i].slabs));
  }
  for (size_t hop = 1; hop <= junctions_.size(); ++hop) {
    const auto sums = junctions_[hop - 1].sum(std::exchange(terms, {}), modes, rider);
    for (size_t i = 0; i < sums.size(); ++i) {
      if (hop == junctions_.size()) {
        if (modes[i] + 1 < this->modes()) out[i].labels.emplace(sums[i].named());
        sums[i].unpack(out[i].subset(), out[i].rows);
        continue;
      }
      terms.push_back({sums[i].cols()});
      for_each_slab(sums[i], [&](Matrix& some, const Subset* slab) {
        junctions_[hop].pack(some, modes[i], terms[i], slab);
      });
    }
  }
  return out;
}

void Layout::mttkrp(Shards& rows, int mode, Matrix& out, tensor::Sweep* sweep) const {
  if (alone()) return run_kernel(cells_, rows.owned(), mode, out, sweep);
  Junction::Terms terms;
  const auto pack = [&](Matrix& sums, const Subset* slab) {
    junctions_[0].pack(sums, mode, terms, slab);
  };
  if (rows.core[mode]) {
    local_slabs(rows, cells_, mode, rows.copies.forget(mode), pack);
  } else if (mode == 1 && wants_subset()) {
    rows.copies.forget(mode);
    const Floor none{
        std::vector<Eigen::VectorXd>(modes(), Eigen::VectorXd::Ones(rows.own[0].cols()))};
    local_slabs(rows, cells_, mode, reached(rows, cells_, mode, none), pack);
  } else {
    Matrix& part = rows.copies.dense()[mode];
    local_mttkrp(rows, cells_, mode, nullptr, part, sweep);
    pack(part, nullptr);
  }
  sum(std::move(terms), mode).unpack(rows.core[mode].get(), out);
}

// The labels of cells() that are in their owners' sets. Those travel as rows of one column.
LabelSet Layout::from_owners(LabelSet own, int mode) const {
  if (alone()) return own;
  Shards marks{std::vector<Matrix>(modes())};
  marks.own[mode].reset(own.size() + 1, 1);
  for (size_t i = 0; i + 1 < marks.own[mode].rows(); ++i) marks.own[mode](i, 0) = 1;
  marks.core.set(mode, std::move(own));
  share(marks, mode);
  return marks.copies.forget(mode);
}

void Layout::mttkrp(Shards& rows, int mode, const Floor& floor, std::optional<LabelSet> wanted,
                    SlabVisitor visitor) const {
  if (!alone()) rows.copies.forget(mode);
  const size_t all = cells_.labels(mode).size();
  const bool many = floor.energy > 0 && all > slab_rows(mode, rows.own[0].cols());
  const LabelSet labels = wanted ? from_owners(*std::move(wanted), mode)
                          : many ? reached(rows, cells_, mode, floor)
                                 : LabelSet::all(all);
  Junction::Terms terms;
  local_slabs(rows, cells_, mode, labels, [&](Matrix& sums, const Subset* slab) {
    if (floor.energy > 0) drop_faint(sums, weights_of(floor, mode), floor.energy);
    if (alone()) return visitor(sums, slab);
    if (floor.unit > 0) drop_slight(sums, floor, mode, team_.size());
    junctions_[0].pack(sums, mode, terms, slab);
  });
  if (!alone()) for_each_slab(sum(std::move(terms), mode), visitor);
}

}  // namespace tidecp::cp
