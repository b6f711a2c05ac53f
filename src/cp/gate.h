#pragma once

// The gate keeps a model from being published once a refit could beat its fit by 2%, or once
// its reported fit could be off by 0.005.

#include "cp/model.h"

namespace tidecp::cp {

inline constexpr double kPromisedRatio = 0.98;

enum class Need : uint8_t {
  kNothing,
  kRefreshSoon,
  kRefreshNow,  // The gate is closed: do not publish.
};

Need need(const Summary& summary);

// The share of the room that the changes since the last refresh take. Above 1 the gate is closed.
double room_used(const Summary& summary);

// The energy that a refit could explain beyond the model before the promise breaks, less a margin.
double allowance(double fit, double energy);
double allowance(const Summary& summary);

// A change adds at most this many times its turnover to a refit's lead, if neither that refit nor
// the model overshoots the cell. journal/gate-bound.md has the argument.
inline constexpr double kLeadPerTurnover = 2;

// A refit may predict a usual value in a new cell, however light that is: the cell may be a hole in
// a heavy pattern. This is what then takes the turnover's place, given the cells' mean energy.
double reach(double turnover, double new_cells, double mean_energy);

// The most that the changes between two states of the books add to a refit's lead.
double lead_between(const Accounts::Totals& before, const Accounts::Totals& now);

// Whether the books are past believing. That closes the gate, and only a full refresh opens it.
bool is_doubtful(const Summary& summary);

// Starts the books afresh, for a model that was just computed from all cells.
void reopen_books(Summary& summary);

// The energy that has changed since all cells were last read.
double unswept(const Accounts& accounts);

// How far <X, M> may have strayed since then.
double drift(const Accounts& accounts);

// How far the reported fit may be from the exact one.
double uncertainty(const Summary& summary);
bool is_uncertain(const Summary& summary);      // Whether the next refresh must measure the fit.
inline constexpr double kTooUncertain = 0.003;  // The gate closes.

// A measurement of an earlier model, from which rounds alone have led to the present one.
struct Reading {
  double error = 0;  // Its exact <X, M> less its estimate.
  double drift = 0;  // Its running total.
};

// Leaves only the later rounds' part of the uncertainty.
void correct(Summary& summary, Reading reading);

// Whether so much has changed since all cells were last read that the next refresh reads them, for
// a look or for a sweep.
bool sweep_due(const Summary& summary);

// Whether that is halfway from being due to closing the gate.
bool sweep_presses(const Summary& summary);
void call_for_sweep(Summary& summary);  // Makes it so, and leaves the gate open.

}  // namespace tidecp::cp
