#include "cp/update/step.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "cp/solve/row_ops.h"
#include "cp/solve/row_solver.h"
#include "cp/update_policy.h"
#include "tensor/loops.h"

namespace tidecp::cp {
namespace {

using factors::Word;
using tensor::Index;
using tensor::LabelSet;
using tensor::Matrix;
using Weights = Eigen::Array<float, 1, Eigen::Dynamic>;

// Rows are worked on this many at a time, so that they stay in the processor's cache.
constexpr size_t kChunkRows = 256;
constexpr size_t kPartsPerThread = 4;

auto row_of(const Matrix& a, size_t i) { return Weights::Map(a.row(i).data(), a.cols()); }
auto row_of(Matrix& a, size_t i) { return Weights::Map(a.row(i).data(), a.cols()); }

Weights weights_of(const Eigen::VectorXd& values) { return values.transpose().cast<float>(); }

// to += from, with each column times its weight.
void add_scaled(const Matrix& from, const Eigen::VectorXd& by, Matrix& to) {
  const Weights weights = weights_of(by);
  for (size_t i = 0; i < to.rows(); ++i) row_of(to, i) += row_of(from, i) * weights;
}

// The small matrices of one step.
struct Rule {
  Rule(Settings settings, const Summary& summary, int mode, const Cache& cache,
       std::span<const OpenBin> bins, StepOptions options)
      : normal(hadamard(cache.grams(), mode)),
        unit(unit_energy(summary.energy, summary.nonzeros)),
        solver(settings.factors, normal, unit),
        shortfall(cache.shortfall(mode)),
        tolerance(options.period ? 0 : settings.update->tolerance) {
    if (options.aligns) {
      damping = ridge_inverse(normal, settings.update->aligning_ridge) * normal *
                (1 + settings.update->aligning_ridge);
      for (const OpenBin& bin : bins) {
        if (!bin.is_summed()) continue;
        unsummed -= bin.aligned.asDiagonal() * cache.within_bin(mode) * bin.drift().asDiagonal();
      }
      unsummed *= damping;
      shortfall += unsummed;
    }
    // A scale moves every row, so it is worth as much error as one row is.
    Eigen::ArrayXd shrinkage = unsummed.diagonal().cwiseProduct(inverse_diagonal(normal));
    const Eigen::VectorXd matters = (shrinkage.abs() > tolerance).cast<double>();
    unsummed *= matters.asDiagonal();
    if_left = weights_of(1 + shrinkage * matters.array());
  }

  Small normal;
  double unit;
  RowSolver solver;
  Small shortfall;  // With the model's side of the alignment.
  double tolerance;
  Small damping;
  Small unsummed = Small::Zero(normal.rows(), normal.cols());
  Weights if_left;  // About the scale of a row that is left alone.
  Weights norms = weights_of(normal.diagonal().cwiseAbs().cwiseSqrt());
  Weights inverse_norms = weights_of(cp::inverse_norms(normal));
};

// A row that is worked on.
struct Chosen {
  static constexpr Index kNotNamed = tensor::Dictionary::kAbsent;

  Key key;
  Index place;         // Among the layout's own labels.
  const Word* packed;  // Null if it does not exist yet.
};

// What one thread holds of some rows.
struct Chunk {
  std::span<const Chosen> rows;
  std::vector<Key> keys;
  Matrix previous, now, news, pull, spare;
  Matrix missed;  // What the open sums had missed, times the rows of their bins.

  struct OfBin {
    Matrix changes, active, all;
  };
  std::vector<OfBin> open;

  void pick(const Sums& from, Matrix& to) const {
    to.reset(rows.size(), previous.cols());
    for (size_t i = 0; from.rows.rows() > 0 && i < rows.size(); ++i) {
      const Index place = rows[i].place;
      if (place == Chosen::kNotNamed) continue;
      std::copy_n(from.rows.row(from.labels ? (*from.labels)[place] : place).data(), to.stride(),
                  to.row(i).data());
    }
  }
};

class Stepper {
 public:
  Stepper(Context context, const StepInput& input, StepOptions options, std::span<OpenBin> bins,
          Matrix* dense)
      : context_(context),
        model_(input.model),
        mode_(input.mode),
        own_(input.own),
        sums_(input.sums),
        options_(options),
        bins_(bins),
        dense_(dense),
        rule_(context.settings, model_.summary, mode_, input.cache, bins_, options),
        time_norms_(input.cache.grams().back().diagonal().cwiseAbs().cwiseSqrt()) {}

