#include "serve/addressee.h"

#include "base/error.h"
#include "flows/number.h"

namespace tidecp::serve {
namespace {

// What a request says of the cluster that it is for.
struct Addressee {
  explicit Addressee(const Exchange& exchange)
      : lineage(parse_lineage(exchange.header(kLineageHeader))),
        machines(parse_machines(exchange.header(kMachinesHeader))),
        generation(flows::parse_number<uint64_t>(exchange.header(kGenerationHeader)).value_or(0)) {}

  // What a client has learnt from a reply comes with machines. So one that met an empty cluster
  // does not name the trial that a restore has made of that.
  bool is_operators_choice() const { return lineage.size() == 1 && machines.empty(); }

  Lineage lineage;
  Machines machines;
  uint64_t generation;
};

Rejection trial_refusal(ClusterId id) {
  return {421,
          fmt::format("this cluster is a trial, since it was restored or copied: to try it, "
                      "give --cluster {0}, set TIDECP_CLUSTER={0} or send the header {1}: {0}; "
                      "to make it the live one, run `tidecp promote`",
                      cluster_name(id), kLineageHeader),
          "trial"};
}

bool is_known_by_own_id(const Identity& cluster, const Addressee& meant) {
  return kinship(meant.lineage, cluster.own_ids) != Kinship::kForeign;
}

// A resume that has none of the client's machines is of folders that the cluster left behind.
bool succeeds(const Identity& cluster, const Addressee& meant) {
  const Kinship kin = kinship(meant.lineage, cluster.lineage);
  if (kin != Kinship::kDescendant && kin != Kinship::kForked) return kin == Kinship::kSame;
  if (!is_known_by_own_id(cluster, meant))
    return cluster.stage == ledger::TrialBook::Stage::kPromoted;
  return meant.machines.empty() ||
         std::ranges::find_first_of(meant.machines, *cluster.machines) != meant.machines.end();
}

// Generation 0 says nothing, since changes were not counted below protocol level 7.
bool is_behind(const Identity& cluster, const Addressee& meant) {
  return meant.generation > 0 && cluster.generation <= meant.generation &&
         !std::ranges::includes(*cluster.machines, meant.machines);
}

ClusterId find_trial(ClusterService& cluster, bool may_be_stale) try {
  return cluster.trial();
} catch (const Error& error) {
  if (!may_be_stale || error.code() != Code::kUnavailable) throw;
  return cluster.known_trial();
}

}  // namespace

void insist_on_addressee(ClusterService& cluster, Exchange& exchange, bool is_open_in_trial,
                         bool may_be_stale) {
  const Addressee meant(exchange);
  const bool wants_name = !meant.lineage.empty() || !exchange.header(kWantLineageHeader).empty();
  // A copy learns that it is a trial only with its resume, which a request must not slip past.
  const ClusterId trial =
      is_open_in_trial ? cluster.known_trial() : find_trial(cluster, may_be_stale);
  if (trial != 0) {
    exchange.set_header(kTrialHeader, cluster_name(trial));
    const Identity own = cluster.identity();
    const bool is_meant = is_known_by_own_id(own, meant);
    if (is_open_in_trial ? !is_meant && !meant.lineage.empty()
                         : !is_meant || !meant.is_operators_choice()) {
      throw trial_refusal(trial);
    }
    if (is_meant && meant.is_operators_choice())
      exchange.set_header(kLineageHeader, lineage_text(own.lineage));
    return;
  }
  if (!wants_name) return;
  const Identity own = cluster.identity();
  exchange.set_header(kLineageHeader, lineage_text(own.lineage));
  exchange.set_header(kMachinesHeader, machines_text(*own.machines));
  exchange.set_header(kGenerationHeader, std::to_string(own.generation));
  if (!meant.lineage.empty() && !succeeds(own, meant)) {
    throw Rejection(421, "this node belongs to another cluster than the one that was meant");
  }
  if (is_behind(own, meant)) {
    throw Error(Code::kUnavailable,
                "this node has not heard of the cluster's newest members: it lags, or was started "
                "from a snapshot");
  }
}

void refuse_if_unnamed_trial(ClusterService& cluster, Exchange& exchange, bool is_open_in_trial) {
  const ClusterId trial = cluster.known_trial();
  const Addressee meant(exchange);
  if (trial == 0 || meant.is_operators_choice()) return;
  if (is_open_in_trial && meant.lineage.empty() && exchange.header(kWantLineageHeader).empty())
    return;
  exchange.set_header(kTrialHeader, cluster_name(trial));
  throw trial_refusal(trial);
}

}  // namespace tidecp::serve
