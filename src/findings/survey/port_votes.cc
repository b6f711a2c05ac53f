#include "findings/survey/port_votes.h"

#include <ranges>

namespace tidecp::findings {

void PortVotes::add(const PortVotes& other) {
  for (const auto& [place, votes] : other.votes_) votes_[place] += votes;
}

// A source that tries more ports of the same hosts makes a port scan. Probes on a port that has no
// scattered scans may count for neither side.
std::map<uint64_t, PortVotes::Outcome> PortVotes::by_site() const {
  const auto abstains = [](Key port) { return kPolicy.scattered_hosts_on(port) == UINT64_MAX; };
  std::map<uint64_t, Outcome> outcomes;
  for (const auto& [place, votes] : votes_) {
    const auto [site, port] = place;
    if (!abstains({0, port})) outcomes[site].margin += kPolicy.scattered_source_share * votes;
    if (port != kNoPort) outcomes[site].leaders.emplace_back(votes, Key{0, port});
  }
  for (auto& [leaders, margin] : std::views::values(outcomes)) {
    std::ranges::sort(leaders, std::greater());
    leaders.resize(std::min(leaders.size(), kPolicy.ports_in_window));
    for (const auto& [votes, port] : leaders) margin -= abstains(port) ? 0 : votes;
  }
  return outcomes;
}

}  // namespace tidecp::findings
