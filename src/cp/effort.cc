#include "cp/effort.h"

#include <algorithm>

#include "cp/gate.h"
#include "cp/prune.h"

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
  // work.
  double poor_fit = 0.45;
  int high_rank = 64;
  uint64_t few_cells = 10'000;
  double new_tensor_bonus = 25;

  // A model is tangled if its components have this many times its own energy, so that they cancel.
  // ALS then creeps upward for hundreds of sweeps, and random starts may win.
  double tangled = 1.1;
  double tangled_sweeps = 500;  // For each time that the tensor is all new.
  double most_tangled_bonus = 50;

  // A model is crowded if its components' columns in one mode of hosts have this mean squared
  // cosine, as in the logs of one site. Only such models have been seen to lose to a random start,
  // and they are not tangled until one has won.
  double crowded = 0.1;
  double crowded_starts = 5;  // For each time that the tensor is all new.
  // A tensor that has less than doubled keeps what earlier starts found. Else the backlog that
  // builds up during one start would call for the next.
  double least_crowded_growth = 0.5;
  double most_crowded_bonus = 500;
  // They have also lost to a model built from nothing, which takes many sweeps to show its worth.
  double crowded_rebuilds = 7;  // For each time that the tensor is all new.
  double least_sweeps_to_rebuild = 1;

  double settled = 1e-5;  // ALS stops once a sweep moves the fit by under this share of itself.

  // Gains, in shares of the gate's allowance.
  double some_gain = 0.02;
  double unsettled = 0.01;
  double promising = 0.1;
  double large_gain = 0.5;
  double upheaval = 5;

  int most_contests = 60;
  double most_idle_contests = 4;
  double growth_for_a_contest = 0.1;  // Each such share of new energy allows another idle one.
  int most_paid_sweeps = 8;

  // About what a move of each kind takes, in sweeps.
  double contest_sweeps = 6;
  double fresh_sweeps = 30;
  double random_sweeps = 60;
  double long_run = 100;

  // On most tensors random starts are hopeless, and two that end below this share of the fit show
  // it.
  int most_random_starts = 10;
  double hopeless = 0.97;
};
constexpr Policy kPolicy;

// Every member must make the same moves, so each choice is the root's.
class Improver {
 public:
  Improver(Als& als, Search& search, Effort effort)
      : als_(als), search_(search), effort_(effort), sweeps_(effort.sweeps) {}

  double run() {
    const double gain = hold_contests();
    if (agree(rugged())) sweeps_ *= 1 + kPolicy.new_tensor_bonus * effort_.growth;
    // Services that share a port and their hours are tangled too, with nothing to gain by it.
    const bool creeps = agree(tangled() && (!effort_.calm || crowded()));
    if (creeps) sweeps_ = std::max(sweeps_, tangled_sweeps());
    settle(sweeps_ / (creeps ? 2 : 3), creeps);
    if (affords(kPolicy.fresh_sweeps) && effort_.small()) search_.fresh_contest();
    if (agree(rugged() && crowded() && rebuild_is_due())) rebuild();
    try_random_starts();
    return gain;
  }

 private:
  bool agree(bool choice) const { return als_.layout().team().agree(choice); }
  bool exceeds(double gain, double share) const {
    return agree(gain > share * search_.allowance());
  }
  bool affords(double sweeps) const { return search_.work() + sweeps <= sweeps_; }

  bool rugged() const {
    const Factors& model = search_.incumbent();
    return als_.fit(model) < kPolicy.poor_fit ||
           (model.width() > kPolicy.high_rank && als_.nonzeros() < kPolicy.few_cells);
  }

  bool tangled() const {
    const Small overlap = hadamard(search_.incumbent().grams);
    return overlap.trace() > kPolicy.tangled * overlap.sum();
  }

  bool crowded() const {
    const auto shared = [](const Small& gram) {
      const Eigen::VectorXd scale = inverse_norms(gram);
      const Small cosines = scale.asDiagonal() * gram * scale.asDiagonal();
      return cosines.squaredNorm() - cosines.trace() > kPolicy.crowded * cosines.size();
    };
    const PerMode& grams = search_.incumbent().grams;
    return shared(grams[0]) || shared(grams[1]);
  }

