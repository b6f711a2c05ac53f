#include "cluster/leader/links.h"

namespace tidecp::leader {
namespace {

constexpr int kMostSteps = 2000;
constexpr int kLeftOut = -1;

using Graph = std::vector<std::vector<size_t>>;  // For each seat, the other ends of its bad links.

Graph bad_links_among(std::span<const Linked> nodes, std::span<const BadLink> links) {
  const auto seat_of = [&](NodeId node) -> std::optional<size_t> {
    const auto found = std::ranges::lower_bound(nodes, node, {}, &Linked::node);
    if (found == nodes.end() || found->node != node) return std::nullopt;
    return found - nodes.begin();
  };
  Graph graph(nodes.size());
  for (const auto& [from, to] : links) {
    const auto one = seat_of(from);
    const auto other = seat_of(to);
    if (!one || !other || one == other) continue;
    graph[*one].push_back(*other);
    graph[*other].push_back(*one);
  }
  return graph;
}

// Either a node stays and the other ends of its bad links go, or it goes. The search begins with
// the worthiest node, and among those the one with the fewest bad links, so its first answer is
// already a good one. A large cluster gets few more.
class Search {
 public:
  Search(std::span<const Linked> nodes, const Graph& graph, size_t voters_needed)
      : nodes_(nodes), graph_(graph), voters_needed_(voters_needed) {}

  std::optional<std::vector<NodeId>> run() {
    Branch all{.voters = size_t(std::ranges::count_if(nodes_, &Linked::votes))};
    for (const auto& ends : graph_) all.links.push_back(ends.size());
    explore(std::move(all));
    if (!best_) return std::nullopt;
    std::vector<NodeId> cover;
    for (size_t seat = 0; seat < nodes_.size(); ++seat) {
      if (best_->links[seat] == kLeftOut) cover.push_back(nodes_[seat].node);
    }
    return cover;
  }

 private:
  struct Branch {
    std::vector<int> links;  // For each seat, its bad links to those that remain, or kLeftOut.
    size_t voters = 0;
    int64_t cost = 0;
  };

  void leave_out(Branch& branch, size_t seat) const {
    if (std::exchange(branch.links[seat], kLeftOut) == kLeftOut) return;
    branch.cost += nodes_[seat].worth;
    branch.voters -= nodes_[seat].votes ? 1 : 0;
    for (const size_t other : graph_[seat]) {
      if (branch.links[other] != kLeftOut) --branch.links[other];
    }
  }

  std::optional<size_t> next_seat(const Branch& branch) const {
    const auto rank = [&](size_t seat) {
      return std::pair(nodes_[seat].worth, -branch.links[seat]);
    };
    std::optional<size_t> next;
    for (size_t seat = 0; seat < nodes_.size(); ++seat) {
      if (branch.links[seat] > 0 && (!next || rank(seat) > rank(*next))) next = seat;
    }
    return next;
  }

  void explore(Branch branch) {
    while (branch.voters >= voters_needed_ && (!best_ || branch.cost < best_->cost) &&
           ++steps_ <= kMostSteps) {
      const std::optional<size_t> seat = next_seat(branch);
      if (!seat) return void(best_ = std::move(branch));
      Branch kept = branch;
      for (const size_t other : graph_[*seat]) leave_out(kept, other);
      explore(std::move(kept));
      leave_out(branch, *seat);
    }
  }

  const std::span<const Linked> nodes_;
  const Graph& graph_;
  const size_t voters_needed_;
  std::optional<Branch> best_;
  int steps_ = 0;
};

}  // namespace

std::optional<std::vector<NodeId>> cover_bad_links(std::span<const Linked> nodes,
                                                   const Reports& reports, size_t voters_needed) {
  std::vector<BadLink> links;
  for (const Linked& one : nodes) {
    for (const NodeId peer : reports.at(one.node).unreachable) links.emplace_back(one.node, peer);
  }
  return cover_bad_links(nodes, links, voters_needed);
}

std::optional<std::vector<NodeId>> cover_bad_links(std::span<const Linked> nodes,
                                                   std::span<const BadLink> links,
                                                   size_t voters_needed) {
  const Graph graph = bad_links_among(nodes, links);
  if (auto cover = Search(nodes, graph, voters_needed).run()) return cover;
  // Favouring the worthiest may have used up the search without finding a majority.
  std::vector<Linked> equals(nodes.begin(), nodes.end());
  for (Linked& one : equals) one.worth = 1;
  return Search(equals, graph, voters_needed).run();
}

}  // namespace tidecp::leader
