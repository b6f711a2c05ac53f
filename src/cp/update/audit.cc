#include "cp/update/audit.h"

#include <spdlog/spdlog.h>

#include <numeric>

#include "cp/solve/core.h"
#include "cp/solve/row_ops.h"
#include "cp/solve/row_solver.h"
#include "cp/solve/sums.h"
#include "cp/update/policy.h"

namespace tidecp::cp {
namespace {

using tensor::LabelSet;
using tensor::Matrix;

const UpdatePolicy& kPolicy = kUpdatePolicy;
constexpr int kHostModes = 2;

// Counts of rows over the team.
struct Lag {
  double read = 0;     // Those that analysts read,
  double lagging = 0;  // and those of them that were off.

  bool is_common() const { return lagging > kPolicy.most_lagging * read; }
};

// Compares rows of one mode with what their cells call for, and gives the model those that differ.
class Comparison {
 public:
  Comparison(Context context, int mode, Model& model)
      : team_(context.team),
        mode_(mode),
        model_(model),
        solver_(context.settings.factors, normal_, unit_) {}

  // `sums` are the MTTKRP of all cells of these labels, which this member owns.
  void add(std::span<const Key> keys, Matrix& sums) {
    const auto scales = as_vector(summary_.scales[mode_]);
    sums.keep_rows(keys.size());
    Matrix rows;
    model_.rows.gather(mode_, keys, rows);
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
      if (wanted[i] >= kPolicy.least_read * unit_) {
        ++figures_(0);
        figures_(1) += is_off(kPolicy.lag);
      }
      if (wanted[i] > 0 && is_off(kPolicy.tolerance) && errors[i] > kPolicy.least_move * unit_) {
        changed.insert(i);
      } else {
        std::ranges::fill(step.row(i), 0.0F);
      }
    }
    const Small cross = tensor::cross(step, rows);
    added_ += tensor::gram(step) + cross + cross.transpose();
    figures_(2) += dot(sums, step);
    scale_columns(best, scales.cwiseInverse());
    model_.rows =
        model_.rows.with(mode_, keys, best, [&](size_t i) { return changed.contains(i); });
  }

  // Collective. Brings the model's summary up to date.
  Lag finish() {
    sum_over(team_, {&added_, &figures_});
    grams_[mode_] += added_;
    summary_.grams = flattened(grams_);
    summary_.inner += figures_(2);
    return {figures_(0), figures_(1)};
  }

 private:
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
  const int mode_;
  Model& model_;
  Summary& summary_ = model_.summary;
  PerMode grams_ = unflattened(summary_.grams, summary_.ids.size());
  const Small normal_ = hadamard(grams_, mode_);
  const double unit_ = unit_energy(summary_.energy, summary_.nonzeros);
  const RowSolver solver_;
  Small added_ = Small::Zero(normal_.rows(), normal_.cols());  // To the mode's Gram matrix.
  Small figures_ = Small::Zero(3, 1);  // A Lag, and what is added to <X, M>.
};

// A mode before the last two may have very many labels, so its faint rows are left out.
void read_mode(const Layout& layout, const Model& model, int mode, Shards& rows) {
  const Summary& summary = model.summary;
  rows.own.resize(layout.modes());
  if (mode + 2 >= layout.modes()) {
    rows.own[mode] = layout.read(model, mode);
  } else {
    Sorter sorter(layout.keys(mode).size(),
                  hadamard(unflattened(summary.grams, summary.ids.size()), mode).diagonal(),
                  kPolicy.least_peer * unit_energy(summary.energy, summary.nonzeros));
    layout.read(model, mode,
                [&](Matrix& some, const tensor::Subset* slab) { sorter.add_strong(some, slab); });
    sorter.finish(mode, rows);
  }
}

Shards shared_rows(const Layout& layout, const Model& model) {
  Shards rows;
  for (int mode = 0; mode < layout.modes(); ++mode) read_mode(layout, model, mode, rows);
  layout.share(rows);
  return rows;
}

// The layout has all cells of the labels that it names in this mode.
Lag solve_mode(Context context, const Layout& layout, int mode, Shards& rows, Model& model) {
  Comparison comparison(context, mode, model);
  const std::span<const Key> own = layout.keys(mode);
  if (mode + 2 >= layout.modes()) {
    Matrix sums;
    layout.mttkrp(rows, mode, sums);
    comparison.add(own, sums);
    return comparison.finish();
  }
  layout.mttkrp(rows, mode, nullptr, [&](Matrix& sums, const tensor::Subset* slab) {
    std::vector<Key> some;
    for (const tensor::Index i : slab != nullptr ? slab->labels().indexes() : Indexes())
      some.push_back(own[i]);
    comparison.add(slab != nullptr ? some : own, sums);
  });
  return comparison.finish();
}

// Judges about one source in `apart`. They lie in a few narrow ranges of positions on each member,
// and so in few pages of a file.
Lag sample_sources(Context context, Model model, const tensor::Cells& all, double apart,
                   uint64_t seed) {
  const uint64_t ranges = 2 * context.team.size();
  const tensor::Subset drawn(LabelSet::where(all.labels(0).size(), [&](size_t i) {
    return row_position(0, all.labels(0)[i]) * ranges + seed < 0x1p64 / apart;
  }));
  const Layout layout(context, all.among({&drawn}).narrowed());
  Shards rows = shared_rows(layout, model);
  return solve_mode(context, layout, 0, rows, model);
}

}  // namespace

Model solve_hosts(Context context, Model model, const tensor::Cells& all) {
  const Layout layout(context, all);
  Shards rows = shared_rows(layout, model);
  model.audit.is_suspect = false;
  model.audit.unaudited = 0;
  for (int pass = 0; pass < kPolicy.most_passes; ++pass) {
    const int mode = pass % kHostModes;
    const Lag lag = solve_mode(context, layout, mode, rows, model);
    if (context.team.is_root())
      spdlog::debug("solved mode {}, in which {} of {} rows lagged", mode, lag.lagging, lag.read);
    if (mode == 0) model.audit.read_sources = lag.read;
    model.audit.is_suspect |= lag.is_common();
    if (pass + 1 >= kHostModes && !lag.is_common()) break;
    read_mode(layout, model, mode, rows);
    layout.share(rows, mode);
  }
  return model;
}

Model audit_hosts(Context context, Model model, const tensor::Cells& all) {
  model.audit.unaudited = 0;
  if (!model.audit.is_suspect) {
    const uint64_t seed = mix(std::bit_cast<uint64_t>(model.summary.energy));
    const double apart =
        std::max(model.audit.read_sources / kPolicy.sampled_rows, kPolicy.least_apart);
    const Lag first = sample_sources(context, model, all, apart, seed);
    model.audit.read_sources = apart * first.read;
    if (!first.is_common() ||
        !sample_sources(context, model, all, apart / kPolicy.closer, mix(seed)).is_common())
      return model;
  }
  return solve_hosts(context, std::move(model), all);
}

}  // namespace tidecp::cp
