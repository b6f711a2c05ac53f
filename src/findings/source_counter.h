#pragma once

#include "findings/busy_hosts.h"
#include "findings/counts.h"
#include "findings/fibres.h"
#include "findings/report.h"

namespace tidecp::findings {

// The fibres of one source that one worker has.
struct Part {
  Key source;
  tensor::Index index = 0;
  std::vector<const tensor::Tile*> tiles;
  uint64_t fibres = 0;
  bool abandoned = false;  // It is too large for a quick survey.

  // Of the source's positions: 1 if no other tile can have any of its fibres.
  double share() const;
};

// Reads the parts of sources. Any thread may use it. It borrows its arguments.
class SourceCounter {
 public:
  // The labels that a count keeps.
  enum class Keep : uint8_t { kNone, kAll };

  SourceCounter(std::span<const tensor::Labels> labels, const BusyHosts& busy, const Terms& terms)
      : labels_(labels), busy_(busy), terms_(terms) {}

  // What has at least `share` of the fibres that a scan needs. The shares of a source's parts add
  // up to 1 at most, so whatever it scanned is named by one of them.
  Targets nominate(const Part& part, double share) const;

  Tally count(const Part& part, const Targets& targets, Keep keep) const;

 private:
  Tally count(const tensor::Tile& tile, const Part& part, const Targets& targets, Keep keep) const;

  std::span<const tensor::Labels> labels_;
  const BusyHosts& busy_;
  const Terms& terms_;
};

}  // namespace tidecp::findings
