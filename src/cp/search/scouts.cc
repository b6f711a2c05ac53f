#include "cp/search/scouts.h"

#include <algorithm>
#include <bitset>
#include <cmath>

#include "cp/solve/row_ops.h"

namespace tidecp::cp {
namespace {

using tensor::Matrix;

// Scouts that are more alike than this have found the same thing.
constexpr double kSameCosine = 0.5;

// A broad scout may blend patterns that seeds keep apart. So it must find this many times as much
// as the other scout from its seed. A pattern of the fewest equal blocks has twice as much.
constexpr double kBroadLead = 1.5;

// A scout is found only where a label was kept, so that label says nothing about those left out.
// Else one host's beacon would count for as many as its labels' weights, and displace real
// components. Each column loses its variance over its mean: the extra weight of a typical label.
void discount_luck(const Weights& weights, Scouts& scouts) {
  const Small luck = sampling_variances(weights, scouts.rows, scouts.grams);
  for (size_t mode = 0; mode < weights.size(); ++mode)
    scouts.scale(mode, (1 - luck.col(mode).array()).max(0).sqrt());
}

std::vector<Scouts::Find> distinct(const PerMode& grams, double least_energy, size_t broad) {
  const Small overlap = hadamard(grams);
  const Eigen::VectorXd scale = inverse_norms(overlap);
  std::vector<Scouts::Find> all;
  const size_t seeds = overlap.cols() - broad;
  for (size_t s = 0; s < overlap.cols(); ++s) {
    const double to_beat = s < seeds ? 0 : kBroadLead * overlap(s - seeds, s - seeds);
    if (overlap(s, s) > std::max(least_energy, to_beat)) all.push_back({s, overlap(s, s)});
  }
  std::ranges::stable_sort(all, std::greater(), &Scouts::Find::energy);
  std::vector<Scouts::Find> finds;
  for (const auto& find : all) {
    const auto same = [&, a = find.column](const Scouts::Find& b) {
      return std::abs(overlap(a, b.column)) * scale[a] * scale[b.column] > kSameCosine;
    };
    if (std::ranges::none_of(finds, same)) finds.push_back(find);
  }
  return finds;
}

}  // namespace

Small sampling_variances(const Weights& weights, const Shards& rows, const PerMode& grams) {
  const Eigen::Index count = grams[0].cols();
  Small variances = Small::Zero(count, weights.size());
  for (size_t mode = 0; mode < weights.size(); ++mode) {
    for (size_t i = 0; i < rows.own[mode].rows(); ++i) {
      const double weight = weights[mode][i];
      if (weight <= 1) continue;
      const auto row = Eigen::ArrayXf::Map(rows.own[mode].row(i).data(), count).cast<double>();
      variances.col(mode).array() += (1 - 1 / weight) * row.square().square();
    }
    variances.col(mode).array() *= inverse_norms(grams[mode]).array().pow(4);
  }
  return variances;
}

std::vector<double> Scouts::energies() const {
  std::vector<double> energies(finds.size());
  std::ranges::transform(finds, energies.begin(), &Find::energy);
  return energies;
}

void Scouts::scale(int mode, const Eigen::VectorXd& factors) {
  grams[mode] = factors.asDiagonal() * grams[mode] * factors.asDiagonal();
  shared[mode] *= factors.asDiagonal();
  scale_columns(rows.own[mode], factors);
}

PerMode Scouts::choice(size_t count) const {
  const std::vector<Eigen::VectorXd> scales = balancing_scales(grams);
  PerMode picks(grams.size(), Small::Zero(grams[0].cols(), count));
  for (size_t mode = 0; mode < grams.size(); ++mode) {
    for (size_t i = 0; i < count; ++i)
      picks[mode](finds[i].column, i) = scales[mode][finds[i].column];
  }
  return picks;
}

float scout_height(double mean_energy, int modes) { return std::pow(mean_energy, 0.5 / modes); }

// A broad column's norm is more than send_scouts() assumes, until its mode is solved.
void start_scouts(std::span<const Key> keys, std::span<const Seed> seeds, int mode, float height,
                  Matrix& rows) {
  std::bitset<4096> maybe;
  for (const Seed& seed : seeds) maybe.set(seed[mode].low % maybe.size());
  for_each_row(keys.size(), [&](size_t i) {
    for (size_t s = 0; maybe[keys[i].low % maybe.size()] && s < rows.cols(); ++s)
      rows(i, s) = keys[i] == seeds[s % seeds.size()][mode] ? height : 0;
    for (size_t s = seeds.size(); mode > 1 && s < rows.cols(); ++s)
      rows(i, s) = height * ((hash(keys[i], hash(seeds[s - seeds.size()][1], s)) >> 40) * 0x1p-24F);
  });
}

Scouts send_scouts(const Residual& residual, std::span<const Seed> seeds, double mean_energy,
                   size_t broad) {
  const auto& [layout, explained, weights, least_find] = residual;
  if (seeds.empty()) return {};
  broad = std::min(broad, seeds.size());
  const int modes = layout.modes();
  const size_t count = seeds.size() + broad;
  const float height = scout_height(mean_energy, modes);
  Shards start;
  for (int mode = 0; mode < modes; ++mode) {
    start_scouts(layout.keys(mode), seeds, mode, height,
                 start.own.emplace_back(layout.keys(mode).size(), count));
  }
  const double square = double{height} * height;
  const double unit = unit_energy(mean_energy, 1);
  Scouts scouts{std::move(start), PerMode(modes, square * Small::Identity(count, count))};
  PerMode& shared = scouts.shared;
  shared.resize(modes);
  for (int mode = 0; mode < modes; ++mode) {
    shared[mode] = tensor::cross(explained.own[mode], scouts.rows.own[mode]);
  }

  // A scout starts in its seed's time bin, so time comes last.
  for (int pass = 0; pass < modes + modes / 2; ++pass) {
    const int mode = pass % modes;
    // S_n = (MTTKRP_n(X; S) - M_n (* M_k'S_k)) / diag(* S_k'S_k)
    const Small normal = hadamard(scouts.grams, mode);
    Matrix& own = scouts.rows.own[mode];
    layout.mttkrp(scouts.rows, mode, own);
    tensor::multiply_add(explained.own[mode], -hadamard(shared, mode), own);
    scale_columns(own, inverse_diagonal(normal));
    sparsify(own, normal.diagonal(), unit);
    scouts.grams[mode] = tensor::gram(own);

    shared[mode] = tensor::cross(explained.own[mode], own);
  }
  if (!weights.empty()) discount_luck(weights, scouts);
  scouts.finds = distinct(scouts.grams, std::max(1e-6 * unit, least_find), broad);
  return scouts;
}

}  // namespace tidecp::cp
