#include "cp/update/row_step.h"

#include "tensor/kernels/nonnegative.h"

// Rows are held in arrays of vectors, which must have a fixed size.
#define HWY_DISABLED_TARGETS (HWY_SVE | HWY_SVE2 | HWY_SVE_256 | HWY_SVE2_128 | HWY_RVV)
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "cp/update/row_step.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>
// These must follow those two.
#include "factors/packing-inl.h"
#include "tensor/kernels/row_vectors-inl.h"

HWY_BEFORE_NAMESPACE();
namespace tidecp::cp::HWY_NAMESPACE {
namespace hn = hwy::HWY_NAMESPACE;

using factors::Word;
using tensor::Matrix;
using tensor::HWY_NAMESPACE::Row;
using tensor::HWY_NAMESPACE::RowVectors;

// P'P, P'S and S'S of a move. Each pair of columns has its four products side by side, so a row
// takes one vector operation for each pair of its nonzeros.
class MoveSums {
 public:
  explicit MoveSums(size_t rank) : rank_(rank), pairs_(first_pair(rank), Quad{}) {}

  // `columns` ascend, and are all in which either row is nonzero.
  HWY_INLINE void add(std::span<const uint16_t> columns, const float* previous, const float* now) {
    std::array<Quad, Matrix::kMaxColumns> rights;
    for (size_t i = 0; i < columns.size(); ++i) {
      const double before = previous[columns[i]];
      const double step = now[columns[i]] - before;
      rights[i] = Quad{before, step, before, step};
      const Quad left{before, before, step, step};
      Quad* const line = &pairs_[first_pair(columns[i])];
      HWY_UNROLL(1) for (size_t k = 0; k <= i; ++k) line[columns[k]] += left * rights[k];
    }
  }

  void write(Cache::Move& move) const {
    for (size_t r = 0; r < rank_; ++r) {
      for (size_t c = 0; c <= r; ++c) {
        const Quad& sums = pairs_[first_pair(r) + c];
        move.previous_by_previous(r, c) = move.previous_by_previous(c, r) = sums[0];
        move.previous_by_step(r, c) = sums[1];
        move.previous_by_step(c, r) = sums[2];
        move.step_by_step(r, c) = move.step_by_step(c, r) = sums[3];
      }
    }
  }

 private:
  using Quad = double __attribute__((vector_size(4 * sizeof(double))));

  static size_t first_pair(size_t column) { return column * (column + 1) / 2; }

  size_t rank_;
  tensor::Buffer<Quad> pairs_;
};

template <size_t kRank>
class RowStepper {
 public:
  RowStepper(const RowRule& rule, const ModeSums& sums, const RowList& list)
      : rule_(rule), sums_(sums), list_(list) {
    if (rule.nonnegative_normal) nonnegative_.emplace(*rule.nonnegative_normal, &rule.negligible);
  }

  SteppedRows run(Verdicts& verdicts, Shards* dense) {
    constexpr size_t kAhead = 6;
    for (size_t i = 0; i < list_.rows.size(); ++i) {
      if (i + kAhead < list_.rows.size()) fetch(i + kAhead);
      const RowList::Row& row = list_.rows[i];
      const bool is_named = row.label != RowList::kNotNamed;
      load(i);
      solve();
      if (rule_.options.is_complete) add_crosstalk();
      const Verdict verdict = rule_.judge ? judge(i) : kRestless;
      if (rule_.judge && is_named) verdicts[row.label] |= verdict;
      keep_sums(row.place, verdict);
      if (!row.is_forced && !has_moved()) continue;
      rows_.add(row.place, now_.data());
      if (dense != nullptr && is_named) write_dense(row.label, *dense);
      add_to_totals();
    }
    moves_.write(totals_.move);
    SteppedRows stepped{std::move(totals_), rows_.finish()};
    for (auto& writer : active_) stepped.active.push_back(writer.finish());
    for (auto& writer : resting_) stepped.resting.push_back(writer.finish());
    return stepped;
  }

 private:
  // An open bin's sums: of its active part with the changes, and of all its cells.
  struct OfBin {
    Row active, all;
    const float* changes;  // Null for zeros.
    bool is_read;
  };

  // Null for zeros.
  static const float* row_in(const Sums& sums, tensor::Index label) {
    if (label == RowList::kNotNamed || sums.rows.rows() == 0) return nullptr;
    if (!sums.labels) return sums.rows.row(label).data();
    return sums.labels->labels().contains(label) ? sums.rows.row(sums.labels->before(label)).data()
                                                 : nullptr;
  }
  static const Word* row_in(std::span<const Word* const> rows, size_t i) {
    return rows.empty() ? nullptr : rows[i];
  }

  void fetch(size_t i) const {
    const auto fetch_packed = [](const Word* packed) {
      if (packed == nullptr) return;
      __builtin_prefetch(packed);
      __builtin_prefetch(packed + 15);
    };
    const tensor::Index label = list_.rows[i].label;
    fetch_packed(list_.rows[i].packed);
    vectors_.fetch(row_in(sums_.rest, label));
    for (size_t b = 0; b < open_.size(); ++b) {
      vectors_.fetch(row_in(sums_.open[b].changes, label));
      if (sums_.open[b].all) vectors_.fetch(row_in(*sums_.open[b].all, label));
      fetch_packed(row_in(list_.open[b].active, i));
      fetch_packed(row_in(list_.open[b].resting, i));
    }
  }

