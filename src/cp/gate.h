#pragma once

// The gate keeps a model from being published once a refit could beat its fit by 2%, or once
// its reported fit could be off by 0.005.

#include "cp/model.h"

namespace tidecp::cp {

enum class Need : uint8_t {
  kNothing,
  kRefreshSoon,
  kRefreshNow,  // The gate is closed: do not publish.
};

Need need(const Summary& summary);

// The energy that a refit could explain beyond the model before the promise breaks, less a margin.
double allowance(double fit, double energy);
double allowance(const Summary& summary);

// However well a usual bin predicts the changes, this share of what is unexplained still counts.
inline constexpr double kLeastUnfamiliar = 0.2;

// How much of the tensor's share of noise is taken for granted in new cells.
inline constexpr double kUsualNoise = 0.8;

// The energy that has changed since all cells were last read.
double unswept(const Accounts& accounts);

// How far <X, M> may have strayed since then.
double drift(const Accounts& accounts);

// How far the reported fit may be from the exact one.
double uncertainty(const Summary& summary);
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
void call_for_sweep(Summary& summary);  // Makes it so, and leaves the gate open.

}  // namespace tidecp::cp
