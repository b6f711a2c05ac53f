#include "cp/update/step.h"

#include <algorithm>
#include <boost/sort/pdqsort/pdqsort.hpp>

#include "cp/solve/row_ops.h"
#include "cp/update/row_step.h"
#include "cp/update_policy.h"
#include "factors/scan.h"
#include "tensor/columns/loops.h"

namespace tidecp::cp {
namespace {

using factors::HashRange;
using factors::Word;
using tensor::Index;
using tensor::LabelSet;
using tensor::Matrix;

// The rows are stepped in parts, each a range of their hashes. So a part walks the stored sums
// beside its rows, and what it writes is in the order of a layer.
constexpr size_t kLeastPartRows = 2048;
constexpr size_t kPartsPerThread = 4;

constexpr size_t kFewActive = 256;

Matrix in_floats(const Small& small) {
  Matrix padded(small.rows(), small.cols());
  using ByRows = Eigen::Matrix<float, Eigen::Dynamic, Eigen::Dynamic, Eigen::RowMajor>;
  ByRows::Map(padded.data(), small.rows(), padded.stride()).leftCols(small.cols()) =
      small.cast<float>();
  return padded;
}

class Stepper {
 public:
  Stepper(Context context, const StepInput& input, StepOptions options, std::span<OpenBin> bins)
      : context_(context), input_(input), options_(options), bins_(bins) {
    if (options.aligns) {
      damping_ =
          ridge_inverse(normal_, policy_.aligning_ridge) * normal_ * (1 + policy_.aligning_ridge);
      for (const OpenBin& bin : bins) {
        if (!bin.is_summed()) continue;
        unsummed_ -=
            bin.aligned.asDiagonal() * input.cache.within_bin(mode_) * bin.drift().asDiagonal();
      }
      unsummed_ *= damping_;
    }
  }

  Stepped run(Shards* dense) && {
    // A scale moves every row, so it is worth as much error as one row is.
    const Eigen::ArrayXd shrinkage = unsummed_.diagonal().cwiseProduct(inverse_diagonal(normal_));
    const Eigen::VectorXd matters = (shrinkage.abs() > tolerance()).cast<double>();
    Stepped stepped{{context_.settings.rank, bins_.size()}, unsummed_ * matters.asDiagonal()};
    if (options_.period) stepped.verdicts = judge_by_size(policy_, model_.summary, own_, mode_);
    if (options_.period && mode_ == 1) weigh_bursts(policy_, input_, bins_, stepped.verdicts);

    std::vector<Part> parts = deal(stepped.verdicts);
    const RowRule rule = parts.empty() ? RowRule() : row_rule(1 + shrinkage * matters.array());
    if (!parts.empty()) make_indexes();
    std::vector<std::optional<SteppedRows>> results(parts.size());
    parallel_for(parts.size(), [&](size_t i, int /*slot*/) {
      results[i] = step_listed(rule, sums_, list(std::move(parts[i])), stepped.verdicts, dense);
    });

    const auto join = [&](auto blocks_of) {
      Blocks all;
      for (auto& result : results) std::ranges::move(blocks_of(*result), std::back_inserter(all));
      return all;
    };
    stepped.rows = join([](SteppedRows& some) -> Blocks& { return some.rows; });
    for (auto& result : results) {
      const std::vector<Small*> from = result->totals.parts();
      for (size_t i = 0; i < from.size(); ++i) *stepped.totals.parts()[i] += *from[i];
    }
    for (size_t b = 0; b < bins_.size(); ++b) {
      store_sums(bins_[b], join([b](SteppedRows& some) -> Blocks& { return some.active[b]; }),
                 join([b](SteppedRows& some) -> Blocks& { return some.resting[b]; }));
    }
    return stepped;
  }

 private:
  // A named label. Unless it `is_needed`, it is stepped only if it has open sums, and is listed so
  // that it then gets a verdict.
  struct Candidate {
    uint64_t hash;
    Index label;
    bool is_needed;
  };

  struct Part {
    HashRange range;
    std::vector<Candidate> candidates;
  };

  bool rebuilds() const { return options_.aligns && options_.period; }
  bool walks_active() const { return options_.aligns || steps_all_active_; }
  bool needs_resting() const { return options_.aligns || options_.is_complete; }
  double tolerance() const { return options_.period ? 0 : policy_.tolerance; }

