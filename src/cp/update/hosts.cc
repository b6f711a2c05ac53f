#include "cp/update/hosts.h"

#include <spdlog/spdlog.h>

#include <numeric>

#include "cp/gate.h"
#include "cp/solve/core.h"
#include "cp/solve/row_ops.h"
#include "cp/solve/row_solver.h"
#include "cp/solve/sums.h"
#include "cp/update/judge.h"
#include "cp/update/owed.h"
#include "cp/update/own_rows.h"
#include "cp/update_policy.h"
#include "tensor/columns/loops.h"

namespace tidecp::cp {
namespace {

using tensor::LabelSet;
using tensor::Matrix;

constexpr int kHostModes = 2;

// A comparison holds five dense copies of its rows, so it takes only so many at a time.
constexpr size_t kPieceBytes = size_t{4} << 20;

// Counts of rows over the team.
struct Lag {
  double read = 0;     // Those that analysts read,
  double lagging = 0;  // those of them that lagged,
  double near = 0;     // and those that nearly did, or more.

  bool is_common(Settings settings) const { return lagging > settings.update->most_lagging * read; }
};

// Compares rows of one mode with what their cells call for, and gives the model those that differ.
class Comparison {
 public:
  // They move by the share `stride` of that difference.
  Comparison(Context context, int mode, double stride, Model& model)
      : team_(context.team),
        policy_(*context.settings.update),
        mode_(mode),
        stride_(stride),
        model_(model),
        solver_(context.settings.factors, normal_, unit_) {}

  // `sums` are the MTTKRP of all cells of a slab of this member's labels `keys`. A row that is not
  // `audible` is left alone if its sums have less than the energy `least`.
  void add(std::span<const Key> keys, const Matrix& sums, const tensor::Subset* slab,
           const LabelSet& audible, double least) {
    const LabelSet strong = strong_rows(sums, inverse_diagonal(normal_), least * unit_);
    const Indexes labels =
        (slab != nullptr ? slab->labels() : LabelSet::all(keys.size())).indexes();
    Indexes places;
    for (tensor::Index i = 0; i < labels.size(); ++i) {
      if (strong.contains(i) || audible.contains(labels[i])) places.push_back(i);
    }
    const size_t most = kPieceBytes / (sizeof(float) * std::max(sums.stride(), Matrix::kPadding));
    Matrix piece;
    for (size_t first = 0; first < places.size(); first += most) {
      const std::span some = tensor::slice(places, first, most);
      std::vector<Key> named(some.size());
      piece.reset(some.size(), sums.cols());
      for_each_row(some.size(), [&](size_t i) {
        named[i] = keys[labels[some[i]]];
        std::ranges::copy(sums.row(some[i]), piece.row(i).begin());
      });
      add_piece(named, piece);
    }
  }

  // Collective. Brings the model's summary up to date.
  Lag finish() {
    sum_over(team_, {&added_, &figures_});
    grams_[mode_] += added_;
    summary_.grams = flattened(grams_);
    summary_.inner += figures_(3);
    return {figures_(0), figures_(1), figures_(2)};
  }

 private:
  void add_piece(std::span<const Key> keys, Matrix& sums) {
    const auto scales = as_vector(summary_.scales[mode_]);
    Matrix rows;
    stored_.gather(mode_, keys, rows);
    scale_columns(rows, scales);
    Matrix best(rows.rows(), rows.cols());
    solver_.solve(sums, best);
    Matrix step = best;
    subtract(best, rows, step);
    const std::vector<double> wanted = energies(best);
    const std::vector<double> errors = energies(step);
    LabelSet changed(keys.size());
    for (size_t i = 0; i < keys.size(); ++i) {
      const auto is_off = [&](double share) { return errors[i] > share * share * wanted[i]; };
      if (wanted[i] >= policy_.least_read * unit_) {
        ++figures_(0);
        figures_(1) += is_off(policy_.lag);
        figures_(2) += is_off(policy_.near_lag);
      }
      if (wanted[i] > 0 && is_off(policy_.tolerance) && errors[i] > policy_.least_move * unit_) {
        changed.insert(i);
      } else {
        std::ranges::fill(step.row(i), 0.0F);
      }
    }
    if (stride_ < 1) {
      scale_columns(step, Eigen::VectorXd::Constant(step.cols(), stride_));
      extrapolate(best, rows, static_cast<float>(-stride_));
    }
    const Small cross = tensor::cross(step, rows);
    added_ += tensor::gram(step) + cross + cross.transpose();
    figures_(3) += dot(sums, step);
    scale_columns(best, scales.cwiseInverse());
    model_.rows =
        model_.rows.with(mode_, keys, best, [&](size_t i) { return changed.contains(i); });
  }

  std::vector<double> energies(const Matrix& rows) const {
    Matrix weighted;
    tensor::multiply(rows, normal_, weighted);
    std::vector<double> found(rows.rows());
    for_each_row(found.size(), [&](size_t i) {
      const std::span<const float> row = rows.row(i);
      found[i] = std::transform_reduce(row.begin(), row.end(), weighted.row(i).begin(), 0.0);
    });
    return found;
  }

