#include "cp/miniature.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <array>
#include <cmath>

#include "base/parallel.h"
#include "cp/row_ops.h"
#include "tensor/merge.h"

namespace tidecp::cp {
namespace {

using tensor::Index;
using tensor::Matrix;

// One light label in this many is kept. A community's hosts grow with the square root of the cells,
// and too few of them in the miniature would misjudge its energy.
int one_light_label_in(double pieces) { return std::clamp(std::sqrt(pieces / 400'000), 3.0, 8.0); }

// A label is heavy if its slice has one part in this many of the energy, which is a fortieth of
// the gate's allowance. A pattern that matters is then in heavy labels, or in many light ones.
constexpr size_t kMostHeavy = 5000;

// The cells from which a team judges that: enough for a dozen in each heavy slice.
constexpr size_t kGlimpsedCells = 65'536;
constexpr size_t kLeastGlimpsedCells = 512;  // On each member.

constexpr double kLeastPieces = 2e6;
constexpr double kMostKeptShare = 0.4;

// For each mode but time, the energies of the heaviest slices.
using Slices = std::vector<std::vector<std::pair<Key, double>>>;

void keep_heaviest(Slices::value_type& slices) {
  absl::flat_hash_map<Key, double> sums(slices.size());
  for (const auto& [key, energy] : slices) sums[key] += energy;
  slices.assign(sums.begin(), sums.end());
  const auto kept = slices.begin() + std::min(slices.size(), kMostHeavy);
  std::ranges::nth_element(slices, kept, std::greater(),
                           [](const auto& slice) { return std::pair(slice.second, slice.first); });
  slices.erase(kept, slices.end());
}

Bytes merge_slices(BytesView earlier, BytesView later) {
  auto slices = wire::decode<Slices>(earlier);
  const auto others = wire::decode<Slices>(later);
  for (size_t mode = 0; mode < slices.size(); ++mode) {
    slices[mode].insert(slices[mode].end(), others.at(mode).begin(), others.at(mode).end());
    keep_heaviest(slices[mode]);
    std::ranges::sort(slices[mode]);
  }
  return wire::encode(slices);
}

// Evenly spaced pieces of a member's cells, each of which stands for `step`.
struct Glimpse {
  explicit Glimpse(const Layout& layout)
      : step(layout.cells().pieces() /
                 std::max(kGlimpsedCells / layout.team().size(), kLeastGlimpsedCells) +
             1),
        pieces(sample_evenly(layout.cells().runs(), step)) {}

  size_t step;
  std::vector<tensor::Piece> pieces;
};

std::vector<std::vector<Key>> heavy_labels(const Layout& layout, const Glimpse& glimpse,
                                           double energy) {
  const tensor::Cells& cells = layout.cells();
  const auto& value = tensor::ValueTable::of(cells.values());
  Slices slices(cells.modes() - 1);
  parallel_for(slices.size(), [&](size_t mode, int /*slot*/) {
    for (const tensor::Piece& piece : glimpse.pieces) {
      const double added = std::pow(value(piece.after), 2) - std::pow(value(piece.before), 2);
      slices[mode].emplace_back(cells.labels(mode)[piece.cell[mode]], added * glimpse.step);
    }
    keep_heaviest(slices[mode]);
    std::ranges::sort(slices[mode]);
  });

  const Bytes merged = layout.team().reduce(wire::encode(slices), merge_slices);
  std::vector<std::vector<Key>> heavy(slices.size());
  if (layout.team().is_root()) {
    slices = wire::decode<Slices>(merged);
    for (size_t mode = 0; mode < slices.size(); ++mode) {
      for (const auto& [key, slice] : slices[mode]) {
        if (slice * kMostHeavy >= energy) heavy[mode].push_back(key);
      }
    }
  }
  return layout.team().agree(heavy);
}

}  // namespace

// Which labels are kept. It is the same on every member.
class Miniature::Choice {
 public:
  Choice(const std::vector<std::vector<Key>>& heavy, int one_in, uint64_t seed)
      : one_in_(one_in), seed_(mix(seed)) {
    for (const auto& keys : heavy) heavy_.emplace_back(keys.begin(), keys.end());
  }

  // Zero for a label that is left out. Every time bin is kept.
  int weight(size_t mode, Key key) const {
    if (mode == heavy_.size() || heavy_[mode].contains(key)) return 1;
    return hash(key, seed_ + mode) % one_in_ == 0 ? one_in_ : 0;
  }

  bool keeps(const tensor::Cells& cells, const tensor::Piece& piece) const {
    for (size_t mode = 0; mode < heavy_.size(); ++mode) {
      if (weight(mode, cells.labels(mode)[piece.cell[mode]]) == 0) return false;
    }
    return true;
  }

  std::vector<Index> kept(int mode, const auto& keys) const {
    std::vector<Index> indexes;
    for (size_t i = 0; i < keys.size(); ++i) {
      if (weight(mode, keys[i]) > 0) indexes.push_back(i);
    }
    return indexes;
  }

  tensor::Cells kept(const tensor::Cells& cells) const {
    std::vector<std::vector<Index>> indexes(cells.modes());
    parallel_for(indexes.size(), [&](size_t mode, int /*slot*/) {
      indexes[mode] = kept(mode, cells.labels(mode));
    });
    return cells.among(indexes);
  }

 private:
  int one_in_;
  uint64_t seed_;
  std::vector<absl::flat_hash_set<Key>> heavy_;
};

std::optional<Miniature> Miniature::of(Context context, const Layout& whole, uint64_t seed) {
  const tensor::Cells& cells = whole.cells();
  std::array<double, 2> totals{static_cast<double>(cells.pieces()), cells.energy()};
  context.team.sum(totals);
  const auto [pieces, energy] = totals;
  // Much of the energy of raw counts is in a few cells, which a glimpse would miss.
  if (pieces < kLeastPieces || cells.values() == tensor::Values::kCount) return std::nullopt;

  const Glimpse glimpse(whole);
  const Choice choice(heavy_labels(whole, glimpse, energy), one_light_label_in(pieces), seed);
  double kept = glimpse.step * std::ranges::count_if(glimpse.pieces, [&](const auto& piece) {
                  return choice.keeps(cells, piece);
                });
  context.team.sum({&kept, 1});
  if (kept > kMostKeptShare * pieces) return std::nullopt;
  return Miniature(context, whole, choice);
}

Miniature::Miniature(Context context, const Layout& whole, const Choice& choice)
    : layout_(context, choice.kept(whole.cells())),
      weights_(whole.modes()),
      places_(whole.modes()),
      whole_rows_(whole.modes()) {
  parallel_for(whole.modes(), [&](size_t mode, int /*slot*/) {
    const std::span<const Key> keys = whole.keys(mode);
    absl::flat_hash_map<Key, Index> places(layout_.keys(mode).size());
    for (const Index i : choice.kept(mode, keys)) places.emplace(keys[i], i);
    for (const Key key : layout_.keys(mode)) {
      places_[mode].push_back(places.at(key));
      weights_[mode].push_back(choice.weight(mode, key));
    }
    whole_rows_[mode] = keys.size();
  });
}

Matrix Miniature::shrunk(int mode, const Matrix& whole) const {
  Matrix own(places_[mode].size(), whole.cols());
  for_each_row(own.rows(), [&](size_t i) {
    std::ranges::copy(whole.row(places_[mode][i]), own.row(i).begin());
  });
  return own;
}

Matrix Miniature::enlarged(int mode, const Matrix& own) const {
  Matrix whole(whole_rows_[mode], own.cols());
  for_each_row(own.rows(), [&](size_t i) {
    std::ranges::copy(own.row(i), whole.row(places_[mode][i]).begin());
  });
  return whole;
}

}  // namespace tidecp::cp
