#include "cp/search/miniature.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <ranges>

#include "base/parallel.h"
#include "cp/gate.h"
#include "cp/search/prune.h"
#include "cp/search/verify.h"
#include "cp/solve/row_ops.h"
#include "tensor/large_pieces.h"
#include "tensor/loops.h"
#include "tensor/stretch.h"

namespace tidecp::cp {
namespace {

using tensor::Index;
using tensor::Matrix;

// The place of a label that is still known, though no cell of the whole tensor names it.
constexpr Index kNowhere = ~Index{0};

// What the patterns that a miniature may miss could gain, as a share of the gate's allowance.
constexpr double kMostMissed = 0.5;
constexpr double kMostFineness = 64'000;  // That bounds the memory for a model of mere noise.

struct Grain {
  // A community's hosts grow with the square root of the cells, and too few of them in the
  // miniature would misjudge its energy. So a large tensor's grain follows that root in mode 0.
  // Servers are too few for that.
  Grain(double pieces, Miniature::Of what, double fineness) : finest_sources(fineness) {
    const bool recent = what == Miniature::Of::kRecentChanges;
    const double scale = pieces / (recent ? 25'000 : 400'000);
    pays = scale >= 5;
    const double root = pays ? std::sqrt(scale) : 0;  // A peer's sum may be no number.
    const int coarseness = std::clamp(root, 3.0, 32.0);
    one_in.fill(recent ? coarseness : std::min(coarseness, 16));
    most_heavy.fill(recent ? 250 * coarseness : std::max<int>(kUsualFineness, 1500 * coarseness));
    if (recent) return;
    const double beyond = std::clamp(root / 48, 1.0, 6.0);
    one_in[0] = static_cast<int>(one_in[0] * beyond);
    most_heavy[0] = static_cast<size_t>(most_heavy[0] * beyond);
    for (size_t& most : most_heavy) most = std::max<size_t>(most, fineness);
  }

