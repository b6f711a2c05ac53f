#pragma once

// Which labels a miniature keeps: the heavy ones, and a random few of the light ones.

#include <absl/container/flat_hash_map.h>

#include "cp/watch.h"
#include "tensor/label_set.h"

namespace tidecp::cp {

// A miniature is sure to show a pattern only if that has one part in so many of the energy.
inline constexpr double kUsualFineness = 5000;

// How finely labels are weighed and chosen.
struct Grain {
  // In recent changes only a pattern with a large share matters, so far fewer cells will show it.
  enum class Of : uint8_t { kAllCells, kRecentChanges };

  // The first two arguments are of the whole team's cells.
  Grain(double pieces, double energy, Of what, double fineness, const SearchPolicy& policy);

  // The slices of `known`, which may be null, plus those of the team's `given` cells. Collective.
  SliceEnergies weigh(Context context, const tensor::Cells& given, const SliceEnergies* known,
                      uint64_t seed) const;
  SliceEnergies sum(SliceEnergies some, const SliceEnergies& others) const;

  double pieces;
  double energy;
  // A miniature is mostly the cells of its sources, so heavy ones are thinned too: each that is
  // kept stands for one part in this many of the energy at most. A pattern that matters keeps
  // twenty.
  double fineness;
  bool pays;                          // Whether the cells are enough for a miniature.
  std::array<int, kMaxModes> one_in;  // By mode: one light label in this many is kept.
  // A label is heavy if its slice has one part in this many of the energy. A pattern that matters
  // is then in heavy labels, or in so many light ones that several of them are kept.
  std::array<size_t, kMaxModes> most_heavy;
};

// It is the same on every member. Methods are local.
class LabelChoice {
 public:
  // For each mode but time, the heavy labels, and how many each stands for if it is kept.
  using Heavy = std::vector<std::vector<std::pair<Key, int>>>;

  // Collective. Choices with one seed keep the same light labels.
  LabelChoice(Team& team, const SliceEnergies& slices, const Grain& grain, uint64_t seed);

  const Grain& grain() const { return grain_; }
  uint64_t seed() const { return seed_; }

  // Zero for a label that is left out. Every time bin is kept.
  int weight(size_t mode, Key key) const;

  // Whether these slices of later changes make a label far heavier than it was taken to be. Only
  // the root can tell.
  bool is_outdated_by(SliceEnergies later) const;

  // About how many of the pieces it keeps, by so many of them.
  double foresee(const tensor::Cells& cells, size_t sampled) const;

  tensor::Cells kept(const tensor::Cells& cells) const;

 private:
  uint64_t hashed(size_t mode, Key key) const { return hash(key, salt_ + mode); }
  int one_in(size_t mode, Key key, uint64_t hashed) const;

  Grain grain_;
  uint64_t seed_;
  uint64_t salt_ = mix(seed_);
  tensor::LabelSet maybe_heavy_;  // By hash. It spares most labels a search.
  std::vector<absl::flat_hash_map<Key, int>> heavy_;
};

}  // namespace tidecp::cp
