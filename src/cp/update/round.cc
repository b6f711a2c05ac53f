#include "cp/update/round.h"

#include <algorithm>

#include "cp/solve/row_ops.h"
#include "cp/solve/sums.h"
#include "cp/update/books.h"
#include "cp/update/policy.h"
#include "cp/update/step.h"

namespace tidecp::cp {
namespace {

using Eigen::ArrayXd;
using Eigen::VectorXd;
using tensor::Cells;
using tensor::Matrix;
using State = OpenBin::State;

// An open bin counts this little in the scale of a time column, unless the column has nothing else.
constexpr double kOpenWeight = 1e-3;
constexpr double kLargestRatio = 16;  // By which open sums follow a column in one round.

constexpr double kStrayRows = 2;  // So many say nothing, however few rows a mode has.

// For each column, the multiple of the previous one that is nearest to the new one.
VectorXd ratios(const ArrayXd& previous_by_now, const ArrayXd& previous_by_previous) {
  return (previous_by_previous > 0)
      .select((previous_by_now / previous_by_previous).max(1 / kLargestRatio).min(kLargestRatio),
              1);
}

// The changes, and after them the cells of the bins that are read.
Cells cells_to_read(const RoundInput& input) {
  if (input.sifted != nullptr) return input.sifted->cells;
  Cells cells = input.changes;
  if (!input.read_bins.empty()) cells.append(cells_in_bins(*input.all, input.read_bins));
  return cells;
}

// A round under way.
class Round {
 public:
  Round(Context context, const Model& model, const RoundInput& input)
      : context_(context),
        input_(input),
        before_(model.summary),
        given_(cells_to_read(input)),
        is_narrowed_(Layout::pays_to_narrow(context.team, given_)),
        layout_(context, is_narrowed_ ? given_.narrowed() : given_),
        cells_(layout_.cells()),
        rows_(layout_.read(model)),
        cache_(unflattened(before_.grams, before_.ids.size())),
        next_(model),
        options_{.is_complete = input.sifted == nullptr} {
    layout_.share(rows_);
    options_.solves_all_named = options_.is_complete && !input.flush && input.read_bins.empty();
    if (input.flush) options_.period = input.flush->period;
    if (!before_.accounts.trusted()) return;
    if (model.open) open_ = *model.open;
    open_.choose(context.settings, input.batch, before_.energy, input.read_bins);
    if (options_.is_complete) open_.redeal(context);
  }

  Model run() && {
    solve_time();
    const std::vector<int> order = solving_order();
    for (const int mode : order) solve_mode(mode, mode == order.back());
    for (OpenBin& bin : open_.bins) {
      if (!bin.is_summed()) continue;
      bin.state = State::kSummed;
      if (reads(bin)) {
        const bool is_calm = shares_[StepTotals::kCorrected] <= kUpdatePolicy.most_lagging / 2;
        bin.read_at =
            bin.energy * (is_calm ? kUpdatePolicy.calm_growth : kUpdatePolicy.restless_growth);
      }
      if (options_.aligns) bin.aligned = bin.row;
      if (options_.is_complete) bin.pull -= hadamard(cache_.grams(), time_) * bin.row;
    }
    next_.open = std::make_shared<const OpenSums>(std::move(open_));
    if (input_.flush) settle();
    book(next_.summary, cache_, input_.batch, {inner_.sum(), usual_});
    if (options_.is_complete) {
      discount(next_.summary, before_, cache_, input_.batch,
               input_.flush ? input_.flush->interim_residual : residual_energy(before_));
    }
    return std::move(next_);
  }

 private:
  // The changes, and the cells of the bins that are read, with the layout's labels.
  std::pair<Cells, Cells> changes_and_read() const {
    return cells_.split_at(input_.read_bins.empty() ? cells_.runs().size()
                                                    : input_.changes.runs().size());
  }

  bool reads(const OpenBin& bin) const { return std::ranges::count(input_.read_bins, bin.key) > 0; }
  bool has_changes(int mode) const {
    return (options_.is_complete ? input_.batch.pieces : input_.batch.unsettled[mode]) > 0;
  }

