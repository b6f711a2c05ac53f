#include "cp/search/core_labels.h"

#include <algorithm>
#include <numeric>

#include "base/parallel.h"
#include "cp/gate.h"
#include "cp/search/prune.h"
#include "cp/search_policy.h"
#include "cp/solve/copies.h"
#include "cp/solve/packed_rows.h"
#include "tensor/cells/stretch.h"

namespace tidecp::cp {
namespace {

// What the patterns that a core may miss could gain, as a share of the gate's allowance.
constexpr double kMostMissed = 0.5;

// No core is finer, which bounds the memory for a model of mere noise. Such a core is coarse.
constexpr double kMostFineness = 64'000;

// Near the coarse grain a core ranks patterns by chance, and sweeps of all cells must make up for
// that. So it aims at this share of that grain, while the tensor is so many times larger.
constexpr double kWantedGrain = 0.5;
constexpr double kLeastShrinking = 100;

// A core need show no pattern under this share of those that matter, or of a decisive one, which is
// half of what an inventory lists. It keeps the second share of its usual size even so.
constexpr double kAmpleGrain = 0.16;
constexpr double kLeastShare = 0.3;

// The team's cells from which the size of a large core is foreseen.
constexpr double kForeseenFrom = 20'000;

// A core of a huge tensor is too few of those cells. What is left out cannot come back, so it is
// first drawn too large, by so many standard errors, and then thinned again.
constexpr double kSpareErrors = 2;
constexpr int kMostThinnings = 4;
constexpr double kSurelyForeseen = 100;  // Unless the tensor is over so many times the core.

// The first labels of a race, and the time of the next.
struct Race {
  std::vector<std::pair<double, Key>> first;
  double horizon = HUGE_VAL;

  void keep(size_t count) {
    if (first.size() <= count) return;
    std::ranges::nth_element(first, first.begin() + count);
    horizon = std::min(horizon, first[count].first);
    first.resize(count);
  }
};

// Above 0 and below 1, with the precision of a float near 0. Its steps are 32 bits wide, so that
// loops over it are vectorised.
float uniform(uint32_t index, uint64_t seed) {
  uint32_t bits = (index + static_cast<uint32_t>(seed)) * 0x9e3779b1;
  bits = (bits ^ bits >> 16 ^ static_cast<uint32_t>(seed >> 32)) * 0x7feb352d;
  bits = (bits ^ bits >> 15) * 0x846ca68b;
  return (static_cast<int32_t>((bits ^ bits >> 16) >> 1) + 0.5F) * 0x1.fffffp-32F;
}

// A store has millions of labels, of which few can still be among the first.
Race run_race(const tensor::Labels& keys, std::span<const float> slices, double unit, size_t count,
              uint64_t seed) {
  constexpr size_t kAtOnce = 32;
  Race race;
  for (size_t first = 0; first < slices.size(); first += kAtOnce) {
    const uint32_t end = std::min(first + kAtOnce, slices.size());
    const auto reach = static_cast<float>(std::min(race.horizon * unit, 1e38));
    const auto may_finish = [&](uint32_t i) { return uniform(i, seed) < reach * slices[i]; };
    int finishing = 0;
    for (uint32_t i = first; i < end; ++i) finishing += may_finish(i) ? 1 : 0;
    for (uint32_t i = first; finishing > 0 && i < end; ++i) {
      if (may_finish(i))
        race.first.emplace_back(-std::log1p(-uniform(i, seed)) / (unit * slices[i]), keys[i]);
    }
    if (race.first.size() >= 2 * count) race.keep(count);
  }
  race.keep(count);
  return race;
}

// Tells most other keys from some given ones, several times as fast as a hash map does.
class KeyFilter {
 public:
  explicit KeyFilter(const Race& race) {
    for (const auto& [time, key] : race.first) bits_.insert(place(key));
  }

  bool may_have(Key key) const { return bits_.contains(place(key)); }

 private:
  static constexpr int kBits = 18;
  static uint32_t place(Key key) {
    return (key.low + key.high) * 0x9e3779b97f4a7c15 >> (64 - kBits);
  }