  // A miniature is mostly the cells of its sources, so heavy ones are thinned too: each that is
  // kept stands for one part in this many of the energy at most. A pattern that matters keeps
  // twenty.
  double finest_sources;
  bool pays;
  std::array<int, kMaxModes> one_in;  // By mode: one light label in this many is kept.
  // A label is heavy if its slice has one part in this many of the energy. A pattern that matters
  // is then in heavy labels, or in so many light ones that several of them are kept.
  std::array<size_t, kMaxModes> most_heavy;
};

// The cells from which a team judges that: enough for eight in each heavy slice.
constexpr size_t kGlimpsedForEachHeavy = 8;
constexpr size_t kLeastGlimpsedCells = 512;  // On each member.

// A slice that is light now may become heavy. So members report this many times the slices that can
// be heavy, and the root remembers so many times.
constexpr size_t kReported = 2;
constexpr size_t kRemembered = 8;

// The team's pieces from which the size of a miniature is foreseen, and the least on a member.
constexpr size_t kForeseenFrom = 1024;
constexpr size_t kLeastForeseenFrom = 32;

// Slices are weighed anew unless they account for the energy to within this share, which is far
// below that of a heavy one, and were weighed nearly as finely as is wanted now.
constexpr double kMostUnweighed = 1e-7;
constexpr double kMostFiner = 1.25;

// A piece with so many times the mean energy is not left to the glimpse.
constexpr double kLargePiece = 4;

// Of the work of scouting. A source's row takes about as much of that as this many cells.
constexpr double kMostKeptShare = 0.4;
constexpr double kCellsForARow = 16;

// In other modes a label may fall short of heavy by up to this factor, and stand for as many. A
// community's few servers are alike, and would be misjudged if half of them counted as light.
constexpr double kNearlyHeavy = 3;

// For each mode but time, the heavy labels, and how many each stands for if it is kept.
using Heavy = std::vector<std::vector<std::pair<Key, int>>>;

// For each mode but time, the energies of the heaviest slices.
using Slices = std::vector<SliceEnergies::OfMode>;

// Keeps their order.
void keep_heaviest(Slices::value_type& slices, size_t most) {
  if (slices.size() <= most) return;
  const auto weight = [](const auto& slice) { return std::pair(slice.second, slice.first); };
  Slices::value_type ranked = slices;
  std::ranges::nth_element(ranked, ranked.begin() + most, std::greater(), weight);
  std::erase_if(slices, [&](const auto& slice) { return weight(slice) <= weight(ranked[most]); });
}

// The root does this once for each of its children, so it relies on both lists ascending.
Slices::value_type added(const Slices::value_type& some, const Slices::value_type& others) {
  Slices::value_type sums;
  sums.reserve(some.size() + others.size());
  auto next = some.begin();
  for (auto [key, energy] : others) {
    while (next != some.end() && next->first < key) sums.push_back(*next++);
    if (next != some.end() && next->first == key) energy += next++->second;
    sums.emplace_back(key, energy);
  }
  sums.insert(sums.end(), next, some.end());
  return sums;
}

Bytes merge_slices(BytesView earlier, BytesView later, const Grain& grain) {
  auto slices = wire::decode<Slices>(earlier);
  const auto others = wire::decode<Slices>(later);
  for (size_t mode = 0; mode < slices.size(); ++mode) {
    slices[mode] = added(slices[mode], others.at(mode));
    keep_heaviest(slices[mode], kReported * grain.most_heavy[mode]);
  }
  return wire::encode(slices);
}

// Some cells, each with the energy that it stands for.
using Sampled = std::vector<std::pair<tensor::Tuple, double>>;

// It takes a few pieces from each of some evenly spaced blocks, about one piece in `apart`, since
// the cost is in reaching a block. For a `fine` miniature it takes more from each, if there are too
// few blocks. That misses a slice of a few large pieces, so those are drawn by their size from all
// blocks. `mean` is the energy of a piece.
Sampled glimpse(const tensor::Cells& cells, size_t apart, bool fine, double mean, uint64_t seed) {
  constexpr size_t kGap = tensor::kBlockCells / 4;
  const size_t gap = fine ? std::clamp<size_t>(apart, 1, kGap) : kGap;
  const size_t blocks_apart = apart / kGap + 1;
  const size_t step = blocks_apart * gap;
  const auto& value = tensor::ValueTable::of(cells.values());
  const tensor::LargePieces large(cells.values(), kLargePiece * mean, mean * step, seed);
  std::vector<std::vector<tensor::Piece>> even(cells.parts());
  std::vector<Sampled> by_size(cells.parts());
  parallel_for(cells.parts(), [&](size_t part, int /*slot*/) {
    tensor::Run::Pieces block;
    size_t next = mix(part + seed) % blocks_apart;
    cells.read_part(part, [&](const tensor::Run& run) {
      for (; next < run.blocks(); next += blocks_apart) {
        if (next + blocks_apart < run.blocks()) run.prefetch(next + blocks_apart);
        const size_t size = run.decode(next, block).size();
        for (size_t i = mix(~part + next) % gap; i < size; i += gap) even[part].push_back(block[i]);
      }
      next -= run.blocks();
      for (size_t b = 0; b < run.blocks(); ++b) {
        large.draw(run, b).for_each([&](size_t i) {
          const tensor::Piece piece = run.at(b * tensor::kBlockCells + i);
          const double gain = gain_of(piece, value);
          by_size[part].emplace_back(piece.cell, gain / large.chance(gain));
        });
      }
    });
  });
  Sampled all;
  for (const tensor::Piece& piece : even | std::views::join) {
    const double gain = gain_of(piece, value);
    if (!large.includes(gain)) all.emplace_back(piece.cell, gain * step);
  }
  for (const Sampled& some : by_size) all.insert(all.end(), some.begin(), some.end());
  return all;
}

// On the root, the `known` slices plus those of the team's samples.
Slices team_slices(Team& team, const tensor::Cells& cells, const Sampled& sampled,
                   const Grain& grain, const SliceEnergies* known) {
  Slices slices(cells.modes() - 1);
  parallel_for(slices.size(), [&](size_t mode, int /*slot*/) {
    absl::flat_hash_map<Key, double> sums(sampled.size());
    for (const auto& [cell, share] : sampled) sums[cells.labels(mode)[cell[mode]]] += share;
    slices[mode].assign(sums.begin(), sums.end());
    keep_heaviest(slices[mode], kReported * grain.most_heavy[mode]);
    std::ranges::sort(slices[mode]);
  });

  const Bytes merged = team.reduce(wire::encode(slices), [&](BytesView earlier, BytesView later) {
    return merge_slices(earlier, later, grain);
  });
  if (!team.is_root()) return Slices(slices.size());
  slices = wire::decode<Slices>(merged);
  for (size_t mode = 0; known != nullptr && mode < slices.size(); ++mode) {
    slices[mode] = added(slices[mode], known->by_mode.at(mode));
    keep_heaviest(slices[mode], kRemembered * grain.most_heavy[mode]);
  }
  return slices;
}

Heavy heavy_labels(const SliceEnergies& slices, const Grain& grain) {
  const double energy = slices.energy;
  Heavy heavy(slices.by_mode.size());
  for (size_t mode = 0; mode < heavy.size(); ++mode) {
    const size_t most = grain.most_heavy[mode];
    for (const auto& [key, slice] : slices.by_mode[mode]) {
      if (slice * most * (mode == 0 ? 1 : kNearlyHeavy) < energy) continue;
      heavy[mode].emplace_back(key, energy / (slice * (mode == 0 ? grain.finest_sources : most)));
    }
  }
  return heavy;
}

}  // namespace

double fineness_for(const PerMode& grams, double fit, double energy) {
  if (!(fit < kPromisedRatio && energy > 0)) return kUsualFineness;
  // Patterns of energy e gain e - loss for each component that is weaker.
  double bar = energy;
  double sum = kMostMissed * allowance(fit, energy);
  int weaker = 0;
  for (const double loss : losses(grams)) bar = std::min(bar, (sum += loss) / ++weaker);
  return bar > 0 ? std::clamp(energy / bar, kUsualFineness, kMostFineness) : kMostFineness;
}

double fineness_for(const Summary& summary) {
  return fineness_for(unflattened(summary.grams, summary.ids.size()), fit(summary), summary.energy);
}

// Which labels are kept. It is the same on every member.
class Miniature::Choice {
 public:
  Choice(const Heavy& heavy, const Grain& grain, uint64_t seed)
      : one_in_(grain.one_in), seed_(mix(seed)), maybe_heavy_(kFilterBits) {
    for (size_t mode = 0; mode < heavy.size(); ++mode) {
      heavy_.emplace_back(heavy[mode].begin(), heavy[mode].end());
      for (const auto& [key, each] : heavy[mode])
        maybe_heavy_.insert(hash(key, seed_ + mode) % kFilterBits);
    }
  }

