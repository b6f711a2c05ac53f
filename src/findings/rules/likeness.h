#pragma once

// A monitor's first round, a job's first night and a client's first calls have the cells of a scan,
// and an attack can go on with the cells of each. So to look like one only lowers a scan's score.

#include "findings/rules/pace.h"
#include "findings/rules/report.h"

namespace tidecp::findings {

// Of the calls of one target that a scan has tried.
Likeness likeness_of(std::span<const Beat> beats, Key port, const Terms& terms);

// The fibres of a scan, by what each looks like. Those of tiles add.
struct Likenesses {
  std::array<uint64_t, kLikenessNames.size()> fibres{};

  void add(Likeness likeness, uint64_t count = 1) {
    fibres.at(static_cast<size_t>(likeness)) += count;
  }
  void add(const Likenesses& other);

  // A monitor or a job goes on with most of its first targets, and an attacker with those that
  // answer. So it is none if half of them look like nothing, or as many as make a scan.
  Likeness of_most(uint64_t fibres_of_scan) const;
};

// Lowers the score to a routine's, and says why in the reason.
void mark_as_like(Finding& scan, Likeness likeness);

// Whether a fibre began as a probe and has become too heavy for one, as when a password is guessed.
// A poller's first bin in the window need not be its beginning.
bool is_outgrown(std::span<const Beat> beats, Key port, const Terms& terms);

}  // namespace tidecp::findings
