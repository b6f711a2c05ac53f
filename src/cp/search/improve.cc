#include "cp/search/improve.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "cp/gate.h"
#include "cp/search/fold.h"
#include "cp/search/lift.h"
#include "cp/search/negative.h"
#include "cp/search/open_contest.h"
#include "cp/search/prune.h"
#include "cp/search_policy.h"
#include "cp/solve/row_ops.h"

namespace tidecp::cp {
namespace {

bool is_zero(const Factors& model) { return hadamard(model.grams).trace() == 0; }

// What the search's model leaves out. A find that is stronger than the weakest component has failed
// to take its place, so it counts only for as much.
Improved left_out(Search& search) {
  const Als& als = search.als();
  const Scouts scouts = search.scout(Search::Seeds::kUsual);
  const double weakest = prices(search.best().grams).front();
  Improved found{
      .rivals = scouts.energies(),
      .holes = als.values() == tensor::Values::kBinary
                   ? std::vector<Holes>()
                   : find_holes(search.residual(), scouts, search.weakest(), als.mean_energy()),
      .futile = std::max(negative_lead(scouts, scouts.finds.size(), weakest), 0.0)};
  found.unlisted = search.unlisted();
  for (double& rival : found.rivals) rival = std::min(rival, weakest);
  // The last scouts avoid the hosts that earlier ones tried.
  double best = 0;
  for (const double find : search.last_finds()) best = std::max(best, find < weakest ? find : 0);
  if (found.rivals.empty() || best > found.rivals[0])
    found.rivals.insert(found.rivals.begin(), best);
  return found;
}

// What the root has found on a core.
struct Verdict {
  double lead = 0;
  double least_lead = 0;  // That is worth a lift.
  bool is_worth_lifting = false;
  Searched searched;
  Improved left_out;
  bool has_reserves = false;   // They are lifted too, and all cells choose among them.
  bool is_conclusive = false;  // They are all that a false lead could have displaced.
};

class Improver {
 public:
  Improver(Als& als, Factors& model, uint64_t seed) : als_(als), model_(model), seed_(mix(seed)) {}

  Improved run(Effort effort) {
    const double residual = als_.residual_energy(model_) + effort.swept;
    Improved found = is_own_core() ? search_here(effort) : search_cores(effort);
    found.gain = residual - als_.residual_energy(model_);
    return team_.agree(found);
  }

 private:
  double allowance() const { return cp::allowance(als_.fit(model_), als_.energy()); }

  double fineness() const { return fineness_for(model_.grams, als_.fit(model_), als_.energy()); }

  // A core that has brought no component at all has shown nothing.
  bool is_coarse(double grain) const {
    return cp::is_coarse(grain, is_zero(model_) ? HUGE_VAL : fineness(), als_.energy());
  }

  // The usual core, or a larger one if light patterns matter to the fit.
  CoreSize core_size() const {
    return cp::core_size(als_.settings(), model_.grams, als_.fit(model_), als_.energy(),
                         policy_.labels_of_a_search);
  }

  bool is_own_core() const {
    const CoreSize size = core_size();
    const tensor::Cells& cells = als_.layout().cells();
    return team_.size() == 1 && !als_.has_faint_rows() &&
           size.work_of(cells.pieces(), cells.label_count()) <= size.work;
  }

  Improved search_here(Effort effort) {
    effort.swept = 0;
    Search search(als_, std::move(model_), seed_);
    run_plan(search, effort, seed_, [this] { show_life(); });
    Improved found = left_out(search);
    model_ = std::move(search.best());
    return found;
  }

