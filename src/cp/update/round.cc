#include "cp/update/round.h"

#include <algorithm>

#include "base/parallel.h"
#include "cp/solve/row_ops.h"
#include "cp/solve/sums.h"
#include "cp/update/books.h"
#include "cp/update/step.h"
#include "cp/update_policy.h"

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

// What tells the kinds of round apart, beside their readers.
struct Manner {
  StepOptions options;
  std::span<const Key> read_bins;
  std::optional<double> least_peer;     // Fainter rows of mode 1 count as zeros in others' sums.
  std::optional<double> sure_residual;  // See discount(), which applies only if this is given.
};

// A round under way.
class Round {
 public:
  Round(Context context, const Model& model, Reader& reader, Manner manner)
      : context_(context), model_(model), reader_(reader), manner_(manner) {
    options_.is_complete = reader.is_exact();
  }

  Model run() {
    if (batch_.pieces == 0 && manner_.read_bins.empty()) return model_;
    read_rows();
    solve_time();
    solve_other_modes();
    for (OpenBin& bin : open_.bins) close_books(bin);
    next_.open = std::make_shared<const OpenSums>(std::move(open_));
    book(next_.summary, cache_, batch_, {inner_.sum(), usual_});
    if (manner_.sure_residual)
      discount(next_.summary, before_, cache_, batch_, *manner_.sure_residual);
    next_.upkeep.unchecked += batch_.size();
    next_.upkeep.unsolved += batch_.size();
    next_.upkeep.is_suspect |= shares_[StepTotals::kSuspect] > policy_.most_lagging;
    if (options_.period && batch_.size() > 0)
      next_.upkeep.surprises = shares_[StepTotals::kSurprises] / batch_.size();
    return std::move(next_);
  }

  // After a flush has run, the owners' verdicts by mode. It is empty if there was nothing to do.
  std::vector<Verdicts> verdicts;

 private:
  bool reads(const OpenBin& bin) const {
    return std::ranges::count(manner_.read_bins, bin.key) > 0;
  }

  void read_rows() {
    verdicts.resize(time_);
    for (int mode = 0; mode <= time_; ++mode)
      own_.emplace_back(layout_, model_, mode)
          .read_into(rows_, mode == 1 ? manner_.least_peer : std::nullopt);
    layout_.share(rows_);
    if (!before_.accounts.trusted()) return;
    if (model_.open) open_ = *model_.open;
    open_.choose(context_.settings, batch_, before_.nonzeros, manner_.read_bins);
    if (reader_.is_exact()) open_.redeal(context_);
  }

  // Mode 1 has the most rows to send, and those of the last mode are not sent back.
  void solve_other_modes() {
    std::vector<int> order{0};
    for (int mode = time_ - 1; mode > 0; --mode) order.push_back(mode);
    if (reader_.is_exact()) {
      for (const int mode : order) solve_together({&mode, 1});
      return;
    }
    std::erase_if(order, [&](int mode) { return !options_.aligns && batch_.unsettled[mode] == 0; });
    if (!order.empty()) solve_together(order);
  }

  void close_books(OpenBin& bin) const {
    if (!bin.is_summed()) return;
    bin.state = State::kSummed;
    if (reads(bin)) {
      bin.read_at = bin.energy;
      bin.was_off = shares_[StepTotals::kCorrected] > policy_.most_lagging / 2;
    }
    if (options_.aligns) bin.aligned = bin.row;
    if (options_.is_complete) bin.pull -= hadamard(cache_.grams(), time_) * bin.row;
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
    if (place == keys.size() || batch_.pieces_in(bin.key) == 0) return std::nullopt;
    return place;
  }

  // What the open bins that the changes name are owed. Their pull on a column's scale is left out,
  // since the closed bins, of which nothing is kept, pull just as hard the other way.
  Small take_pulls(const Small& previous) {
    Small pulls = Small::Zero(rank_, open_.bins.size());
    const Small normal = hadamard(cache_.grams(), time_);
    const Small damping = normal * ridge_inverse(normal, policy_.aligning_ridge);
    for (size_t b = 0; b < open_.bins.size(); ++b) {
      OpenBin& bin = open_.bins[b];
      if (batch_.pieces_in(bin.key) == 0) continue;
      const ArrayXd share = previous.col(b).head(rank_).array().square() *
                            inverse_diagonal(cache_.grams()[time_]).array();
      // Rows and time pull at each other, so an error in the open sums must not feed on itself.
      const ArrayXd most = policy_.most_pull * bin.row.cwiseAbs().cwiseProduct(normal.diagonal());
      pulls.col(b) =
          damping * ((1 - share).max(0) * bin.pull.array().min(most).max(-most)).matrix();
      bin.pull.setZero();
    }
    return pulls;
  }

