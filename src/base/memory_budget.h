#pragma once

namespace tidecp {

// The bytes that each kind of work may take on one node, beyond the cells, labels and rows that the
// node holds. Work that would not fit goes in parts, starts sooner, or leaves out what is optional.
//
// The figures differ between nodes and over time, so a team must agree on whatever it derives from
// them. The default has no limits.
struct MemoryBudget {
  static constexpr double kUnlimited = 1e18;

  double refresh = kUnlimited;  // A refresh or a check, and what the gate keeps between them.
  double flush = kUnlimited;    // The changes that wait, and the flush that solves for them.
  double survey = kUnlimited;   // All surveys that run at once, and what they keep between runs.
  double save = kUnlimited;     // A checkpoint, a sealing or a filing.
  double old_versions = kUnlimited;  // Rows that only versions before the latest have.
};

}  // namespace tidecp