  Team& team_;
  const UpdatePolicy& policy_;
  const int mode_;
  const double stride_;
  Model& model_;
  const factors::Rows stored_ = model_.rows;  // Reading the new layers would index each of them.
  Summary& summary_ = model_.summary;
  PerMode grams_ = unflattened(summary_.grams, summary_.ids.size());
  const Small normal_ = hadamard(grams_, mode_);
  const double unit_ = unit_energy(summary_.energy, summary_.nonzeros);
  const RowSolver solver_;
  Small added_ = Small::Zero(normal_.rows(), normal_.cols());  // To the mode's Gram matrix.
  Small figures_ = Small::Zero(4, 1);  // A Lag, and what is added to <X, M>.
};

// A model's rows for the passes over a layout's cells.
class Rows {
 public:
  Rows(Context context, const Layout& layout, const Model& model)
      : context_(context), layout_(layout) {
    for (int mode = 0; mode < layout.modes(); ++mode) read(model, mode);
    layout.share(rows_);
  }

  void update(const Model& model, int mode) {
    read(model, mode);
    layout_.share(rows_, mode);
  }

  // The layout has all cells of the labels that it names in this mode. It spoils that mode's rows.
  Lag solve(int mode, Model& model, double stride = 1) {
    Comparison comparison(context_, mode, stride, model);
    const double least = owes_rows(model) ? 0 : policy_.least_open_energy;
    const auto compare = [&](Matrix& sums, const tensor::Subset* slab) {
      comparison.add(layout_.keys(mode), sums, slab, audible_[mode], least);
    };
    if (mode + 2 >= layout_.modes()) {
      Matrix sums;
      layout_.mttkrp(rows_, mode, sums);
      compare(sums, nullptr);
    } else if (mode == 0) {
      layout_.mttkrp(rows_, mode, {}, std::nullopt, compare);
    } else {
      const Summary& summary = model.summary;
      const Floor none = Floor::of(unflattened(summary.grams, summary.ids.size()), 0,
                                   unit_energy(summary.energy, summary.nonzeros));
      layout_.mttkrp(rows_, mode, none,
                     owes_rows(model) ? std::nullopt : std::optional(audible_[mode]), compare);
    }
    return comparison.finish();
  }

  // The destinations that would lag without the sources that nobody reads, of which the layout has
  // one in `apart`. Such hosts hold little but each other's entries, so their rows soon swing.
  Lag leaks(const Model& model, double apart) {
    const double unit = unit_energy(model.summary.energy, model.summary.nonzeros);
    const OwnRows sources(layout_, model, 0);
    std::array<Matrix, 2> sums;
    for (size_t i = 0; i < sums.size(); ++i) {
      sources.read_into(rows_, i * policy_.least_read * unit);
      layout_.share(rows_, 0);
      layout_.mttkrp(rows_, 1, sums[i]);
      layout_.share(rows_, 1);
    }
    subtract(sums[0], sums[1], sums[0]);
    const Small normal = hadamard(unflattened(model.summary.grams, model.summary.ids.size()), 1);
    const auto energy = [](const Matrix& rows, size_t i, const Eigen::VectorXd& weights) {
      return Eigen::VectorXf::Map(rows.row(i).data(), rows.cols())
          .cast<double>()
          .cwiseAbs2()
          .dot(weights);
    };
    const Eigen::VectorXd of_rows = normal.diagonal();
    const Eigen::VectorXd of_sums = apart * apart * inverse_diagonal(normal);
    std::array<double, 2> counts{};
    for (size_t i = 0; i < sums[0].rows(); ++i) {
      const double held = energy(rows_.own[1], i, of_rows);
      if (held < policy_.least_read * unit) continue;
      ++counts[0];
      counts[1] += energy(sums[0], i, of_sums) > policy_.lag * policy_.lag * held;
    }
    context_.team.sum(counts);
    return {counts[0], counts[1]};
  }

 private:
  // A mode before the last two may have very many labels, so its faint rows are left out.
  void read(const Model& model, int mode) {
    const Summary& summary = model.summary;
    const OwnRows own(layout_, model, mode);
    std::vector<float> energies(own.keys().size());
    for (size_t i = 0; i < energies.size(); ++i) energies[i] = own.energy(i);
    const double least = widened(
        std::move(energies), policy_.least_peer * unit_energy(summary.energy, summary.nonzeros));
    audible_[mode] = LabelSet::where(own.keys().size(), [&](size_t i) {
      return own.energy(i) > least || mode + 2 >= layout_.modes();
    });
    own.read_into(rows_, std::max(least, mode > 0 ? policy_.least_checked_share * summary.energy : 0));
  }

