#include "cp/search/plan.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <atomic>
#include <cmath>
#include <ranges>

#include "base/parallel_teams.h"
#include "cp/gate.h"
#include "cp/search/fold.h"
#include "cp/search/lift.h"
#include "cp/search/tangle.h"
#include "cp/search/verify.h"
#include "cp/search_policy.h"

namespace tidecp::cp {
namespace {

// Each kind of random start finds optima that the others miss, so they take turns.
Factors random_start(const Als& als, size_t number, uint64_t seed) {
  const Settings& settings = als.settings();
  const EffortPolicy& policy = settings.search->effort;
  const Signs both = settings.nonnegative() ? Signs::kHalfZero : Signs::kBoth;
  Factors start = als.random(settings.rank, seed, number % 2 == 0 ? Signs::kPositive : both);
  for (int done = 0; done < policy.wild_sweeps; ++done)
    als.sweep(start, Restraint::kReadable, kOrders[number / 2 % kOrders.size()]);
  als.accelerate(start, policy.long_run, policy.settled_start);
  return start;
}

// The best of a few random starts meets the search's model.
double try_starts_here(Search& search, uint64_t seed) {
  const Als& als = search.als();
  const size_t count = als.settings().search->effort.starts_in_a_try;
  Factors best;
  for (size_t first = 0; first < count;) {
    std::vector<Factors> starts(std::min<size_t>(threads_at_hand(), count - first));
    parallel_teams(starts.size(), [&](size_t i, int /*slot*/) {
      starts[i] = random_start(als, first + i, mix(seed) + first + i);
    });
    for (Factors& start : starts) {
      // Most nonnegative starts lose a column or two, and no sweep brings those back.
      if (als.settings().nonnegative() && !(hadamard(start.grams).diagonal().minCoeff() > 0))
        start = search.regrown(std::move(start.rows));
      if (first++ == 0 || als.cost(start) < als.cost(best)) best = std::move(start);
    }
  }
  return search.try_model(std::move(best));
}

// The same on a smaller core, if the tensor is large enough to have one.
double try_starts(Search& search, uint64_t seed) {
  const Als& als = search.als();
  const EffortPolicy& policy = als.settings().search->effort;
  const CoreSize size{policy.work_of_starts, policy.label_work, SIZE_MAX / 4};
  const tensor::Cells& cells = als.layout().cells();
  if (size.work_of(cells.pieces(), cells.label_count()) < 2 * size.work)
    return try_starts_here(search, seed);
  Lift core(als, size, seed);
  Factors base = core.shrunk(search.best());
  core.als().sweep(base);
  core.als().accelerate(base, policy.wild_sweeps, policy.settled_start);
  Search rehearsal(core.als(), base, seed);
  if (try_starts_here(rehearsal, seed) == 0) return 0;
  Factors other = core.lifted(search.best(), base, rehearsal.best());
  als.sweep(other, Restraint::kReadable, Order::kByNumber);
  als.accelerate(other, policy.paid_sweeps, policy.settled_start);
  return search.try_model(std::move(other));
}

// Where the challenger of a try comes from. The dearest are first, so that threads end together.
enum class Start : uint8_t { kRide, kRandom, kRecruit, kTwins };

struct Try {
  Start start;
  Draft draft{};  // Of recruits.
};

double make_try(const Try& it, Search& search, uint64_t seed) {
  if (it.start == Start::kRandom) return try_starts(search, seed);
  if (it.start == Start::kRecruit) return search.try_recruits(it.draft);
  return it.start == Start::kRide ? search.try_ride() : search.try_twins();
}

class Plan {
 public:
  Plan(Search& search, Effort effort, uint64_t seed, absl::FunctionRef<void()> pause)
      : search_(search), effort_(effort), seed_(mix(seed)), pause_(pause) {}

  Searched run() {
    note("scouts", search_.grow(parties()));
    const bool unfolded = is_signed() && !is_crowded(grams()) && search_.unfold();
    if (unfolded) note("unfolding", 0);
    if (fit() < kPromisedRatio) fold();
    const bool was_upset = is_upset();
    if (fit() < kPromisedRatio) leave_optimum();
    if (const int free = std::min<double>(effort_.sweeps / 3, policy_.long_run); free >= 2)
      als_.accelerate(search_.best(), free, policy_.settled);
    settle(als_, search_.best(), gained_ + effort_.swept);
    int faint = 0;
    while (faint < policy_.most_wins && search_.try_faint()) ++faint;
    note("settling", 0);
    return {unfolded || faint > 0, was_upset};
  }

 private:
  const PerMode& grams() const { return search_.best().grams; }
  double fit() const { return als_.fit(search_.best()); }
  bool is_signed() const { return !als_.settings().nonnegative(); }

