#include "cp/update/round.h"

#include <algorithm>

#include "cp/solve/row_ops.h"
#include "cp/solve/row_solver.h"
#include "cp/solve/sums.h"
#include "cp/update/books.h"
#include "cp/update/judge.h"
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

double least_peer(Context context, const Summary& summary) {
  const UpdatePolicy& policy = *context.settings.update;
  return std::max(policy.least_peer * unit_energy(summary.energy, summary.nonzeros),
                  policy.least_peer_share * summary.energy);
}

// One member's step in time, until it is summed. The last three have a column for each open bin.
struct TimeStep {
  Stepped stepped;
  Small figures;  // The batch's energy, its turnover, and its product with a usual bin.
  Small read_energies;
  Small previous;  // See Round::open_rows().
  Small now;

  std::vector<Small*> parts() {
    std::vector<Small*> all = stepped.totals.parts();
    all.insert(all.end(), {&figures, &read_energies, &previous, &now});
    return all;
  }
};

// What every member expects of the step in time, from a Preview.
struct Foresight {
  Cache cache;
  Small previous;
  Small now;
  PerMode taken;  // For each other mode. See share_taken().
};

// As far as a component's changes wait, they will make up for the shortfall of its rows. The
// arguments are its products with the changes that are taken, and with all.
Small share_taken(const VectorXd& of_taken, const VectorXd& of_all) {
  const VectorXd shares =
      (of_all.array() > 0).select((of_taken.array() / of_all.array()).max(0).min(1), 0);
  return shares.asDiagonal();
}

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
    solve_all_modes();
    for (OpenBin& bin : open_.bins) close_books(bin);
    next_.open = std::make_shared<const OpenSums>(std::move(open_));
    book(next_.summary, cache_, batch_, {inner_.sum(), usual_});
    if (manner_.sure_residual)
      discount(next_.summary, before_, cache_, batch_, *manner_.sure_residual);
    // No host lags much by the drift of a component that is little of each row.
    for (const ArrayXd& drift : drifts_)
      next_.upkeep.loud_drift += (led_ > 0).select(drift, 0).maxCoeff();
    next_.upkeep.unchecked += batch_.size();
    next_.upkeep.unsolved += batch_.size();
    next_.upkeep.is_suspect |= shares_[StepTotals::kSuspect] > policy_.most_lagging;
    if (options_.period) note_calm(next_.upkeep);
    if (options_.period && batch_.size() > 0)
      next_.upkeep.surprises = shares_[StepTotals::kSurprises] /
                               std::max(batch_.size(), *options_.period / policy_.haste);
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

  // A sum over a large team takes as many hops as the rest of a round. So if the step in time can
  // be foreseen, the other modes do not wait for its sum. journal/calm-rounds.md has the figures.
  void solve_all_modes() {
    std::optional<Preview> preview;
    if (may_foresee()) {
      const VectorXd squares = before_.energy * hadamard(cache_.grams(), time_).diagonal();
      preview = reader_.preview(rows_, open_.bins, open_rows(), squares.cwiseSqrt());
    }
    const Small pulls = take_pulls(preview ? preview->rows : open_rows());
    TimeStep time = step_time(pulls);
    if (const auto foresight = preview ? foresee(*preview, pulls) : std::nullopt)
      return solve_with_one_sum(time, *foresight);
    sum_over(context_.team, time.parts());
    write(time_, time.stepped, VectorXd::Ones(rank_));
    book_time(time);
    for (size_t b = 0; b < open_.bins.size(); ++b) {
      if (batch_.pieces_in(open_.bins[b].key) == 0)
        time.now.col(b) = time.previous.col(b).head(rank_);
    }
    follow_time(time.previous, time.now);
    const std::vector<int> modes = other_modes();
    const size_t together = reader_.is_exact() ? 1 : modes.size();
    for (size_t first = 0; first < modes.size(); first += together)
      solve_together(std::span(modes).subspan(first, together));
  }

  // Mode 1 has the most rows to send, and those of the last mode are not sent back.
  std::vector<int> other_modes() const {
    std::vector<int> order{0};
    for (int mode = time_ - 1; mode > 0; --mode) order.push_back(mode);
    if (reader_.is_exact() || options_.aligns) return order;
    std::erase_if(order, [&](int mode) { return batch_.unsettled[mode] == 0; });
    return order;
  }

  void note_calm(RowUpkeep& upkeep) const {
    upkeep.calm += batch_.size();
    if (has_reread_) upkeep.calm_when_read = upkeep.calm;
    if (!is_calm_ || upkeep.is_suspect) upkeep.calm = upkeep.calm_when_read = 0;
  }

  void close_books(OpenBin& bin) {
    if (!bin.is_summed()) return;
    has_reread_ |= bin.state == State::kReread;
    bin.state = State::kSummed;
    if (reads(bin)) {
      bin.read_at = bin.energy;
      bin.was_off = shares_[StepTotals::kCorrected] > policy_.most_lagging / 2;
      is_calm_ &= !bin.was_off;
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
      const ArrayXd most =
          policy_.most_pull *
          cache_.grams()[time_].diagonal().cwiseAbs().cwiseSqrt().cwiseProduct(normal.diagonal());
      pulls.col(b) =
          damping * ((1 - share).max(0) * bin.pull.array().min(most).max(-most)).matrix();
      bin.pull.setZero();
    }
    return pulls;
  }

  TimeStep step_time(const Small& pulls) {
    ModeSums sums = reader_.sum(time_, rows_, open_.bins, cache_.grams());
    Matrix& pulled = sums.rest.rows;
    const Batch& mine = reader_.own_batch();
    Small figures = Eigen::Vector3d(mine.energy, mine.turnover, 0);
    sums.read_energies.resize(open_.bins.size());
    Small read_energies = as_vector(sums.read_energies);
    if (!before_.usual_bin.empty()) figures(2) = totals(pulled).dot(as_vector(before_.usual_bin));
    const auto for_each_open_entry = [&](auto visit) {
      for (size_t b = 0; b < open_.bins.size(); ++b) {
        const std::optional<size_t> place = place_of(open_.bins[b]);
        for (int r = 0; place && r < rank_; ++r) visit(*place, r, b);
      }
    };
    for_each_open_entry([&](size_t place, int r, size_t b) { pulled(place, r) += pulls(r, b); });

    const Matrix& rows = rows_.own[time_];
    Stepped stepped = step_rows(context_, {model_, cache_, time_, own_[time_], sums},
                                {.solves_all_named = manner_.read_bins.empty()}, {}, &rows_);
    if (reader_.is_exact()) layout_.share(rows_, time_);
    Small now = Small::Zero(rank_, open_.bins.size());
    for_each_open_entry([&](size_t place, int r, size_t b) { now(r, b) = rows(place, r); });
    stepped.totals.products.col(1) -= pulls.cwiseProduct(now).rowwise().sum();
    return {std::move(stepped), figures, read_energies, open_rows(), now};
  }

  // For a step that is summed. Time moves first, so its untouched rows lack nothing.
  void book_time(const TimeStep& time) {
    std::tie(batch_.energy, batch_.turnover, usual_) =
        std::tuple(time.figures(0), time.figures(1), time.figures(2));
    inner_ = time.stepped.totals.products.col(1);
    cache_.advance(time_, time.stepped.totals.move, VectorXd::Ones(rank_));
    for (size_t b = 0; b < open_.bins.size(); ++b) {
      OpenBin& bin = open_.bins[b];
      bin.energy += batch_.size() * batch_.pieces_in(bin.key) / std::max(batch_.pieces, 1.0);
      if (reads(bin)) bin.energy = time.read_energies(b);
    }
  }

  bool may_foresee() const {
    double open_pieces = 0;
    for (const OpenBin& bin : open_.bins) open_pieces += batch_.pieces_in(bin.key);
    return context_.team.hops().size() > 1 &&
           open_pieces >= policy_.least_foreseen_share * batch_.pieces;
  }

  // Solves the open bins as their owners do. There is nothing if that asks much of the other modes.
  std::optional<Foresight> foresee(const Preview& preview, const Small& pulls) const {
    const Small previous = preview.rows.topRows(rank_);
    const Small& sums = preview.time_sums[time_];
    Matrix pull(open_.bins.size(), rank_);
    Matrix rows = pull;
    const auto row_of = [&](Matrix& matrix, size_t b) {
      return Eigen::VectorXf::Map(matrix.row(b).data(), rank_);
    };
    for (size_t b = 0; b < open_.bins.size(); ++b) {
      row_of(pull, b) = (sums.col(b) + pulls.col(b)).cast<float>();
      row_of(rows, b) = previous.col(b).cast<float>();
    }
    RowSolver(context_.settings.factors, hadamard(cache_.grams(), time_), unit_).step(pull, rows);

    Foresight foresight{cache_, preview.rows, previous};
    for (size_t b = 0; b < open_.bins.size(); ++b) {
      if (batch_.pieces_in(open_.bins[b].key) > 0)
        foresight.now.col(b) = row_of(rows, b).cast<double>();
    }
    const Small step = foresight.now - previous;
    foresight.cache.advance(
        time_,
        {previous * previous.transpose(), previous * step.transpose(), step * step.transpose()},
        VectorXd::Ones(rank_));

    const auto product = [&](const Small& some) -> VectorXd {
      return some.cwiseProduct(foresight.now).rowwise().sum();
    };
    const Small energies = hadamard(cache_.grams());
    const double most = policy_.most_foreseen_energy * batch_.pieces * mean_energy(before_);
    for (int mode = 0; mode < time_; ++mode) {
      foresight.taken.emplace_back(share_taken(product(preview.time_sums[mode]), product(sums)));
      const VectorXd moves =
          foresight.cache
              .best_scales(mode, Small::Zero(rank_, rank_),
                           foresight.cache.shortfall(mode) * foresight.taken.back())
              .array() -
          1;
      // Components may cancel, so this is the energy of the whole move and not that of each.
      const bool is_calm = moves.cwiseAbs().maxCoeff() <= policy_.most_foreseen_scaling &&
                           moves.dot(energies * moves) <= most;
      if (!is_calm) return std::nullopt;
    }
    return foresight;
  }

  // The untouched rows get the scales that would suit all rows. The books are exact all the same.
  void solve_with_one_sum(TimeStep& time, const Foresight& foresight) {
    const Cache start = std::exchange(cache_, foresight.cache);
    follow_time(foresight.previous, foresight.now);
    const std::vector<int> modes = other_modes();
    std::vector<Stepped> steps = step_together(modes);
    write(time_, time.stepped, VectorXd::Ones(rank_));
    std::vector<VectorXd> scales;
    for (size_t i = 0; i < modes.size(); ++i) {
      scales.push_back(cache_.best_scales(
          modes[i], Small::Zero(rank_, rank_),
          (cache_.shortfall(modes[i]) + steps[i].unsummed) * foresight.taken[modes[i]]));
      write(modes[i], steps[i], scales[i]);
    }
    if (context_.before_last_sum != nullptr) (*context_.before_last_sum)(next_.rows);
    sum_totals(steps, time.parts());
    cache_ = start;
    book_time(time);
    for (size_t i = 0; i < modes.size(); ++i) book_mode(modes[i], steps[i], scales[i]);
  }

  // Gives the model the rows that have moved, and the others these scales.
  void write(int mode, Stepped& stepped, const VectorXd& factors) {
    auto scales = as_vector(next_.summary.scales[mode]);
    scales.array() *= factors.array();
    const Eigen::VectorXf inverses = scales.cwiseInverse().cast<float>();
    factors::scale_columns(stepped.rows, {inverses.data(), static_cast<size_t>(rank_)});
    next_.rows = next_.rows.with(mode, std::move(stepped.rows));
  }

  // Gives the open bins their new rows, and decides whether the round aligns the other modes.
  void follow_time(const Small& previous, const Small& now) {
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
      if (reads(bin)) bin.state = bin.is_summed() ? State::kReread : State::kSummed;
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

  std::vector<Stepped> step_together(std::span<const int> modes) {
    std::vector<Stepped> steps;
    for (const int mode : modes) {
      const ModeSums sums = reader_.sum(mode, rows_, open_.bins, cache_.grams());
      const bool is_read_again = reader_.is_exact() && mode != 1;
      steps.push_back(step_rows(context_, {model_, cache_, mode, own_[mode], sums}, options_,
                                open_.bins, is_read_again ? &rows_ : nullptr));
      if (is_read_again) layout_.share(rows_, mode);
    }
    return steps;
  }

  void sum_totals(std::span<Stepped> steps, std::vector<Small*> parts = {}) const {
    for (Stepped& stepped : steps)
      std::ranges::copy(stepped.totals.parts(), std::back_inserter(parts));
    sum_over(context_.team, parts);
  }

  void solve_together(std::span<const int> modes) {
    std::vector<Stepped> steps = step_together(modes);
    sum_totals(steps);
    PerMode lacking;
    for (size_t i = 0; i < modes.size(); ++i) {
      const Small taken = reader_.is_exact() ? Small::Identity(rank_, rank_)
                                             : share_taken(steps[i].totals.products.col(0), inner_);
      lacking.emplace_back((cache_.shortfall(modes[i]) + steps[i].unsummed) * taken);
    }
    for (size_t i = 0; i < modes.size(); ++i) {
      const VectorXd scales =
          cache_.best_scales(modes[i], steps[i].totals.move.previous_by_previous, lacking[i]);
      write(modes[i], steps[i], scales);
      book_mode(modes[i], steps[i], scales);
    }
  }

  // For a step that is summed, and whose untouched rows got these `scales`.
  void book_mode(int mode, Stepped& stepped, const VectorXd& scales) {
    const auto& [move, products, counts, loud, led] = stepped.totals;
    const ArrayXd gains = products.col(1) - products.col(0);
    is_calm_ &= (gains.abs() <= policy_.most_calm_gain *
                                    inner_.array().abs().max(policy_.least_calm_product * unit_))
                    .all();
    // Differences lose more to rounding, but only they allow for the rows that were left alone.
    inner_ = options_.solves_all_named ? VectorXd(products.col(1))
                                       : inner_ + products.col(1) - products.col(0);
    const Small gram = cache_.grams()[mode];
    cache_.advance(mode, move, scales);
    follow_mode(mode, gram, scales, products);
    drifts_.push_back(loud_drifts(loud, gram, cache_.shared()[mode]));
    if (mode <= 1) led_ += led.array();
    verdicts[mode] = std::move(stepped.verdicts);
    shares_ = shares_.max((counts.array() - kStrayRows) / std::max(counts(StepTotals::kRead), 1.0));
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
  bool has_reread_ = false;
  bool is_calm_ = true;                 // See RowUpkeep::calm.
  std::vector<ArrayXd> drifts_;         // Of each mode that has moved. See loud_drifts().
  ArrayXd led_ = ArrayXd::Zero(rank_);  // See StepTotals::led.
  VectorXd inner_;                      // <changes, each component of the new model>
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
                      .least_peer = least_peer(context, model.summary)};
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
               .least_peer = least_peer(context, model.summary),
               .sure_residual = terms.quick_residual});
  Model next = round.run();
  if (round.verdicts.empty()) return next;
  std::vector<Verdicts> verdicts = share_verdicts(reader.layout(), std::move(round.verdicts));
  if (reader.layout().cells().empty()) return next;
  next.settled = Settled::with(model.settled, {.labels = reader.given_labels(),
                                               .named = reader.given_named(),
                                               .is_narrowed = reader.is_narrowed(),
                                               .verdicts = std::move(verdicts),
                                               .settles = reader.batch().pieces > 0});
  return next;
}

}  // namespace tidecp::cp
