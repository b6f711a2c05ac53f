#include "cp/search/effort.h"

#include <algorithm>
#include <cmath>

#include "cp/gate.h"
#include "cp/search/fold.h"
#include "cp/search/inventory.h"
#include "cp/search/prune.h"
#include "cp/search/tangle.h"
#include "cp/search/verify.h"
#include "cp/search_policy.h"

namespace tidecp::cp {
namespace {

// The moves that have a budget.
enum Move : uint8_t {
  kUnfolding,
  kCrossing,
  kEscape,
  kShake,
  kRestart,
  kRebuilding,
  kInventory,
  kMoves
};

// Draws of luck start the budgets. has_changed() shares that of inventories, as it asks the same.
constexpr size_t kFirstDraw = kInventory;

// How long one move is repeated.
struct Series {
  int most_idle;  // Plays in a row that gain no more than `least_gain` of the allowance.
  int most_plays;
  double least_gain = 0;
};

// Each kind of random start finds optima that the other misses, so they take turns.
Signs signs_of(uint64_t start, Settings settings) {
  if (start % 2 == 0) return Signs::kPositive;
  return settings.nonnegative() ? Signs::kHalfZero : Signs::kBoth;
}

// Chooses the moves of one search. Every member must make the same, so each choice is the root's.
class Chooser {
 public:
  Chooser(Als& als, Search& search, Effort effort, std::vector<MoveBudget>& budgets)
      : als_(als), search_(search), effort_(effort), budgets_(budgets), sweeps_(effort.sweeps) {
    // A random part of a try makes a budget that is never kept come out right on average.
    while (budgets_.size() < kMoves) budgets_.push_back({.tries = luck(budgets_.size())});
  }

  double run() {
    double gain = hold_contests();
    gain += hold_fine_contests(gain);
    const bool roomy = search_.has_room();
    if (roomy) {
      unfold();
      gain += hold_folding_contests(gain);
      gain += cross(gain);
      gain += split();
    }
    const double novelty = std::pow(effort_.growth, agree(crowded()) ? 1 : 2);
    if (agree(rugged())) sweeps_ *= 1 + policy_.new_tensor_bonus * novelty;
    const double residual = als_.residual_energy(search_.incumbent());
    double escaped = roomy ? escape(gain) : 0;
    if (roomy) escaped += restart(gain);
    if (roomy) escaped += shake(gain);
    // A challenger that has won by those moves has had all the sweeps that its gain pays for.
    if (agree(escaped == 0 || sweeps_ >= policy_.small_sweeps)) settle(gain + escaped);
    for (int held = 0; held < policy_.most_faint_contests && search_.faint_contest();) ++held;
    // A crowded model gains most by the later moves, and looks cannot see that coming.
    return crowded() ? gain + std::max(residual - als_.residual_energy(search_.incumbent()), 0.0)
                     : gain;
  }

 private:
  using Play = absl::FunctionRef<double(int number, bool has_gained)>;

  template <class T>
  T agree(T choice) const {
    return als_.layout().team().agree(choice);
  }
  bool exceeds(double gain, double share) const {
    return agree(gain > share * search_.allowance());
  }

  double luck(size_t draw) const { return (mix(mix(effort_.seed) + draw) >> 11) * 0x1p-53; }
  double fit() const { return als_.fit(search_.incumbent()); }
  double weakest() const { return losses(search_.incumbent().grams).front(); }
  double last_find() const { return search_.rivals().empty() ? 0 : search_.rivals().front(); }
  double unsearched() const { return std::max(effort_.growth * als_.energy(), effort_.unsearched); }
  bool is_very_poor() const { return fit() < als_.settings().search->very_poor_fit; }
  bool crowded() const { return rugged() && is_crowded(search_.incumbent().grams); }
  bool rugged() const {
    return fit() < policy_.poor_fit ||
           (search_.incumbent().width() > policy_.high_rank && als_.nonzeros() < policy_.few_cells);
  }