  tensor::LabelSet bits_{size_t{1} << kBits};
};

// Each label once, with its least time.
Race merged(std::span<const std::vector<Race>> by_member, size_t mode, size_t count) {
  Race race;
  for (const std::vector<Race>& races : by_member) {
    std::ranges::copy(races.at(mode).first, std::back_inserter(race.first));
    race.horizon = std::min(race.horizon, races[mode].horizon);
  }
  std::erase_if(race.first, [&](const auto& it) { return !(it.first < race.horizon); });
  std::ranges::sort(race.first, {}, [](const auto& it) { return std::pair(it.second, it.first); });
  const auto repeats = std::ranges::unique(race.first, {}, &std::pair<double, Key>::second);
  race.first.erase(repeats.begin(), repeats.end());
  race.keep(count);
  return race;
}

}  // namespace

double fineness_for(const PerMode& grams, double fit, double energy) {
  if (!(fit < kPromisedRatio && energy > 0 && hadamard(grams).trace() > 0)) return 1;
  const double bar = level_for(losses(grams), kMostMissed * allowance(fit, energy));
  return bar > 0 ? energy / bar : HUGE_VAL;
}

CoreSize core_size(const Settings& settings, double fineness, double least_labels) {
  const CorePolicy& policy = settings.search->core;
  fineness = std::min(fineness, kMostFineness);
  const double finer = std::clamp(fineness / policy.usual_fineness, 1.0, policy.most_finer);
  const double fitting = std::max(settings.search_bytes / policy.bytes, policy.least_work);
  return {std::min(finer * policy.work, fitting), policy.work_of_a_label(settings.rank),
          static_cast<size_t>(std::max(policy.labels_for_fineness * fineness, least_labels))};
}

CoreSize core_size(const Settings& settings, const PerMode& grams, double fit, double energy,
                   double least_labels) {
  const double fineness = fineness_for(grams, fit, energy);
  CoreSize size = core_size(settings, fineness, least_labels);
  size.most_work = core_size(settings, kMostFineness, 0).work;
  const bool is_zero = hadamard(grams).trace() == 0;
  size.wanted_grain = is_zero ? 0 : kWantedGrain * energy / fineness / resolution(1);
  size.least_work = std::min(size.work, kLeastShare * settings.search->core.work);
  size.ample_grain =
      kAmpleGrain * std::min(energy / fineness, allowance(fit, energy)) / resolution(1);
  return size;
}

CoreLabels CoreLabels::draw(Team& team, const tensor::Cells& all, const Slices& slices,
                            CoreSize size, uint64_t seed, tensor::Cells& kept) {
  const Key first_bin = slices.first_bin();
  const tensor::Cells cells = parts_from(first_bin, all);
  const double unit = slices.unit();
  const size_t modes = cells.modes() - 1;
  const size_t own_count = std::min(size.mode_labels, 2 * size.mode_labels / team.size() + 1);
  std::vector<Race> races(modes);
  parallel_for(races.size(), [&](size_t mode, int /*slot*/) {
    races[mode] = run_race(cells.labels(mode), slices.of(mode), unit, own_count,
                           mix(mix(mix(seed) + team.seat()) + mode));
  });
  const auto by_member = team.gather(races);
  for (size_t mode = 0; mode < races.size(); ++mode)
    races[mode] = merged(by_member, mode, size.mode_labels);
  races = team.agree(races);
  if (races.size() != modes) throw Error(Code::kCorrupt, "a race has the wrong modes");

  CoreLabels drawn;
  drawn.modes_.resize(races.size());
  std::vector<Indexes> candidates(races.size());
  parallel_for(races.size(), [&](size_t mode, int /*slot*/) {
    auto& [labels, horizon] = drawn.modes_[mode];
    horizon = races[mode].horizon;
    labels.reserve(races[mode].first.size());
    for (const auto& [time, key] : races[mode].first) labels.emplace(key, Label{time});
    const std::span<const float> own = slices.of(mode);
    const tensor::Labels& keys = cells.labels(mode);
    const KeyFilter filter(races[mode]);
    for (size_t i = 0; i < own.size(); ++i) {
      if (!filter.may_have(keys[i]) || !(own[i] > 0)) continue;
      const auto found = labels.find(keys[i]);
      if (found == labels.end()) continue;
      found->second.energy = unit * own[i];
      candidates[mode].push_back(i);
    }
  });
  std::vector<double*> places;
  std::vector<double> sums;
  for (size_t mode = 0; mode < races.size(); ++mode) {
    for (const auto& [time, key] : races[mode].first)
      sums.push_back(*places.emplace_back(&drawn.modes_[mode].labels[key].energy));
  }
  sums.push_back(cells.pieces());
  team.sum(sums);
  for (size_t i = 0; i < places.size(); ++i) *places[i] = sums[i];

  double pieces = sums.back();
  size.most_work = std::min(size.most_work, pieces / kLeastShrinking);
  const auto is_rough = [&] { return pieces > kSurelyForeseen * size.work; };
  if (!drawn.fits(pieces, size)) drawn.thin(team, cells, first_bin, pieces, size, is_rough());
  kept = drawn.kept(cells, first_bin, candidates);
  for (int done = 1; done < kMostThinnings && is_rough(); ++done) {
    pieces = kept.pieces();
    team.sum({&pieces, 1});
    if (drawn.fits(pieces, size)) break;
    drawn.thin(team, kept, first_bin, pieces, size, is_rough());
    kept = drawn.kept(kept, first_bin, kept.named());
  }
  return drawn;
}

bool CoreLabels::fits(double pieces, CoreSize size) const {
  size_t labels = 0;
  for (const Mode& mode : modes_) labels += mode.labels.size();
  return size.work_of(pieces, labels) <= size.work;
}

// Lowers the rate until the labels and those of the team's `pieces` among them have this size.
void CoreLabels::thin(Team& team, const tensor::Cells& cells, Key first_bin, double pieces,
                      CoreSize size, bool is_rough) {
  const auto step =
      static_cast<size_t>(pieces / std::clamp(size.work / 50, kForeseenFrom / 10, kForeseenFrom)) |
      1;
  std::vector<double> sampled;
  tensor::for_each_sampled(cells, step, [&](const tensor::Run& run, size_t i) {
    const tensor::Tuple cell = run.at(i).cell;
    if (cells.labels().back()[cell[modes_.size()]] < first_bin) return;
    double rate = 0;
    for (size_t mode = 0; mode < modes_.size(); ++mode) {
      const auto found = modes_[mode].labels.find(cells.labels(mode)[cell[mode]]);
      if (found == modes_[mode].labels.end()) return;
      rate = std::max(rate, found->second.least_rate());
    }
    sampled.push_back(rate);
  });

  std::vector<std::pair<double, double>> work;  // What comes in at each rate.
  for (const std::vector<double>& rates : team.gather(sampled)) {
    for (const double rate : rates) work.emplace_back(rate, step);
  }
  for (const Mode& mode : team.is_root() ? modes_ : std::span<Mode>()) {
    for (const auto& [key, label] : mode.labels)
      work.emplace_back(label.least_rate(), size.label_work);
  }
  std::erase_if(work, [](const auto& it) { return std::isnan(it.first); });
  std::ranges::sort(work);
  const auto rate_for = [&](double left) {
    if (is_rough && left > 0) left += kSpareErrors * (std::sqrt(left * step) + step);
    const auto first_out =
        std::ranges::find_if(work, [&](const auto& it) { return (left -= it.second) < 0; });
    return first_out == work.end() ? rate_ : std::min(rate_, first_out->first);
  };
  const auto toward = [&](double grain, double least_work, double most_work) {
    return std::min(std::max(1 / grain, rate_for(least_work)), rate_for(most_work));
  };
  rate_ = team.agree(std::max(toward(size.ample_grain, size.least_work, size.work),
                              toward(size.wanted_grain, 0, size.most_work)));
  for (Mode& mode : modes_)
    absl::erase_if(mode.labels, [&](const auto& it) { return !(it.second.least_rate() < rate_); });
}

std::vector<Key> CoreLabels::keys(size_t mode) const {
  std::vector<Key> keys;
  for (const auto& [key, label] : modes_[mode].labels) keys.push_back(key);
  std::ranges::sort(keys);
  return keys;
}

double CoreLabels::energy(size_t mode, Key key) const {
  const auto found = modes_[mode].labels.find(key);
  return found == modes_[mode].labels.end() ? 0 : found->second.energy;
}

double CoreLabels::weight(size_t mode, Key key) const {
  if (mode >= modes_.size()) return 1;
  const double slice = energy(mode, key);
  return slice > 0 ? 1 / std::min(rate_ * slice, -std::expm1(-modes_[mode].horizon * slice)) : 0;
}

double CoreLabels::grain() const {
  double least = rate_;
  for (const Mode& mode : modes_) least = std::min(least, mode.horizon);
  return 1 / least;
}

tensor::Cells CoreLabels::kept(const tensor::Cells& cells, Key first_bin,
                               std::span<const Indexes> candidates) const {
  Core chosen;
  for (size_t mode = 0; mode < modes_.size(); ++mode) {
    const tensor::Labels& keys = cells.labels(mode);
    tensor::LabelSet labels(keys.size());
    for (const tensor::Index i : candidates[mode]) {
      if (modes_[mode].labels.contains(keys[i])) labels.insert(i);
    }
    chosen.set(mode, std::move(labels));
  }
  if (first_bin != Key()) chosen.set(modes_.size(), bins_from(first_bin, cells));
  return cells.among(chosen.subsets());
}

}  // namespace tidecp::cp
