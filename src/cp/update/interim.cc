#include "cp/update/interim.h"

#include <algorithm>

#include "cp/solve/layout.h"
#include "cp/solve/row_ops.h"
#include "cp/solve/sums.h"
#include "cp/update/mend.h"
#include "cp/update/step.h"

namespace tidecp::cp {
namespace {

using tensor::Index;
using tensor::LabelSet;
using tensor::Matrix;

Matrix picked(const Matrix& from, std::span<const Index> rows) {
  Matrix some(rows.size(), from.cols());
  for (size_t i = 0; i < rows.size(); ++i)
    std::ranges::copy(from.row(rows[i]), some.row(i).begin());
  return some;
}

class Interim {
 public:
  Interim(Context context, const Model& model, const tensor::Cells& cells, News news)
      : layout_(context, cells),
        kind_(context.settings.factors),
        next_(model),
        rows_(layout_.read(model)),
        cache_(unflattened(model.summary.grams, model.summary.ids.size())),
        news_(news) {
    layout_.share(rows_);
  }

  void solve_mode(int mode, tensor::Cells cells, bool last) {
    const Summary& summary = next_.summary;
    const bool is_time = mode == layout_.modes() - 1;
    layout_.replace_cells(std::move(cells));
    if (mode < std::ssize(kHostModes)) next_.early = early_hosts(next_, layout_, rows_, {&mode, 1});
    Matrix mttkrp;
    layout_.mttkrp(rows_, mode, mttkrp);
    const Indexes chosen = choose(mode, mttkrp);
    mttkrp = picked(mttkrp, chosen);
    Matrix rows = picked(rows_.own[mode], chosen);

    // Time gives <changes, M> for all the changes. Each later mode adds that of its step.
    Small inners = Small::Zero(2, 1);
    if (!is_time) inners(0) = -dot(mttkrp, rows);
    if (is_time && !summary.usual_bin.empty()) {
      inners(1) = totals(mttkrp).dot(as_vector(summary.usual_bin));
    }
    auto [move, inner] = step_rows(rule_for(kind_, summary, cache_, mode), mttkrp, rows);
    inners(0) += inner;

    std::vector<Key> keys(chosen.size());
    for (size_t i = 0; i < chosen.size(); ++i) {
      keys[i] = layout_.keys(mode)[chosen[i]];
      std::ranges::copy(rows.row(i), rows_.own[mode].row(chosen[i]).begin());
    }
    if (!last) layout_.share(rows_, mode);
    scale_columns(rows, as_vector(summary.scales[mode]).cwiseInverse());
    next_.rows = next_.rows.with(mode, keys, rows);

    sum_over(layout_.team(), {&move.previous_by_step, &move.step_by_step, &inners});
    cache_.record(mode, move);
    inner_ += inners(0);
    news_.usual += inners(1);
  }

  Model finish() && {
    book(next_.summary, cache_, news_, inner_);
    return std::move(next_);
  }

 private:
  // The rows that the changes pull at, and those that do not exist yet.
  Indexes choose(int mode, const Matrix& mttkrp) const {
    LabelSet chosen = LabelSet::nonzero(mttkrp);
    const LabelSet nonzero = LabelSet::nonzero(rows_.own[mode]);
    const std::span<const Key> keys = layout_.keys(mode);
    for (Index i = 0; i < keys.size(); ++i) {
      if (chosen.contains(i) || nonzero.contains(i)) continue;
      if (!next_.rows.contains(mode, keys[i])) chosen.insert(i);
    }
    return chosen.indexes();
  }

  Layout layout_;
  const factors::Kind kind_;
  Model next_;
  Shards rows_;
  Cache cache_;
  News news_;
  double inner_ = 0;  // <changes, the new model>
};

}  // namespace

Model interim_round(Context context, const Model& model, const Sifted& sifted,
                    std::span<const int> modes, News news) {
  Interim interim(context, model, sifted.cells, news);
  interim.solve_mode(context.settings.modes - 1, sifted.cells, modes.empty());
  for (const int mode : modes) {
    interim.solve_mode(mode, sifted.unsettled_in(mode), mode == modes.back());
  }
  return std::move(interim).finish();
}

}  // namespace tidecp::cp
