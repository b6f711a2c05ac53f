#include "cp/search/core_labels.h"

#include <algorithm>
#include <numeric>

#include "base/parallel.h"
#include "cp/solve/copies.h"
#include "tensor/stretch.h"

namespace tidecp::cp {
namespace {

// The team's cells from which the size of a core is foreseen.
constexpr double kForeseenFrom = 20'000;

// A core of a huge tensor is too few of those cells, so it is thinned again while it is this many
// times too large.
constexpr double kTooLarge = 1.3;
constexpr int kMostThinnings = 4;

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

// For each mode but time and each label, the sum of its pieces' squares over `unit`.
std::vector<tensor::Buffer<float>> slices_of(const tensor::Cells& cells, double unit) {
  std::vector<std::vector<tensor::Buffer<float>>> by_slot(thread_count());
  const auto start = [&](auto& sums) {
    for (int mode = std::ssize(sums); mode + 1 < cells.modes(); ++mode)
      sums.emplace_back(cells.labels(mode).size(), 0.0F);
  };
  const auto scale = static_cast<float>(1 / std::sqrt(unit));
  cells.visit([&](const tensor::Block& block, int slot) {
    start(by_slot[slot]);
    std::array<float, tensor::kBlockCells> squares;
    for (size_t i = 0; i < block.size; ++i) squares[i] = std::pow(scale * block.value[i], 2.0F);
    for (size_t mode = 0; mode < by_slot[slot].size(); ++mode) {
      float* sums = by_slot[slot][mode].data();
      for (size_t i = 0; i < block.size; ++i) sums[block.index[mode][i]] += squares[i];
    }
  });
  start(by_slot[0]);
  parallel_for(by_slot[0].size(), [&](size_t mode, int /*slot*/) {
    for (const auto& sums : std::span(by_slot).subspan(1)) {
      if (!sums.empty())
        std::ranges::transform(by_slot[0][mode], sums[mode], by_slot[0][mode].begin(), std::plus());
    }
  });
  return std::move(by_slot[0]);
}

Race run_race(const tensor::Labels& keys, std::span<const float> slices, double unit, size_t count,
              uint64_t seed) {
  Race race;
  for (size_t i = 0; i < slices.size(); ++i) {
    const double energy = unit * slices[i];
    const double uniform = ((hash(keys[i], seed) >> 11) + 0.5) * 0x1p-53;
    if (!(energy > 0) || uniform >= race.horizon * energy) continue;
    race.first.emplace_back(-std::log1p(-uniform) / energy, keys[i]);
    if (race.first.size() == 2 * count) race.keep(count);
  }
  race.keep(count);
  return race;
}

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

CoreLabels CoreLabels::draw(Team& team, const tensor::Cells& cells, CoreSize size, uint64_t seed,
                            tensor::Cells& kept) {
  const double unit = cells.energy() > 0 ? cells.energy() / cells.pieces() : 1;
  const auto slices = slices_of(cells, unit);
  const size_t own_count = std::min(size.mode_labels, 2 * size.mode_labels / team.size() + 1);
  std::vector<Race> races(slices.size());
  parallel_for(races.size(), [&](size_t mode, int /*slot*/) {
    races[mode] = run_race(cells.labels(mode), slices[mode], unit, own_count,
                           mix(mix(seed) + team.seat()) + mode);
  });
  const auto by_member = team.gather(races);
  for (size_t mode = 0; mode < races.size(); ++mode)
    races[mode] = merged(by_member, mode, size.mode_labels);
  races = team.agree(races);
  if (races.size() != slices.size()) throw Error(Code::kCorrupt, "a race has the wrong modes");

  CoreLabels drawn;
  drawn.modes_.resize(races.size());
  parallel_for(races.size(), [&](size_t mode, int /*slot*/) {
    auto& [labels, horizon] = drawn.modes_[mode];
    horizon = races[mode].horizon;
    labels.reserve(races[mode].first.size());
    for (const auto& [time, key] : races[mode].first) labels.emplace(key, Label{time});
    for (size_t i = 0; i < slices[mode].size(); ++i) {
      const auto found = slices[mode][i] > 0 ? labels.find(cells.labels(mode)[i]) : labels.end();
      if (found != labels.end()) found->second.energy = unit * slices[mode][i];
    }
  });
  std::vector<double*> places;
  std::vector<double> sums;
  for (size_t mode = 0; mode < races.size(); ++mode) {
    for (const auto& [time, key] : races[mode].first)
      sums.push_back(*places.emplace_back(&drawn.modes_[mode].labels[key].energy));
  }
  team.sum(sums);
  for (size_t i = 0; i < sums.size(); ++i) *places[i] = sums[i];

  kept = cells;
  for (int done = 0; done < kMostThinnings; ++done) {
    drawn.thin(team, kept, size);
    kept = drawn.kept(kept);
    double pieces = kept.pieces();
    team.sum({&pieces, 1});
    if (pieces <= kTooLarge * size.work) break;
  }
  return drawn;
}

// Lowers the rate until the labels and those of the `cells` among them have about this size.
void CoreLabels::thin(Team& team, const tensor::Cells& cells, CoreSize size) {
  double pieces = cells.pieces();
  team.sum({&pieces, 1});
  const auto step = static_cast<size_t>(pieces / kForeseenFrom) | 1;
  std::vector<double> sampled;
  tensor::for_each_sampled(cells, step, [&](const tensor::Run& run, size_t i) {
    const tensor::Tuple cell = run.at(i).cell;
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
  double left = size.work;
  const auto first_out =
      std::ranges::find_if(work, [&](const auto& it) { return (left -= it.second) < 0; });
  rate_ = team.agree(first_out == work.end() ? rate_ : std::min(rate_, first_out->first));
  for (Mode& mode : modes_)
    absl::erase_if(mode.labels, [&](const auto& it) { return !(it.second.least_rate() < rate_); });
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

tensor::Cells CoreLabels::kept(const tensor::Cells& cells) const {
  Core chosen;
  for (size_t mode = 0; mode < modes_.size(); ++mode) {
    const tensor::Labels& keys = cells.labels(mode);
    const auto is_kept = [&](size_t i) { return modes_[mode].labels.contains(keys[i]); };
    chosen.set(mode, tensor::LabelSet::where(keys.size(), is_kept));
  }
  return cells.among(chosen.subsets());
}

}  // namespace tidecp::cp