  // Mode 1 has the most rows to send, and those of the last mode are not sent back.
  std::vector<int> solving_order() const {
    std::vector<int> order{0};
    for (int mode = time_ - 1; mode > 0; --mode) order.push_back(mode);
    std::erase_if(order, [&](int mode) { return !options_.aligns && !has_changes(mode); });
    return order;
  }

  Matrix mttkrp(Cells cells, int mode) {
    Matrix sums;
    layout_.replace_cells(std::move(cells));
    layout_.mttkrp(rows_, mode, sums);
    layout_.replace_cells(cells_);
    return sums;
  }

  ModeSums sum_mode(int mode) {
    ModeSums sums{std::vector<ModeSums::OfBin>(open_.bins.size())};
    std::vector<Key> keys;
    double open_pieces = 0;
    for (const OpenBin& bin : open_.bins) {
      open_pieces += input_.batch.pieces_in(bin.key);
      if (reads(bin) || (has_changes(mode) && input_.batch.pieces_in(bin.key) > 0))
        keys.push_back(bin.key);
    }
    if (input_.sifted != nullptr) {
      parts_ = split_by_bin(input_.sifted->unsettled_in(mode), keys);
    } else if (parts_.empty()) {
      const auto [changes, read] = changes_and_read();
      parts_ = split_by_bin(changes, keys);
      read_parts_ = split_by_bin(read, keys);
    }
    if (has_changes(mode) && open_pieces < input_.batch.pieces)
      sums.rest = mttkrp(parts_.back(), mode);

    Matrix& times = context_.team.size() == 1 ? rows_.own[time_] : rows_.copies.dense()[time_];
    Matrix ones(times.rows(), times.cols());
    for (size_t i = 0; i < ones.rows(); ++i) std::ranges::fill(ones.row(i), 1.0F);
    std::swap(times, ones);
    for (size_t b = 0, part = 0; part < keys.size(); ++b) {
      if (open_.bins[b].key != keys[part]) continue;
      if (has_changes(mode)) sums.open[b].changes = mttkrp(parts_[part], mode);
      if (reads(open_.bins[b])) sums.open[b].all = mttkrp(read_parts_[part], mode);
      ++part;
    }
    std::swap(times, ones);
    return sums;
  }

  // Each open bin's column has its row and then a one, on the member that has that row.
  Small open_rows() const {
    Small rows = Small::Zero(rank_ + 1, open_.bins.size());
    for (size_t b = 0; b < open_.bins.size(); ++b) {
      const std::optional<std::vector<float>> row = next_.rows.find(time_, open_.bins[b].key);
      if (!row) continue;
      rows.col(b) << Eigen::VectorXf::Map(row->data(), rank_)
                         .cast<double>()
                         .cwiseProduct(as_vector(before_.scales[time_])),
          1;
    }
    return rows;
  }

  // The place of a bin among this member's own rows, if the round names it.
  std::optional<size_t> place_of(const OpenBin& bin) const {
    const std::span<const Key> keys = layout_.keys(time_);
    const size_t place = std::ranges::find(keys, bin.key) - keys.begin();
    if (place == keys.size() || input_.batch.pieces_in(bin.key) == 0) return std::nullopt;
    return place;
  }

  // What the open bins that the changes name are owed. Their pull on a column's scale is left out,
  // since the closed bins, of which nothing is kept, pull just as hard the other way.
  Small take_pulls(const Small& previous) {
    Small pulls = Small::Zero(rank_, open_.bins.size());
    const Small normal = hadamard(cache_.grams(), time_);
    const Small damping = normal * ridge_inverse(normal, kUpdatePolicy.aligning_ridge);
    for (size_t b = 0; b < open_.bins.size(); ++b) {
      OpenBin& bin = open_.bins[b];
      if (input_.batch.pieces_in(bin.key) == 0) continue;
      const ArrayXd share = previous.col(b).head(rank_).array().square() *
                            inverse_diagonal(cache_.grams()[time_]).array();
      // Rows and time pull at each other, so an error in the open sums must not feed on itself.
      const ArrayXd most =
          kUpdatePolicy.most_pull * bin.row.cwiseAbs().cwiseProduct(normal.diagonal());
      pulls.col(b) =
          damping * ((1 - share).max(0) * bin.pull.array().min(most).max(-most)).matrix();
      bin.pull.setZero();
    }
    return pulls;
  }

