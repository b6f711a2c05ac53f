#include "findings/rules/likeness.h"

#include <fmt/format.h>

#include "findings/rules/precedent.h"

namespace tidecp::findings {

Likeness likeness_of(std::span<const Beat> beats, Key port, const Terms& terms) {
  if (is_polled(beats, port, terms.retained_bins, terms.bin_seconds) ||
      (kPolicy.is_monitoring(port) && !is_probe(beats, port, terms.retained_bins))) {
    return Likeness::kMonitor;
  }
  return is_job(beats) ? Likeness::kJob : Likeness::kNone;
}

bool is_outgrown(std::span<const Beat> beats, Key port, const Terms& terms) {
  if (beats.front().flows > kPolicy.most_flows_per_cell ||
      flows_of(beats) <= kPolicy.most_flows_per_cell * beats.size()) {
    return false;
  }
  return terms.retained_bins == 0 || beats.front().bin > terms.oldest_bin ||
         !is_polled(beats, port, terms.retained_bins, terms.bin_seconds);
}

void Likenesses::add(const Likenesses& other) {
  std::ranges::transform(fibres, other.fibres, fibres.begin(), std::plus());
}

Likeness Likenesses::of_most(uint64_t fibres_of_scan) const {
  const uint64_t unlike = fibres.front();
  if (unlike >= fibres_of_scan || 2 * unlike >= std::reduce(fibres.begin(), fibres.end()))
    return Likeness::kNone;
  return static_cast<Likeness>(std::max_element(fibres.begin() + 1, fibres.end()) - fibres.begin());
}

void mark_as_like(Finding& scan, Likeness likeness) {
  if (likeness == Likeness::kNone) return;
  scan.looks_like = likeness;
  scan.reason += fmt::format(" It now looks like a {}.", name_of(likeness));
  set_weight(scan, static_cast<float>(kPolicy.weight_of_usual));
}

}  // namespace tidecp::findings
