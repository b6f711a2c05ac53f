#include "cp/search/effort.h"

#include <algorithm>
#include <cmath>

#include "cp/gate.h"
#include "cp/search/prune.h"
#include "cp/search/tangle.h"
#include "cp/search/verify.h"

namespace tidecp::cp {
namespace {

struct Policy {
  // What any refresh may spend, in cells swept at rank 32, some 30 ns each. A tensor is small if
  // that pays for a few sweeps, and a tiny one counts as small at any rank.
  double free_work = 2e6;
  double small_sweeps = 8;
  double tiny_pieces = 100'000;

  // Local optima differ most where a model fits poorly, or has a high rank and few cells. If such a
  // tensor is all new, and so inherits nothing from earlier searches, it gets this many times the
  // work. The bonus falls with the share that is new, or with its square unless the model is
  // crowded.
  double poor_fit = 0.45;
  int high_rank = 64;
  uint64_t few_cells = 10'000;
  double new_tensor_bonus = 25;

  // Free work buys escapes for any model. If no refresh can afford one, one refresh in several
  // takes the work that the others saved, unless that is next to nothing.
  double escape_sweeps = 50;
  double sweeps_from_nothing = 100;
  double least_saved_sweeps = 8;
  int most_free_escapes = 10;
  int most_idle_escapes = 2;  // In a row, unless the model is crowded.
  // A tensor is so tiny that a few cells move its optimum if any refresh may spend this much. If it
  // fits poorly, each such share of new energy allows another idle escape, and there may be more.
  double sweeps_for_restarts = 190;
  double growth_for_a_restart = 0.005;
  int most_restarts = 30;

  // Only crowded models have been seen to lose by more than contests can find. Their optima shift
  // as cells come. So at any size they get this many escapes, evenly spaced, while the tensor
  // doubles.
  double marks = 6;
  double growth_for_an_escape =
      0.4;  // Each such share of new energy allows another in one refresh.
  double escapes_for_a_crossing = 4;
  int random_sweeps = 4;
  int settling_sweeps = 12;

  // Any model gets a random contest at one of those marks in this many, and when contests have
  // gained much. It gets more for a while after one has gained much.
  double marks_for_a_random_contest = 4;
  double marks_if_lucky = 0.5;
  int most_random_contests = 10;
  int most_idle_after_a_load = 4;  // Of those in a row, in a small tensor.

  // A nonnegative model also gets *shakes*: parting and regrowing contests in turn. They go on
  // until so many in a row have lost. Two come with its random contests unless it has a miniature,
  // since they read all cells.
  double sweeps_for_a_shake = 100;
  int due_shakes = 2;
  int most_idle_shakes = 10;
  int most_shakes = 30;
  double memory_of_a_shake = 1.3;  // Over that of an escape.

  // A model that fits very poorly and is not crowded
  // gets a wide contest at each of those marks, if its refreshes gain this share of the allowance.
  // After a load it gets none, since many contests have just been held.
  double drifting = 0.2;
  double growth_of_a_load = 0.3;

  // Escapes and wide contests hold five or six copies of the core's rows. In a flood of spoofed
  // sources nearly every cell has a row, and those would take many times the memory of all else.
  double most_rows_a_cell = 0.4;
  double copies = 6;  // So many must fit the memory in any case.
  // So few rows are allowed whatever the cells, if the memory has room for all that is then held.
  double few_rows = 150'000;
  double copies_at_most = 12;

  // A model is tangled if it is inflated this much. ALS then creeps upward for long, so it gets
  // more sweeps while they gain. A crowded one gets still more, for each time that its tensor is
  // all new.
  double tangled = 1.1;
  int paid_sweeps = 8;
  double crowded_sweeps = 60;
  double long_run = 100;

  // ALS stops once a sweep moves the fit by under this share of itself. The second is about
  // a gain of `unsettled`.
  double settled = 1e-5;
  double settled_if_paid = 1.4e-4;

