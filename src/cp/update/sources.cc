#include "cp/update/sources.h"

#include <absl/container/flat_hash_map.h>
#include <spdlog/spdlog.h>

#include "cp/solve/als.h"
#include "cp/solve/row_ops.h"
#include "cp/solve/sums.h"
#include "cp/update/fans.h"
#include "cp/update/settled.h"
#include "tensor/loops.h"

namespace tidecp::cp {
namespace {

using tensor::Index;
using tensor::LabelSet;
using tensor::Matrix;

struct Policy {
  double least_young = kLeastRead / 10;  // A young row may be so far below what it should be.

  // A source is young if its share of late pieces exceeds the usual one by this much. Its row
  // strays the faster the more it does, so rounds take only those above the second figure. They do
  // so whenever the late pieces have grown by the third share.
  double youth = 0.15;
  double youth_in_rounds = 0.4;
  double late_growth = 0.06;

  // A row stays unless its error has the first share of its energy, so that a version changes few
  // rows. It lags from the second on, which is 8% of its norm.
  double tolerance = 4e-4;
  double lag = 6.4e-3;
  double least_error = 1e-5;  // Of a cell's energy.

  // A sample has about so many rows that analysts read, and at most one source in so many. If more
  // than this share of those lag, one that is so many times as large decides.
  double sampled_rows = 256;
  double least_apart = 64;
  double most_lagging = 0.006;
  double closer = 6;
  // A pass leaves out the faint destinations, so it may not cure all that a sample sees. The rest
  // raises the bar, and each sample keeps this share of it.
  double incurable_kept = 0.9;
  // Each row counts the same, and heavy sources cost the most. So one with over this share of the
  // mean of the cells, and over a block of them, is sampled less often in proportion. Rounds leave
  // a young one to the flushes if it has so many times that.
  double heavy = 0.25;
  double heavy_young = 4;
  // Most sources have no strong row, and get none. Of those it takes one in so many. A source
  // stands for no more than so many, or a single one could call for a pass.
  double weak_apart = 6;
  double most_weight = 6;

  // In a flood of new sources, the young ones get this share of the cells. The rows that are read
  // to find them are so many, or one for so many cells.
  double most_young_cells = 0.02;
  size_t few_candidates = 65'536;
  size_t cells_for_a_candidate = 256;

  // Solving all sources holds so many rows for each label, within this share of a search's memory.
  double row_copies = 1;
  double most_memory = 0.25;
};
constexpr Policy kPolicy;

enum class Young : uint8_t { kNone, kOfRounds, kAll };

using Sample = absl::flat_hash_map<Key, double>;  // Sources, and how many each stands for.

// Counts over the team.
struct Tally {
  double changed = 0;
  double judged = 0;   // The judged rows that analysts read,
  double read = 0;     // how many they stand for,
  double lagging = 0;  // and those of them that lagged.

  double lagging_share() const { return read > 0 ? lagging / read : 0; }
};

// Gives sources the rows that their cells call for, and keeps the model's summary true to them.
class Mender {
 public:
  Mender(Context context, Model& model)
      : team_(context.team),
        model_(model),
        grams_(unflattened(summary_.grams, summary_.ids.size())),
        solver_(context.settings.factors, normal_, unit_) {}

  // `sums` are the MTTKRP of all cells of these sources, which this member owns. Those of a sample
  // are only judged. With no sample, all are judged too.
  void mend(std::span<const Key> keys, const Matrix& sums, const Sample* sample) {
    Matrix rows;
    model_.rows.gather(0, keys, rows);
    scale_columns(rows, as_vector(summary_.scales[0]));
    Matrix due(rows.rows(), rows.cols());
    std::copy_n(sums.data(), due.rows() * due.stride(), due.data());
    Matrix step(rows.rows(), rows.cols());
    solver_.solve(due, step);
    const std::vector<double> wanted = energies(step);
    subtract(rows, step, step);
    const std::vector<double> errors = energies(step);
    LabelSet changed(keys.size());
    for (size_t i = 0; i < keys.size(); ++i) {
      const bool is_sampled = sample != nullptr && sample->contains(keys[i]);
      if ((is_sampled || sample == nullptr) && wanted[i] >= kLeastRead * unit_) {
        const double weight = is_sampled ? sample->at(keys[i]) : 1;
        ++tally_.judged;
        tally_.read += weight;
        if (errors[i] > kPolicy.lag * wanted[i]) tally_.lagging += weight;
      }
      if (!is_sampled && errors[i] > kPolicy.tolerance * wanted[i] + kPolicy.least_error * unit_) {
        changed.insert(i);
      } else {
        std::ranges::fill(step.row(i), 0.0F);
      }
    }
    tally_.changed += changed.size();
    const Small cross = tensor::cross(step, rows);
    added_ += tensor::gram(step) - cross - cross.transpose();
    inner_ -= dot(due, step);
    subtract(rows, step, rows);
    scale_columns(rows, as_vector(summary_.scales[0]).cwiseInverse());
    model_.rows = model_.rows.with(0, keys, rows, [&](size_t i) { return changed.contains(i); });
  }