  // Another core is drawn if the lift has shown this one to mislead, or if the new model calls for
  // a finer one. A decisive pattern that is still left out gets a second chance too.
  Improved search_cores(Effort effort) {
    double gained = effort.swept;  // By the model's last sweep.
    const EffortPolicy& upsetting = search_policy_.effort;
    const bool is_load = effort.growth >= upsetting.growth_of_a_load;
    Verdict verdict;
    std::optional<double> unlisted;
    double grain = 0;        // The last core's,
    double uncollected = 0;  // and the part of its lead that the lift has not gained.
    for (int round = 0; round < policy_.most_cores; ++round) {
      const CoreSize size = team_.agree(core_size());
      Lift core(als_, size, ++seed_);
      // Where a model fits next to nothing, the core's heaviest lone cells outweigh its components.
      // So does the noise of a coarse core.
      grain = core.grain();
      effort.doubts_gains = !is_zero(model_) && grain > 0 &&
                            (als_.fit(model_) < search_policy_.very_poor_fit || is_coarse(grain));
      effort.swept = gained;
      Factors base = core.shrunk(model_);
      Factors found;
      if (team_.is_root()) verdict = search_core(core, base, effort, found);
      while (!team_.agree(team_.is_root())) {  // The root's signs of life.
      }
      verdict = team_.agree(verdict);
      if (verdict.left_out.unlisted) unlisted = verdict.left_out.unlisted;
      const double gain = !verdict.is_worth_lifting ? 0
                          : verdict.has_reserves ? lift_reserves(core, base, found, verdict, gained)
                                                 : lift(core, base, found, verdict, gained);
      uncollected = verdict.lead - gain;
      if (team_.is_root()) {
        spdlog::debug(
            "a core of {} cells led by {:.2f} allowances, and its lift gained {:.2f}. "
            "Its grain is {:.2f} of what matters",
            core.als().layout().cells().pieces(), verdict.lead / allowance(), gain / allowance(),
            grain * fineness() / als_.energy());
      }

      const std::vector<double>& rivals = verdict.left_out.rivals;
      const double sudden = std::min(effort.sudden - allowance(), rivals.empty() ? 0 : rivals[0]);
      // A gain that was doubted has bought no random starts, unless something else has.
      const bool is_confirmed = effort.doubts_gains && !verdict.searched.was_upset &&
                                gain > upsetting.large_gain * allowance();
      const bool is_surprise = !effort.doubts_gains && !verdict.is_conclusive;
      const double error = is_confirmed ? gain : is_surprise ? std::abs(verdict.lead - gain) : 0;
      const double at_stake = std::max(sudden, round == 0 || verdict.is_conclusive ? error : gain);
      const bool goes_on = at_stake > policy_.worth_another * allowance() ||
                           core_size().mode_labels > policy_.much_finer * size.mode_labels;
      if (!team_.agree(grain > 0 && goes_on)) break;
      effort = {.growth = is_confirmed ? upsetting.growth_of_a_load : policy_.growth_of_another,
                .has_inventory = unlisted || effort.has_inventory};
    }
    Improved found = std::move(verdict.left_out);
    found.unlisted = unlisted;
    const bool has_misled =
        grain > 0 && !verdict.is_conclusive && uncollected > policy_.worth_another * allowance();
    if (team_.agree(has_misled || is_coarse(grain))) {
      // A false lead may have displaced any real find of the core's own search.
      const int parties = is_load || uncollected > allowance() ? upsetting.scouts.if_upset : 1;
      OpenContests contests = hold_open_contests(als_, model_, team_.agree(parties), ++seed_);
      note(std::move(contests), found, gained);
    }
    // Chance explains what a conclusive lift has not collected, unless its sweeps still gain.
    found.undone = follow_up(
        gained, verdict.is_conclusive && gained < kIdleGain * allowance() ? 0 : uncollected);
    found.was_coarse = is_coarse(grain);
    return found;
  }

  void note(OpenContests contests, Improved& found, double& gained) const {
    gained = contests.last_sweep.value_or(gained);
    found.rivals = std::move(contests.rivals);
    const double weakest = prices(model_.grams).front();
    for (double& rival : found.rivals) rival = std::min(rival, weakest);
  }

  // It lets a search end soon once its team is abandoned.
  void show_life() const { team_.agree(false); }

  // Whether the memory holds a few copies of the rows.
  bool has_room() const {
    size_t rows = 0;
    for (const tensor::Matrix& own : model_.rows.own) rows += own.rows() * own.stride();
    return policy_.copies * rows * sizeof(float) < als_.settings().search_bytes;
  }