  // Whether enough is new to matter, even if it is in patterns so light that few seeds fall on
  // them.
  bool has_changed() const {
    return fit() > 0 && unsearched() / search_.allowance() + luck(kFirstDraw) >= 1;
  }
  bool may_hide_patterns() const {
    return has_changed() &&
           fineness_for(search_.incumbent().grams, fit(), als_.energy()) > kUsualFineness;
  }

  // Whether the model's optimum may have shifted so far that other optima are worth a try now.
  bool is_shaken(double gained) const {
    return agree(is_very_poor() && may_hide_patterns()) ||
           exceeds(gained, effort_.small ? policy_.still : policy_.large_gain);
  }

  bool is_decisive(double energy) const {
    return als_.settings().search->is_decisive(energy, search_.allowance(), als_.mean_energy());
  }

  double best_left_out() const { return std::max(last_find(), search_.best_find_below(weakest())); }

  bool omits_decisive_pattern() const {
    return is_decisive(fit() < kPromisedRatio ? best_left_out() : 0);
  }

  // Whether the changes may have brought a pattern that no earlier refit has met.
  bool is_upset(double gained) const { return is_decisive(std::max(gained, effort_.sudden)); }

  double repeat(Series series, Play play) {
    series = agree(series);
    double total = 0;
    for (int number = 0, idle = 0; number < series.most_plays && idle < series.most_idle;
         ++number) {
      const double gain = play(number, agree(total > 0));
      total += gain;
      idle = exceeds(gain, series.least_gain) ? 0 : idle + 1;
    }
    return total;
  }

  // What the free work buys of a move. Work that is too little for a try buys one now and then.
  int free_tries(const MovePolicy& terms) const {
    if (terms.sweeps == 0 || sweeps_ < policy_.small_sweeps) return 0;
    return std::min<double>(sweeps_ / terms.sweeps + luck(kFirstDraw + 1), terms.most_plays);
  }

  // Plays a move as often as its budget, the free work or `granted` allows, whichever is most.
  double spend(Move move, const MovePolicy& terms, int granted, Play play) {
    MoveBudget& budget = budgets_[move];
    const double earned = terms.tries_for_growth * budget.fortune * unsearched() / als_.energy();
    budget.tries = std::min(budget.tries + earned, terms.most_saved);
    const int tries = std::max(
        {static_cast<int>(budget.tries), granted, std::min(free_tries(terms), terms.most_idle)});
    budget.tries = std::max(budget.tries - tries, 0.0);
    const double gain = repeat({tries, terms.most_plays}, play);
    budget.fortune = gain > policy_.large_gain * search_.allowance()
                         ? policy_.fortune
                         : std::max(policy_.fortune_kept * budget.fortune, 1.0);
    return gain;
  }

  // One contest can miss a pattern, and the next tries other hosts. Earlier refreshes have searched
  // the old cells, so the more is new, the more contests must come up idle and the less each must
  // gain.
  double hold_contests() {
    const double spare =
        effort_.growth / policy_.growth_for_a_contest + sweeps_ / 3 / policy_.contest_sweeps;
    const int most_idle = std::min(1 + spare, policy_.most_idle_contests);
    const double enough = std::max(policy_.large_gain / (1 + 2 * spare), policy_.some_gain);
    double gain = 0;
    double total = 0;
    int second_chances = policy_.most_second_chances;
    for (int contests = 0, idle = 0; contests < policy_.most_contests && idle < most_idle;
         ++contests) {
      // The scouts show whether a sweep would pay, unless the model is far from settled.
      const bool ask = contests > 0 && !exceeds(gain, policy_.upheaval);
      const double least = std::min(policy_.promising, enough) * search_.allowance();
      const double to_beat = weakest();
      const double clear_lead = (kClearLead - 1) * to_beat;
      gain = ask ? search_.hopeful_contest(least)
                 : search_.quick_contest(effort_.calm ? std::min(least, clear_lead) : 0);
      total += gain;
      // While there are unused columns, a contest is limited by its scouts and not by what is left.
      const bool unused = hadamard(search_.incumbent().grams).diagonal().minCoeff() == 0;
      const double promised = gain > 0 ? last_find() - to_beat : 0;
      if (exceeds(gain, unused ? policy_.some_gain : enough)) {
        idle = 0;
      } else if (!exceeds(promised, policy_.large_gain) || second_chances-- <= 0) {
        ++idle;
      }
    }
    return total;
  }