  // Gains, in shares of the gate's allowance.
  double unsettled = 0.01;
  double some_gain = 0.02;
  double promising = 0.1;
  double large_gain = 0.5;
  double upheaval = 5;
  double worth_following_up = 0.3;
  double worth_going_on = 0.05;

  double worth_a_longer_run = 0.15;

  int most_runs = 5;  // Each is twice as long as the last.
  int most_follow_ups = 3;
  double most_growth_to_follow_up = 0.25;

  int most_contests = 60;
  int most_fine_contests = 24;
  int most_faint_contests = 8;
  int most_split_contests = 12;
  int most_idle_splits = 3;
  double most_idle_contests = 4;
  double growth_for_a_contest = 0.1;  // Each such share of new energy allows another idle one.
  double contest_sweeps = 6;          // About what one takes.
};
constexpr Policy kPolicy;

// Each kind of random start finds optima that the other misses, so they take turns.
Signs signs_of(int start, Settings settings) {
  if (start % 2 == 0) return Signs::kPositive;
  return settings.nonnegative() ? Signs::kHalfZero : Signs::kBoth;
}

// Every member must make the same moves, so each choice is the root's.
class Improver {
 public:
  Improver(Als& als, Search& search, Effort effort, bool lucky)
      : als_(als), search_(search), effort_(effort), lucky_(lucky), sweeps_(effort.sweeps) {}

  double run() {
    double gain = hold_contests();
    gain += hold_fine_contests();
    const bool roomy = has_room();
    if (roomy && !als_.settings().nonnegative() && !agree(crowded())) search_.unfold();
    const bool random = roomy && random_contest_is_due(gain);
    if (random) gain += hold_random_contests();
    if (roomy && wide_contest_is_due(gain)) gain += search_.wide_contest();
    if (roomy) gain += hold_split_contests();
    const double novelty = std::pow(effort_.growth, agree(crowded()) ? 1 : 2);
    if (agree(rugged())) sweeps_ *= 1 + kPolicy.new_tensor_bonus * novelty;
    const double residual = als_.residual_energy(search_.incumbent());
    const double freely = roomy ? spend_free_work(random) : 0;
    if (!roomy || !agree(make_paid_escapes(gain) > 0)) settle(gain + freely);
    for (int held = 0; held < kPolicy.most_faint_contests && search_.faint_contest();) ++held;
    // A crowded model gains most by the later moves, and looks cannot see that coming.
    return crowded() ? gain + std::max(residual - als_.residual_energy(search_.incumbent()), 0.0)
                     : gain;
  }

 private:
  bool agree(bool choice) const { return als_.layout().team().agree(choice); }
  bool exceeds(double gain, double share) const {
    return agree(gain > share * search_.allowance());
  }

  bool rugged() const {
    const Factors& model = search_.incumbent();
    return als_.fit(model) < kPolicy.poor_fit ||
           (model.width() > kPolicy.high_rank && als_.nonzeros() < kPolicy.few_cells);
  }

  bool crowded() const { return rugged() && is_crowded(search_.incumbent().grams); }

  // For moves that take `times` the memory of an escape.
  bool has_room(double times = 1) const {
    double rows = 0;
    for (const tensor::Matrix& own : search_.incumbent().rows.own) rows += own.rows();
    als_.layout().team().sum({&rows, 1});
    const Settings& settings = als_.settings();
    const double fitting = settings.search_bytes / times * als_.layout().team().size() /
                           (settings.rank * sizeof(float));
    const double few = std::min(kPolicy.few_rows, fitting / kPolicy.copies_at_most);
    const double many =
        std::min(kPolicy.most_rows_a_cell * als_.nonzeros(), fitting / kPolicy.copies);
    return agree(rows < std::max(few, many));
  }

  double clear_lead() const { return (kClearLead - 1) * losses(search_.incumbent().grams).front(); }