  // A restless row has no changes that wait, so it is too large by the shortfall of each quick
  // round that leaves it alone. All are stepped if the round's cost then still follows its changes.
  bool can_step_all_active() const {
    if (options_.is_complete) return false;
    const auto total = [&](size_t (factors::Rows::*count)(int) const) {
      size_t sum = 0;
      for (const OpenBin& bin : bins_) sum += (bin.active.*count)(mode_);
      return sum;
    };
    const auto is_unsorted = [&](const OpenBin& bin) {
      return !bin.is_sorted && bin.active.records(mode_) > 0;
    };
    const size_t records = total(&factors::Rows::records);
    const size_t most = std::max(own_.keys().size(), kFewActive);
    return records > 0 && std::ranges::none_of(bins_, is_unsorted) &&
           (records <= most || total(&factors::Rows::rough_count) <= most);
  }

  // The labels whose rows the changes pull at hard enough.
  LabelSet pulled_rows() const {
    LabelSet pulled(own_.keys().size());
    const auto add = [&](const Sums& sums, const Eigen::VectorXd& weights) {
      if (sums.rows.rows() == 0) return;
      const Indexes labels = sums.labels ? sums.labels->labels().indexes() : Indexes();
      for (const Index i : strong_rows(sums.rows, weights, options_.least_pull).indexes())
        pulled.insert(sums.labels ? labels[i] : i);
    };
    const Eigen::VectorXd weights = inverse_diagonal(normal_);
    add(sums_.rest, weights);
    for (size_t b = 0; b < bins_.size(); ++b) {
      const Eigen::VectorXd in_bin = weights.cwiseProduct(
          bins_[b].row.cwiseAbs().cwiseMax(policy_.leap * time_norms_).cwiseAbs2());
      add(sums_.open[b].changes, in_bin);
      if (const std::optional<Sums>& all = sums_.open[b].all) add(*all, in_bin);
    }
    return pulled;
  }

  // Such a row is solved and stored even if no change pulls at it.
  bool is_forced(Index label) const {
    const size_t width = context_.settings.rank;
    const Word* packed = own_.packed(label);
    return packed == nullptr || (options_.solves_all_named &&
                                 factors::packed_words(packed, width) > factors::mask_words(width));
  }

  // There are no parts if there is no row to step.
  std::vector<Part> deal(const Verdicts& verdicts) const {
    const LabelSet pulled = pulled_rows();
    std::vector<Candidate> all;
    for (const Index label : own_.named().indexes()) {
      const bool is_needed = pulled.contains(label) || is_forced(label);
      if (is_needed || (rebuilds() && verdicts[label] != 0))
        all.push_back({hash(own_.keys()[label], mode_), label, is_needed});
    }
    size_t rows = all.size();
    for (const OpenBin& bin : bins_) {
      if (walks_active()) rows = std::max(rows, bin.active.records(mode_));
      if (rebuilds()) rows = std::max(rows, bin.resting.records(mode_));
    }
    if (rows == 0) return {};
    if (all.empty()) return {Part()};

    // Equal spans of the hashes that occur.
    const auto [least, most] = std::ranges::minmax(all, {}, &Candidate::hash);
    const size_t wanted =
        std::clamp<size_t>(rows / kLeastPartRows, 1, kPartsPerThread * thread_count());
    const int bits = std::min<int>(std::bit_width((most.hash - least.hash) / wanted), 63);
    std::vector<Part> parts(wanted == 1 ? 1 : ((most.hash - least.hash) >> bits) + 1);
    for (size_t i = 1; i < parts.size(); ++i) {
      parts[i].range.first = least.hash + (i << bits);
      parts[i - 1].range.last = parts[i].range.first - 1;
    }
    for (const Candidate& one : all)
      parts[std::min((one.hash - least.hash) >> bits, parts.size() - 1)].candidates.push_back(one);
    return parts;
  }

  void make_indexes() const {
    for (const OpenBin& bin : bins_) {
      if (!walks_active()) bin.active.make_index(mode_);
      if (needs_resting() && !rebuilds()) bin.resting.make_index(mode_);
    }
  }