  void solve_time() {
    const auto [changes, read] = changes_and_read();
    ModeSums sums{.rest = mttkrp(changes, time_)};
    Small figures = Eigen::Vector2d(0, read.energy());
    if (!before_.usual_bin.empty())
      figures(0) = totals(sums.rest).dot(as_vector(before_.usual_bin));
    Small previous = open_rows();
    Small pulls = take_pulls(previous);
    for (size_t b = 0; b < open_.bins.size(); ++b) {
      const std::optional<size_t> place = place_of(open_.bins[b]);
      for (int r = 0; place && r < rank_; ++r) sums.rest(*place, r) += pulls(r, b);
    }

    const auto rescale = [&](Stepped& stepped) {
      Small now = Small::Zero(rank_, open_.bins.size());
      for (size_t b = 0; b < open_.bins.size(); ++b) {
        const std::optional<size_t> place = place_of(open_.bins[b]);
        for (int r = 0; place && r < rank_; ++r) now(r, b) = rows_.own[time_](*place, r);
      }
      stepped.totals.products.col(1) -= pulls.cwiseProduct(now).rowwise().sum();
      std::vector<Small*> parts = stepped.totals.parts();
      parts.insert(parts.end(), {&figures, &previous, &now});
      sum_over(context_.team, parts);
      usual_ = figures(0);
      inner_ = stepped.totals.products.col(1);
      const VectorXd scales = cache_.advance(time_, stepped.totals.move, cache_.shortfall(time_));
      as_vector(next_.summary.scales[time_]).array() *= scales.array();
      for (size_t b = 0; b < open_.bins.size(); ++b) {
        if (input_.batch.pieces_in(open_.bins[b].key) == 0)
          now.col(b) = previous.col(b).head(rank_).cwiseProduct(scales);
      }
      follow_time(previous, now, figures(1));
    };
    step_rows(context_, layout_, time_, cache_, sums, {},
              {next_, open_, rows_.own[time_], rescale});
    layout_.share(rows_, time_);
  }

  // Gives the open bins their new rows, and decides whether the round aligns the other modes.
  void follow_time(const Small& previous, const Small& now, double read_energy) {
    const Small rows = previous.topRows(rank_);
    const auto closed = [&](const Small& all, const Small& open) -> ArrayXd {
      return all.diagonal() - (1 - kOpenWeight) * rows.cwiseProduct(open).rowwise().sum();
    };
    const VectorXd scales = ratios(closed(cache_.shared()[time_], now),
                                   closed(unflattened(before_.grams, rank_)[time_], rows));
    for (size_t b = 0; b < open_.bins.size(); ++b) {
      OpenBin& bin = open_.bins[b];
      if (bin.state == State::kOpening) {
        bin.state = previous(rank_, b) > 0 ? State::kUnread : State::kSummed;
        bin.aligned = rows.col(b);
      }
      if (reads(bin)) {
        bin.state = bin.is_summed() ? State::kReread : State::kSummed;
        bin.energy = read_energy / input_.read_bins.size();
      }
      bin.row = now.col(b);
      bin.aligned.array() *= scales.array();
      if (reads(bin) || bin.has_drifted(cache_.grams(), unit_)) {
        options_.aligns |= bin.is_summed();
        if (!bin.is_summed()) bin.state = State::kWanted;
      }
      // Until the round ends this is all of the bin's sums, which each mode's move changes.
      if (bin.is_summed() && options_.is_complete)
        bin.pull += hadamard(cache_.grams(), time_) * bin.row;
    }
  }