  Tally finish() {
    Small figures = Eigen::Vector<double, 5>(tally_.changed, tally_.judged, tally_.read,
                                             tally_.lagging, inner_);
    sum_over(team_, {&added_, &figures});
    if (figures(0) > 0) {
      grams_[0] += added_;
      summary_.grams = flattened(grams_);
      // Rounds have booked the residual as if these rows were right, so after them it stays.
      summary_.inner += summary_.exact ? figures(4) : added_.cwiseProduct(normal_).sum() / 2;
    }
    return {figures(0), figures(1), figures(2), figures(3)};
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
  Model& model_;
  Summary& summary_ = model_.summary;
  PerMode grams_;
  const Small normal_ = hadamard(grams_, 0);
  const double unit_ = unit_energy(summary_.energy, summary_.nonzeros);
  const RowSolver solver_;
  Small added_ = Small::Zero(normal_.rows(), normal_.cols());  // To the Gram matrix of mode 0,
  double inner_ = 0;                                           // and to <X, M>.
  Tally tally_;
};

// This member's choice of sources. It borrows its arguments.
class Choice {
 public:
  Choice(Context context, const Model& model, const tensor::Cells& all)
      : context_(context),
        all_(all),
        labels_(all.empty() ? 0 : all.labels(0).size()),
        settled_(all.empty() ? nullptr : Settled::fitted(model.settled, all.labels())) {}

  double late_share() const { return settled_ ? settled_->late_share() : 0; }

  void add_young(const Model& model, Young which) {
    if (labels_ == 0 || which == Young::kNone) return;
    const bool all = which == Young::kAll;
    const double heaviest = all ? HUGE_VAL : kPolicy.heavy_young;
    const Indexes young = settled_->young(
        labels_, std::max(kPolicy.few_candidates, all_.pieces() / kPolicy.cells_for_a_candidate),
        late_share() + (all ? kPolicy.youth : kPolicy.youth_in_rounds));
    double room = kPolicy.most_young_cells * all_.pieces();
    for (const size_t i : strong_among(model, young).indexes()) {
      if (room <= 0 || heaviness(young[i]) > heaviest || !has_all_cells(all_.labels(0)[young[i]]))
        continue;
      chosen_.insert(young[i]);
      const double pieces = settled_->pieces_of(young[i]);
      room -= pieces > 0 ? pieces : mean_pieces_;
    }
  }

  // Takes about one source in `apart`, of those that are not chosen yet. They lie in a few narrow
  // ranges of positions on each member, and so in few pages of a file.
  void add_sample(const Model& model, double apart, uint64_t seed) {
    const uint64_t ranges = 4 * context_.team.size();
    const double width = 0x1p64 / apart;
    const auto place_of = [&](size_t i) -> double {
      return row_position(0, all_.labels(0)[i]) * ranges + seed;
    };
    const auto is_drawn = [&](size_t i) { return place_of(i) < width && !chosen_.contains(i); };
    const Indexes drawn = LabelSet::where(labels_, is_drawn).indexes();
    const LabelSet strong = strong_among(model, drawn);
    for (size_t i = 0; i < drawn.size(); ++i) {
      const Key key = all_.labels(0)[drawn[i]];
      const double weight =
          std::max(heaviness(drawn[i]), 1.0) * (strong.contains(i) ? 1 : kPolicy.weak_apart);
      if (place_of(drawn[i]) * weight >= width || !has_all_cells(key)) continue;
      chosen_.insert(drawn[i]);
      sample_.emplace(key, std::min(weight, kPolicy.most_weight));
    }
  }

  // Collective.
  Tally mend(Model& model) && {
    const tensor::Subset chosen(std::move(chosen_));
    const Layout layout(context_, all_.among({&chosen}).narrowed());
    Shards rows = layout.read(model);
    layout.share(rows);
    Matrix sums;
    layout.mttkrp(rows, 0, sums);
    Mender mender(context_, model);
    mender.mend(layout.keys(0), sums, &sample_);
    return mender.finish();
  }