  HWY_INLINE void add_packed(const Word* packed, const Weights& scales, Row& to) {
    if (packed == nullptr) return;
    factors::HWY_NAMESPACE::expand_row(
        packed, vectors_.cols(), [&](auto d, size_t j, auto values) HWY_ATTR {
          hn::Store(hn::MulAdd(values, hn::Load(d, scales.data() + j), hn::Load(d, &to[j])), d,
                    &to[j]);
        });
  }

  // It leaves out the open bins' crosstalk, which is dense. The rule has it in `by_previous`.
  HWY_INLINE void load(size_t i) {
    const RowList::Row& row = list_.rows[i];
    vectors_.set(nullptr, previous_);
    add_packed(row.packed, rule_.scales, previous_);
    vectors_.set(row_in(sums_.rest, row.label), news_);
    vectors_.set(nullptr, missed_);
    vectors_.set(nullptr, alignment_);
    for (size_t b = 0; b < open_.size(); ++b) {
      const RowRule::OfBin& bin = rule_.open[b];
      auto& [active, all, changes, is_read] = open_[b];
      changes = row_in(sums_.open[b].changes, row.label);
      if (changes != nullptr) vectors_.add_scaled(changes, bin.row.data(), news_);
      if (!bin.is_summed) continue;
      vectors_.set(changes, active);
      add_packed(row_in(list_.open[b].active, i), bin.scales, active);
      vectors_.set(active.data(), all);
      add_packed(row_in(list_.open[b].resting, i), bin.scales, all);
      is_read = sums_.open[b].all.has_value();
      if (is_read) {
        vectors_.set(row_in(*sums_.open[b].all, row.label), active);
        if (bin.is_reread) {
          vectors_.add_difference(active.data(), all.data(), bin.aligned.data(), missed_);
        }
        vectors_.set(active.data(), all);
      }
      if (!rule_.options.aligns) continue;
      vectors_.add_difference(all.data(), changes != nullptr ? changes : kZeros.data(),
                              bin.drift.data(), alignment_);
    }
  }

  HWY_INLINE void solve() {
    vectors_.set(previous_.data(), now_);
    if (!rule_.is_trusted) return;
    vectors_.set(nonnegative_ ? news_.data() : nullptr, spare_);
    if (!nonnegative_) vectors_.add_product(news_, rule_.by_news, spare_);
    vectors_.add_product(previous_, rule_.by_previous, spare_);
    if (rule_.options.aligns) {
      vectors_.add(missed_.data(), alignment_);
      vectors_.add_product(alignment_, rule_.by_alignment, spare_);
    }
    nonnegative_ ? nonnegative_->solve(spare_.data(), now_.data())
                 : vectors_.add(spare_.data(), now_);
    vectors_.sparsify(now_, rule_.negligible);
  }

  HWY_INLINE void add_crosstalk() {
    for (size_t b = 0; b < open_.size(); ++b) {
      const RowRule::OfBin& bin = rule_.open[b];
      if (!bin.is_summed) continue;
      if (!open_[b].is_read) {
        vectors_.add_product(previous_, bin.crosstalk, open_[b].all);
      } else if (bin.is_reread && rule_.judge) {
        vectors_.set(nullptr, spare_);
        vectors_.add_product(previous_, bin.crosstalk, spare_);
        vectors_.add_difference(kZeros.data(), spare_.data(), bin.aligned.data(), missed_);
      }
    }
  }

  HWY_INLINE float norm(const float* row, const Weights& weights) const {
    return row == nullptr ? 0 : std::sqrt(vectors_.energy(row, weights.data()));
  }

  HWY_INLINE Verdict judge(size_t i) {
    const Judge& judge = *rule_.judge;
    vectors_.set(nullptr, spare_);
    vectors_.add_difference(now_.data(), previous_.data(), judge.norms.data(), spare_);
    Judge::Sizes sizes{.before = norm(previous_.data(), judge.norms),
                       .now = norm(now_.data(), judge.norms),
                       .step = std::sqrt(vectors_.energy(spare_.data()))};
    for (size_t b = 0; b < open_.size(); ++b) {
      const Judge::OfBin& bin = judge.open[b];
      const OfBin& sums = open_[b];
      sizes.was_restless |= row_in(list_.open[b].active, i) != nullptr;
      if (bin.is_filling)
        sizes.awaited += std::max(norm(sums.changes, bin.more), norm(sums.all.data(), bin.growth));
      if (rule_.open[b].is_reread) {
        judge.count_missed(sizes.now, norm(missed_.data(), judge.inverse_norms),
                           norm(sums.all.data(), bin.row), totals_.counts);
      }
    }
    sizes.awaited = std::max(sizes.awaited, norm(news_.data(), judge.inverse_norms));
    return judge.by_step(sizes, totals_.counts);
  }

