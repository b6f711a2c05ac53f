#include <boost/json/value_from.hpp>

#include "base/error.h"
#include "env/os/tls.h"
#include "serve/cell_filter.h"
#include "serve/metrics.h"
#include "serve/routes.h"

namespace tidecp::serve {
namespace {

void add_history(json::object& document, const HistoryStatus& history, uint64_t bin_seconds) {
  const auto hours = [&](uint64_t bins) {
    const uint64_t seconds = bins * bin_seconds;
    if (seconds == 0) return json::value();
    return seconds % 3600 == 0 ? json::value(seconds / 3600) : json::value(seconds / 3600.0);
  };
  document["retain_hours"] = hours(history.window_bins);
  document["history_hours"] = hours(history.stored_bins);
  document["unreadable_bytes"] = history.unreadable_bytes;
  document["history"] = {
      {"cells", history.cells}, {"bytes", history.bytes}, {"late_entries", history.late_entries}};
}

void get_cluster(const Services& services, const os::Tls* tls, Call& call) {
  const ClusterStatus status = services.cluster.status();
  const Settings& settings = status.settings;
  json::object document{{"leader", nullptr},
                        {"version", status.version},
                        {"protocol", status.protocol},
                        {"rank", settings.rank},
                        {"values", tensor::name_of(settings.values)},
                        {"factors", factors::name_of(settings.factors)},
                        {"modes", json::value_from(settings.schema.mode_names())},
                        {"bin_seconds", settings.schema.bin_seconds()},
                        {"refusing", !status.refusing.empty()},
                        {"refusal", status.refusing},
                        {"zone_warning", status.zone_warning}};
  add_history(document, services.cluster.history(), settings.schema.bin_seconds());
  document["ids"] = json::value_from(lineage_names(status.lineage));
  const Identity identity = services.cluster.identity();
  document["lineage"] = json::value_from(lineage_names(identity.lineage));
  if (identity.branch != 0) document["branch"] = identity.branch;
  document["trial"] = nullptr;
  if (identity.stage == ledger::TrialBook::Stage::kTrial) {
    document["trial"] = {{"id", cluster_name(identity.lineage.back())},
                         {"originals_urls", json::value_from(identity.originals_urls)}};
  }
  if (tls != nullptr) {
    const auto [expiry, browser_expiry, warning] = tls->status();
    document["certificate"] = {{"expires", expiry}, {"warning", warning}};
    if (browser_expiry) document["certificate"].as_object()["browser_expires"] = *browser_expiry;
  }
  json::array nodes;
  for (const NodeStatus& node : status.nodes) {
    if (node.id == status.leader) document["leader"] = node.url;
    json::object entry{{"id", node.id},     {"url", node.url}, {"address", node.address},
                       {"zone", node.zone}, {"up", node.up},   {"state", node.state}};
    add_metrics(entry, node.metrics);
    nodes.push_back(std::move(entry));
  }
  document["nodes"] = std::move(nodes);
  call.reply(document);
}

void found(const Services& services, Call& call) {
  services.cluster.found();
  call.reply(json::object{{"founded", true}});
}

// It is null if the cluster cannot tell yet, which must not hide that a resume has succeeded.
json::value count_suspended(const Services& services) {
  try {
    const auto tokens = services.access.tokens();
    return std::ranges::count(std::views::values(*tokens), access::Standing::kSuspended,
                              &access::Token::standing);
  } catch (const Error&) {
    return nullptr;
  }
}

void resume(const Services& services, Call& call) {
  const std::optional<consensus::Shortfall> risk =
      services.cluster.resume(call.flag("only_copies"));
  const consensus::Shortfall nodes = risk.value_or(consensus::Shortfall());
  const bool has_tokens = !call.caller().name.empty();
  const json::value suspended = risk && has_tokens ? count_suspended(services) : 0;
  const ClusterId trial = services.cluster.known_trial();
  call.reply(json::object{{"resumed", risk.has_value()},
                          {"trial", trial == 0 ? json::value() : json::value(cluster_name(trial))},
                          {"suspended_tokens", suspended},
                          {"retired", json::value_from(nodes.absent)},
                          {"unproven", json::value_from(nodes.unproven)},
                          {"damaged", json::value_from(nodes.damaged)}});
}

void promote(const Services& services, Call& call) {
  call.reply(json::object{{"promoted", services.cluster.promote()}});
}

void add_node(const Services& services, Call& call) {
  const std::optional<std::string> address = call.text("address");
  if (!address) throw Error(Code::kInvalid, "give the node's peer address, as ?address=host:port");
  const NodeId id = services.cluster.add_node(*address, call.integer("replaces", 0, kMaxNodes - 1));
  call.reply(json::object{{"id", id}, {"address", *address}});
}

void remove_node(const Services& services, Call& call) {
  const NodeId id = *call.integer("id", 0, kMaxNodes - 1);
  services.cluster.remove_node(id);
  call.reply(json::object{{"id", id}, {"state", "leaving"}}, 202);
}

// Bins that have yet to begin keep their guard.
void expire(const Services& services, Call& call) {
  const std::optional<Key> given =
      time_of(call.body(), "before", services.cluster.settings().schema);
  if (!given) throw Error(Code::kInvalid, "give the time before which bins may go, as \"before\"");
  const uint64_t before = std::min<uint64_t>(given->low, time(nullptr));
  services.cluster.expire(before);
  call.reply(json::object{{"before", before}});
}

void verify(const Services& services, Call& call) {
  const Verification result = services.cluster.verify(call.integer("seed").value_or(1));
  call.reply(json::object{{"version", result.version},
                          {"reported_fit", result.reported_fit},
                          {"exact_fit", result.exact_fit},
                          {"continued_fit", result.continued_fit},
                          {"random_fit", result.random_fit},
                          {"seeded_fit", result.seeded_fit}});
}

void get_verification(const Services& services, Call& call) {
  const VerificationProgress progress = services.cluster.verification_progress();
  call.reply(json::object{{"running", progress.running},
                          {"version", progress.version},
                          {"steps_done", progress.steps_done},
                          {"steps", progress.steps}});
}

void get_readiness(const Services& services, Call& call) {
  if (!services.cluster.is_ready())
    throw Error(Code::kUnavailable, "this node cannot take batches now");
  if (services.cluster.trial() != 0)
    throw Error(Code::kUnavailable, "this cluster is a trial until `tidecp promote`");
  call.reply(json::object{{"status", "ready"}});
}

}  // namespace

Routes cluster_routes(const Services& services, const os::Tls* tls) {
  return {
      open_in_trial(narrowed({"GET", "/v1/cluster", no_arguments(), Audience::kAnyToken,
                              std::bind_front(get_cluster, services, tls), Work::kStatus})),
      open_in_trial({"POST", "/v1/cluster/init", no_arguments(), Audience::kAdmin,
                     std::bind_front(found, services)}),
      open_in_trial({"POST", "/v1/cluster/resume", taking({{"only_copies"}}), Audience::kAdmin,
                     std::bind_front(resume, services)}),
      {"POST", "/v1/cluster/promote", no_arguments(), Audience::kAdmin,
       std::bind_front(promote, services)},
      {"POST", "/v1/cluster/nodes", taking({{"address"}, {"replaces"}}), Audience::kAdmin,
       std::bind_front(add_node, services)},
      {"DELETE", "/v1/cluster/nodes/{id}", no_arguments(), Audience::kAdmin,
       std::bind_front(remove_node, services)},
      {"POST", "/v1/cluster/expire", with_body({"before"}), Audience::kAdmin,
       std::bind_front(expire, services)},
      {"POST", "/v1/verify", taking({{"seed"}}), Audience::kAdmin,
       std::bind_front(verify, services)},
      {"GET", "/v1/verify", no_arguments(), Audience::kAnyToken,
       std::bind_front(get_verification, services), Work::kStatus},
      {"GET", "/readyz", no_arguments(), Audience::kAnyone,
       std::bind_front(get_readiness, services), Work::kStatus},
      {"GET", "/healthz", no_arguments(), Audience::kAnyone,
       [](Call& call) { call.reply(json::object{{"status", "alive"}}); }, Work::kInstant},
  };
}

}  // namespace tidecp::serve
