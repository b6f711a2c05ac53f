#include "cp/search/label_choice.h"

#include <algorithm>
#include <cmath>
#include <ranges>

#include "cp/search_policy.h"
#include "cp/solve/layout.h"
#include "tensor/large_pieces.h"
#include "tensor/stretch.h"

namespace tidecp::cp {
namespace {

constexpr size_t kFilterBits = 1 << 20;

// The cells from which a team judges which labels are heavy: enough for eight in each heavy slice.
constexpr size_t kGlimpsedForEachHeavy = 8;
constexpr size_t kLeastGlimpsedCells = 512;  // On each member.

// A slice that is light now may become heavy. So members report this many times the slices that can
// be heavy, and the root remembers so many times.
constexpr size_t kReported = 2;
constexpr size_t kRemembered = 8;

// A piece with so many times the mean energy is not left to the glimpse.
constexpr double kLargePiece = 4;

// In other modes a label may fall short of heavy by up to this factor, and stand for as many. A
// community's few servers are alike, and would be misjudged if half of them counted as light.
constexpr double kNearlyHeavy = 3;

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
using Sampled = tensor::Buffer<std::pair<tensor::Tuple, double>>;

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
  std::vector<tensor::Buffer<tensor::Piece>> even(cells.parts());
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
  size_t most = 0;
  for (size_t part = 0; part < even.size(); ++part)
    most += even[part].size() + by_size[part].size();
  Sampled all;
  all.reserve(most);
  for (const tensor::Piece& piece : even | std::views::join) {
    const double gain = gain_of(piece, value);
    if (!large.includes(gain)) all.emplace_back(piece.cell, gain * step);
  }
  for (const Sampled& some : by_size) all.insert(all.end(), some.begin(), some.end());
  return all;
}

// On the root, the slices of the team's samples.
Slices team_slices(Team& team, const tensor::Cells& cells, const Sampled& sampled,
                   const Grain& grain) {
  Slices slices(cells.modes() - 1);
  tensor::parallel_if_large(sampled.size(), slices.size(), [&](size_t mode, int /*slot*/) {
    absl::flat_hash_map<Key, double> sums(std::min(sampled.size(), cells.labels(mode).size()));
    for (const auto& [cell, share] : sampled) sums[cells.labels(mode)[cell[mode]]] += share;
    slices[mode].assign(sums.begin(), sums.end());
    keep_heaviest(slices[mode], kReported * grain.most_heavy[mode]);
    std::ranges::sort(slices[mode]);
  });

  const Bytes merged = team.reduce(wire::encode(slices), [&](BytesView earlier, BytesView later) {
    return merge_slices(earlier, later, grain);
  });
  return team.is_root() ? wire::decode<Slices>(merged) : Slices(slices.size());
}

// In a tensor of this energy.
LabelChoice::Heavy heavy_labels(const SliceEnergies& slices, double energy, const Grain& grain) {
  LabelChoice::Heavy heavy(slices.by_mode.size());
  for (size_t mode = 0; mode < heavy.size(); ++mode) {
    const size_t most = grain.most_heavy[mode];
    for (const auto& [key, slice] : slices.by_mode[mode]) {
      if (slice * most * (mode == 0 ? 1 : kNearlyHeavy) < energy) continue;
      heavy[mode].emplace_back(key, energy / (slice * (mode == 0 ? grain.fineness : most)));
    }
  }
  return heavy;
}

}  // namespace

// A community's hosts grow with the square root of the cells, and too few of them in the miniature
// would misjudge its energy. So a large tensor's grain follows that root in mode 0. Servers are too
// few for that.
Grain::Grain(double pieces, double energy, Of what, double fineness, const SearchPolicy& policy)
    : pieces(pieces), energy(energy), fineness(fineness) {
  const bool recent = what == Of::kRecentChanges;
  const double size = pieces / policy.least_miniature_pieces * (recent ? 16 : 1);
  pays = size >= 1;
  const double root = pays ? std::sqrt(5 * size) : 0;  // A peer's sum may be no number.
  const int coarseness = std::clamp(root, 3.0, 32.0);
  one_in.fill(recent ? coarseness : std::min(coarseness, 16));
  most_heavy.fill(recent ? 250 * coarseness : std::max<int>(kUsualFineness, 1500 * coarseness));
  if (recent) return;
  const double beyond = std::clamp(root / 48, 1.0, 6.0);
  one_in[0] = static_cast<int>(one_in[0] * beyond);
  most_heavy[0] = static_cast<size_t>(most_heavy[0] * beyond);
  for (size_t& most : most_heavy) most = std::max<size_t>(most, fineness);
}