  void solve_time() {
    ModeSums sums = reader_.sum(time_, rows_, open_.bins, cache_.grams());
    Matrix& pulled = sums.rest.rows;
    const Batch& mine = reader_.own_batch();
    Small figures = Eigen::Vector3d(mine.energy, mine.turnover, 0);
    sums.read_energies.resize(open_.bins.size());
    Small read_energies = as_vector(sums.read_energies);
    if (!before_.usual_bin.empty()) figures(2) = totals(pulled).dot(as_vector(before_.usual_bin));
    Small previous = open_rows();
    const Small pulls = take_pulls(previous);
    const auto for_each_open_entry = [&](auto visit) {
      for (size_t b = 0; b < open_.bins.size(); ++b) {
        const std::optional<size_t> place = place_of(open_.bins[b]);
        for (int r = 0; place && r < rank_; ++r) visit(*place, r, b);
      }
    };
    for_each_open_entry([&](size_t place, int r, size_t b) { pulled(place, r) += pulls(r, b); });

    Matrix& rows = rows_.own[time_];
    Stepped stepped = step_rows(context_, {model_, cache_, time_, own_[time_], sums},
                                {.solves_all_named = manner_.read_bins.empty()}, {}, &rows);
    if (reader_.is_exact()) layout_.share(rows_, time_);
    Small now = Small::Zero(rank_, open_.bins.size());
    for_each_open_entry([&](size_t place, int r, size_t b) { now(r, b) = rows(place, r); });
    stepped.totals.products.col(1) -= pulls.cwiseProduct(now).rowwise().sum();
    std::vector<Small*> parts = stepped.totals.parts();
    parts.insert(parts.end(), {&figures, &read_energies, &previous, &now});
    sum_over(context_.team, parts);

    std::tie(batch_.energy, batch_.turnover, usual_) =
        std::tuple(figures(0), figures(1), figures(2));
    inner_ = stepped.totals.products.col(1);
    const VectorXd scales = store(time_, stepped, cache_.shortfall(time_));
    for (size_t b = 0; b < open_.bins.size(); ++b) {
      if (batch_.pieces_in(open_.bins[b].key) == 0)
        now.col(b) = previous.col(b).head(rank_).cwiseProduct(scales);
    }
    follow_time(previous, now, read_energies);
  }

  // Gives the model the rows that have moved, and the others, which lack P times `lacking`, the
  // scales that it returns.
  VectorXd store(int mode, Stepped& stepped, const Small& lacking) {
    VectorXd factors = cache_.advance(mode, stepped.totals.move, lacking);
    auto scales = as_vector(next_.summary.scales[mode]);
    scales.array() *= factors.array();
    parallel_for(stepped.rows.size(),
                 [&](size_t i, int /*slot*/) { stepped.rows[i].scale(scales.cwiseInverse()); });
    next_.rows = Outbox::written(stepped.rows, next_.rows, mode);
    return factors;
  }