 private:
  // The places of those whose rows may be ones that analysts read.
  LabelSet strong_among(const Model& model, const Indexes& sources) const {
    const Summary& summary = model.summary;
    std::vector<Key> keys(sources.size());
    all_.labels(0).gather(sources, keys.data());
    Matrix rows;
    model.rows.gather(0, keys, rows);
    const Eigen::VectorXd weights = hadamard(unflattened(summary.grams, summary.ids.size()), 0)
                                        .diagonal()
                                        .cwiseProduct(as_vector(summary.scales[0]).cwiseAbs2());
    return strong_rows(rows, weights,
                       kPolicy.least_young * unit_energy(summary.energy, summary.nonzeros));
  }

  double heaviness(Index source) const {
    return settled_->pieces_of(source) /
           std::max<double>(kPolicy.heavy * mean_pieces_, tensor::kBlockCells);
  }

  // Only the owner of a source's row can choose it, so it must have all of its cells.
  bool has_all_cells(Key source) const {
    const auto [first, end] = context_.placement.tiles_in(slice_of(source));
    const NodeId self = context_.team.members()[context_.team.seat()];
    return context_.team.size() == 1 ||
           (first + 1 == end && context_.placement.owner(first) == self);
  }

  const Context context_;
  const tensor::Cells& all_;
  const size_t labels_;
  const double mean_pieces_ = all_.pieces() / std::max<double>(labels_, 1);
  const Settled::Pointer settled_;
  LabelSet chosen_{labels_};
  Sample sample_;
};

// Solves every source against the model's core, in one pass over the cells. Returns the share that
// lagged.
double mend_all(Context context, Model& model, const tensor::Cells& all) {
  const size_t width = std::max<size_t>(context.settings.rank, Matrix::kPadding);
  double lacking = kPolicy.row_copies * all.label_count() * width * sizeof(float) >
                   kPolicy.most_memory * context.settings.search_bytes;
  context.team.sum({&lacking, 1});
  if (lacking > 0) return 0;
  const Als als(context, all);
  Shards rows = als.warm_start(model).rows;
  const std::span<const Key> own = als.layout().keys(0);
  Mender mender(context, model);
  als.layout().mttkrp(rows, 0, nullptr, [&](Matrix& sums, const tensor::Subset* slab) {
    std::vector<Key> some;
    for (const Index i : slab != nullptr ? slab->labels().indexes() : Indexes())
      some.push_back(own[i]);
    mender.mend(slab != nullptr ? some : own, sums, nullptr);
  });
  const double share = mender.finish().lagging_share();
  hasten_fans(model);  // Their destinations follow their sources.
  if (context.team.is_root())
    spdlog::debug("solved all sources, of which {:.2f}% lagged", 100 * share);
  return share;
}

bool mend(Context context, Model& model, const tensor::Cells& all, Young young) {
  SourceWatch& watch = model.sources;
  watch.mended_at = model.summary.accounts.now.changed;
  const uint64_t seed = mix(std::bit_cast<uint64_t>(model.summary.inner));
  const double apart = std::max(watch.read_rows / kPolicy.sampled_rows, kPolicy.least_apart);
  Choice choice(context, model, all);
  choice.add_young(model, young);
  if (young != Young::kNone) {
    watch.young_due_at = *watch.mended_at + kPolicy.late_growth * model.summary.energy *
                                                context.team.agree(choice.late_share());
  }
  choice.add_sample(model, apart, seed);
  const Tally first = std::move(choice).mend(model);
  watch.read_rows = apart * first.judged;
  watch.incurable *= kPolicy.incurable_kept;
  const double bar = watch.incurable + kPolicy.most_lagging;
  if (first.lagging_share() <= bar) return first.changed > 0;

  Choice more(context, model, all);
  more.add_young(model, young == Young::kAll ? Young::kNone : Young::kAll);
  more.add_sample(model, apart / kPolicy.closer, mix(seed));
  const Tally second = std::move(more).mend(model);
  if (second.lagging_share() <= bar) return first.changed + second.changed > 0;
  watch.incurable = std::clamp(second.lagging_share() - mend_all(context, model, all), 0.0,
                               kPolicy.most_lagging + 2 * watch.incurable);
  return true;
}

}  // namespace

bool mend_sources(Context context, Model& model, const tensor::Cells& all) {
  return mend(context, model, all, Young::kAll);
}

void mend_sources_if_due(Context context, Model& model, const tensor::Cells& all) {
  const Accounts& accounts = model.summary.accounts;
  const double since = model.sources.mended_at.value_or(accounts.swept.changed);
  if (accounts.now.changed - since > kGrowthToMend * model.summary.energy)
    mend(context, model, all,
         accounts.now.changed >= model.sources.young_due_at ? Young::kOfRounds : Young::kNone);
}

}  // namespace tidecp::cp
