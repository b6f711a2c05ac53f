#include "cp/search/core_tensor.h"

#include <algorithm>

#include "base/parallel.h"
#include "cp/search/gather.h"
#include "cp/solve/row_ops.h"
#include "tensor/runs/merge.h"
#include "tensor/runs/run_builder.h"

namespace tidecp::cp {
namespace {

using tensor::Matrix;

constexpr int kRakingSteps = 3;
constexpr int kCalibrationSteps = 12;
constexpr float kMostAdjustment = 4;  // Of a label's weight.
constexpr float kSureErrors = 3;      // Standard errors of a slice, whose variance is a grain each.
constexpr float kLeastLight = 1.5;    // The weight from which a label counts as light.

// Each cell once, in a few runs that share no source. Much work on cells gives a thread to each
// run.
tensor::Cells merged_in_parts(const tensor::Cells& cells) {
  constexpr size_t kParts = 4;
  constexpr size_t kSamples = 256;
  if (cells.pieces() < 100'000) return cells.merged();
  std::vector<tensor::Piece> sample = sample_evenly(cells.runs(), cells.pieces() / kSamples);
  std::ranges::sort(sample, tensor::precedes, &tensor::Piece::cell);
  const auto start_of = [&](size_t part) {
    if (part == kParts) return tensor::kAfterAllCells;
    return tensor::Tuple{part == 0 ? 0 : sample[part * sample.size() / kParts].cell[0]};
  };
  tensor::Runs runs(kParts);
  parallel_for(kParts, [&](size_t part, int /*slot*/) {
    runs[part] = merge(cells.runs(), {cells.modes(), cells.values()}, cells.pieces() / kParts,
                       start_of(part), start_of(part + 1));
  });
  return {cells.values(), cells.labels(), std::move(runs)};
}

}  // namespace

CoreTensor::CoreTensor(Team& team, int modes, const tensor::Cells& cells, CoreSize size,
                       uint64_t seed, const Slices* slices)
    : team_(team) {
  // A member with no cells may not know how many modes they have.
  const tensor::Cells none(modes, cells.values());
  const tensor::Cells& own = cells.modes() == modes ? cells : none;
  labels_ = slices != nullptr ? CoreLabels::draw(team_, own, *slices, size, seed, cells_)
                              : CoreLabels::draw(team_, own, {own, Key()}, size, seed, cells_);
  const auto parts = sent_to_root(team_, std::pair(cells_.labels().back().to_vector(), cells_));
  cells_ = none;
  if (!team_.is_root()) return;

  std::vector<tensor::Cells> filled;
  for (const auto& [bins, part] : parts) {
    if (part.empty()) continue;
    if (filled.push_back(part); part.modes() != modes || part.values() != filled[0].values())
      throw Error(Code::kCorrupt, "a peer's cells are of another kind");
  }
  if (!filled.empty()) cells_ = tensor::Cells::concat(filled);

  // A kept label needs its row even if none of its cells is kept: a model may expect one.
  std::vector<tensor::Labels> labels;
  for (int mode = 0; mode < modes; ++mode) {
    tensor::Dictionary& dictionary = dictionaries_[mode];
    dictionary.add(cells_.labels(mode).to_vector());
    if (mode + 1 < modes) dictionary.add(labels_.keys(mode));
    for (size_t i = 0; mode + 1 == modes && i < parts.size(); ++i) dictionary.add(parts[i].first);
    std::vector<float>& weights = weights_.emplace_back();
    for (const Key key : labels.emplace_back(dictionary.labels()).to_vector())
      weights.push_back(std::max(labels_.weight(mode, key), 1.0));
  }
  cells_ = {cells_.values(), std::move(labels), cells_.runs()};
  if (grain() > 0 && slices == nullptr) rake();
  cells_ = merged_in_parts(cells_);
}

// The exact energy of each heavy label's slice is known. Each cell with a light label answers to
// its least heavy one, as a client's does to its server, and light labels' weights move with the
// errors of those slices. Else a pattern's energy would be as uncertain as the number of its kept
// labels.
void CoreTensor::rake() {
  const int time = cells_.modes() - 1;
  std::array<uint32_t, kMaxModes> offsets{};
  std::vector<float> drawn;
  std::vector<float> wanted;  // In grains. It is infinite for a light label.
  for (int mode = 0; mode < time; ++mode) {
    offsets[mode] = drawn.size();
    for (size_t i = 0; i < weights_[mode].size(); ++i) {
      const float weight = drawn.emplace_back(weights_[mode][i]);
      const double slice = labels_.energy(mode, cells_.labels(mode)[i]) / grain();
      wanted.push_back(weight < kLeastLight ? weight * slice : HUGE_VALF);
    }
  }

  std::vector<float> weights = drawn;
  // For each label, the sum over its cells of amount(places, energy).
  const auto sums_of = [&, scale = 1 / std::sqrt(grain())](auto amount) {
    std::vector<Eigen::ArrayXf> by_slot(thread_count(), Eigen::ArrayXf::Zero(std::ssize(drawn)));
    cells_.visit([&](const tensor::Block& block, int slot) {
      for (size_t i = 0; i < block.size; ++i) {
        std::array<uint32_t, kMaxModes> all;
        const std::span places = std::span(all).first(time);
        float weight = 1;
        float largest = 1;
        for (int mode = 0; mode < time; ++mode) {
          places[mode] = offsets[mode] + block.index[mode][i];
          weight *= weights[places[mode]];
          largest = std::max(largest, weights[places[mode]]);
        }
        const auto value = static_cast<float>(scale * block.value[i]);
        const float energy = weight * value * value;
        if (weight >= 2 * largest && !(energy < 1)) continue;
        const float added = amount(places, energy);
        for (const uint32_t place : places) by_slot[slot][place] += added;
      }
    });
    for (const Eigen::ArrayXf& more : std::span(by_slot).subspan(1)) by_slot[0] += more;
    return by_slot[0];
  };

  for (int step = 0; step < kRakingSteps; ++step) {
    const Eigen::ArrayXf slices = sums_of([](auto /*places*/, float energy) { return energy; });
    std::vector<float> lacking(drawn.size());  // Each slice's, as a share of what it has.
    for (size_t i = 0; i < drawn.size(); ++i) {
      // A slice that lacks more than chance allows has cells which are light in two modes, and left
      // out. The patterns beside those must not make up for them.
      if (wanted[i] - slices[i] > kSureErrors * std::sqrt(wanted[i])) wanted[i] = HUGE_VALF;
      if (std::isfinite(wanted[i]) && slices[i] > 0)
        lacking[i] = std::clamp(wanted[i] / slices[i], 0.5F, 2.0F) - 1;
    }
    const Eigen::ArrayXf added = sums_of([&](auto places, float energy) {
      const auto is_light = [&](uint32_t place) { return drawn[place] >= kLeastLight; };
      const uint32_t judge = std::ranges::min(places, {}, [&](uint32_t it) { return wanted[it]; });
      return energy * lacking[judge] / std::max<int>(std::ranges::count_if(places, is_light), 1);
    });
    for (size_t i = 0; i < drawn.size(); ++i) {
      if (drawn[i] < kLeastLight || !(slices[i] > 0)) continue;
      weights[i] =
          std::clamp(weights[i] * (1 + added[i] / slices[i]), 1 + (drawn[i] - 1) / kMostAdjustment,
                     1 + (drawn[i] - 1) * kMostAdjustment);
    }
  }
  for (int mode = 0; mode < time; ++mode)
    std::copy_n(weights.begin() + offsets[mode], weights_[mode].size(), weights_[mode].begin());
}

// The chance that keeps two light labels keeps all cells that they share, such as a pair of hosts'
// in every time bin. Together those may stand for more than any label does. They would pass for a
// pattern, and a real one that has such cells is under the grain. So they are left out.
tensor::Cells CoreTensor::cells() const {
  const int modes = cells_.modes();
  const tensor::ValueTable& value = tensor::ValueTable::of(cells_.values());
  // Weighs the cell. Returns a hash of its two lightest labels, or 0 if it has at most one that is
  // light.
  const auto weigh = [&](tensor::Piece& piece) -> uint64_t {
    double weight = 1;
    std::pair<float, uint64_t> lightest;
    std::pair<float, uint64_t> second;
    for (int mode = 0; mode + 1 < modes; ++mode) {
      const std::pair label(weights_[mode][piece.cell[mode]],
                            uint64_t{piece.cell[mode]} * kMaxModes + mode + 1);
      weight *= label.first;
      second = std::max(second, std::min(lightest, label));
      lightest = std::max(lightest, label);
    }
    piece.after = std::sqrt(weight) * (value(piece.after) - value(piece.before));
    piece.before = 0;
    return weight < 2 * lightest.first ? 0 : mix(lightest.second) + mix(second.second);
  };
  const double most = grain();
  tensor::Runs runs = cells_.runs();
  parallel_for(runs.size(), [&](size_t i, int /*slot*/) {
    absl::flat_hash_map<uint64_t, double> shared;
    runs[i]->for_each([&](tensor::Piece piece) {
      if (const uint64_t pair = weigh(piece)) shared[pair] += piece.after * piece.after;
    });
    runs[i] = tensor::rewrite(*runs[i], {modes, tensor::Values::kCount}, [&](tensor::Piece& piece) {
      const uint64_t pair = weigh(piece);
      return pair == 0 || shared[pair] < most;
    });
  });
  return tensor::Cells(tensor::Values::kCount, cells_.labels(), std::move(runs)).naming_all();
}

// Each light label's weight moves with the error in the norms of the components that hold
// its slice. Those that cancel say little about the cells, and do not count.
void CoreTensor::calibrate(int mode, const Matrix& rows, const PerMode& grams) {
  const Small overlap = hadamard(grams);
  const Eigen::ArrayXd own = overlap.diagonal();
  const Eigen::VectorXf counted = (2 * overlap.rowwise().sum().array() > own).cast<float>();
  std::vector<float>& weights = weights_[mode];
  Eigen::MatrixXf parts(rows.cols(), rows.rows());  // Of each column's squared norm.
  const Eigen::ArrayXf scales = inverse_norms(grams[mode]).cast<float>();
  Eigen::MatrixXf shares = parts;  // Of each label's slice.
  Eigen::ArrayXf drawn(rows.rows());
  for_each_row(rows.rows(), [&](size_t i) {
    const Key key = cells_.labels(mode)[i];
    drawn[i] = std::max(labels_.weight(mode, key), 1.0);
    parts.col(i) = (Eigen::ArrayXf::Map(rows.row(i).data(), rows.cols()) * scales).square();
    const Eigen::ArrayXd held = parts.col(i).cwiseProduct(counted).cast<double>().array() * own;
    const double slice = std::max({held.sum(), labels_.energy(mode, key), 1e-300});
    shares.col(i) = (held / slice).cast<float>();
  });
  auto adjusted = Eigen::VectorXf::Map(weights.data(), std::ssize(weights));
  for (int step = 0; step < kCalibrationSteps; ++step) {
    const Eigen::VectorXf errors = (parts * adjusted).array().max(0.5F).min(2.0F).log();
    adjusted = (adjusted.array() * (-shares.transpose() * errors).array().exp())
                   .max(1 + (drawn - 1) / kMostAdjustment)
                   .min(1 + (drawn - 1) * kMostAdjustment);
  }
}

void CoreTensor::scale(int mode, Matrix& rows) const {
  for_each_row(rows.rows(), [&](size_t i) {
    const float root = std::sqrt(weights_[mode][i]);
    for (float& entry : rows.row(i)) entry *= root;
  });
}

Indexes CoreTensor::places(int mode, std::span<const Key> keys) {
  Indexes places = dictionaries_[mode].add(keys);
  if (dictionaries_[mode].labels().size() != weights_[mode].size())
    throw Error(Code::kCorrupt, "a peer has a label that the core lacks");
  return places;
}

Shards CoreTensor::rows_of(const Model& model) const {
  const int time = model.rows.modes() - 1;
  factors::Rows rows = model.rows;
  if (team_.size() > 1) {
    factors::Rows kept(model.rows.modes(), model.rows.width());
    for (int mode = 0; mode <= time; ++mode) {
      const std::vector<Key> keys = mode < time ? labels_.keys(mode) : rows.keys(mode);
      std::vector<const factors::Word*> packed(keys.size());
      rows.locate(
          mode, keys, [](size_t) { return true; },
          [&](size_t i, const factors::Word* row) { packed[i] = row; });
      kept = kept.with_packed(mode, keys, packed);
    }
    rows = rows_on_root(team_, kept);
  }
  Shards shards;
  for (int mode = 0; team_.is_root() && mode <= time; ++mode) {
    rows.gather(mode, cells_.labels(mode).to_vector(), shards.own.emplace_back());
    scale_columns(shards.own[mode], as_vector(model.summary.scales[mode]));
  }
  return shards;
}

Shards CoreTensor::shrunk(Shards rows, const PerMode* grams) {
  for (size_t mode = 0; mode + 1 < rows.own.size(); ++mode) {
    if (grams != nullptr && grain() > 0) calibrate(mode, rows.own[mode], *grams);
    scale(mode, rows.own[mode]);
  }
  return rows;
}

}  // namespace tidecp::cp