  bool is_decisive(double energy) const {
    return energy > std::max(search_.allowance(), policy_.least_cells * als_.mean_energy());
  }

  double sudden() const {
    const std::vector<double>& finds = search_.finds();
    return std::max(effort_.sudden,
                    std::min(effort_.unchecked, finds.empty() ? 0 : std::ranges::max(finds)));
  }

  // Whether the changes may have brought patterns that no earlier search has met.
  bool is_upset() const {
    return effort_.growth >= policy_.growth_of_a_load || is_decisive(sudden()) ||
           (!effort_.doubts_gains && gained_ > policy_.large_gain * search_.allowance());
  }

  // Whether another optimum could be 2% better by holding one pattern more, or in another way.
  bool is_rugged() const {
    return is_decisive(search_.best_left_out()) || fit() < als_.settings().search->very_poor_fit ||
           is_crowded(grams()) || als_.values() == tensor::Values::kCount;
  }

  // Work that is too little for a try buys one now and then.
  int tries(const MovePolicy& terms) {
    const bool rugged = is_rugged();
    const double earned = terms.for_growth * effort_.growth * (rugged ? policy_.rugged_bonus : 1);
    const double free = effort_.sweeps * (1 + policy_.load_bonus * effort_.growth) / terms.sweeps;
    const double luck = (mix(++seed_) >> 11) * 0x1p-53;
    const int granted = !is_upset() ? 0 : rugged ? terms.if_rugged : terms.if_upset;
    return std::clamp<double>(terms.least + earned + free + luck, granted, terms.if_rugged);
  }

  // How many in a row may gain nothing. The second has fine seeds.
  int parties() {
    if (fit() >= kPromisedRatio) return 1;
    const bool has_light_rivals =
        fineness_for(grams(), fit(), als_.energy()) > als_.settings().search->core.usual_fineness;
    return std::max(tries(policy_.scouts), has_light_rivals ? 2 : 1);
  }

  // A start's cost grows with the square of the rank. The few that remain are still more than a
  // refit of five random starts has.
  int affordable_starts() const {
    const double cheapness = policy_.rank_of_all_starts / als_.settings().rank;
    return std::max(2.0, policy_.starts.if_rugged * cheapness * cheapness);
  }

  void note(std::string_view name, double gain) {
    gained_ += gain;
    pause_();
    spdlog::debug("{} gained {:.2f} of the allowance, for a fit of {:.5f}", name,
                  gain / search_.allowance(), fit());
  }

  void fold() {
    if (tries(effort_.has_inventory && !is_upset() ? policy_.repeated_folds : policy_.folds) == 0)
      return;
    for (int wins = 0; wins < policy_.most_wins; ++wins) {
      const double gain = search_.try_folds();
      note("an inventory", gain);
      if (gain == 0) return;
    }
  }

  // Each try begins with the best model and sees no other, so they run side by side. The winners
  // then meet in order. Returns their starts.
  std::vector<Start> try_all(std::span<const Try> starts) {
    std::vector<std::optional<Factors>> winners(starts.size());
    std::atomic<size_t> next = 0;
    const uint64_t seed = mix(++seed_);
    const tensor::Cells& cells = als_.layout().cells();
    const CorePolicy& core = als_.settings().search->core;
    const double bytes =
        core.bytes * core.work_of(cells.pieces(), cells.label_count(), grams()[0].cols());
    const auto lanes = std::clamp<double>(als_.settings().search_bytes / bytes, 1, starts.size());
    parallel_teams(static_cast<size_t>(lanes), [&](size_t /*lane*/, int slot) {
      const absl::Cleanup stop_others = [&] { next = starts.size(); };
      for (size_t i = next++; i < starts.size(); i = next++) {
        if (slot == 0) pause_();
        Search own = search_.fork(seed + i);
        if (make_try(starts[i], own, seed + i) > 0) winners[i] = std::move(own.best());
      }
    });
    std::vector<size_t> order;
    for (size_t i = 0; i < starts.size(); ++i) {
      if (winners[i]) order.push_back(i);
    }
    std::ranges::stable_sort(order, {}, [&](size_t i) { return als_.cost(*winners[i]); });
    std::vector<Start> won;
    const double before = als_.cost(search_.best());
    for (const size_t i : order) {
      if (won.empty()) {
        search_.best() = *std::move(winners[i]);
      } else if (won.size() < policy_.winners_met) {
        search_.try_model(*std::move(winners[i]));
      }
      won.push_back(starts[i].start);
    }
    note("other starts", before - als_.cost(search_.best()));
    return won;
  }

