#include "cluster/leader/breaks.h"

#include <bit>

#include "cluster/leader/links.h"

namespace tidecp::leader {
namespace {

// Of the 32 rounds of probes that a report covers.
constexpr int kLastingRounds = 10;
constexpr int kRepeatedRounds = 3;

struct Evidence {
  fragments::NodeSet peers;
  uint32_t rounds = 0;
};

}  // namespace

fragments::NodeSet find_breaking(std::span<const NodeId> nodes, const Reports& reports,
                                 const fragments::NodeSet& voters,
                                 const fragments::NodeSet& workers, size_t least_links) {
  std::vector<Linked> linked;
  std::vector<BadLink> broken;
  std::vector<uint32_t> rounds;  // Of each of those.
  for (const NodeId node : nodes) {
    // Those that were left out talk mostly to the leader, which must not take their blame.
    linked.push_back({node, voters.contains(node), workers.contains(node) ? kMaxNodes : 1});
    for (const auto& [peer, when] : reports.at(node).breaks.value) {
      if (!std::ranges::binary_search(nodes, peer)) continue;
      broken.emplace_back(node, peer);
      rounds.push_back(when);
    }
  }
  if (broken.empty()) return {};
  // A few sound nodes may be unheard, or have had a break of their own.
  const auto cover = cover_bad_links(linked, broken, voters.size() / 2 + 1 - voters.size() / 8);
  if (!cover) return {};

  // A link between two suspects says nothing about either.
  const fragments::NodeSet suspects(*cover);
  std::map<NodeId, Evidence> against;
  for (size_t i = 0; i < broken.size(); ++i) {
    auto [suspect, witness] = broken[i];
    if (suspects.contains(witness)) std::swap(suspect, witness);
    if (suspects.contains(witness)) continue;
    against[suspect].peers.insert(witness);
    against[suspect].rounds |= rounds[i];
  }
  fragments::NodeSet breaking;
  bool has_lasted = false;
  for (const auto& [node, evidence] : against) {
    const int count = std::popcount(evidence.rounds);
    if (workers.contains(node) && (evidence.peers.size() < least_links || count < kRepeatedRounds))
      continue;
    breaking.insert(node);
    has_lasted |= count >= kLastingRounds;
  }
  return has_lasted ? breaking : fragments::NodeSet();
}

}  // namespace tidecp::leader