  Stepped run() && {
    if (options_.period) judge_sizes();
    const std::vector<Chosen> rows = choose_rows();
    const size_t chunks = tensor::divide_up(rows.size(), kChunkRows);
    const size_t parts = std::min<size_t>(chunks, kPartsPerThread * thread_count());
    totals_.assign(parts, stepped_.totals);
    stepped_.rows.resize(parts);
    active_.assign(bins_.size(), stepped_.rows);
    resting_ = active_;
    std::vector<Chunk> by_slot(thread_count(), {.open = std::vector<Chunk::OfBin>(bins_.size())});
    parallel_for(parts, [&](size_t part, int slot) {
      Chunk& chunk = by_slot[slot];
      for (size_t i = part; i < chunks; i += parts) {
        load(tensor::slice(rows, i * kChunkRows, kChunkRows), chunk);
        solve(chunk);
        keep_sums(chunk, part);
        if (options_.period) count_rows(chunk, totals_[part].counts);
        keep_rows(chunk, part);
      }
    });
    for (StepTotals& part : totals_) {
      const std::vector<Small*> from = part.parts();
      for (size_t i = 0; i < from.size(); ++i) *stepped_.totals.parts()[i] += *from[i];
    }
    store_sums();
    return std::move(stepped_);
  }

 private:
  bool rebuilds() const { return options_.aligns && options_.period; }

  // The verdicts that the rows' sizes before the step give.
  void judge_sizes() {
    stepped_.verdicts.resize(own_.keys().size());
    const double cell = mean_energy(model_.summary);
    for_each_row(stepped_.verdicts.size(), [&](size_t place) {
      const double energy = own_.energy(place);
      if (energy <= policy_.least_peer * rule_.unit) return;
      Verdict& verdict = stepped_.verdicts[place] = kAudible;
      if (energy >= policy_.least_strong * rule_.unit) verdict |= kStrong;
      if (energy >= policy_.least_read * rule_.unit && own_.loudness(place) >= policy_.least_loud)
        verdict |= kLoud;
      const double burst = policy_.burst * energy / cell;
      if (mode_ == 0 && burst >= 1) verdict |= std::min(std::ilogb(burst), kNoBurst) << kBurstShift;
    });
  }

  // The places of the rows that the changes pull at hard enough.
  LabelSet pulled_rows() const {
    LabelSet pulled(own_.keys().size());
    const auto add = [&](const Sums& sums, const Eigen::VectorXd& weights) {
      if (sums.rows.rows() == 0) return;
      const Indexes places = sums.labels ? sums.labels->labels().indexes() : Indexes();
      for (const Index i : strong_rows(sums.rows, weights, options_.least_pull).indexes())
        pulled.insert(sums.labels ? places[i] : i);
    };
    const Eigen::VectorXd weights = inverse_diagonal(rule_.normal);
    add(sums_.rest, weights);
    for (size_t b = 0; b < bins_.size(); ++b) {
      const Eigen::VectorXd in_bin = weights.cwiseProduct(
          bins_[b].row.cwiseAbs().cwiseMax(policy_.leap * time_norms_).cwiseAbs2());
      add(sums_.open[b].changes, in_bin);
      if (const std::optional<Sums>& all = sums_.open[b].all) add(*all, in_bin);
    }
    return pulled;
  }

  // Those, the ones that are forced, and then those that are only aligned.
  std::vector<Chosen> choose_rows() {
    const LabelSet pulled = pulled_rows();
    std::vector<Chosen> rows;
    std::vector<Chosen> spare;  // They need their place if they are aligned, to get a verdict.
    for (const Index place : own_.named().indexes()) {
      const auto row = [&] { return Chosen{own_.keys()[place], place, own_.packed(place)}; };
      if (pulled.contains(place) || is_forced(place)) {
        rows.push_back(row());
      } else if (rebuilds() && stepped_.verdicts[place] != 0) {
        spare.push_back(row());
      }
    }
    if (options_.aligns) add_summed(spare, rows);
    return rows;
  }

  // Such a row is solved and stored even if no change pulls at it.
  bool is_forced(Index place) const {
    if (place == Chosen::kNotNamed) return false;
    const size_t width = context_.settings.rank;
    const Word* packed = own_.packed(place);
    return packed == nullptr || (options_.solves_all_named &&
                                 factors::packed_words(packed, width) > factors::mask_words(width));
  }

