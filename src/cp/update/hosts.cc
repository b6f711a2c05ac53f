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

Small normal_of(const Model& model, int mode) {
  return hadamard(unflattened(model.summary.grams, model.summary.ids.size()), mode);
}

double unit_of(const Model& model) {
  return unit_energy(model.summary.energy, model.summary.nonzeros);
}

std::vector<double> energies(const Matrix& rows, const Small& normal) {
  Matrix weighted;
  tensor::multiply(rows, normal, weighted);
  std::vector<double> found(rows.rows());
  for_each_row(found.size(), [&](size_t i) {
    const std::span<const float> row = rows.row(i);
    found[i] = std::transform_reduce(row.begin(), row.end(), weighted.row(i).begin(), 0.0);
  });
  return found;
}

// Compares rows of one mode with what their cells call for, and gives the model those that differ.
class Comparison {
 public:
  // They move by the share `stride` of that difference.
  Comparison(Context context, const OwnRows& own, int mode, double stride, Model& model)
      : changed(own.keys().size()),
        team_(context.team),
        policy_(*context.settings.update),
        own_(own),
        mode_(mode),
        stride_(stride),
        model_(model),
        solver_(context.settings.factors, normal_, unit_) {}

  // `sums` are the MTTKRP of all cells of a slab of this member's labels. A row that is not
  // `audible` is left alone if its sums have less than the energy `least`.
  void add(const Matrix& sums, const tensor::Subset* slab, const LabelSet& audible, double least) {
    const LabelSet strong = strong_rows(sums, inverse_diagonal(normal_), least * unit_);
    const Indexes labels =
        (slab != nullptr ? slab->labels() : LabelSet::all(own_.keys().size())).indexes();
    Indexes places;
    for (tensor::Index i = 0; i < labels.size(); ++i) {
      if (strong.contains(i) || audible.contains(labels[i])) places.push_back(i);
    }
    const size_t most = kPieceBytes / (sizeof(float) * std::max(sums.stride(), Matrix::kPadding));
    Matrix piece;
    for (size_t first = 0; first < places.size(); first += most) {
      const std::span some = tensor::slice(places, first, most);
      Indexes named(some.size());
      piece.reset(some.size(), sums.cols());
      for_each_row(some.size(), [&](size_t i) {
        named[i] = labels[some[i]];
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

  LabelSet changed;

 private:
  void add_piece(const Indexes& labels, Matrix& sums) {
    const auto scales = as_vector(summary_.scales[mode_]);
    std::vector<Key> keys(labels.size());
    Matrix rows(labels.size(), sums.cols());
    for_each_row(labels.size(), [&](size_t i) {
      keys[i] = own_.keys()[labels[i]];
      if (const factors::Word* row = own_.packed(labels[i]))
        factors::unpack_row(row, rows.cols(), rows.row(i).data());
    });
    scale_columns(rows, scales);
    Matrix best(rows.rows(), rows.cols());
    solver_.solve(sums, best);
    Matrix step = best;
    subtract(best, rows, step);
    const std::vector<double> wanted = energies(best, normal_);
    const std::vector<double> errors = energies(step, normal_);
    for (size_t i = 0; i < keys.size(); ++i) {
      const auto is_off = [&](double share) { return errors[i] > share * share * wanted[i]; };
      if (wanted[i] >= policy_.least_read * unit_) {
        ++figures_(0);
        figures_(1) += is_off(policy_.lag);
        figures_(2) += is_off(policy_.near_lag);
      }
      if (wanted[i] > 0 && is_off(policy_.tolerance) && errors[i] > policy_.least_move * unit_) {
        changed.insert(labels[i]);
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
        model_.rows.with(mode_, keys, best, [&](size_t i) { return changed.contains(labels[i]); });
  }

  Team& team_;
  const UpdatePolicy& policy_;
  const OwnRows& own_;
  const int mode_;
  const double stride_;
  Model& model_;
  Summary& summary_ = model_.summary;
  PerMode grams_ = unflattened(summary_.grams, summary_.ids.size());
  const Small normal_ = hadamard(grams_, mode_);
  const double unit_ = unit_of(model_);
  const RowSolver solver_;
  Small added_ = Small::Zero(normal_.rows(), normal_.cols());  // To the mode's Gram matrix.
  Small figures_ = Small::Zero(4, 1);  // A Lag, and what is added to <X, M>.
};

// A model's rows for the passes over a layout's cells.
class Rows {
 public:
  Rows(Context context, const Layout& layout, const Model& model)
      : context_(context), layout_(layout) {
    for (int mode = 0; mode < layout.modes(); ++mode) {
      own_.emplace_back(layout, model, mode);
      read(model, mode);
    }
    layout.share(rows_);
  }

  std::span<const OwnRows> own() const { return own_; }

  // After a solve(), these two take in the model that it has made, and send its rows.
  void accept(const Model& model, int mode) { own_[mode].update(model, changed_); }
  void share(const Model& model, int mode) {
    read(model, mode);
    layout_.share(rows_, mode);
  }

  // The layout has all cells of the labels that it names in this mode. It spoils that mode's rows.
  Lag solve(int mode, Model& model, double stride = 1) {
    Comparison comparison(context_, own_[mode], mode, stride, model);
    const LabelSet audible = LabelSet::where(own_[mode].keys().size(), [&](size_t i) {
      return own_[mode].energy(i) > least_[mode] || mode + 2 >= layout_.modes();
    });
    const bool is_owed = owes_rows(model);
    sum(model, mode, 0, is_owed || mode == 0 ? std::nullopt : std::optional(audible),
        [&](Matrix& sums, const tensor::Subset* slab) {
          comparison.add(sums, slab, audible, is_owed ? 0 : policy_.least_open_energy);
        });
    changed_ = std::move(comparison.changed);
    return comparison.finish();
  }

  // The destinations that would lag without the sources that nobody reads, of which the layout has
  // one in `apart`. Such hosts hold little but each other's entries, so their rows soon swing.
  // It spoils the rows of both modes.
  Lag leaks(const Model& model, double apart) {
    own_[0].read_into(rows_, 0);
    PackedRows weak = packed(layout_, rows_, 0);
    weak.take_above(normal_of(model, 0).diagonal(), policy_.least_read * unit_of(model));
    make_core(weak, 0, rows_);
    layout_.share(rows_, 0);
    const double read = policy_.least_read * unit_of(model);
    const double bar = std::pow(policy_.lag / apart, 2);
    const OwnRows& own = own_[1];
    const Small inverse = ridge_inverse(normal_of(model, 1), kRidge);
    std::array<double, 2> counts{};
    for (size_t i = 0; i < own.keys().size(); ++i) counts[0] += own.energy(i) >= read;
    const double least = bar * read / std::pow(policy_.closer * context_.team.size(), 2);
    sum(model, 1, least, std::nullopt, [&](Matrix& sums, const tensor::Subset* slab) {
      const std::vector<double> moves = energies(sums, inverse);
      const Indexes labels =
          (slab != nullptr ? slab->labels() : LabelSet::all(own.keys().size())).indexes();
      for (size_t i = 0; i < labels.size(); ++i) {
        const double energy = own.energy(labels[i]);
        counts[1] += energy >= read && moves[i] > bar * energy;
      }
    });
    context_.team.sum(counts);
    return {counts[0], counts[1]};
  }

 private:
  // A mode before the last two may have very many labels, so its faint rows are left out.
  void read(const Model& model, int mode) {
    const OwnRows& own = own_[mode];
    std::vector<float> sizes(own.keys().size());
    for (size_t i = 0; i < sizes.size(); ++i) sizes[i] = own.energy(i);
    least_[mode] = widened(std::move(sizes), policy_.least_peer * unit_of(model));
    const double share = mode > 0 ? policy_.least_checked_share : 0;
    own.read_into(rows_, std::max(least_[mode], share * model.summary.energy));
  }

  // The MTTKRP, without what has less than the energy `least` on a member.
  void sum(const Model& model, int mode, double least, std::optional<LabelSet> wanted,
           Layout::SlabVisitor visitor) {
    if (mode + 2 < layout_.modes()) {
      const PerMode grams = unflattened(model.summary.grams, model.summary.ids.size());
      const Floor floor = mode == 0 ? Floor() : Floor::of(grams, least, unit_of(model));
      return layout_.mttkrp(rows_, mode, floor, std::move(wanted), visitor);
    }
    Matrix sums;
    layout_.mttkrp(rows_, mode, sums);
    visitor(sums, nullptr);
  }

  const Context context_;
  const UpdatePolicy& policy_ = *context_.settings.update;
  const Layout& layout_;
  Shards rows_;
  std::vector<OwnRows> own_;
  LabelSet changed_;                       // By the last solve().
  std::array<double, kMaxModes> least_{};  // A row with no more is taken to stay unread.
};

struct Sample {
  Lag sources;
  Lag leaks;
};

// Judges about one source in `apart`. They lie in a few narrow ranges of positions on each member,
// and so in few pages of a file.
Sample sample_sources(Context context, const Model& model, const tensor::Cells& all, double apart,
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
  Model solved = model;
  return {rows.solve(0, solved), rows.leaks(model, apart)};
}

Settled::Pointer judged(Context context, const Layout& layout, const Model& model,
                        std::span<const OwnRows> own, const Settled::Pointer& earlier) {
  std::vector<Verdicts> by_size;
  for (int mode = 0; mode + 1 < layout.modes(); ++mode)
    by_size.push_back(judge_by_size(*context.settings.update, model.summary, own[mode], mode));
  return Settled::within(earlier, layout, share_verdicts(layout, std::move(by_size)));
}

}  // namespace

Settled::Pointer rejudged(Context context, const Layout& layout, const Model& model,
                          const Settled::Pointer& earlier) {
  double members_with_any = earlier ? 1 : 0;
  context.team.sum({&members_with_any, 1});
  if (members_with_any == 0) return nullptr;
  std::vector<OwnRows> own;
  for (int mode = 0; mode + 1 < layout.modes(); ++mode) own.emplace_back(layout, model, mode);
  return judged(context, layout, model, own, earlier);
}

Model solve_hosts(Context context, Model model, const tensor::Cells& all) {
  const UpdatePolicy& policy = *context.settings.update;
  const Layout layout(context, all);
  Rows rows(context, layout, model);
  const bool was_suspect = std::exchange(model.upkeep.is_suspect, false);
  // A sweep has just solved the destinations. Its rows may still be settling, which says nothing of
  // the stream. With three modes it ends with the sources.
  const bool is_swept =
      model.upkeep.unsolved == 0 && !owes_rows(model) && layout.modes() > kMinModes;
  model.upkeep.unchecked = model.upkeep.loud_drift = 0;
  for (int mode = kHostModes; owes_rows(model) && mode + 1 < layout.modes(); ++mode) {
    rows.solve(mode, model);
    rows.accept(model, mode);
    rows.share(model, mode);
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
    rows.accept(model, mode);
    if (mode == 0) model.upkeep.read_sources = lag.read;
    model.upkeep.has_lagged |= !is_swept && pass > 0 && lag.is_common(context.settings);
    model.upkeep.is_suspect |= (pass > 0 || !is_swept) && (was_suspect ? lag.near : lag.lagging) >
                                                              policy.most_lagging * lag.read;
    if (pass + 1 == policy.most_passes || (pass > 0 && !lag.is_common(context.settings))) break;
    rows.share(model, mode);
  }
  model.upkeep.unsolved = 0;
  model.upkeep.is_suspect |= model.upkeep.has_lagged;
  model.settled = judged(context, layout, model, rows.own(), model.settled);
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
