#include "cp/update/step.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "cp/solve/row_ops.h"
#include "cp/solve/row_solver.h"
#include "cp/update/judge.h"
#include "cp/update_policy.h"
#include "tensor/loops.h"

namespace tidecp::cp {
namespace {

using factors::Word;
using tensor::Index;
using tensor::LabelSet;
using tensor::Matrix;

constexpr size_t kPartsPerThread = 4;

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
    if_left = 1 + shrinkage * matters.array();
  }

  Small normal;
  double unit;
  RowSolver solver;
  Small shortfall;  // With the model's side of the alignment.
  double tolerance;
  Small damping;
  Small unsummed = Small::Zero(normal.rows(), normal.cols());
  Eigen::VectorXd if_left;  // About the scale of a row that is left alone.
  Eigen::VectorXd norms = normal.diagonal().cwiseAbs().cwiseSqrt();
};

class Stepper {
 public:
  Stepper(Context context, const StepInput& input, StepOptions options, std::span<OpenBin> bins,
          Matrix* dense)
      : context_(context),
        model_(input.model),
        mode_(input.mode),
        gram_(input.cache.grams()[mode_]),
        own_(input.own),
        sums_(input.sums),
        options_(options),
        bins_(bins),
        dense_(dense),
        rule_(context.settings, model_.summary, mode_, input.cache, bins_, options),
        time_norms_(input.cache.grams().back().diagonal().cwiseAbs().cwiseSqrt()) {
    if (options.period) judge_.emplace(policy_, input, bins, *options.period);
  }

  Stepped run() && {
    if (judge_) stepped_.verdicts = judge_by_size(policy_, model_.summary, own_, mode_);
    const std::vector<Chosen> rows = choose_rows();
    const size_t chunks = tensor::divide_up(rows.size(), Chunk::kRows);
    const size_t parts = std::min<size_t>(chunks, kPartsPerThread * thread_count());
    totals_.assign(parts, stepped_.totals);
    stepped_.rows.resize(parts);
    active_.assign(bins_.size(), stepped_.rows);
    resting_ = active_;
    std::vector<Chunk> by_slot(thread_count(), {.open = std::vector<Chunk::OfBin>(bins_.size())});
    parallel_for(parts, [&](size_t part, int slot) {
      Chunk& chunk = by_slot[slot];
      for (size_t i = part; i < chunks; i += parts) {
        load(tensor::slice(rows, i * Chunk::kRows, Chunk::kRows), chunk);
        solve(chunk);
        keep_sums(chunk, judge(chunk, part), part);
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

  // A restless row has no changes that wait, so it is too large by the shortfall of each quick
  // round that leaves it alone. All are stepped if the round's cost then still follows its changes.
  bool can_step_all_active() const {
    if (options_.is_complete) return false;
    size_t active = 0;
    for (const OpenBin& bin : bins_) {
      const size_t count = bin.active.rough_count(mode_);
      if (count > 0 && !bin.is_sorted) return false;
      active += count;
    }
    return active > 0 && active <= std::max(own_.keys().size(), Chunk::kRows);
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
    if (options_.aligns || steps_all_active_) add_summed(spare, rows);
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
    chunk.start(rows, as_vector(model_.summary.scales[mode_]));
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

  // Outside a flush every row counts as restless.
  Verdicts judge(const Chunk& chunk, size_t part) {
    Verdicts verdicts(chunk.rows.size(), kRestless);
    if (!judge_) return verdicts;
    verdicts = judge_->by_step(chunk, totals_[part].counts);
    for (size_t i = 0; i < verdicts.size(); ++i) {
      const Index place = chunk.rows[i].place;
      if (place != Chosen::kNotNamed) stepped_.verdicts[place] |= verdicts[i];
    }
    return verdicts;
  }

  void keep_sums(Chunk& chunk, const Verdicts& verdicts, size_t part) {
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
      for (const Index i : kept.indexes()) {
        const bool rests = rebuilds() && (verdicts[i] & kRestless) == 0;
        (rests ? resting_ : active_)[b][part].add(chunk.keys[i], sums.row(i));
      }
    }
  }

  void keep_rows(Chunk& chunk, size_t part) {
    const LabelSet pulled = LabelSet::nonzero(chunk.news);
    std::optional<Eigen::Array<bool, Eigen::Dynamic, 1>> is_off;
    if (options_.aligns || steps_all_active_) {
      const double tolerance = steps_all_active_ ? 0 : rule_.tolerance;
      chunk.spare = chunk.now;
      add_scaled(chunk.previous, -rule_.if_left, chunk.spare);
      is_off = row_norms(chunk.spare, rule_.norms).square() >
               row_norms(chunk.previous, tolerance * rule_.norms).square() +
                   static_cast<float>(policy_.least_move * rule_.unit);
    }
    for (size_t i = 0; i < chunk.keys.size(); ++i) {
      const Index place = chunk.rows[i].place;
      if (!pulled.contains(i) && !is_forced(place) && !(is_off && (*is_off)[i])) {
        std::ranges::fill(chunk.previous.row(i), 0.0F);
        std::ranges::fill(chunk.now.row(i), 0.0F);
        continue;
      }
      stepped_.rows[part].add(chunk.keys[i], chunk.now.row(i));
      if (dense_ != nullptr && place != Chosen::kNotNamed)
        std::ranges::copy(chunk.now.row(i), dense_->row(place).begin());
    }

    auto& [move, products, counts, loud] = totals_[part];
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
    if (mode_ != 1 && !sums_.open.empty()) add_loud(chunk, gram_, policy_.least_loud, loud);
    for (size_t b = 0; options_.is_complete && b < bins_.size(); ++b) {
      if (bins_[b].is_summed()) add_products(chunk.open[b].all, b + 1);
    }
  }

  void store_sums() {
    for (size_t b = 0; b < bins_.size(); ++b) {
      OpenBin& bin = bins_[b];
      if (options_.is_complete) bin.is_sorted = rebuilds();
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
  const Small& gram_;
  const OwnRows& own_;
  const ModeSums& sums_;
  const StepOptions options_;
  const std::span<OpenBin> bins_;
  Matrix* const dense_;
  const Rule rule_;
  const bool steps_all_active_ = can_step_all_active();
  const Eigen::VectorXd time_norms_;
  std::optional<Judge> judge_;  // Only a flush has one.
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
      counts(Small::Zero(kCounts, 1)),
      loud(Small::Zero(rank, 3)) {}

std::vector<Small*> StepTotals::parts() {
  return {&move.previous_by_previous,
          &move.previous_by_step,
          &move.step_by_step,
          &products,
          &counts,
          &loud};
}

Stepped step_rows(Context context, const StepInput& input, StepOptions options,
                  std::span<OpenBin> bins, Matrix* dense) {
  return Stepper(context, input, options, bins, dense).run();
}

}  // namespace tidecp::cp