  double hold_fine_contests(double gained) {
    const bool due = may_hide_patterns() || (is_very_poor() && has_changed());
    const int most_idle =
        is_upset(gained) && omits_decisive_pattern() ? policy_.most_idle_fine_contests : due;
    return repeat({most_idle, policy_.most_fine_contests, policy_.some_gain}, [&](int, bool) {
      const double least = policy_.some_gain * search_.allowance();
      const double gain = search_.fine_contest(least);
      // The usual seeds fall on other shapes, but on too few at once for hold_contests() to go on.
      return exceeds(gain, policy_.some_gain) ? gain : gain + search_.hopeful_contest(least);
    });
  }

  // A change of one allowance earns an inventory. After a barren one, the best patterns that probes
  // have found since must add up to one that it would list, unless some changes are unprobed.
  bool earn_inventory(double gained) {
    double& tries = budgets_[kInventory].tries;
    if (!(fit() > 0)) return false;
    if (tries >= 0) {
      tries += unsearched() / search_.allowance();
    } else {
      const bool is_steady = effort_.is_probed && gained < policy_.promising * search_.allowance();
      tries += is_steady ? effort_.sudden / least_useful(search_.standing()) : 1;
      if (!(tries < 0)) tries = 1;
    }
    return tries >= 1;
  }

  // Finds are a sample, so there may be as many like the best as could share all components.
  double hold_folding_contests(double gained) {
    const PerMode& grams = search_.incumbent().grams;
    const std::vector finds((grams.size() - 1) * grams[0].cols(), best_left_out());
    const bool due =
        earn_inventory(gained) && fit() < kPromisedRatio &&
        most_gain_by_sharing(search_.standing(), finds) > policy_.promising * search_.allowance();
    return repeat({due, policy_.most_folding_contests}, [&](int, bool) {
      const double gain = search_.folding_contest();
      budgets_[kInventory].tries = search_.is_barren() ? -1 : 0;
      return gain;
    });
  }

  // It gains no fit, so a try that has made the model more readable is paid back.
  void unfold() {
    if (als_.settings().nonnegative() || agree(crowded())) return;
    const int granted = search_.has_miniature() ? 0 : 1;
    spend(kUnfolding, policy_.unfolding, granted, [&](int, bool) {
      if (search_.unfold()) budgets_[kUnfolding].tries = 1;
      return 0.0;
    });
  }

  // At a very high fit, all that a random start could add is arbitrary blends.
  double cross(double gained) {
    if (agree(fit() >= kPromisedRatio)) return 0;
    const bool loaded = effort_.small && effort_.growth >= policy_.growth_of_a_load;
    const int granted = is_shaken(gained) ? policy_.crossing.most_saved * (loaded ? 2 : 1) : 0;
    const bool lucky = agree(budgets_[kCrossing].fortune > 1);
    const uint64_t first = granted > 0 ? 0 : mix(effort_.seed);
    return spend(kCrossing, policy_.crossing, granted, [&](int number, bool has_gained) {
      const int sweeps = lucky || has_gained ? policy_.settling_sweeps : policy_.random_sweeps;
      return search_.random_contest(sweeps, policy_.settling_sweeps,
                                    signs_of(first + number, als_.settings()));
    });
  }

  // Each contest tries a component at one random time. So while a component is spare, and a split
  // costs the model nothing, they go on until several in a row gain nothing.
  double split() {
    return repeat({policy_.most_idle_splits, policy_.most_split_contests}, [&](int number, bool) {
      return number > 0 && exceeds(weakest(), policy_.some_gain) ? 0 : search_.split_contest();
    });
  }

