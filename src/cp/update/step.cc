#include "cp/update/step.h"

#include <algorithm>

#include "cp/solve/row_ops.h"
#include "cp/solve/row_solver.h"
#include "cp/update/policy.h"
#include "tensor/loops.h"

namespace tidecp::cp {
namespace {

using factors::Word;
using tensor::Index;
using tensor::LabelSet;
using tensor::Matrix;
using Weights = Eigen::Array<float, 1, Eigen::Dynamic>;

// Rows are worked on this many at a time, so that they stay in the processor's cache.
constexpr size_t kChunkRows = 512;
constexpr size_t kPartsPerThread = 4;

auto row_of(const Matrix& a, size_t i) { return Weights::Map(a.row(i).data(), a.cols()); }
auto row_of(Matrix& a, size_t i) { return Weights::Map(a.row(i).data(), a.cols()); }

Weights weights_of(const Eigen::VectorXd& values) { return values.transpose().cast<float>(); }

// to += from, with each column times its weight.
void add_scaled(const Matrix& from, const Eigen::VectorXd& by, Matrix& to) {
  const Weights weights = weights_of(by);
  for (size_t i = 0; i < to.rows(); ++i) row_of(to, i) += row_of(from, i) * weights;
}

// Rows on their way into a factors::Rows.
class Outbox {
 public:
  void add(Key key, const Matrix& rows, size_t i) {
    const size_t used = words_.size();
    words_.resize(used + factors::mask_words(rows.cols()) + rows.cols());
    words_.resize(used + factors::pack_row(rows.row(i).data(), rows.cols(), &words_[used]));
    keys_.push_back(key);
  }

  // Multiplies each column by its factor.
  void scale(const Weights& factors) {
    const size_t masks = factors::mask_words(factors.size());
    for (Word* next = words_.data(); next != words_.data() + words_.size();) {
      const Word* mask = std::exchange(next, next + masks);
      for (size_t word = 0; word < masks; ++word) {
        for (Word bits = mask[word]; bits != 0; bits &= bits - 1, ++next) {
          const float factor = factors[32 * word + std::countr_zero(bits)];
          *next = std::bit_cast<Word>(std::bit_cast<float>(*next) * factor);
        }
      }
    }
  }

  static factors::Rows written(std::span<const Outbox> boxes, const factors::Rows& onto, int mode) {
    std::vector<Key> keys;
    std::vector<const Word*> rows;
    for (const Outbox& box : boxes) {
      keys.insert(keys.end(), box.keys_.begin(), box.keys_.end());
      for (const Word* row = box.words_.data(); rows.size() < keys.size();) {
        rows.push_back(std::exchange(row, row + factors::packed_words(row, onto.width())));
      }
    }
    return keys.empty() ? onto : onto.with_packed(mode, keys, rows);
  }