  Verdict search_core(const Lift& core, Factors& base, Effort effort, Factors& found) {
    const Als& als = core.als();
    for (int done = 0; done < policy_.base_sweeps; ++done) als.sweep(base);
    // A coarse core's lighter finds are mostly chance, and open contests will look for the real
    // ones.
    const bool is_blind = !is_zero(model_) && is_coarse(core.grain());
    Search search(als, base, seed_, core.weights(), is_blind ? core.grain() : 0);
    const double least = std::min(policy_.worth_lifting * search.allowance(),
                                  (kClearLead - 1) * search.weakest() + core.grain());
    Verdict verdict{.searched = run_plan(search, effort, seed_, [this] { show_life(); }),
                    .left_out = left_out(search)};
    verdict.lead = als.cost(base) - als.cost(search.best());
    verdict.least_lead = least;
    verdict.is_worth_lifting = verdict.searched.is_preferred || verdict.lead > least;
    if (verdict.lead > least) add_reserves(core, base, search, verdict);
    found = std::move(search.best());
    return verdict;
  }

  // A core that shows all patterns which matter may still be too noisy to rank them. Chance seldom
  // leaves such a pattern under half of its energy, and hardly ever under a quarter.
  void add_reserves(const Lift& core, const Factors& base, Search& search, Verdict& verdict) const {
    const Factors& best = search.best();
    const double matters =
        als_.energy() / fineness_for(best.grams, core.als().fit(best), als_.energy());
    // In a huge tensor no label of a weak pattern is heavy, so raking corrects less than it seems
    // to.
    const bool is_huge = als_.nonzeros() > policy_.huge_cells;
    const double bearable = is_huge ? kIdleGain : policy_.worth_another;
    if (resolution(core.grain()) > matters ||
        search.sampling_error(matters) < bearable * search.allowance())
      return;
    auto [wide, is_complete] =
        search.with_reserves(base, matters / 4, affordable_scouts(als_, model_));
    verdict.has_reserves = wide.width() > base.width();
    verdict.is_conclusive = verdict.has_reserves && is_complete;
    search.best() = std::move(wide);
  }

  // At first the sources are solved against only the core's labels, so a whole sweep follows.
  // Returns the gain over the model, and sets `gained` to that of the winner's last sweep.
  double lift(const Lift& core, const Factors& base, const Factors& found, const Verdict& verdict,
              double& gained) {
    model_.rows.copies.clear();
    Factors challenger = core.lifted(model_, base, found);
    als_.solve_every_host(challenger, Care::kCoarse);
    const double last = als_.sweep_every_label(challenger, Care::kFinal).of_others;
    const double gain = als_.cost(model_) - als_.cost(challenger);
    if (!team_.agree(gain > (verdict.searched.is_preferred ? -kClearWin * allowance() : 0))) {
      als_.layout().share(model_.rows);
      return 0;
    }
    model_ = std::move(challenger);
    gained = last;
    return gain;
  }

  // The same for a model with reserves, which is narrowed once all cells have weighed its columns.
  double lift_reserves(const Lift& core, const Factors& base, const Factors& found,
                       Verdict& verdict, double& gained) {
    const double before = als_.cost(model_);
    model_.rows.copies.clear();
    Factors wide = core.lifted(model_, base, found);
    als_.solve_every_host(wide, Care::kCoarse);
    // Its rows are not yet swept, so it promises less than it would gain.
    note(hold_open_contest(als_, model_, std::move(wide), verdict.least_lead / 2), verdict.left_out,
         gained);
    return before - als_.cost(model_);
  }

  // One sweep leaves a much changed model unsettled. One that creeps has settled on the core, so it
  // gets long runs on all cells only if its lift has lost much of that. Returns what they
  // have left undone.
  double follow_up(double gained, double uncollected) {
    const bool settles =
        team_.agree(uncollected > policy_.worth_another * allowance() && has_room());
    const double undone = settles ? settle(als_, model_, gained) : 0;
    for (int done = 0; done < policy_.most_follow_ups; ++done) {
      if (!team_.agree(gained > policy_.worth_another * allowance())) break;
      gained = als_.sweep_every_label(model_, Care::kFinal).of_others;
    }
    return undone;
  }

  Als& als_;
  Team& team_ = als_.layout().team();
  const SearchPolicy& search_policy_ = *als_.settings().search;
  const CorePolicy& policy_ = search_policy_.core;
  Factors& model_;
  uint64_t seed_;
};

}  // namespace

Improved improve(Als& als, Factors& model, Effort effort, uint64_t seed) {
  return Improver(als, model, seed).run(effort);
}

}  // namespace tidecp::cp