  // Gives the open bins their new rows, and decides whether the round aligns the other modes.
  void follow_time(const Small& previous, const Small& now, const Small& read_energies) {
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
      bin.energy += batch_.size() * batch_.pieces_in(bin.key) / std::max(batch_.pieces, 1.0);
      if (reads(bin)) {
        bin.state = bin.is_summed() ? State::kReread : State::kSummed;
        bin.energy = read_energies(b);
      }
      bin.row = now.col(b);
      bin.aligned.array() *= scales.array();
      if (reads(bin) || bin.has_drifted(policy_, cache_.grams(), unit_)) {
        options_.aligns |= bin.is_summed();
        if (!bin.is_summed()) bin.state = State::kWanted;
      }
      // Until the round ends this is all of the bin's sums, which each mode's move changes.
      if (bin.is_summed() && options_.is_complete)
        bin.pull += hadamard(cache_.grams(), time_) * bin.row;
    }
  }

  void solve_together(std::span<const int> modes) {
    std::vector<Stepped> steps;
    PerMode shortfalls;
    for (const int mode : modes) {
      const ModeSums sums = reader_.sum(mode, rows_, open_.bins, cache_.grams());
      const bool is_read_again = reader_.is_exact() && mode != 1;
      shortfalls.push_back(cache_.shortfall(mode));
      steps.push_back(step_rows(context_, {model_, cache_, mode, own_[mode], sums}, options_,
                                open_.bins, is_read_again ? &rows_.own[mode] : nullptr));
      if (is_read_again) layout_.share(rows_, mode);
    }
    std::vector<Small*> parts;
    for (Stepped& stepped : steps)
      std::ranges::copy(stepped.totals.parts(), std::back_inserter(parts));
    sum_over(context_.team, parts);

    const ArrayXd pulls = inner_;
    for (size_t i = 0; i < modes.size(); ++i) {
      const auto& [move, products, counts] = steps[i].totals;
      // As far as a component's changes wait, they will make up for the shortfall of its rows.
      VectorXd taken = VectorXd::Ones(rank_);
      if (!reader_.is_exact())
        taken = (pulls > 0).select((products.col(0).array() / pulls).max(0).min(1), 0);
      // Differences lose more to rounding, but only they allow for the rows that were left alone.
      inner_ = options_.solves_all_named ? VectorXd(products.col(1))
                                         : inner_ + products.col(1) - products.col(0);
      const Small gram = cache_.grams()[modes[i]];
      follow_mode(modes[i], gram,
                  store(modes[i], steps[i], shortfalls[i] * taken.asDiagonal() + steps[i].unsummed),
                  products);
      verdicts[modes[i]] = std::move(steps[i].verdicts);
      shares_ =
          shares_.max((counts.array() - kStrayRows) / std::max(counts(StepTotals::kRead), 1.0));
    }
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

  const Context context_;
  const UpdatePolicy& policy_ = *context_.settings.update;
  const Model& model_;
  Reader& reader_;
  const Manner manner_;
  const Summary& before_ = model_.summary;
  const Layout& layout_ = reader_.layout();
  const int time_ = context_.settings.modes - 1;
  const int rank_ = context_.settings.rank;
  const double unit_ = unit_energy(before_.energy, before_.nonzeros);

  Batch batch_ = reader_.batch();
  StepOptions options_ = manner_.options;
  std::vector<OwnRows> own_;
  Shards rows_;
  Cache cache_{unflattened(before_.grams, rank_)};
  Model next_ = model_;
  OpenSums open_;
  std::array<bool, kMaxModes> is_solved_{};
  VectorXd inner_;  // <changes, each component of the new model>
  ArrayXd shares_ = ArrayXd::Zero(StepTotals::kCounts);  // Of the read rows, in the worst mode.
  double usual_ = 0;                                     // <changes, a usual time bin>
};

}  // namespace

Model round(Context context, const Model& model, const Cells& changes, const BinsToRead& reading) {
  ExactReader reader(context, changes, reading);
  const Manner manner{.options = {.solves_all_named = reading.bins.empty()},
                      .read_bins = reading.bins,
                      .sure_residual = residual_energy(model.summary)};
  return Round(context, model, reader, manner).run();
}

Model quick_round(Context context, const Model& model, QuickReader& reader) {
  const double unit = unit_energy(model.summary.energy, model.summary.nonzeros);
  const Manner manner{.options = {.least_pull = context.settings.update->least_pull * unit},
                      .least_peer = context.settings.update->least_peer * unit};
  return Round(context, model, reader, manner).run();
}

Model flush_round(Context context, const Model& model, const Cells& changes,
                  const BinsToRead& reading, FlushTerms terms) {
  const double unit = unit_energy(model.summary.energy, model.summary.nonzeros);
  const double least_pull =
      context.settings.update->least_pull * unit * std::pow(std::min(terms.filled, 1.0), 2);
  ExactReader reader(context, changes, reading, least_pull);
  Round round(context, model, reader,
              {.options = {.least_pull = least_pull, .period = terms.period},
               .read_bins = reading.bins,
               .least_peer = context.settings.update->least_peer * unit,
               .sure_residual = terms.quick_residual});
  Model next = round.run();
  std::vector<Verdicts>& verdicts = round.verdicts;
  for (int mode = 0; mode < std::ssize(verdicts); ++mode)
    verdicts[mode] = share_verdicts(reader.layout(), mode, std::move(verdicts[mode]));
  if (verdicts.empty() || reader.layout().cells().empty()) return next;
  next.settled = Settled::with(model.settled, {.labels = reader.given_labels(),
                                               .named = reader.given_named(),
                                               .is_narrowed = reader.is_narrowed(),
                                               .verdicts = std::move(verdicts),
                                               .settles = reader.batch().pieces > 0});
  return next;
}

}  // namespace tidecp::cp