  // One contest can miss a pattern, and the next tries other hosts. Earlier refreshes have searched
  // the old cells, so the more is new, the more contests must come up idle and the less each must
  // gain.
  double hold_contests() {
    const double spare =
        effort_.growth / kPolicy.growth_for_a_contest + sweeps_ / 3 / kPolicy.contest_sweeps;
    const int most_idle = std::min(1 + spare, kPolicy.most_idle_contests);
    const double enough = std::max(kPolicy.large_gain / (1 + 2 * spare), kPolicy.some_gain);
    double gain = 0;
    double total = 0;
    for (int contests = 0, idle = 0; contests < kPolicy.most_contests && idle < most_idle;
         ++contests) {
      // The scouts show whether a sweep would pay, unless the model is far from settled.
      const bool ask = contests > 0 && !exceeds(gain, kPolicy.upheaval);
      const double least = std::min(kPolicy.promising, enough) * search_.allowance();
      gain = ask ? search_.hopeful_contest(least)
                 : search_.quick_contest(effort_.calm ? std::min(least, clear_lead()) : 0);
      total += gain;
      // While there are unused columns, a contest is limited by its scouts and not by what is left.
      const bool unused = hadamard(search_.incumbent().grams).diagonal().minCoeff() == 0;
      idle = exceeds(gain, unused ? kPolicy.some_gain : enough) ? 0 : idle + 1;
    }
    return total;
  }

  double hold_fine_contests() {
    if (!agree(may_hide_patterns() || is_very_poor_and_changed())) return 0;
    double total = 0;
    for (int held = 0; held < kPolicy.most_fine_contests; ++held) {
      const double least = kPolicy.some_gain * search_.allowance();
      double gain = search_.fine_contest(least);
      // The usual seeds fall on other shapes, but on too few at once for hold_contests() to go on.
      if (!exceeds(gain, kPolicy.some_gain)) gain += search_.hopeful_contest(least);
      total += gain;
      if (!exceeds(gain, kPolicy.some_gain)) break;
    }
    return total;
  }

  bool random_contest_is_due(double gained) const {
    // At so high a fit, all that it could add is arbitrary blends.
    if (agree(als_.fit(search_.incumbent()) >= kPromisedRatio)) return false;
    const double every = lucky_ ? kPolicy.marks_if_lucky : kPolicy.marks_for_a_random_contest;
    const bool very_poor = als_.fit(search_.incumbent()) < kVeryPoorFit;
    return agree(marks(every) > 0 || (very_poor && may_hide_patterns())) ||
           exceeds(gained, effort_.small() ? kStillShare : kPolicy.large_gain);
  }

  // Whether enough is new to matter, even if it is in patterns so light that few seeds fall on
  // them.
  bool may_hide_patterns() const {
    const Factors& model = search_.incumbent();
    const double fit = als_.fit(model);
    return fit > 0 && marks_apart(search_.allowance()) > 0 &&
           fineness_for(model.grams, fit, als_.energy()) > kUsualFineness;
  }

  bool is_very_poor_and_changed() const {
    const double fit = als_.fit(search_.incumbent());
    return fit > 0 && fit < kVeryPoorFit && marks_apart(search_.allowance()) > 0;
  }

  // Where one random start has won, others often do.
  double hold_random_contests() {
    const bool loaded = effort_.small() && effort_.growth >= kPolicy.growth_of_a_load;
    const int most_idle = loaded ? kPolicy.most_idle_after_a_load : kPolicy.most_idle_escapes;
    double total = 0;
    for (int held = 0, idle = 0; held < kPolicy.most_random_contests && idle < most_idle; ++held) {
      const bool lucky = agree(lucky_ || total > 0);
      const double gain =
          search_.random_contest(lucky ? kPolicy.settling_sweeps : kPolicy.random_sweeps,
                                 kPolicy.settling_sweeps, signs_of(held, als_.settings()));
      total += gain;
      idle = agree(gain > 0) ? 0 : idle + 1;
    }
    return total;
  }

