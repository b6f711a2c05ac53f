#include "cp/search/rehearsal.h"

#include "cp/algebra.h"
#include "cp/search/prune.h"
#include "cp/solve/row_ops.h"
#include "cp/solve/row_solver.h"
#include "cp/solve/sums.h"

namespace tidecp::cp {
namespace {

constexpr int kSweepsOnceCrossed = 2;

// A model of a miniature, whose ALS counts each label for all that it stands for.
class Sketch {
 public:
  Sketch(factors::Kind kind, const Miniature& miniature, Shards plain, double unit)
      : kind_(kind),
        miniature_(miniature),
        unit_(unit),
        rows_(std::move(plain)),
        grams_(rows_.own.size()) {
    for (int mode = 0; mode < layout().modes(); ++mode) weigh_mode(mode);
    layout().share(rows_);
  }

  const PerMode& grams() const { return grams_; }
  Shards weighted() && { return {std::move(rows_.own)}; }

  Shards plain() const {
    Shards rows{rows_.own};
    for (size_t mode = 0; mode < rows.own.size(); ++mode) {
      for_each_row(rows.own[mode].rows(), [&](size_t i) {
        for (float& entry : rows.own[mode].row(i)) entry /= miniature_.weights()[mode][i];
      });
    }
    return rows;
  }

  // Returns the energy that it then explains, which for least-squares rows is their own.
  double sweep(int times) {
    for (int pass = 0; pass < times * layout().modes(); ++pass) {
      const int mode = pass % layout().modes();
      tensor::Matrix& own = rows_.own[mode];
      layout().mttkrp(rows_, mode, own);
      RowSolver(kind_, hadamard(grams_, mode), unit_).solve(own, own);
      weigh_mode(mode);
      layout().share(rows_, mode);
    }
    return hadamard(grams_).sum();
  }

 private:
  const Layout& layout() const { return miniature_.layout(); }

  void weigh_mode(int mode) {
    grams_[mode] = weigh(rows_.own[mode], miniature_.weights()[mode]);
    sum_over(layout().team(), {&grams_[mode]});
  }

  factors::Kind kind_;
  const Miniature& miniature_;
  double unit_;
  Shards rows_;  // Times their weights.
  PerMode grams_;
};

}  // namespace

Rehearsal rehearse(factors::Kind kind, const Miniature& miniature, Shards model, Shards start,
                   int random_sweeps, double mean_energy) {
  Team& team = miniature.layout().team();
  const double unit = unit_energy(mean_energy, 1);
  const size_t rank = model.own[0].cols();
  Sketch other(kind, miniature, std::move(start), unit);
  const double alone = other.sweep(random_sweeps);

  Shards rows = other.plain();
  for (size_t mode = 0; mode < rows.own.size(); ++mode)
    rows.own[mode] = side_by_side(model.own[mode], rows.own[mode]);
  PerMode mix;
  {
    Sketch wide(kind, miniature, std::move(rows), unit);
    wide.sweep(1);
    mix = agreed_mix(team, wide.grams(), rank,
                     [&](const PerMode& grams) { return prune(grams, rank, 0); });
    rows = wide.plain();
  }
  for (size_t mode = 0; mode < mix.size(); ++mode) {
    tensor::multiply(rows.own[mode], mix[mode], rows.own[mode]);
    if (kind == factors::Kind::kNonnegative) drop_negative(rows.own[mode]);
  }
  const double crossed = Sketch(kind, miniature, std::move(rows), unit).sweep(kSweepsOnceCrossed);
  // Sweeps fit the miniature's chance too, so the model gets as many.
  const double before =
      Sketch(kind, miniature, std::move(model), unit).sweep(1 + kSweepsOnceCrossed);
  return {std::move(other).weighted(), team.agree(std::max(alone, crossed) - before)};
}

}  // namespace tidecp::cp