  void solve_mode(int mode, bool last) {
    const auto rescale = [&](Stepped& stepped) {
      if (!last) layout_.share(rows_, mode);
      sum_over(context_.team, stepped.totals.parts());
      const Small& products = stepped.totals.products;
      // As far as a component's changes wait, they will make up for the shortfall of its rows.
      VectorXd taken = VectorXd::Ones(rank_);
      if (options_.is_complete) {
        inner_ = products.col(1);
      } else {
        taken = (inner_.array() > 0).select(products.col(0).cwiseQuotient(inner_), 0);
        taken = taken.cwiseMax(0).cwiseMin(1);
        inner_ += products.col(1) - products.col(0);
      }
      const Small gram = cache_.grams()[mode];
      const VectorXd scales =
          cache_.advance(mode, stepped.totals.move,
                         cache_.shortfall(mode) * taken.asDiagonal() + stepped.unsummed);
      as_vector(next_.summary.scales[mode]).array() *= scales.array();
      follow_mode(mode, gram, scales, products);
      restless_[mode] = std::move(stepped.restless);
      const Small& counts = stepped.totals.counts;
      shares_ =
          shares_.max((counts.array() - kStrayRows) / std::max(counts(StepTotals::kRead), 1.0));
    };
    step_rows(context_, layout_, mode, cache_, sum_mode(mode), options_,
              {next_, open_, rows_.own[mode], rescale});
  }

  // Carries the open bins' sums over a move of one mode, whose untouched rows got these `scales`.
  void follow_mode(int mode, const Small& gram_before, const VectorXd& scales,
                   const Small& products) {
    PerMode parts(cache_.shared().begin(), cache_.shared().end() - 1);
    const VectorXd factors = ratios(parts[mode].diagonal(), gram_before.diagonal());
    parts[mode] -= gram_before * factors.asDiagonal();
    is_solved_[mode] = true;
    for (size_t b = 0; b < open_.bins.size(); ++b) {
      OpenBin& bin = open_.bins[b];
      for (int other = 0; other < time_; ++other) {
        if (other == mode) continue;
        bin.scales[other].array() *= factors.array();
        bin.crosstalk[other] *= factors.asDiagonal();
        bin.crosstalk[other] +=
            (is_solved_[other] ? bin.row : bin.aligned).asDiagonal() * hadamard(parts, other);
      }
      if (!bin.is_summed() || !options_.is_complete) continue;
      bin.pull =
          (bin.pull - products.col(2 * b + 2)).cwiseProduct(scales) + products.col(2 * b + 3);
    }
  }

  // Tells each member which of the changes that it gets may wait from now on.
  void settle() {
    Settled::News news{.labels = given_.labels(),
                       .is_narrowed = is_narrowed_,
                       .verdicts = share_verdicts(layout_, rows_, cache_.grams(), unit_, restless_),
                       .settles = input_.batch.pieces > 0};
    if (news.settles) next_.audit.surprises = shares_[StepTotals::kSurprises] / input_.batch.size();
    next_.audit.is_suspect |= shares_[StepTotals::kSuspect] > kUpdatePolicy.most_lagging;
    if (cells_.empty()) return;
    if (is_narrowed_) {
      news.named = given_.named();
    } else {
      for (const tensor::LabelSet& named : layout_.named()) news.named.push_back(named.indexes());
    }
    next_.settled = Settled::with(next_.settled, news);
  }

  const Context context_;
  const RoundInput& input_;
  const Summary& before_;
  const int time_ = context_.settings.modes - 1;
  const int rank_ = context_.settings.rank;
  const double unit_ = unit_energy(before_.energy, before_.nonzeros);

  const Cells given_;  // With the labels of the store.
  const bool is_narrowed_;
  Layout layout_;
  const Cells cells_;              // All that the layout was made for.
  std::vector<Cells> parts_;       // The changes by open bin,
  std::vector<Cells> read_parts_;  // and the cells that are read.
  Shards rows_;
  std::vector<tensor::LabelSet> restless_ = std::vector<tensor::LabelSet>(time_);
  Cache cache_;
  Model next_;
  OpenSums open_;
  StepOptions options_;
  std::array<bool, kMaxModes> is_solved_{};
  VectorXd inner_;  // <changes, each component of the new model>
  ArrayXd shares_ = ArrayXd::Zero(StepTotals::kCounts);  // Of the read rows, in the worst mode.
  double usual_ = 0;                                     // <changes, a usual time bin>
};

}  // namespace

Model round(Context context, const Model& model, const RoundInput& input) {
  if (input.batch.pieces == 0 && input.read_bins.empty()) return model;
  return Round(context, model, input).run();
}

Model round(Context context, const Model& model, const Cells& changes) {
  return round(context, model, RoundInput{changes, Batch::of(changes).summed(context.team)});
}

}  // namespace tidecp::cp