 private:
  std::vector<Key> keys_;
  tensor::Buffer<Word> words_;
};

// The small matrices of one step.
struct Rule {
  Rule(Settings settings, const Summary& summary, int mode, const Cache& cache,
       std::span<const OpenBin> bins, StepOptions options)
      : normal(hadamard(cache.grams(), mode)),
        unit(unit_energy(summary.energy, summary.nonzeros)),
        solver(settings.factors, normal, unit),
        shortfall(cache.shortfall(mode)),
        tolerance(options.period ? 0 : kUpdatePolicy.tolerance) {
    if (options.aligns) {
      damping = ridge_inverse(normal, kUpdatePolicy.aligning_ridge) * normal *
                (1 + kUpdatePolicy.aligning_ridge);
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

// What one thread holds of some rows.
struct Chunk {
  std::span<const Index> places;
  bool is_named = false;  // The layout has these rows.
  std::vector<Key> keys;
  Matrix previous, now, news, pull, spare;
  Matrix missed;  // What the open sums had missed, times the rows of their bins.

  struct OfBin {
    Matrix changes, active, all;
  };
  std::vector<OfBin> open;

  void pick(const Matrix& from, Matrix& to) const {
    to.reset(places.size(), previous.cols());
    for (size_t i = 0; is_named && from.rows() > 0 && i < places.size(); ++i)
      std::copy_n(from.row(places[i]).data(), from.stride(), to.row(i).data());
  }
};

class Stepper {
 public:
  Stepper(Context context, const Layout& layout, int mode, const Cache& cache, const ModeSums& sums,
          StepOptions options, StepTarget target)
      : context_(context),
        layout_(layout),
        mode_(mode),
        sums_(sums),
        options_(options),
        target_(target),
        bins_(std::span(target.open.bins).first(sums.open.size())),
        rule_(context.settings, target.model.summary, mode, cache, bins_, options),
        time_norms_(cache.grams().back().diagonal().cwiseAbs().cwiseSqrt()) {}

  void run() {
    const std::vector<std::span<const Index>> chunks = choose_rows();
    const size_t parts = std::min<size_t>(chunks.size(), kPartsPerThread * thread_count());
    Stepped stepped{{context_.settings.rank, bins_.size()}, rule_.unsummed};
    totals_.assign(parts, stepped.totals);
    moved_.resize(parts);
    active_.assign(bins_.size(), moved_);
    resting_ = active_;
    parallel_for(parts, [&](size_t part, int /*slot*/) {
      Chunk chunk{.open = std::vector<Chunk::OfBin>(bins_.size())};
      for (size_t i = part; i < chunks.size(); i += parts) {
        load(chunks[i], chunk);
        solve(chunk);
        keep_sums(chunk, part);
        if (options_.period) count_rows(chunk, totals_[part].counts);
        keep_rows(chunk, part);
      }
    });
    for (StepTotals& part : totals_) {
      const std::vector<Small*> from = part.parts();
      for (size_t i = 0; i < from.size(); ++i) *stepped.totals.parts()[i] += *from[i];
    }
    stepped.restless = LabelSet::where(own_.size(), [&](size_t i) { return restless_[i] != 0; });
    target_.rescale(stepped);
    store();
  }

 private:
  bool rebuilds() const { return options_.aligns && options_.period; }

  // The labels that the changes pull at or that lack a row, and then those that are only aligned.
  std::vector<std::span<const Index>> choose_rows() {
    LabelSet chosen(own_.size());
    const auto choose_nonzero = [&](const Matrix& sums) {
      const LabelSet more =
          LabelSet::nonzero(sums.data(), sums.stride(), std::min(sums.rows(), own_.size()));
      std::ranges::transform(more.words, chosen.words, chosen.words.begin(), std::bit_or());
    };
    choose_nonzero(sums_.rest);
    for (const ModeSums::OfBin& sums : sums_.open) {
      choose_nonzero(sums.changes);
      if (sums.all) choose_nonzero(*sums.all);
    }
    const LabelSet nonzero = LabelSet::nonzero(target_.own);
    forced_ = LabelSet::where(own_.size(), [&](size_t i) {
      if (!is_named(i)) return false;
      return nonzero.contains(i) ? options_.solves_all_named
                                 : !target_.model.rows.contains(mode_, own_[i]);
    });
    std::ranges::transform(forced_.words, chosen.words, chosen.words.begin(), std::bit_or());
    if (options_.aligns) choose_summed(chosen);
    named_ = chosen.indexes();

    std::vector<std::span<const Index>> chunks;
    for (const Indexes* places : {&named_, &others_}) {
      for (size_t first = 0; first < places->size(); first += kChunkRows)
        chunks.push_back(tensor::slice(*places, first, kChunkRows));
    }
    return chunks;
  }

  bool is_named(Index place) const {
    return place < own_.size() &&
           (context_.team.size() > 1 || layout_.named()[mode_].contains(place));
  }

  // Adds the labels that have open sums to `chosen` or to `others_`.
  void choose_summed(LabelSet& chosen) {
    tensor::Dictionary places;
    places.add(own_);
    Indexes summed;
    for (const OpenBin& bin : bins_) {
      for (const factors::Rows* sums : {&bin.active, &bin.resting}) {
        if (sums == &bin.resting && !rebuilds()) continue;
        std::ranges::copy(places.add(sums->keys(mode_)), std::back_inserter(summed));
      }
    }
    all_keys_ = places.labels();
    const NodeId self = context_.team.members()[context_.team.seat()];
    for (const Index place : LabelSet::of(all_keys_.size(), summed).indexes()) {
      if (is_named(place)) {
        chosen.insert(place);
      } else if (context_.team.size() == 1 ||
                 context_.placement.owner_at(row_position(mode_, all_keys_[place])) == self) {
        others_.push_back(place);
      }
    }
  }

  void load(std::span<const Index> places, Chunk& chunk) const {
    chunk.places = places;
    chunk.is_named = is_named(places[0]);
    chunk.keys.resize(places.size());
    if (chunk.is_named) {
      std::ranges::transform(places, chunk.keys.begin(), [&](Index i) { return own_[i]; });
      chunk.previous.reset(0, context_.settings.rank);
      chunk.pick(target_.own, chunk.previous);
    } else {
      all_keys_.gather(places, chunk.keys.data());
      target_.model.rows.gather(mode_, chunk.keys, chunk.previous);
      scale_columns(chunk.previous, as_vector(target_.model.summary.scales[mode_]));
    }
    chunk.pick(sums_.rest, chunk.news);
    if (options_.aligns) chunk.missed.reset(places.size(), chunk.news.cols());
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
      const std::optional<Matrix>& read = sums_.open[b].all;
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
    if (!target_.model.summary.accounts.trusted()) return;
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
    const UpdatePolicy& policy = kUpdatePolicy;
    const auto norm = [](const auto& row) { return row.matrix().norm(); };
    std::vector<float> moves(chunk.keys.size());
    for (size_t b = 0; b < bins_.size(); ++b) {
      const OpenBin& bin = bins_[b];
      if (!bin.is_summed() || bin.idle > 0 || bin.energy <= 0) continue;
      const double growth = std::min(period / bin.energy, 1 / policy.least_fill);
      const Weights weights =
          2 * rule_.inverse_norms *
          weights_of(
              ((1 + growth / 2) * bin.row.cwiseAbs()).cwiseMax(policy.least_fill * time_norms_));
      // A component that has yet to begin the bin may fill it at any time.
      const Weights leap = rule_.inverse_norms *
                           weights_of((policy.leap * time_norms_ - bin.row.cwiseAbs()).cwiseMax(0));
      const Weights of_all = leap.max(growth * weights);
      for (size_t i = 0; i < moves.size(); ++i) {
        moves[i] += std::max<float>(norm(row_of(chunk.open[b].changes, i) * weights),
                                    norm(row_of(chunk.open[b].all, i) * of_all));
      }
    }
    const double least = std::sqrt(policy.least_restless * rule_.unit);
    std::vector<bool> restless(moves.size());
    for (size_t i = 0; i < moves.size(); ++i) {
      const float move = std::max(moves[i], norm(row_of(chunk.news, i) * rule_.inverse_norms));
      const float size = norm(row_of(chunk.now, i) * rule_.norms);
      restless[i] = move > policy.restless_move * size && size + move > least;
    }
    return restless;
  }

  void count_rows(const Chunk& chunk, Small& counts) const {
    const UpdatePolicy& policy = kUpdatePolicy;
    const auto energy = [&](const auto& row) { return (row * rule_.norms).square().sum(); };
    const auto was_restless = [&](Key key) {
      return std::ranges::any_of(bins_, [&](auto& bin) { return bin.active.contains(mode_, key); });
    };
    for (size_t i = 0; i < chunk.keys.size(); ++i) {
      const double had = energy(row_of(chunk.previous, i));
      if (had < policy.least_read * rule_.unit) continue;
      ++counts(StepTotals::kRead);
      counts(StepTotals::kSurprises) += had >= policy.least_strong * rule_.unit &&
                                        energy(row_of(chunk.now, i) - row_of(chunk.previous, i)) >
                                            policy.surprising_move * policy.surprising_move * had &&
                                        !was_restless(chunk.keys[i]);
    }
    for (size_t b = 0; b < bins_.size(); ++b) {
      if (bins_[b].state == OpenBin::State::kReread) count_missed(chunk, b, counts);
    }
  }

  void count_missed(const Chunk& chunk, size_t b, Small& counts) const {
    const UpdatePolicy& policy = kUpdatePolicy;
    const Weights in_bin = weights_of(bins_[b].row) * rule_.inverse_norms;
    for (size_t i = 0; i < chunk.keys.size(); ++i) {
      const float size = (row_of(chunk.now, i) * rule_.norms).matrix().norm();
      if (size * size < policy.least_read * rule_.unit) continue;
      const float missed = (row_of(chunk.missed, i) * rule_.inverse_norms).matrix().norm() / size;
      const float open = (row_of(chunk.open[b].all, i) * in_bin).matrix().norm() / size;
      counts(StepTotals::kCorrected) += missed > policy.lag;
      counts(StepTotals::kSuspect) +=
          open > policy.least_open_share && missed * (1 - open) > policy.lag * open;
    }
  }

  void keep_sums(Chunk& chunk, size_t part) {
    const std::vector<bool> restless = options_.period ? find_restless(chunk, *options_.period)
                                                       : std::vector(chunk.keys.size(), true);
    for (size_t i = 0; chunk.is_named && i < restless.size(); ++i)
      restless_[chunk.places[i]] = restless[i];
    const Eigen::VectorXd weights =
        inverse_diagonal(rule_.normal).cwiseProduct(time_norms_.cwiseAbs2());
    for (size_t b = 0; b < bins_.size(); ++b) {
      if (!bins_[b].is_summed()) continue;
      auto& [changes, sums, all] = chunk.open[b];
      if (rebuilds()) sums = all;
      sparsify(sums, weights, rule_.unit);
      LabelSet kept = strong_rows(sums, weights, kUpdatePolicy.least_open_energy * rule_.unit);
      if (!rebuilds() && !sums_.open[b].all) {
        std::ranges::transform(LabelSet::nonzero(changes).words, kept.words, kept.words.begin(),
                               std::bit_and());
      }
      scale_columns(sums, bins_[b].scales[mode_].cwiseInverse());
      for (const Index i : kept.indexes())
        (rebuilds() && !restless[i] ? resting_ : active_)[b][part].add(chunk.keys[i], sums, i);
    }
  }

  void keep_rows(Chunk& chunk, size_t part) {
    const LabelSet pulled = LabelSet::nonzero(chunk.news);
    for (size_t i = 0; i < chunk.keys.size(); ++i) {
      auto previous = row_of(chunk.previous, i);
      auto now = row_of(chunk.now, i);
      const bool moves =
          pulled.contains(i) || (chunk.is_named && forced_.contains(chunk.places[i])) ||
          (options_.aligns &&
           ((now - previous * rule_.if_left) * rule_.norms).square().sum() >
               (previous * rule_.norms).square().sum() * rule_.tolerance * rule_.tolerance +
                   kUpdatePolicy.least_move * rule_.unit);
      if (!moves) {
        previous = now = 0;
        continue;
      }
      moved_[part].add(chunk.keys[i], chunk.now, i);
      if (chunk.is_named) row_of(target_.own, chunk.places[i]) = now;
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

  void store() {
    Model& model = target_.model;
    const Weights factors = weights_of(as_vector(model.summary.scales[mode_]).cwiseInverse());
    parallel_for(moved_.size(), [&](size_t part, int /*slot*/) { moved_[part].scale(factors); });
    model.rows = Outbox::written(moved_, model.rows, mode_);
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
  const Layout& layout_;
  const int mode_;
  const ModeSums& sums_;
  const StepOptions options_;
  const StepTarget target_;
  const std::span<OpenBin> bins_;
  const Rule rule_;
  const Eigen::VectorXd time_norms_;

  // A label's *place* is its number among these keys, which begin with the layout's own.
  const std::span<const Key> own_ = layout_.keys(mode_);
  tensor::Labels all_keys_;
  Indexes named_;
  Indexes others_;
  LabelSet forced_;  // These rows are solved and stored even if no change pulls at them.
  std::vector<char> restless_ = std::vector<char>(own_.size());

  // Each has an item for each part of the work, and the last two have that for each open bin.
  std::vector<StepTotals> totals_;
  std::vector<Outbox> moved_;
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

void step_rows(Context context, const Layout& layout, int mode, const Cache& cache,
               const ModeSums& sums, StepOptions options, StepTarget target) {
  Stepper(context, layout, mode, cache, sums, options, target).run();
}

}  // namespace tidecp::cp
