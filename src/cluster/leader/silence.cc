#include "cluster/leader/silence.h"

#include "consensus/timing.h"
#include "net/health/neighbours.h"

namespace tidecp::leader {
namespace {

// Once this share of the members is silent, some may have lost all of their neighbours too.
constexpr double kOutageShare = 0.1;

}  // namespace

Silences find_silences(std::span<const NodeId> members, const Reports& reports,
                       absl::FunctionRef<Duration(NodeId)> unheard, Duration forbearance) {
  const Duration unusual = std::min(
      kWitnessedSilence / 2 + consensus::Timing(members.size()).heartbeat, kWitnessedSilence);
  Silences silences;
  std::vector<NodeId> unwitnessed;
  std::vector<NodeId> overdue;
  for (const NodeId node : members) {
    if (unheard(node) <= unusual) continue;
    size_t heard = 0;
    size_t witnesses = 0;
    for (const NodeId neighbour : health::neighbours_of(node, members)) {
      if (unheard(neighbour) > kWitnessedSilence) continue;
      ++heard;
      const auto report = reports.find(neighbour);
      witnesses +=
          report != reports.end() && std::ranges::binary_search(report->second.silent.value, node);
    }
    if (heard == 0) {
      unwitnessed.push_back(node);
    } else if (witnesses == heard && unheard(node) > kWitnessedSilence + forbearance) {
      silences.certain.insert(node);
    } else if (witnesses > 0) {
      silences.likely.insert(node);
    } else if (unheard(node) > kWitnessedSilence) {
      overdue.push_back(node);
    }
  }
  // Nodes that fail together are reported at slightly different times.
  if (silences.certain.size() > 0) silences.likely = silences.likely | fragments::NodeSet(overdue);
  if (silences.certain.size() + silences.likely.size() < kOutageShare * members.size())
    return silences;
  for (const NodeId node : unwitnessed) {
    const bool is_certain = unheard(node) > roll_call_time(members.size()) + forbearance;
    (is_certain ? silences.certain : silences.likely).insert(node);
  }
  return silences;
}

}  // namespace tidecp::leader