  const Context context_;
  const UpdatePolicy& policy_ = *context_.settings.update;
  const Layout& layout_;
  Shards rows_;
  std::array<LabelSet, kMaxModes> audible_;  // The own labels whose rows may come to matter.
};

struct Sample {
  Lag sources;
  Lag leaks;
};

// Judges about one source in `apart`. They lie in a few narrow ranges of positions on each member,
// and so in few pages of a file.
Sample sample_sources(Context context, Model model, const tensor::Cells& all, double apart,
                      uint64_t seed) {
  const uint64_t ranges = 2 * context.team.size();
  // A loud source may have a large share of all cells, and counts no more than any other.
  const Settled::Pointer settled =
      all.empty() ? nullptr : Settled::fitted(model.settled, all.labels());
  const tensor::Subset drawn(LabelSet::where(all.labels(0).size(), [&](size_t i) {
    return row_position(0, all.labels(0)[i]) * ranges + seed < 0x1p64 / apart && settled &&
           (settled->at(0, i) & kLoud) == 0;
  }));
  const Layout layout(context, all.among({&drawn}).narrowed());
  Rows rows(context, layout, model);
  const Lag leaks = rows.leaks(model, apart);
  rows.update(model, 0);
  return {rows.solve(0, model), leaks};
}

}  // namespace

Settled::Pointer rejudged(Context context, const Layout& layout, const Model& model,
                          const Settled::Pointer& earlier) {
  double members_with_any = earlier ? 1 : 0;
  context.team.sum({&members_with_any, 1});
  if (members_with_any == 0) return nullptr;
  std::vector<Verdicts> by_size;
  for (int mode = 0; mode + 1 < layout.modes(); ++mode) {
    by_size.push_back(
        judge_by_size(*context.settings.update, model.summary, OwnRows(layout, model, mode), mode));
  }
  return Settled::within(earlier, layout, share_verdicts(layout, std::move(by_size)));
}

Model solve_hosts(Context context, Model model, const tensor::Cells& all) {
  const UpdatePolicy& policy = *context.settings.update;
  const Layout layout(context, all);
  Rows rows(context, layout, model);
  const bool was_suspect = std::exchange(model.upkeep.is_suspect, false);
  // Rows that a lift has just made may still be settling, which says nothing of the stream.
  const bool has_streamed = model.upkeep.unsolved > 0;
  model.upkeep.unchecked = model.upkeep.loud_drift = 0;
  for (int mode = kHostModes; owes_rows(model) && mode + 1 < layout.modes(); ++mode) {
    rows.solve(mode, model);
    rows.update(model, mode);
  }
  for (int pass = 0; pass < policy.most_passes; ++pass) {
    const int mode = pass % kHostModes;
    Model solved = model;
    const double stride = pass + 1 < policy.most_passes ? 1 : policy.last_stride;
    const Lag lag = rows.solve(mode, solved, stride);
    if (context.team.is_root())
      spdlog::debug("solved mode {}, in which {} of {} rows lagged", mode, lag.lagging, lag.read);
    // Even a small step of these rows may put the other mode's off again.
    if (pass >= kHostModes && !lag.is_common(context.settings)) break;
    model = std::move(solved);
    if (mode == 0) model.upkeep.read_sources = lag.read;
    model.upkeep.has_lagged |= has_streamed && pass > 0 && lag.is_common(context.settings);
    model.upkeep.is_suspect |=
        (was_suspect ? lag.near : lag.lagging) > policy.most_lagging * lag.read;
    if (pass + 1 >= kHostModes && !lag.is_common(context.settings)) break;
    rows.update(model, mode);
  }
  model.upkeep.unsolved = 0;
  model.upkeep.is_suspect |= model.upkeep.has_lagged;
  model.settled = rejudged(context, layout, model, model.settled);
  return model;
}

bool may_check_hosts(Context context, const Model& model) {
  const double share = context.settings.update->solve_after;
  return !is_doubtful(model.summary) && model.upkeep.unsolved >= share * model.summary.energy;
}

Model check_hosts(Context context, Model model, const tensor::Cells& all) {
  const UpdatePolicy& policy = *context.settings.update;
  model.upkeep.unchecked = 0;
  if (!owes_rows(model) && !model.upkeep.is_suspect &&
      model.upkeep.loud_drift < policy.most_loud_drift) {
    const uint64_t seed = mix(std::bit_cast<uint64_t>(model.summary.energy));
    const double apart =
        std::max({model.upkeep.read_sources / policy.sampled_rows, policy.least_apart,
                  model.summary.nonzeros / (policy.most_sampled_cells * context.team.size())});
    const Sample first = sample_sources(context, model, all, apart, seed);
    model.upkeep.read_sources = apart * first.sources.read;
    if (context.team.is_root()) {
      spdlog::debug("of {} sampled sources, {} lagged, and {} of {} destinations leak",
                    first.sources.read, first.sources.lagging, first.leaks.lagging,
                    first.leaks.read);
    }
    const auto is_common = [&](const Lag& lag) { return lag.is_common(context.settings); };
    if (!is_common(first.sources) && !is_common(first.leaks)) return model;
    const Sample second = sample_sources(context, model, all, apart / policy.closer, mix(seed));
    model.upkeep.has_lagged |= is_common(second.leaks);
    if (!is_common(second.sources) && !is_common(second.leaks)) return model;
  }
  return solve_hosts(context, std::move(model), all);
}

}  // namespace tidecp::cp