  // Only crowded models have been seen to lose by more than contests can find, and only while their
  // refreshes gain something. Any other model gets only the escapes that the free work buys.
  double escape(double gained) {
    MovePolicy terms = policy_.escape;
    const bool moves = exceeds(std::max(gained, effort_.pace * unsearched()), policy_.still);
    const bool restarts = agree(effort_.sweeps >= policy_.sweeps_for_restarts && rugged());
    if (restarts) {
      terms.most_plays = policy_.most_restarts;
      terms.most_idle += effort_.growth / policy_.growth_for_a_restart;
    }
    if (crowded()) terms.most_idle = terms.most_plays;
    if (!crowded() || !moves) terms.tries_for_growth = 0;
    const int bought = agree(free_tries(terms));
    terms.most_plays = std::max<int>(bought, 1 + unsearched() / als_.energy() * terms.most_saved);
    const int length = agree<int>(std::min(sweeps_ / std::max(bought, 1) / 2, policy_.long_run));
    const bool may_start_anew = agree(effort_.small && sweeps_ >= policy_.sweeps_from_nothing);
    const bool crosses = agree(bought > 0 || luck(kFirstDraw + 2) < policy_.crossed_escapes);
    return spend(kEscape, terms, 0, [&](int number, bool) {
      return search_.escape(
          {.from_nothing = may_start_anew && (number == 0 || (restarts && number % 3 == 0)),
           .random_sweeps = crosses ? std::max(length, policy_.random_sweeps) : 0,
           .signs = signs_of(number, als_.settings()),
           .most_sweeps = std::max(length, policy_.settling_sweeps)});
    });
  }

  // Whether components that cancel hold less than as many finds would. Each is too dear to give up
  // while the others stay, so no contest replaces them. That takes at least two finds.
  bool is_outgrown() const {
    const std::vector<double> price = prices(search_.incumbent().grams);
    const std::vector<double>& finds = search_.rivals();
    const double most = weakest();
    double lead = 0;
    for (size_t i = 1; i < std::min(price.size(), finds.size()); ++i)
      lead += std::max(std::min(finds[i], most) - price[i], 0.0);
    return lead > policy_.promising * search_.allowance();
  }

  // A change of one allowance earns a refit from nothing, but less after each that was in vain.
  // Returns whether one is due.
  bool earn_rebuilding() {
    MoveBudget& budget = budgets_[kRebuilding];
    if (fit() > 0) budget.tries += budget.fortune * unsearched() / search_.allowance();
    return budget.tries >= 1;
  }

  double rebuild() {
    const double gain = search_.restart(std::nullopt, policy_.long_run);
    MoveBudget& budget = budgets_[kRebuilding];
    const double slower = std::max(budget.fortune / policy_.back_off, policy_.least_fortune);
    budget = {.fortune = exceeds(gain, policy_.promising) ? 1 : slower};
    return gain;
  }

  // The moves above improve on the incumbent, and each knows only some kinds of trap. These are the
  // refits of the promise themselves, which owe it nothing. Escapes from free work do the same.
  double restart(double gained) {
    if (agree(free_tries(policy_.escape) >= policy_.restart.most_plays)) return 0;
    const bool outgrown = agree(has_changed() && is_outgrown());
    if (agree(!omits_decisive_pattern())) return outgrown ? rebuild() : 0;
    const bool upset = agree(is_upset(gained));
    const bool due = agree(earn_rebuilding() || upset || outgrown);
    const double rebuilt = due ? rebuild() : 0;
    // Where random starts have lately won, optima are many and each change shifts them.
    const bool lucky =
        std::max(budgets_[kRestart].fortune, budgets_[kCrossing].fortune) > policy_.fortune / 2;
    const int granted = policy_.restart.most_saved * (upset + (due && lucky));
    const uint64_t first = upset ? 0 : mix(effort_.seed);
    return rebuilt + spend(kRestart, policy_.restart, granted, [&](int number, bool) {
             return search_.restart(signs_of(first + number, als_.settings()), policy_.long_run);
           });
  }