  // The part's candidates, and the labels in its range that have open sums and are aligned.
  RowList list(Part part) const {
    const std::span<const Key> keys = own_.keys();
    boost::sort::pdqsort_branchless(
        part.candidates.begin(), part.candidates.end(), [&](Candidate a, Candidate b) {
          return a.hash != b.hash ? a.hash < b.hash : keys[a.label] < keys[b.label];
        });
    RowList list{.open = std::vector<RowList::OfBin>(bins_.size())};
    std::vector<std::pair<factors::Scan, std::vector<const Word*>*>> walks;
    for (size_t b = 0; b < bins_.size(); ++b) {
      const auto walk = [&](const factors::Rows& sums, std::vector<const Word*>& found) {
        if (sums.records(mode_) > 0)
          walks.emplace_back(factors::Scan(sums.layers(mode_), part.range), &found);
      };
      if (walks_active()) walk(bins_[b].active, list.open[b].active);
      if (rebuilds()) walk(bins_[b].resting, list.open[b].resting);
    }

    std::vector<RowList::Row> named(part.candidates.size());
    std::ranges::transform(part.candidates, named.begin(), [&](const Candidate& one) {
      return RowList::Row{
          {one.hash, keys[one.label]}, one.label, is_forced(one.label), own_.packed(one.label)};
    });
    for (size_t next = 0;;) {
      std::optional<factors::Place> summed;
      for (const auto& [scan, found] : walks) {
        if (!scan.done() && (!summed || scan.place() < *summed)) summed = scan.place();
      }
      if (!summed && next == named.size()) break;
      const bool is_named = next < named.size() && (!summed || named[next].place <= *summed);
      const RowList::Row row = is_named ? named[next] : RowList::Row{*summed};
      const bool is_listed =
          is_named ? part.candidates[next++].is_needed || row.place == summed : owns(row.place);
      if (is_listed) list.rows.push_back(row);
      for (auto& [scan, found] : walks) {
        const bool is_here = !scan.done() && scan.place() == row.place;
        if (is_listed) found->push_back(is_here ? scan.record().row() : nullptr);
        if (is_here) scan.next();
      }
    }
    look_up_rest(list);
    return list;
  }

  // The sums of a tile that has moved follow it only at the next flush.
  bool owns(const factors::Place& place) const {
    const Team& team = context_.team;
    return team.size() == 1 ||
           context_.placement.owner_at(place.hash & kSliceMask) == team.members()[team.seat()];
  }

  // The rows that are not named, and the sums that were not walked.
  void look_up_rest(RowList& list) const {
    std::vector<Key> keys(list.rows.size());
    std::ranges::transform(list.rows, keys.begin(), [](const auto& row) { return row.place.key; });
    model_.rows.locate(
        mode_, keys, [&](size_t i) { return list.rows[i].label == RowList::kNotNamed; },
        [&](size_t i, const Word* row) { list.rows[i].packed = row; });
    const auto look_up = [&](const factors::Rows& sums, std::vector<const Word*>& found) {
      found.resize(sums.records(mode_) > 0 ? keys.size() : 0);
      sums.locate(
          mode_, keys, [](size_t) { return true; },
          [&](size_t i, const Word* row) { found[i] = row; });
    };
    for (size_t b = 0; b < bins_.size(); ++b) {
      if (!walks_active()) look_up(bins_[b].active, list.open[b].active);
      if (needs_resting() && !rebuilds()) look_up(bins_[b].resting, list.open[b].resting);
    }
  }