  // At a low rank they are cheap, and each component is a large part of the fit.
  void add_recruits(std::vector<Try>& starts) {
    const std::vector<Draft> crossed = search_.drafts();
    if (crossed.empty()) return;
    const int count =
        std::max(tries(policy_.recruits), policy_.rank_of_one_recruit / als_.settings().rank);
    for (const Draft& draft : crossed | std::views::take(count))
      starts.push_back({Start::kRecruit, draft});
  }

  // A start that has won is tried again, and so are recruits and twins, which are cheap.
  void leave_optimum() {
    const bool may_ride = is_signed() && is_crowded(grams());
    std::vector<Try> starts;
    const auto add = [&](Start start, int count) { starts.insert(starts.end(), count, {start}); };
    add(Start::kRide, may_ride ? tries(policy_.rides) : 0);
    add(Start::kRandom, std::min(tries(policy_.starts), affordable_starts()));
    add_recruits(starts);
    add(Start::kTwins, effort_.is_thorough ? policy_.twins.if_rugged : tries(policy_.twins));
    if (starts.empty()) return;
    // The gate books what a model forgoes by not letting its components cancel. Only the whole gain
    // counts against that, since it may come in small steps.
    const double booked =
        is_signed() ? forgone(grams(), search_.best_left_out(), search_.allowance()) : 0;
    std::optional<Factors> readable;
    if (booked > 0) readable = search_.best();
    for (int wins = 0; wins < policy_.most_wins; ++wins) {
      const std::vector<Start> won = try_all(starts);
      if (won.empty()) break;
      starts.clear();
      for (const Start start : {Start::kRide, Start::kRandom, Start::kTwins})
        add(start, std::ranges::find(won, start) != won.end() ? 1 : 0);
      add(Start::kTwins, tries(policy_.twins));
      note("scouts", search_.grow(1));
      add_recruits(starts);
    }
    if (readable &&
        als_.cost(*readable) - als_.cost(search_.best()) < booked + kClearWin * search_.allowance())
      search_.best() = *std::move(readable);
  }

  Search& search_;
  const Als& als_ = search_.als();
  const EffortPolicy& policy_ = als_.settings().search->effort;
  const Effort effort_;
  uint64_t seed_;
  const absl::FunctionRef<void()> pause_;
  double gained_ = 0;
};

}  // namespace

Effort effort_for(Settings settings, const Summary& summary, double pieces) {
  const EffortPolicy& policy = settings.search->effort;
  const bool known = summary.accounts.trusted() && summary.energy > 0 && !is_unsearched(summary);
  const double rank = settings.rank;
  const double one_sweep = 1000 + pieces * std::max(rank, 16.0) / 32 + rank * rank * rank / 10;
  double sweeps = policy.free_work / one_sweep;
  if (pieces < policy.tiny_pieces) sweeps = std::max(sweeps, 2 * policy.small_sweeps);
  sweeps *= settings.effort;
  return {.growth = known ? std::min(unswept(summary.accounts) / summary.energy, 1.0) : 1,
          .sweeps = sweeps,
          .small = sweeps >= policy.small_sweeps};
}

Searched run_plan(Search& search, Effort effort, uint64_t seed, absl::FunctionRef<void()> pause) {
  return Plan(search, effort, seed, pause).run();
}

bool creeps(const Als& als, const Factors& model) {
  return als.values() == tensor::Values::kCount ||
         inflation(model.grams) > als.settings().search->effort.tangled;
}

double settle(const Als& als, Factors& model, double gained) {
  const EffortPolicy& policy = als.settings().search->effort;
  const bool is_slow = creeps(als, model);
  const auto exceeds = [&](double share) {
    return als.layout().team().agree(is_slow &&
                                     gained > share * allowance(als.fit(model), als.energy()));
  };
  if (!exceeds(policy.unsettled)) return 0;
  const bool is_dear = als.layout().team().agree(als.layout().cells().pieces() > policy.dear_sweep);
  for (int done = 0; done < policy.most_runs; ++done) {
    const double before = als.cost(model);
    als.accelerate(model, policy.paid_sweeps << done,
                   done == 0 ? policy.settled_start : policy.settled);
    gained = before - als.cost(model);
    if (als.layout().team().is_root()) {
      spdlog::debug("up to {} sweeps of {} cells gained {:.2f} of the allowance",
                    policy.paid_sweeps << done, als.nonzeros(),
                    gained / allowance(als.fit(model), als.energy()));
    }
    if (!exceeds(policy.worth_a_longer_run)) return 0;
    if (is_dear && !exceeds(policy.worth_a_dear_run)) break;
  }
  return gained;
}

}  // namespace tidecp::cp