  // Zero for a label that is left out. Every time bin is kept.
  int weight(size_t mode, Key key) const {
    if (mode == heavy_.size()) return 1;
    const uint64_t hashed = hash(key, seed_ + mode);
    int one_in = one_in_[mode];
    if (maybe_heavy_.contains(hashed % kFilterBits)) {
      const auto found = heavy_[mode].find(key);
      if (found != heavy_[mode].end()) one_in = std::max(found->second, 1);
    }
    return (hashed >> 32) * one_in >> 32 == 0 ? one_in : 0;
  }

  // About how many of the pieces it keeps, by so many of them.
  double foresee(const tensor::Cells& cells, size_t sampled) const {
    const size_t step = cells.pieces() / sampled + 1;
    double kept = 0;
    tensor::for_each_sampled(cells, step, [&](const tensor::Run& run, size_t i) {
      const tensor::Tuple cell = run.at(i).cell;
      for (size_t mode = 0; mode < heavy_.size(); ++mode) {
        if (weight(mode, cells.labels(mode)[cell[mode]]) == 0) return;
      }
      kept += step;
    });
    return kept;
  }

  tensor::Cells kept(const tensor::Cells& cells) const {
    Core chosen;
    for (int mode = 0; mode + 1 < cells.modes(); ++mode) {
      const tensor::Labels& keys = cells.labels(mode);
      const auto is_kept = [&](size_t i) { return weight(mode, keys[i]) > 0; };
      chosen.set(mode, tensor::LabelSet::where(keys.size(), is_kept));
    }
    return cells.among(chosen.subsets());
  }

 private:
  static constexpr size_t kFilterBits = 1 << 20;