  // Each tries a component at one random time. So while a component is spare, and a split costs the
  // model nothing, they go on until several in a row gain nothing.
  double hold_split_contests() {
    double total = 0;
    for (int held = 0, idle = 0; held < kPolicy.most_split_contests; ++held) {
      const double gain = search_.split_contest();
      total += gain;
      idle = agree(gain > 0) ? 0 : idle + 1;
      if (idle == kPolicy.most_idle_splits ||
          exceeds(losses(search_.incumbent().grams).front(), kPolicy.some_gain))
        break;
    }
    return total;
  }

  double spend_free_work(bool held_random_contests) {
    const double gain = make_free_escapes();
    return gain + shake(held_random_contests && !search_.has_miniature());
  }

  // Free work buys shakes, and some are held in any case if they are `due`.
  double shake(bool due) {
    if (!als_.settings().nonnegative() || agree(als_.fit(search_.incumbent()) >= kPromisedRatio))
      return 0;
    const int most_idle =
        std::clamp<double>(sweeps_ / kPolicy.sweeps_for_a_shake, due ? kPolicy.due_shakes : 0,
                           kPolicy.most_idle_shakes);
    if (most_idle == 0 || !has_room(kPolicy.memory_of_a_shake)) return 0;
    double total = 0;
    for (int held = 0, idle = 0; held < kPolicy.most_shakes && idle < most_idle; ++held) {
      const double gain = held % 2 == 1 ? search_.regrowing_contest(kPolicy.settling_sweeps)
                                        : search_.parting_contest(kPolicy.settling_sweeps);
      total += gain;
      idle = agree(gain > 0) ? 0 : idle + 1;
    }
    return total;
  }

  double make_free_escapes() {
    if (sweeps_ < kPolicy.least_saved_sweeps) return 0;
    const bool restarts = agree(effort_.sweeps >= kPolicy.sweeps_for_restarts && rugged());
    const int count =
        std::min<double>(sweeps_ / kPolicy.escape_sweeps + effort_.luck,
                         restarts ? kPolicy.most_restarts : kPolicy.most_free_escapes);
    const int more_idle = restarts ? effort_.growth / kPolicy.growth_for_a_restart : 0;
    const int most_idle = agree(crowded()) ? count : kPolicy.most_idle_escapes + more_idle;
    double gain = 0;
    for (int made = 0, idle = 0; made < count && idle < most_idle; ++made) {
      const int length = std::min(sweeps_ / count / 2, kPolicy.long_run);
      const double won =
          search_.escape({.from_nothing = (made == 0 || (restarts && made % 3 == 0)) &&
                                          effort_.small() && sweeps_ >= kPolicy.sweeps_from_nothing,
                          .random_sweeps = std::max(length, kPolicy.random_sweeps),
                          .signs = signs_of(made, als_.settings()),
                          .most_sweeps = std::max(length, kPolicy.settling_sweeps)});
      idle = agree(won > 0) ? 0 : idle + 1;
      gain += won;
    }
    return gain;
  }

  double unsearched() const { return std::max(effort_.growth * als_.energy(), effort_.unsearched); }

  // Whether refreshes gain this share of the allowance. If not, the new cells are much like the
  // old, and the optima stay where they are.
  bool moves(double gained, double share) const {
    return exceeds(std::max(gained, effort_.pace * unsearched()), share);
  }

  // Slow moves fall at marks on the running total of changes. These are a power of two apart, so
  // that they stay where they are as the tensor grows. Counts those since the last search, or one
  // in `every`.
  double marks(double every) const { return marks_apart(als_.energy() / kPolicy.marks, every); }

  double marks_apart(double energy, double every = 1) const {
    const double apart = every * std::exp2(std::floor(std::log2(energy)));
    return std::floor(effort_.changed / apart) -
           std::floor((effort_.changed - unsearched()) / apart);
  }

  bool wide_contest_is_due(double gained) const {
    return agree(als_.fit(search_.incumbent()) < kVeryPoorFit && !crowded() && marks(1) > 0 &&
                 unsearched() < kPolicy.growth_of_a_load * als_.energy()) &&
           moves(gained, kPolicy.drifting);
  }