  // `if_left` is about the scale of a row that is left alone.
  RowRule row_rule(const Eigen::VectorXd& if_left) const {
    const Summary& summary = model_.summary;
    const double unit = unit_energy(summary.energy, summary.nonzeros);
    RowRule rule{
        .mode = mode_,
        .rank = context_.settings.rank,
        .options = options_,
        // Grams that may not describe the rows could send them anywhere. A refresh is on its way.
        .is_trusted = summary.accounts.trusted(),
        .rebuilds = rebuilds(),
        .scales = Weights(as_vector(summary.scales[mode_])),
        .negligible = negligible(normal_.diagonal(), unit),
        .negligible_sums =
            negligible(inverse_diagonal(normal_).cwiseProduct(time_norms_.cwiseAbs2()), unit),
        .least_sums = static_cast<float>(policy_.least_open_energy * unit),
        .stores_unpulled = walks_active(),
        .if_left = Weights(if_left),
        .norms = Weights(normal_.diagonal().cwiseAbs().cwiseSqrt()),
        .tolerance = static_cast<float>(steps_all_active_ ? 0 : tolerance()),
        .least_move = static_cast<float>(policy_.least_move * unit),
        .least_loud = static_cast<float>(policy_.least_loud),
        .least_read = static_cast<float>(policy_.least_read * unit),
        .least_led = static_cast<float>(policy_.least_led)};
    if (mode_ != 1 && !bins_.empty())
      rule.loudness.emplace(inverse_norms(input_.cache.grams()[mode_]));
    if (options_.period) rule.judge.emplace(policy_, input_, bins_, *options_.period);

    Small crosstalk = Small::Zero(normal_.rows(), normal_.cols());  // What it adds to y, for P.
    for (size_t b = 0; b < bins_.size(); ++b) {
      const OpenBin& bin = bins_[b];
      const bool is_reread = bin.state == OpenBin::State::kReread;
      rule.open.push_back({bin.is_summed(), is_reread, Weights(bin.row), Weights(bin.aligned),
                           Weights(bin.drift()), Weights(bin.scales[mode_]),
                           Weights(bin.scales[mode_].cwiseInverse()),
                           in_floats(bin.crosstalk[mode_])});
      if (bin.is_summed() && !sums_.open[b].all) {
        crosstalk += bin.crosstalk[mode_] * bin.drift().asDiagonal();
      } else if (is_reread) {
        crosstalk -= bin.crosstalk[mode_] * bin.aligned.asDiagonal();
      }
    }
    Small by_previous = input_.cache.shortfall(mode_) + unsummed_;
    if (options_.aligns) by_previous += crosstalk * damping_;

    // The ridge damps the step, so that rows do not shrink each time.
    if (context_.settings.nonnegative()) {
      rule.nonnegative_normal = with_ridge(normal_, kRidge);
      rule.by_previous = in_floats(by_previous + *rule.nonnegative_normal);
      if (options_.aligns) rule.by_alignment = in_floats(damping_);
    } else {
      const Small inverse = ridge_inverse(normal_, kRidge);
      rule.by_news = in_floats(inverse);
      rule.by_previous = in_floats(by_previous * inverse);
      if (options_.aligns) rule.by_alignment = in_floats(damping_ * inverse);
    }
    return rule;
  }

  void store_sums(OpenBin& bin, Blocks active, Blocks resting) const {
    if (options_.is_complete) bin.is_sorted = rebuilds();
    if (rebuilds()) {
      bin.resting = bin.resting.without(mode_).with(mode_, std::move(resting));
      bin.active = bin.active.without(mode_);
      bin.crosstalk[mode_].setZero();
    }
    bin.active = bin.active.with(mode_, std::move(active));
  }

  const Context context_;
  const StepInput& input_;
  const StepOptions options_;
  const std::span<OpenBin> bins_;
  const UpdatePolicy& policy_ = *context_.settings.update;
  const Model& model_ = input_.model;
  const int mode_ = input_.mode;
  const OwnRows& own_ = input_.own;
  const ModeSums& sums_ = input_.sums;
  const bool steps_all_active_ = can_step_all_active();
  const Small normal_ = hadamard(input_.cache.grams(), mode_);
  const Eigen::VectorXd time_norms_ = input_.cache.grams().back().diagonal().cwiseAbs().cwiseSqrt();
  Small damping_;
  Small unsummed_ = Small::Zero(normal_.rows(), normal_.cols());  // The model's side of aligning.
};

}  // namespace

StepTotals::StepTotals(Eigen::Index rank, size_t open_bins)
    : move{Small::Zero(rank, rank), Small::Zero(rank, rank), Small::Zero(rank, rank)},
      products(Small::Zero(rank, 2 * (open_bins + 1))),
      counts(Small::Zero(kCounts, 1)),
      loud(Small::Zero(rank, 3)),
      led(Small::Zero(rank, 1)) {}

std::vector<Small*> StepTotals::parts() {
  return {&move.previous_by_previous,
          &move.previous_by_step,
          &move.step_by_step,
          &products,
          &counts,
          &loud,
          &led};
}

Stepped step_rows(Context context, const StepInput& input, StepOptions options,
                  std::span<OpenBin> bins, Shards* dense) {
  return Stepper(context, input, options, bins).run(dense);
}

}  // namespace tidecp::cp
