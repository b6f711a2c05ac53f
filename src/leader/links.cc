#include "leader/links.h"

#include <bit>
#include <limits>

namespace tidecp::leader {
namespace {

constexpr int kMostSteps = 2000;

using Seats = uint64_t;  // A bit for each candidate.
static_assert(kMostProbedNodes <= std::numeric_limits<Seats>::digits);

Seats only(size_t seat) { return Seats{1} << seat; }

// Either the node with the most bad links goes, or all their other ends do. The first choice alone
// may drop a sound node that many bad ones cannot reach, and lose the majority with it.
struct Search {
  std::span<const Candidate> candidates;
  std::vector<Seats> bad_links;
  size_t voters_needed;
  std::optional<Seats> best;
  int best_cost = std::numeric_limits<int>::max();
  int steps = 0;

  void leave_out(Seats out) {
    int cost = 0;
    size_t voters = 0;
    size_t worst = 0;
    int most_links = 0;
    for (size_t seat = 0; seat < candidates.size(); ++seat) {
      if ((out & only(seat)) != 0) {
        cost += candidates[seat].worth;
        continue;
      }
      voters += candidates[seat].votes ? 1 : 0;
      if (const int links = std::popcount(bad_links[seat] & ~out); links > most_links) {
        most_links = links;
        worst = seat;
      }
    }
    if (voters < voters_needed || cost >= best_cost || ++steps > kMostSteps) return;
    if (most_links == 0) {
      best = out;
      best_cost = cost;
      return;
    }
    leave_out(out | only(worst));
    leave_out(out | bad_links[worst]);
  }
};

}  // namespace

std::optional<std::vector<NodeId>> cover_bad_links(std::span<const Candidate> candidates,
                                                   const Reports& reports, size_t voters_needed) {
  std::vector<NodeId> cover;
  if (candidates.size() > kMostProbedNodes) return cover;
  Search search{candidates, std::vector<Seats>(candidates.size()), voters_needed};
  for (size_t seat = 0; seat < candidates.size(); ++seat) {
    for (const NodeId peer : reports.at(candidates[seat].node).unreachable) {
      const size_t other =
          std::ranges::find(candidates, peer, &Candidate::node) - candidates.begin();
      if (other == candidates.size()) continue;
      search.bad_links[seat] |= only(other);
      search.bad_links[other] |= only(seat);
    }
  }
  search.leave_out(0);
  if (!search.best) return std::nullopt;
  for (size_t seat = 0; seat < candidates.size(); ++seat) {
    if ((*search.best & only(seat)) != 0) cover.push_back(candidates[seat].node);
  }
  return cover;
}

}  // namespace tidecp::leader
