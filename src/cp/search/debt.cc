#include "cp/search/debt.h"

#include <algorithm>
#include <cmath>

#include "cp/search/fold.h"
#include "cp/search/holes.h"
#include "cp/search/inventory.h"
#include "cp/search/tangle.h"

namespace tidecp::cp {
namespace {

// Raw counts have heavy tails, and a sweep absorbs much of them into components that already exist.
// No scout shows that, so this share of what they leave unexplained is owed regardless.
constexpr double kAbsorbedCounts = 0.25;

// Any pattern that scouts did not find may be as strong as the last that they did.
double at_place(std::span<const double> energies, size_t place) {
  return energies.empty() ? 0 : energies[std::min(place, energies.size() - 1)];
}

// What the changes add to a refit's lead. A pattern's energy is a sum over time bins, so it has
// gained at most an `open` find's by those. A suspect may fill the holes of a pattern, though, and
// then their norms add up. Finds are only a sample: a few of many like patterns, and then strays.
// So any component may have to give way to a pattern that is as strong as the best.
double lead_of_changes(std::span<const double> suspects, std::span<const double> open, double rival,
                       std::span<const double> weakest) {
  const double known = rival + at_place(open, 0);
  double total = 0;
  for (size_t k = 0; k < weakest.size(); ++k) {
    const double norm = std::sqrt(known) + std::sqrt(at_place(suspects, k));
    total += std::max({norm * norm - known + at_place(open, k) - gap(rival, weakest[k]),
                       at_place(suspects, 0) + at_place(open, 0) - weakest[k], 0.0});
  }
  return total;
}

}  // namespace

std::vector<double> shares_of(const Summary& summary) {
  const Eigen::VectorXd shares =
      hadamard(unflattened(summary.grams, summary.ids.size())).diagonal() / summary.energy;
  return {shares.begin(), shares.end()};
}

double Debt::energy() const {
  // However strong the components are, only a full refresh can clear a decisive pattern.
  const double pattern = best_unsearched();
  const double at_stake = policy_.is_decisive(pattern, allowance_, mean_energy(summary_))
                              ? std::min(pattern, kLeadPerTurnover * changed_since_sweep())
                              : 0;
  return std::max(std::max(of_rivals(), of_lost_fit()) + of_rows(), at_stake);
}

double Debt::of_rivals() const {
  const std::vector<double> weakest = prices(grams_);
  const double rival = at_place(figures_.rivals, 0);
  double at_the_look = 0;
  for (const double component : weakest) at_the_look += std::max(rival - component, 0.0);

  const std::vector<Holes> holes = all_holes();
  const auto gain = [&](double lead) { return gain_from(lead, holes, weakest.size()); };
  const Probes probes = figures_.probes.value_or(Probes());
  const double since =
      lead_of_changes(probes.suspects.energies, figures_.open.value_or(OpenBins()).finds.energies,
                      rival, weakest) +
      gain(probes.lost_lead + probes.late_lead);
  return at_the_look + std::min(since, gain(lead_between(figures_.looked, summary_.accounts.now)));
}

double Debt::most_unswept() const {
  return summary_.energy * (watch_.slides && is_plain() ? policy_.check.most_unswept_if_sliding
                                                        : policy_.check.most_unswept);
}

// However little the last sweeps gained, the next is taken to be worth it after `most_unswept`.
double Debt::pace() const {
  return std::max(figures_.pace, policy_.check.worth_sweeping * allowance_ / most_unswept());
}

double Debt::change_that_owes(double debt) const {
  return (debt + policy_.check.worth_sweeping * allowance_) / pace();
}

// What a sweep would gain beyond that for which it falls due, which the gate's margin covers.
// A search may leave a crowded model short by the whole margin, so that one owes it all.
double Debt::of_rows() const {
  const Accounts& accounts = summary_.accounts;
  const double due = policy_.check.worth_sweeping * allowance_;
  const double absorbed = values_ == tensor::Values::kCount ? kAbsorbedCounts : 0;
  return std::max(pace() * unsearched() - (is_crowded(grams_) ? 0 : due), 0.0) +
         absorbed * (accounts.now.unexplained - accounts.swept.unexplained);
}

// A crowded model can make room for new cells by sharing its services in another way, which costs
// far less than any component that a scout would displace. So a refit may win back all the fit that
// it has lost since its last sweep.
double Debt::of_lost_fit() const {
  if (!is_crowded(grams_)) return 0;
  const Accounts& accounts = summary_.accounts;
  const double usual = changed_since_sweep() * residual_energy(summary_) / summary_.energy;
  return accounts.now.unexplained - accounts.swept.unexplained - usual;
}

Accounts Debt::cleared(double debt) const {
  Accounts accounts = summary_.accounts;
  accounts.checked = accounts.now;
  if (!settings_.nonnegative()) debt += forgone(grams_, at_place(figures_.rivals, 0), allowance_);
  // Holes leave less room at the gate, which is booked as more debt.
  const double room = std::max(allowance_ - debt, 0.0);
  accounts.owed = debt + (room - lead_for(room, all_holes(), summary_.ids.size()));
  return accounts;
}

std::vector<Holes> Debt::all_holes() const {
  std::vector<Holes> all = figures_.holes;
  if (figures_.probes) std::ranges::copy(figures_.probes->suspects.holes, std::back_inserter(all));
  if (figures_.open) std::ranges::copy(figures_.open->finds.holes, std::back_inserter(all));
  return all;
}

double Debt::best_of_probes() const {
  return std::max(figures_.probes ? at_place(figures_.probes->suspects.energies, 0) : 0,
                  figures_.open ? at_place(figures_.open->finds.energies, 0) : 0);
}

double Debt::best_unsearched() const {
  const bool has_looked = figures_.looked.changed > figures_.swept;
  return std::max(has_looked ? at_place(figures_.rivals, 0) : 0, best_of_probes());
}

bool Debt::omits_decisive_pattern() const {
  return policy_.is_decisive(at_place(figures_.rivals, 0), allowance_, mean_energy(summary_));
}

std::optional<double> Debt::unlisted() const {
  const double unprobed = lead_between(figures_.checked_through(), summary_.accounts.now) +
                          (figures_.probes ? figures_.probes->lost_lead : 0);
  if (!watch_.unlisted || unprobed > kLeadPerTurnover * allowance_) return std::nullopt;
  const double sum = *watch_.unlisted + best_of_probes();
  const double least = least_useful({settings_, grams_, summary_.energy, mean_energy(summary_)});
  return sum < least ? std::optional(sum) : std::nullopt;
}

// ALS can fit a new pattern with a spare member of a family that cancels, and give up nothing. So
// such a model is swept unless it has stopped changing.
bool Debt::sweep_pays() const {
  const double worth = has_ride() ? policy_.effort.still : policy_.check.worth_sweeping;
  return changed_since_sweep() + summary_.accounts.sweep_after / 2 > most_unswept() ||
         figures_.pace * unsearched() > worth * allowance_;
}

bool Debt::calls_for_thorough_search() const {
  return is_crowded(grams_) &&
         figures_.pace * unsearched() > policy_.check.worth_sweeping * allowance_;
}

bool Debt::is_calm() const {
  return summary_.nonzeros >= policy_.large_cells && values_ != tensor::Values::kCount &&
         figures_.pace * summary_.accounts.sweep_after < policy_.check.worth_sweeping * allowance_;
}

bool Debt::has_ride() const { return holds_a_ride(grams_); }

bool Debt::is_plain() const {
  return fit(summary_) >= policy_.very_poor_fit &&
         fit(summary_) <= policy_.check.highest_plain_fit && !has_ride() && is_calm();
}

bool Debt::has_kept_shape() const {
  return std::ranges::equal(watch_.shares, shares_of(summary_), [&](double before, double now) {
    return std::max(before, now) <= policy_.check.most_reshaped * std::min(before, now);
  });
}

}  // namespace tidecp::cp