  std::array<int, kMaxModes> one_in_;
  uint64_t seed_;
  tensor::LabelSet maybe_heavy_;  // By hash. It spares most labels a search.
  std::vector<absl::flat_hash_map<Key, int>> heavy_;
};

std::optional<Miniature> Miniature::of(Context context, const tensor::Cells& given, uint64_t seed,
                                       Of what, double fineness, Weighing before) {
  Team& team = context.team;
  // A member with no cells may not know how many modes they have.
  const tensor::Cells none(context.settings.modes, given.values());
  tensor::Cells cells = given.empty() ? none : given;
  std::array totals{static_cast<double>(cells.pieces()), cells.energy(), before.rest.energy(),
                    before.slices ? 0.0 : 1.0};
  team.sum(totals);
  const auto [pieces, energy, of_rest, lacking] = totals;
  const Grain grain(pieces, what, fineness);
  // Much of the energy of raw counts is in a few cells, so a sample of labels would misjudge it.
  if (!grain.pays || cells.values() == tensor::Values::kCount) return std::nullopt;

  if (lacking > 0 || !before.slices || fineness > kMostFiner * before.slices->fineness ||
      std::abs(before.slices->energy + of_rest - energy) > kMostUnweighed * energy) {
    before = {nullptr, cells};
  }
  if (before.rest.empty()) before.rest = none;
  const size_t wanted =
      std::max(kGlimpsedForEachHeavy * grain.most_heavy[0] / team.size(), kLeastGlimpsedCells);
  const Sampled sampled = glimpse(before.rest, cells.pieces() / wanted, fineness > kUsualFineness,
                                  energy / pieces, seed);
  const auto slices = std::make_shared<const SliceEnergies>(
      SliceEnergies{energy, before.slices ? std::min(before.slices->fineness, fineness) : fineness,
                    team_slices(team, before.rest, sampled, grain, before.slices.get())});
  const auto choice =
      std::make_shared<const Choice>(team.agree(heavy_labels(*slices, grain)), grain, seed);
  const double kept =
      choice->foresee(cells, std::max(kForeseenFrom / team.size(), kLeastForeseenFrom));
  std::array work{kept, what == Of::kAllCells ? kCellsForARow * cells.labels(0).size() : 0};
  team.sum(work);
  const auto [in_cells, in_rows] = work;
  if (in_cells + in_rows / grain.one_in[0] > kMostKeptShare * (pieces + in_rows))
    return std::nullopt;
  // Recent changes name few of their store's labels. Otherwise a kept label needs its row even if
  // none of its cells is kept, since the model is wrong wherever it expects one.
  if (what == Of::kRecentChanges && cells.label_count() > cells.pieces()) cells = cells.narrowed();
  const tensor::Cells small = choice->kept(cells);
  return Miniature(context, what == Of::kRecentChanges ? small.narrowed() : small.naming_all(),
                   choice, slices);
}

Miniature::Miniature(Context context, tensor::Cells kept, std::shared_ptr<const Choice> choice,
                     std::shared_ptr<const SliceEnergies> slices)
    : layout_(context, std::move(kept)),
      weights_(layout_.modes()),
      choice_(std::move(choice)),
      slices_(std::move(slices)) {
  for (int mode = 0; mode < layout_.modes(); ++mode) {
    for (const Key key : layout_.keys(mode)) weights_[mode].push_back(choice_->weight(mode, key));
  }
}

Miniature Miniature::from(Context context, Key first) const {
  const tensor::Cells cells = cells_in_bins(layout_.cells(), [&](Key bin) { return bin >= first; });
  return {context, cells.naming_all(), choice_, nullptr};
}

tensor::Cells cells_in_bins(const tensor::Cells& cells, absl::FunctionRef<bool(Key)> wanted) {
  const int time = cells.modes() - 1;
  const tensor::Labels& bins = cells.labels(time);
  Core chosen;
  chosen.set(time, tensor::LabelSet::where(bins.size(), [&](size_t i) { return wanted(bins[i]); }));
  return cells.among(chosen.subsets());
}

void Miniature::place_in(const Layout& whole) {
  places_.resize(whole.modes());
  whole_rows_.resize(whole.modes());
  for (int mode = 0; mode < whole.modes(); ++mode) {
    const std::span<const Key> keys = whole.keys(mode);
    tensor::Dictionary own;
    places_[mode].assign(own.add(layout_.keys(mode)).size(), kNowhere);
    whole_rows_[mode] = keys.size();
    constexpr size_t kChunk = 2048;
    parallel_for(tensor::divide_up(keys.size(), kChunk), [&](size_t chunk, int /*slot*/) {
      const auto some = tensor::slice(keys, chunk * kChunk, kChunk);
      Indexes found(some.size());
      own.find(some, found);
      for (size_t i = 0; i < some.size(); ++i) {
        if (found[i] != tensor::Dictionary::kAbsent) places_[mode][found[i]] = chunk * kChunk + i;
      }
    });
  }
}

Matrix Miniature::shrunk(const Shards& whole, int mode) const {
  const tensor::Subset* core = whole.core[mode].get();
  Matrix own(places_[mode].size(), whole.own[mode].cols());
  for_each_row(own.rows(), [&](size_t i) {
    const Index place = places_[mode][i];
    if (place == kNowhere) return;
    std::ranges::copy(whole.own[mode].row(core != nullptr ? (*core)[place] : place),
                      own.row(i).begin());
  });
  return own;
}

Shards Miniature::enlarged(const Shards& rows, const Core& like) const {
  Shards whole;
  for (int mode = 0; mode < layout_.modes(); ++mode) {
    const Matrix& own = rows.own[mode];
    Indexes kept = tensor::LabelSet::nonzero(own).indexes();
    std::erase_if(kept, [&](Index i) { return places_[mode][i] == kNowhere; });
    tensor::LabelSet labels(whole_rows_[mode]);
    for (const Index i : kept) labels.insert(places_[mode][i]);
    if (like[mode]) whole.core.set(mode, std::move(labels));
    const tensor::Subset* core = whole.core[mode].get();
    Matrix& out =
        whole.own.emplace_back(core != nullptr ? core->size() + 1 : whole_rows_[mode], own.cols());
    for_each_row(kept.size(), [&](size_t k) {
      const Index place = places_[mode][kept[k]];
      std::ranges::copy(own.row(kept[k]),
                        out.row(core != nullptr ? (*core)[place] : place).begin());
    });
  }
  return whole;
}

}  // namespace tidecp::cp