  // Adds the labels that have open sums, and are not among the `rows` yet.
  void add_summed(std::span<const Chosen> spare, std::vector<Chosen>& rows) const {
    std::vector<Key> summed;
    for (const OpenBin& bin : bins_) {
      std::ranges::copy(bin.active.keys(mode_), std::back_inserter(summed));
      if (rebuilds()) std::ranges::copy(bin.resting.keys(mode_), std::back_inserter(summed));
    }
    if (summed.empty()) return;
    // A label that is among the rows maps to null.
    absl::flat_hash_map<Key, const Chosen*> seen;
    seen.reserve(std::max(rows.size() + spare.size(), summed.size()));
    for (const Chosen& row : rows) seen.emplace(row.key, nullptr);
    for (const Chosen& row : spare) seen.emplace(row.key, &row);
    const NodeId self = context_.team.members()[context_.team.seat()];
    std::vector<Key> others;
    for (const Key key : summed) {
      const auto [entry, is_new] = seen.emplace(key, nullptr);
      if (entry->second != nullptr) rows.push_back(*std::exchange(entry->second, nullptr));
      // The sums of a tile that has moved follow it only at the next flush.
      if (is_new && (context_.team.size() == 1 ||
                     context_.placement.owner_at(row_position(mode_, key)) == self))
        others.push_back(key);
    }
    const std::vector<const Word*> packed = model_.rows.locate(mode_, others);
    for (size_t i = 0; i < others.size(); ++i)
      rows.push_back({others[i], Chosen::kNotNamed, packed[i]});
  }

  void load(std::span<const Chosen> rows, Chunk& chunk) const {
    chunk.rows = rows;
    chunk.keys.resize(rows.size());
    for (const Chosen& row : rows) __builtin_prefetch(row.packed);
    chunk.previous.reset(rows.size(), context_.settings.rank);
    for (size_t i = 0; i < rows.size(); ++i) {
      chunk.keys[i] = rows[i].key;
      if (rows[i].packed != nullptr)
        factors::unpack_row(rows[i].packed, chunk.previous.cols(), chunk.previous.row(i).data());
    }
    scale_columns(chunk.previous, as_vector(model_.summary.scales[mode_]));
    chunk.pick(sums_.rest, chunk.news);
    if (options_.aligns) chunk.missed.reset(rows.size(), chunk.news.cols());
    for (size_t b = 0; b < bins_.size(); ++b) {
      auto& [changes, active, all] = chunk.open[b];
      chunk.pick(sums_.open[b].changes, changes);
      add_scaled(changes, bins_[b].row, chunk.news);
      if (!bins_[b].is_summed()) continue;
      active = changes;
      bins_[b].active.gather(mode_, chunk.keys, chunk.spare);
      add_scaled(chunk.spare, bins_[b].scales[mode_], active);
      all = active;
      if (!options_.aligns && !options_.is_complete) continue;
      bins_[b].resting.gather(mode_, chunk.keys, chunk.spare);
      add_scaled(chunk.spare, bins_[b].scales[mode_], all);
      tensor::multiply_add(chunk.previous, bins_[b].crosstalk[mode_], all);
      const std::optional<Sums>& read = sums_.open[b].all;
      if (!read) continue;
      chunk.pick(*read, active);
      if (bins_[b].state == OpenBin::State::kReread) {
        subtract(active, all, all);
        add_scaled(all, bins_[b].aligned, chunk.missed);
      }
      all = active;
    }
  }

  void solve(Chunk& chunk) const {
    chunk.now = chunk.previous;
    // Grams that may not describe the rows could send them anywhere. A refresh is on its way.
    if (!model_.summary.accounts.trusted()) return;
    chunk.pull = chunk.news;
    tensor::multiply_add(chunk.previous, rule_.shortfall, chunk.pull);
    if (options_.aligns) {
      chunk.spare = chunk.missed;
      for (size_t b = 0; b < bins_.size(); ++b) {
        if (!bins_[b].is_summed()) continue;
        add_scaled(chunk.open[b].all, bins_[b].drift(), chunk.spare);
        add_scaled(chunk.open[b].changes, -bins_[b].drift(), chunk.spare);
      }
      tensor::multiply_add(chunk.spare, rule_.damping, chunk.pull);
    }
    rule_.solver.step(chunk.pull, chunk.now);
  }

