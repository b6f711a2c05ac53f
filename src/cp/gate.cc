#include "cp/gate.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <ranges>

#include "cp/outsize.h"

namespace tidecp::cp {
namespace {

// The rest of the 2% is for what the last refresh left unconverged.
constexpr double kMargin = 0.7;

// A refresh starts once this share of the room is used, so that it ends before the gate closes.
constexpr double kSoon = 0.5;

// Probes miss thin patterns, so an overdue sweep closes the gate.
constexpr double kOverdue = 2;

// The uncertainty of the reported fit that calls for a sweep.
constexpr double kUncertain = 0.002;

// Beside totals of this many times the tensor's energy, small batches would be lost in rounding.
constexpr double kLargestTotal = 1e4;

// A full refresh gives a component's columns equal norms. Rounds carry those forward by sums and
// differences, so once one has fallen to this share of another's square, much of it is rounding.
constexpr double kFaded = 1e-4;

// All may fall at once. A component with under this share of a cell's energy has no entry left.
constexpr double kVanished = 1e-8;

bool has_faded_column(const Summary& summary) {
  const size_t rank = summary.ids.size();
  for (size_t r = 0; r < rank; ++r) {
    if (summary.ids[r] == kNoComponent) continue;
    const auto squares =
        summary.grams | std::views::transform([&](const auto& gram) { return gram[r * rank + r]; });
    const auto [least, most] = std::ranges::minmax(squares);
    const double energy = std::accumulate(squares.begin(), squares.end(), 1.0, std::multiplies());
    if (least < kFaded * most || energy < kVanished * unit_energy(summary.energy, summary.nonzeros))
      return true;
  }
  return false;
}

}  // namespace

double unswept(const Accounts& accounts) { return accounts.now.changed - accounts.swept.changed; }

double drift(const Accounts& accounts) { return accounts.now.drift - accounts.swept.drift; }

double allowance(double fit, double energy) {
  // A refit may be better by `lead`, which takes misfit^2 - (misfit - lead)^2 of the energy: about
  // 0.04 fit (1 - fit). Above a fit of 0.98 no refit can lead by that much.
  const double lead = std::max(fit, 0.0) * (1 / kPromisedRatio - 1);
  return kMargin * lead * std::max(2 * (1 - fit) - lead, lead) * energy;
}

double allowance(const Summary& summary) { return allowance(fit(summary), summary.energy); }

double reach(double turnover, double new_cells, double mean_energy) {
  // The sizes of n changes add up to at most the root of n times their turnover.
  return std::max(turnover, std::sqrt(std::abs(new_cells) * turnover * mean_energy));
}

double lead_between(const Accounts::Totals& before, const Accounts::Totals& now) {
  // The books of an older release have no reach.
  return kLeadPerTurnover * std::max(now.changed - before.changed, now.reach - before.reach);
}

double uncertainty(const Summary& summary) {
  return fit(residual_energy(summary) - 2 * drift(summary.accounts), summary.energy) - fit(summary);
}

void correct(Summary& summary, Reading reading) {
  summary.inner += reading.error;
  summary.accounts.swept.drift = reading.drift;
}

bool is_doubtful(const Summary& summary) {
  const Accounts& accounts = summary.accounts;
  const double totals = accounts.now.changed + accounts.now.unexplained + accounts.now.drift;
  // Written so that a figure which is not a number is doubtful too.
  return !(totals <= kLargestTotal * summary.energy && std::isfinite(accounts.owed) &&
           (summary.exact || (residual_estimate(summary) >= 0 && !is_outsize(summary.energy) &&
                              !has_faded_column(summary))));
}

void reopen_books(Summary& summary) {
  Accounts& accounts = summary.accounts;
  // The search's slow moves fall at multiples of smaller powers of two. They stay where they are.
  const double cycle = std::exp2(std::ceil(std::log2(summary.energy)) + 1);
  const double changed = std::fmod(accounts.now.changed, cycle);
  accounts.now = {.changed = std::isfinite(changed) ? changed : 0, .doubts = accounts.now.doubts};
  const uint64_t searched = accounts.swept.doubts & Accounts::kSearched;
  accounts.checked = accounts.swept = accounts.now;
  accounts.swept.doubts |= searched;
  accounts.owed = 0;
}

bool is_uncertain(const Summary& summary) { return uncertainty(summary) > kUncertain; }

bool sweep_due(const Summary& summary) {
  return unswept(summary.accounts) > summary.accounts.sweep_after || is_uncertain(summary);
}

bool sweep_presses(const Summary& summary) {
  return unswept(summary.accounts) > std::midpoint(1.0, kOverdue) * summary.accounts.sweep_after ||
         uncertainty(summary) > std::midpoint(kUncertain, kTooUncertain);
}

void call_for_sweep(Summary& summary) {
  Accounts& accounts = summary.accounts;
  accounts.swept.changed =
      std::min(accounts.swept.changed, accounts.now.changed - 1.01 * accounts.sweep_after);
}

double room_used(const Summary& summary) {
  const Accounts& accounts = summary.accounts;
  const double room = std::max(allowance(summary) - std::max(accounts.owed, 0.0), 0.0);
  // The second term is the larger only if the rounds' own steps have done harm.
  const double lead = std::max(lead_between(accounts.checked, accounts.now),
                               accounts.now.unexplained - accounts.checked.unexplained);
  return lead > 0 ? lead / room : 0;
}

Need need(const Summary& summary) {
  const Accounts& accounts = summary.accounts;
  const double used = room_used(summary);
  if (!accounts.trusted() || is_unsearched(summary) || is_doubtful(summary) || used > 1 ||
      unswept(accounts) > kOverdue * accounts.sweep_after || uncertainty(summary) > kTooUncertain) {
    return Need::kRefreshNow;
  }
  return used > kSoon || sweep_due(summary) ? Need::kRefreshSoon : Need::kNothing;
}

}  // namespace tidecp::cp