SliceEnergies Grain::weigh(Context context, const tensor::Cells& given, const SliceEnergies* known,
                           uint64_t seed) const {
  Team& team = context.team;
  // A member with no cells may not know how many modes they have.
  const tensor::Cells none(context.settings.modes, given.values());
  const tensor::Cells& cells = given.empty() ? none : given;
  const size_t wanted =
      std::max(kGlimpsedForEachHeavy * most_heavy[0], kLeastGlimpsedCells * team.size());
  const Sampled sampled =
      glimpse(cells, pieces / wanted, fineness > kUsualFineness, energy / pieces, seed);
  SliceEnergies slices{cells.energy(), fineness, team_slices(team, cells, sampled, *this)};
  team.sum({&slices.energy, 1});
  return known != nullptr ? sum(std::move(slices), *known) : slices;
}

SliceEnergies Grain::sum(SliceEnergies some, const SliceEnergies& others) const {
  some.energy += others.energy;
  some.fineness = std::min(some.fineness, others.fineness);
  for (size_t mode = 0; mode < std::min(some.by_mode.size(), others.by_mode.size()); ++mode) {
    some.by_mode[mode] = added(some.by_mode[mode], others.by_mode[mode]);
    keep_heaviest(some.by_mode[mode], kRemembered * most_heavy[mode]);
  }
  return some;
}

LabelChoice::LabelChoice(Team& team, const SliceEnergies& slices, const Grain& grain, uint64_t seed)
    : grain_(grain), seed_(seed), maybe_heavy_(kFilterBits) {
  const Heavy heavy = team.agree(heavy_labels(slices, slices.energy, grain));
  if (heavy.size() >= kMaxModes) throw Error(Code::kCorrupt, "there are not so many modes");
  for (size_t mode = 0; mode < heavy.size(); ++mode) {
    heavy_.emplace_back(heavy[mode].begin(), heavy[mode].end());
    for (const auto& [key, each] : heavy[mode])
      maybe_heavy_.insert(hashed(mode, key) % kFilterBits);
  }
}

int LabelChoice::one_in(size_t mode, Key key, uint64_t hashed) const {
  if (!maybe_heavy_.contains(hashed % kFilterBits)) return grain_.one_in[mode];
  const auto found = heavy_[mode].find(key);
  return found != heavy_[mode].end() ? std::max(found->second, 1) : grain_.one_in[mode];
}

int LabelChoice::weight(size_t mode, Key key) const {
  if (mode >= heavy_.size()) return 1;
  const uint64_t drawn = hashed(mode, key);
  const int odds = one_in(mode, key, drawn);
  return (drawn >> 32) * odds >> 32 == 0 ? odds : 0;
}

// A nearly heavy slice has so few glimpsed cells that some light ones always pass for it. That must
// be borne only if light patterns matter.
bool LabelChoice::is_outdated_by(SliceEnergies later) const {
  const double energy = grain_.energy + later.energy;
  for (size_t mode = 0; mode < later.by_mode.size() && grain_.fineness <= kUsualFineness; ++mode) {
    const double least = energy / grain_.most_heavy[mode];
    std::erase_if(later.by_mode[mode], [&](const auto& slice) { return slice.second < least; });
  }
  const Heavy heavy = heavy_labels(later, energy, grain_);
  for (size_t mode = 0; mode < heavy.size(); ++mode) {
    for (const auto& [key, each] : heavy[mode]) {
      if (one_in(mode, key, hashed(mode, key)) > 2 * std::max(each, 1)) return true;
    }
  }
  return false;
}

double LabelChoice::foresee(const tensor::Cells& cells, size_t sampled) const {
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

tensor::Cells LabelChoice::kept(const tensor::Cells& cells) const {
  Core chosen;
  for (int mode = 0; mode + 1 < cells.modes(); ++mode) {
    const tensor::Labels& keys = cells.labels(mode);
    const auto is_kept = [&](size_t i) { return weight(mode, keys[i]) > 0; };
    chosen.set(mode, tensor::LabelSet::where(keys.size(), is_kept));
  }
  return cells.among(chosen.subsets());
}

}  // namespace tidecp::cp