  // Which rows the changes until the next flush may move much. Those are taken to be like the last
  // ones, or like the open bins' cells. They move a row twice over, since the bin's row grows too.
  std::vector<bool> find_restless(const Chunk& chunk, double period) const {
    const auto norm = [](const auto& row) { return row.matrix().norm(); };
    std::vector<float> moves(chunk.keys.size());
    for (size_t b = 0; b < bins_.size(); ++b) {
      const OpenBin& bin = bins_[b];
      if (!bin.is_summed() || bin.idle > 0 || bin.energy <= 0) continue;
      const double growth = std::min(period / bin.energy, 1 / policy_.least_fill);
      const Weights weights =
          2 * rule_.inverse_norms *
          weights_of(
              ((1 + growth / 2) * bin.row.cwiseAbs()).cwiseMax(policy_.least_fill * time_norms_));
      // A component that has yet to begin the bin may fill it at any time.
      const Weights leap =
          rule_.inverse_norms *
          weights_of((policy_.leap * time_norms_ - bin.row.cwiseAbs()).cwiseMax(0));
      const Weights of_all = leap.max(growth * weights);
      for (size_t i = 0; i < moves.size(); ++i) {
        moves[i] += std::max<float>(norm(row_of(chunk.open[b].changes, i) * weights),
                                    norm(row_of(chunk.open[b].all, i) * of_all));
      }
    }
    const double least = std::sqrt(policy_.least_restless * rule_.unit);
    std::vector<bool> restless(moves.size());
    for (size_t i = 0; i < moves.size(); ++i) {
      const float move = std::max(moves[i], norm(row_of(chunk.news, i) * rule_.inverse_norms));
      const float size = norm(row_of(chunk.now, i) * rule_.norms);
      restless[i] = move > policy_.restless_move * size && size + move > least;
    }
    return restless;
  }

  void count_rows(const Chunk& chunk, Small& counts) const {
    const auto energy = [&](const auto& row) { return (row * rule_.norms).square().sum(); };
    const auto was_restless = [&](Key key) {
      return std::ranges::any_of(bins_, [&](auto& bin) { return bin.active.contains(mode_, key); });
    };
    for (size_t i = 0; i < chunk.keys.size(); ++i) {
      const double had = energy(row_of(chunk.previous, i));
      if (had < policy_.least_read * rule_.unit) continue;
      ++counts(StepTotals::kRead);
      counts(StepTotals::kSurprises) +=
          had >= policy_.least_strong * rule_.unit &&
          energy(row_of(chunk.now, i) - row_of(chunk.previous, i)) >
              policy_.surprising_move * policy_.surprising_move * had &&
          !was_restless(chunk.keys[i]);
    }
    for (size_t b = 0; b < bins_.size(); ++b) {
      if (bins_[b].state == OpenBin::State::kReread) count_missed(chunk, b, counts);
    }
  }

  void count_missed(const Chunk& chunk, size_t b, Small& counts) const {
    const Weights in_bin = weights_of(bins_[b].row) * rule_.inverse_norms;
    for (size_t i = 0; i < chunk.keys.size(); ++i) {
      const float size = (row_of(chunk.now, i) * rule_.norms).matrix().norm();
      if (size * size < policy_.least_read * rule_.unit) continue;
      const float missed = (row_of(chunk.missed, i) * rule_.inverse_norms).matrix().norm() / size;
      const float open = (row_of(chunk.open[b].all, i) * in_bin).matrix().norm() / size;
      counts(StepTotals::kCorrected) += missed > policy_.missed;
      counts(StepTotals::kSuspect) +=
          open > policy_.least_open_share && missed * (1 - open) > policy_.missed * open;
    }
  }

  void keep_sums(Chunk& chunk, size_t part) {
    const std::vector<bool> restless = options_.period ? find_restless(chunk, *options_.period)
                                                       : std::vector(chunk.keys.size(), true);
    for (size_t i = 0; options_.period && i < restless.size(); ++i) {
      if (chunk.rows[i].place == Chosen::kNotNamed) continue;
      const bool is_audible =
          (row_of(chunk.now, i) * rule_.norms).square().sum() >= policy_.least_peer * rule_.unit;
      stepped_.verdicts[chunk.rows[i].place] |= restless[i]  ? kRestless | kAudible
                                                : is_audible ? kAudible
                                                             : 0;
    }
    const Eigen::VectorXd weights =
        inverse_diagonal(rule_.normal).cwiseProduct(time_norms_.cwiseAbs2());
    for (size_t b = 0; b < bins_.size(); ++b) {
      if (!bins_[b].is_summed()) continue;
      auto& [changes, sums, all] = chunk.open[b];
      if (rebuilds()) sums = all;
      sparsify(sums, weights, rule_.unit);
      LabelSet kept = strong_rows(sums, weights, policy_.least_open_energy * rule_.unit);
      if (!rebuilds() && !sums_.open[b].all) {
        std::ranges::transform(LabelSet::nonzero(changes).words, kept.words, kept.words.begin(),
                               std::bit_and());
      }
      scale_columns(sums, bins_[b].scales[mode_].cwiseInverse());
      for (const Index i : kept.indexes())
        (rebuilds() && !restless[i] ? resting_ : active_)[b][part].add(chunk.keys[i], sums.row(i));
    }
  }