  HWY_INLINE void keep_sums(const factors::Place& place, Verdict verdict) {
    for (size_t b = 0; b < open_.size(); ++b) {
      OfBin& bin = open_[b];
      if (!rule_.open[b].is_summed) continue;
      if (rule_.rebuilds) {
        vectors_.set(bin.all.data(), bin.active);
      } else if (!bin.is_read && (bin.changes == nullptr || vectors_.is_zero(bin.changes))) {
        continue;
      }
      vectors_.sparsify(bin.active, rule_.negligible_sums);
      if (vectors_.is_zero(bin.active.data()) ||
          vectors_.energy(bin.active.data(), rule_.negligible_sums.norms.data()) < rule_.least_sums)
        continue;
      vectors_.set(nullptr, spare_);
      vectors_.add_scaled(bin.active.data(), rule_.open[b].inverse_scales.data(), spare_);
      const bool rests = rule_.rebuilds && (verdict & kRestless) == 0;
      (rests ? resting_ : active_)[b].add(place, spare_.data());
    }
  }

  HWY_INLINE bool has_moved() {
    if (!vectors_.is_zero(news_.data())) return true;
    if (!rule_.stores_unpulled) return false;
    vectors_.set(nullptr, alignment_);
    vectors_.add_scaled(previous_.data(), rule_.if_left.data(), alignment_);
    vectors_.set(nullptr, spare_);
    vectors_.add_difference(now_.data(), alignment_.data(), rule_.norms.data(), spare_);
    const float energy = vectors_.energy(previous_.data(), rule_.norms.data());
    return vectors_.energy(spare_.data()) >
           rule_.tolerance * rule_.tolerance * energy + rule_.least_move;
  }

  HWY_INLINE void write_dense(tensor::Index label, Shards& dense) const {
    const tensor::Subset* core = dense.core[rule_.mode].get();
    vectors_.store(now_, dense.own[rule_.mode].row(core ? core->before(label) : label).data());
  }

  HWY_INLINE void add_to_totals() {
    std::array<uint16_t, Matrix::kMaxColumns> listed;
    const std::span columns(listed.data(), vectors_.list_nonzeros(previous_, now_, listed.data()));
    moves_.add(columns, previous_.data(), now_.data());
    const float energy = vectors_.energy(now_.data(), rule_.norms.data());
    for (const size_t r : columns.first(energy >= rule_.least_read ? columns.size() : 0)) {
      const float size = now_[r] * rule_.norms(0, r);
      totals_.led(r) += size * size >= rule_.least_led * energy;
    }
    const auto add_products = [&](const Row& sums, size_t pair) HWY_ATTR {
      vectors_.add_wide_products(sums, previous_, totals_.products.col(2 * pair).data());
      vectors_.add_wide_products(sums, now_, totals_.products.col(2 * pair + 1).data());
    };
    add_products(news_, 0);
    for (size_t b = 0; rule_.options.is_complete && b < open_.size(); ++b) {
      if (rule_.open[b].is_summed) add_products(open_[b].all, b + 1);
    }
    if (!rule_.loudness ||
        vectors_.energy(previous_.data(), rule_.loudness->data()) < rule_.least_loud)
      return;
    vectors_.add_wide_products(previous_, previous_, totals_.loud.col(0).data());
    vectors_.add_wide_products(previous_, now_, totals_.loud.col(1).data());
    vectors_.add_wide_products(now_, now_, totals_.loud.col(2).data());
  }

  static constexpr Row kZeros{};

  Row previous_{}, now_{};  // P and A.
  Row news_{};              // The changes' MTTKRP.
  Row missed_{};            // What the open sums had missed, times the rows of their bins.
  Row alignment_{}, spare_{};

  const RowRule& rule_;
  const ModeSums& sums_;
  const RowList& list_;
  const RowVectors<kRank> vectors_{static_cast<size_t>(rule_.rank)};
  std::vector<OfBin> open_ = std::vector<OfBin>(rule_.open.size());
  std::optional<tensor::NonnegativeSolver> nonnegative_;

  StepTotals totals_{rule_.rank, open_.size()};
  MoveSums moves_{static_cast<size_t>(rule_.rank)};
  factors::BlockWriter rows_{static_cast<size_t>(rule_.rank)};
  std::vector<factors::BlockWriter> active_{open_.size(), rows_};
  std::vector<factors::BlockWriter> resting_ = active_;
};

SteppedRows step_listed(const RowRule& rule, const ModeSums& sums, const RowList& list,
                        Verdicts& verdicts, Shards* dense) {
  constexpr int kUsualRank = 32;
  if (rule.rank == kUsualRank) return RowStepper<kUsualRank>(rule, sums, list).run(verdicts, dense);
  return RowStepper<0>(rule, sums, list).run(verdicts, dense);
}

}  // namespace tidecp::cp::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace tidecp::cp {

HWY_EXPORT(step_listed);

SteppedRows step_listed(const RowRule& rule, const ModeSums& sums, const RowList& list,
                        Verdicts& verdicts, Shards* dense) {
  return HWY_DYNAMIC_DISPATCH(step_listed)(rule, sums, list, verdicts, dense);
}

}  // namespace tidecp::cp
#endif
