#include "cp/gate.h"

#include <algorithm>

namespace tidecp::cp {
namespace {

// The rest of the 2% is for what the last refresh left unconverged.
constexpr double kMargin = 0.7;

// A refresh starts once this share of the room is used, so that it ends before the gate closes.
constexpr double kSoon = 0.35;

// In a large, mature tensor only unfamiliar energy counts toward that. It comes five times more
// slowly.
constexpr double kSoonIfUnfamiliar = 0.5;
constexpr uint64_t kLargeNonzeros = 2'000'000;

// Probes miss thin patterns, so an overdue sweep closes the gate.
constexpr double kOverdue = 2;

// The uncertainty of the reported fit that calls for a sweep.
constexpr double kUncertain = 0.002;

// The part of the unfamiliar energy that was counted only so that probes come regularly. A campaign
// is on top of it. No probe runs beside a full refresh, so it would close the gate on a long one.
double padding(const Summary& summary) {
  const Accounts::Totals& now = summary.accounts.now;
  const Accounts::Totals& checked = summary.accounts.checked;
  const double noise = (now.changed - checked.changed) * residual_energy(summary) / summary.energy;
  return std::min((1 - kUsualNoise) * noise,
                  kLeastUnfamiliar / 2 * (now.unexplained - checked.unexplained));
}

}  // namespace

double unswept(const Accounts& accounts) { return accounts.now.changed - accounts.swept.changed; }

double drift(const Accounts& accounts) { return accounts.now.drift - accounts.swept.drift; }

double allowance(double fit, double energy) {
  // A refit may be better by `lead`, which takes misfit^2 - (misfit - lead)^2 of the energy: about
  // 0.04 fit (1 - fit). Above a fit of 0.98 no refit can lead by that much.
  const double lead = std::max(fit, 0.0) * (1 / 0.98 - 1);
  return kMargin * lead * std::max(2 * (1 - fit) - lead, lead) * energy;
}

double allowance(const Summary& summary) { return allowance(fit(summary), summary.energy); }

double uncertainty(const Summary& summary) {
  return fit(residual_energy(summary) - 2 * drift(summary.accounts), summary.energy) - fit(summary);
}

void correct(Summary& summary, Reading reading) {
  summary.inner += reading.error;
  summary.accounts.swept.drift = reading.drift;
}

bool sweep_due(const Summary& summary) {
  return unswept(summary.accounts) > summary.accounts.sweep_after ||
         uncertainty(summary) > kUncertain;
}

void call_for_sweep(Summary& summary) {
  Accounts& accounts = summary.accounts;
  accounts.swept.changed =
      std::min(accounts.swept.changed, accounts.now.changed - 1.01 * accounts.sweep_after);
}

Need need(const Summary& summary) {
  const Accounts& accounts = summary.accounts;
  const double room = std::max(allowance(summary) - accounts.owed, 0.0);
  const double unfamiliar = accounts.now.unfamiliar - accounts.checked.unfamiliar;
  const double unexplained = accounts.now.unexplained - accounts.checked.unexplained;
  const bool mature = summary.nonzeros >= kLargeNonzeros && !summary.usual_bin.empty();
  if (!accounts.trusted() || unfamiliar - (mature ? padding(summary) : 0) > room ||
      unswept(accounts) > kOverdue * accounts.sweep_after || uncertainty(summary) > kTooUncertain) {
    return Need::kRefreshNow;
  }
  const bool soon = mature ? unfamiliar > kSoonIfUnfamiliar * room : unexplained > kSoon * room;
  return soon || sweep_due(summary) ? Need::kRefreshSoon : Need::kNothing;
}

}  // namespace tidecp::cp