  double make_paid_escapes(double gained) {
    if (!agree(crowded()) || !moves(gained, kStillShare)) return 0;
    const bool crosses = agree(marks(kPolicy.escapes_for_a_crossing) > 0);
    const double most =
        1 + std::min(unsearched() / als_.energy(), 1.0) / kPolicy.growth_for_an_escape;
    const int count = std::min(marks(1), most);
    double gain = 0;
    for (int made = 0; agree(made < count); ++made) {
      gain += search_.escape({.random_sweeps = made == 0 && crosses ? kPolicy.random_sweeps : 0,
                              .most_sweeps = kPolicy.settling_sweeps});
    }
    return gain;
  }

  // One sweep leaves a much changed model unsettled: its hosts' rows were solved for ports and
  // times that have since moved. Under a backlog the next refresh comes too soon for that to
  // matter.
  void follow_up(double gained) {
    if (sweeps_ >= kPolicy.least_saved_sweeps || effort_.growth > kPolicy.most_growth_to_follow_up)
      return;
    double least = kPolicy.worth_following_up;
    for (int done = 0; done < kPolicy.most_follow_ups && exceeds(gained, least); ++done) {
      gained = als_.quick_sweep(search_.incumbent());
      least = kPolicy.worth_going_on;
    }
  }

  void settle(double gained) {
    Factors& model = search_.incumbent();
    if (const double free = std::min(sweeps_ / 3, kPolicy.long_run); free >= 2) {
      als_.accelerate(model, free, kPolicy.settled);
    }
    // Services that share a port and their hours are tangled too, with nothing to gain by it. On
    // raw counts ALS always converges slowly, and one sweep leaves most of 2% for a refit to gain.
    const bool creeps = als_.layout().cells().values() == tensor::Values::kCount ||
                        (inflation(model.grams) > kPolicy.tangled && (!effort_.calm || crowded()));
    if (!agree(creeps)) return follow_up(gained);
    if (!exceeds(gained, kPolicy.unsettled)) return;
    const double more = crowded() ? kPolicy.crowded_sweeps * unsearched() / als_.energy() : 0;
    const int sweeps = als_.layout().team().agree<int>(kPolicy.paid_sweeps + more);
    for (int done = 0; done < kPolicy.most_runs; ++done) {
      const double before = als_.cost(model);
      als_.accelerate(model, done == 0 ? sweeps : kPolicy.paid_sweeps << done,
                      done == 0 ? kPolicy.settled_if_paid : kPolicy.settled);
      if (!exceeds(before - als_.cost(model), kPolicy.worth_a_longer_run)) return;
    }
  }

  Als& als_;
  Search& search_;
  const Effort effort_;
  const bool lucky_;
  double sweeps_;  // The free work, with its bonuses.
};

}  // namespace

bool Effort::small() const { return sweeps >= kPolicy.small_sweeps; }

Effort effort_for(Settings settings, const Summary& summary, double pieces, uint64_t seed) {
  const bool known = summary.accounts.trusted() && summary.energy > 0 && !is_inherited(summary);
  const double growth = known ? std::min(unswept(summary.accounts) / summary.energy, 1.0) : 1;
  const double rank = settings.rank;
  const double one_sweep = 1000 + pieces * std::max(rank, 16.0) / 32 + rank * rank * rank / 10;
  double sweeps = kPolicy.free_work / one_sweep;
  if (pieces < kPolicy.tiny_pieces) sweeps = std::max(sweeps, 2 * kPolicy.small_sweeps);
  return {.growth = growth,
          .changed = summary.accounts.now.changed,
          .sweeps = sweeps * settings.effort,
          .luck = (mix(seed) >> 11) * 0x1p-53};
}

double improve(Als& als, Search& search, Effort effort, bool lucky) {
  return Improver(als, search, als.layout().team().agree(effort), lucky).run();
}

}  // namespace tidecp::cp