  void keep_rows(Chunk& chunk, size_t part) {
    const LabelSet pulled = LabelSet::nonzero(chunk.news);
    for (size_t i = 0; i < chunk.keys.size(); ++i) {
      auto previous = row_of(chunk.previous, i);
      auto now = row_of(chunk.now, i);
      const bool moves =
          pulled.contains(i) || is_forced(chunk.rows[i].place) ||
          (options_.aligns &&
           ((now - previous * rule_.if_left) * rule_.norms).square().sum() >
               (previous * rule_.norms).square().sum() * rule_.tolerance * rule_.tolerance +
                   policy_.least_move * rule_.unit);
      if (!moves) {
        previous = now = 0;
        continue;
      }
      stepped_.rows[part].add(chunk.keys[i], chunk.now.row(i));
      const Index place = chunk.rows[i].place;
      if (dense_ != nullptr && place != Chosen::kNotNamed) row_of(*dense_, place) = now;
    }

    auto& [move, products, counts] = totals_[part];
    Matrix& step = chunk.pull = chunk.now;
    subtract(chunk.now, chunk.previous, step);
    move.previous_by_previous += tensor::gram(chunk.previous);
    move.previous_by_step += tensor::cross(chunk.previous, step);
    move.step_by_step += tensor::gram(step);
    const auto add_products = [&, &products = products](const Matrix& sums, size_t pair) {
      products.col(2 * pair) += column_dots(sums, chunk.previous);
      products.col(2 * pair + 1) += column_dots(sums, chunk.now);
    };
    add_products(chunk.news, 0);
    for (size_t b = 0; options_.is_complete && b < bins_.size(); ++b) {
      if (bins_[b].is_summed()) add_products(chunk.open[b].all, b + 1);
    }
  }

  void store_sums() {
    for (size_t b = 0; b < bins_.size(); ++b) {
      OpenBin& bin = bins_[b];
      if (rebuilds()) {
        bin.resting = Outbox::written(resting_[b], bin.resting.without(mode_), mode_);
        bin.active = bin.active.without(mode_);
        bin.crosstalk[mode_].setZero();
      }
      bin.active = Outbox::written(active_[b], bin.active, mode_);
    }
  }

  const Context context_;
  const UpdatePolicy& policy_ = *context_.settings.update;
  const Model& model_;
  const int mode_;
  const OwnRows& own_;
  const ModeSums& sums_;
  const StepOptions options_;
  const std::span<OpenBin> bins_;
  Matrix* const dense_;
  const Rule rule_;
  const Eigen::VectorXd time_norms_;
  Stepped stepped_{{context_.settings.rank, bins_.size()}, rule_.unsummed};

  // Each has an item for each part of the work, and the last two have that for each open bin.
  std::vector<StepTotals> totals_;
  std::vector<std::vector<Outbox>> active_;
  std::vector<std::vector<Outbox>> resting_;
};

}  // namespace

StepTotals::StepTotals(Eigen::Index rank, size_t open_bins)
    : move{Small::Zero(rank, rank), Small::Zero(rank, rank), Small::Zero(rank, rank)},
      products(Small::Zero(rank, 2 * (open_bins + 1))),
      counts(Small::Zero(kCounts, 1)) {}

std::vector<Small*> StepTotals::parts() {
  return {&move.previous_by_previous, &move.previous_by_step, &move.step_by_step, &products,
          &counts};
}

Stepped step_rows(Context context, const StepInput& input, StepOptions options,
                  std::span<OpenBin> bins, Matrix* dense) {
  return Stepper(context, input, options, bins, dense).run();
}

}  // namespace tidecp::cp