  // A nonnegative model gets parting and regrowing contests in turn. They read all cells, so a
  // tensor with a miniature earns them only while a decisive pattern is left out.
  double shake(double gained) {
    if (!als_.settings().nonnegative() || agree(fit() >= kPromisedRatio) ||
        !search_.has_room(policy_.memory_of_a_shake)) {
      return 0;
    }
    MovePolicy terms = policy_.shake;
    if (search_.has_miniature() && !omits_decisive_pattern()) terms.most_saved = 0;
    const int granted = is_shaken(gained) ? terms.most_saved : 0;
    const uint64_t first = granted > 0 ? 0 : mix(effort_.seed);
    return spend(kShake, terms, granted, [&](int number, bool) {
      return (first + number) % 2 == 1 ? search_.regrowing_contest(policy_.settling_sweeps)
                                       : search_.parting_contest(policy_.settling_sweeps);
    });
  }

  // One sweep leaves a much changed model unsettled: its hosts' rows were solved for ports and
  // times that have since moved. Under a backlog the next refresh comes too soon for that to
  // matter.
  void follow_up(double gained) {
    if (sweeps_ >= policy_.small_sweeps || effort_.growth > policy_.most_growth_to_follow_up)
      return;
    double least = policy_.worth_following_up;
    for (int done = 0; done < policy_.most_follow_ups && exceeds(gained, least); ++done) {
      gained = als_.quick_sweep(search_.incumbent());
      least = policy_.still;
    }
  }

  void settle(double gained) {
    Factors& model = search_.incumbent();
    if (const double free = std::min(sweeps_ / 3, policy_.long_run); free >= 2) {
      als_.accelerate(model, free, policy_.settled);
    }
    // Services that share a port and their hours are tangled too, with nothing to gain by it. On
    // raw counts ALS always converges slowly, and one sweep leaves most of 2% for a refit to gain.
    const bool creeps = als_.layout().cells().values() == tensor::Values::kCount ||
                        (inflation(model.grams) > policy_.tangled && (!effort_.calm || crowded()));
    if (!agree(creeps)) return follow_up(gained);
    if (!exceeds(gained, policy_.unsettled)) return;
    const double more = crowded() ? policy_.crowded_sweeps * unsearched() / als_.energy() : 0;
    const int sweeps = agree<int>(policy_.paid_sweeps + more);
    for (int done = 0; done < policy_.most_runs; ++done) {
      const double before = als_.cost(model);
      als_.accelerate(model, done == 0 ? sweeps : policy_.paid_sweeps << done,
                      done == 0 ? policy_.settled_if_paid : policy_.settled);
      if (!exceeds(before - als_.cost(model), policy_.worth_a_longer_run)) return;
    }
  }

  Als& als_;
  Search& search_;
  const EffortPolicy& policy_ = als_.settings().search->effort;
  const Effort effort_;
  std::vector<MoveBudget>& budgets_;
  double sweeps_;  // The free work, with its bonus.
};

}  // namespace

Effort effort_for(Settings settings, const Summary& summary, double pieces, uint64_t seed) {
  const EffortPolicy& policy = settings.search->effort;
  const bool known = summary.accounts.trusted() && summary.energy > 0 && !is_inherited(summary);
  const double rank = settings.rank;
  const double one_sweep = 1000 + pieces * std::max(rank, 16.0) / 32 + rank * rank * rank / 10;
  double sweeps = policy.free_work / one_sweep;
  if (pieces < policy.tiny_pieces) sweeps = std::max(sweeps, 2 * policy.small_sweeps);
  sweeps *= settings.effort;
  return {.growth = known ? std::min(unswept(summary.accounts) / summary.energy, 1.0) : 1,
          .sweeps = sweeps,
          .small = sweeps >= policy.small_sweeps,
          .seed = seed};
}

double improve(Als& als, Search& search, Effort effort, std::vector<MoveBudget>& budgets) {
  return Chooser(als, search, als.layout().team().agree(effort), budgets).run();
}

}  // namespace tidecp::cp