  double crowded_sweeps() const {
    if (effort_.growth < kPolicy.least_crowded_growth) return 0;
    return std::min(std::floor(kPolicy.crowded_starts * effort_.growth) * kPolicy.long_run,
                    kPolicy.most_crowded_bonus * effort_.sweeps);
  }

  bool rebuild_is_due() const {
    return !search_.has_miniature() && effort_.sweeps >= kPolicy.least_sweeps_to_rebuild &&
           effort_.luck < kPolicy.crowded_rebuilds * effort_.growth;
  }

  // Its work is on top of the rest. Whichever model wins may still gain 2% by ALS alone.
  void rebuild() {
    const double before = search_.work();
    search_.fresh_contest(kPolicy.long_run);
    settle(kPolicy.long_run, true);
    sweeps_ += search_.work() - before;
  }

  double clear_lead() const { return (kClearLead - 1) * losses(search_.incumbent().grams).front(); }

  double tangled_sweeps() const {
    return std::min(kPolicy.tangled_sweeps * effort_.growth,
                    kPolicy.most_tangled_bonus * effort_.sweeps);
  }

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

  void settle(double sweeps, bool creeps) {
    if (sweeps >= 2)
      return als_.accelerate(search_.incumbent(), std::min(sweeps, kPolicy.long_run),
                             kPolicy.settled);
    // On raw counts too ALS converges slowly, and one sweep leaves most of 2% for a refit to gain.
    if (!creeps && als_.layout().cells().values() != tensor::Values::kCount) return;
    for (int done = 0; done < kPolicy.most_paid_sweeps; ++done) {
      if (!exceeds(als_.sweep(search_.incumbent()), kPolicy.unsettled)) return;
    }
  }

  void try_random_starts() {
    // If no refresh can afford a random start, one in several takes the work that the others saved.
    const bool saves = sweeps_ >= 2 * kPolicy.small_sweeps && (effort_.small() || agree(tangled()));
    if (saves && effort_.luck * kPolicy.long_run < sweeps_ / 2) {
      sweeps_ = std::max(sweeps_, search_.work() + kPolicy.long_run);
    }
    if (agree(rugged() && crowded()))
      sweeps_ = std::max(sweeps_, search_.work() + crowded_sweeps());
    bool won = false;
    for (int starts = 0, hopeless = 0;
         starts < kPolicy.most_random_starts && hopeless < 2 && affords(kPolicy.random_sweeps);
         ++starts) {
      const double before = als_.fit(search_.incumbent());
      const double reached =
          search_.random_contest(std::min(sweeps_ - search_.work(), kPolicy.long_run));
      hopeless += agree(reached < kPolicy.hopeless * before);
      if (!agree(reached > before)) continue;
      search_.hopeful_contest(0);
      won = true;
    }
    if (!won) return;
    hold_contests();
    settle(sweeps_ / 3, true);
  }

  Als& als_;
  Search& search_;
  const Effort effort_;
  double sweeps_;  // The free work, with its bonuses.
};

}  // namespace

bool Effort::small() const { return sweeps >= kPolicy.small_sweeps; }

Effort effort_for(Settings settings, const Summary& summary, double pieces, uint64_t seed) {
  const bool known = summary.accounts.trusted() && summary.energy > 0;
  const double growth = known ? std::min(unswept(summary.accounts) / summary.energy, 1.0) : 1;
  const double rank = settings.rank;
  const double one_sweep = 1000 + pieces * std::max(rank, 16.0) / 32 + rank * rank * rank / 10;
  double sweeps = kPolicy.free_work / one_sweep;
  if (pieces < kPolicy.tiny_pieces) sweeps = std::max(sweeps, 2 * kPolicy.small_sweeps);
  return {growth, sweeps * settings.effort, (mix(seed) >> 11) * 0x1p-53};
}

double improve(Als& als, Search& search, Effort effort) {
  return Improver(als, search, als.layout().team().agree(effort)).run();
}

}  // namespace tidecp::cp
