#include <boost/json/value_from.hpp>

#include "base/error.h"
#include "serve/metrics.h"
#include "serve/routes.h"

namespace tidecp::serve {
namespace {

void get_cluster(Service& service, std::optional<int64_t> certificate_expiry, Call& call) {
  const ClusterStatus status = service.cluster();
  const Settings& settings = status.settings;
  json::object document{{"leader", nullptr},
                        {"version", status.version},
                        {"protocol", status.protocol},
                        {"rank", settings.rank},
                        {"values", tensor::name_of(settings.values)},
                        {"modes", json::value_from(settings.schema.mode_names())},
                        {"bin_seconds", settings.schema.bin_seconds()},
                        {"refusing", !status.refusing.empty()},
                        {"refusal", status.refusing}};
  json::array& ids = document["ids"].emplace_array();
  for (const ClusterId id : status.lineage) ids.emplace_back(cluster_name(id));
  if (certificate_expiry) {
    document["certificate"] = {{"expires", *certificate_expiry},
                               {"warning", os::expiry_warning(*certificate_expiry, time(nullptr))}};
  }
  json::array nodes;
  for (const NodeStatus& node : status.nodes) {
    if (node.id == status.leader) document["leader"] = node.url;
    json::object entry{{"id", node.id},
                       {"url", node.url},
                       {"address", node.address},
                       {"up", node.up},
                       {"state", node.state}};
    add_metrics(entry, node.metrics);
    nodes.push_back(std::move(entry));
  }
  document["nodes"] = std::move(nodes);
  call.reply(document);
}

void found(Service& service, Call& call) {
  service.found();
  call.reply(json::object{{"founded", true}});
}

void resume(Service& service, Call& call) {
  const std::optional<consensus::Shortfall> risk = service.resume(call.flag("only_copies"));
  const consensus::Shortfall nodes = risk.value_or(consensus::Shortfall());
  call.reply(json::object{{"resumed", risk.has_value()},
                          {"retired", json::value_from(nodes.absent)},
                          {"unproven", json::value_from(nodes.unproven)},
                          {"damaged", json::value_from(nodes.damaged)}});
}

void add_node(Service& service, Call& call) {
  const std::optional<std::string> address = call.text("address");
  if (!address) throw Error(Code::kInvalid, "give the node's peer address, as ?address=host:port");
  const NodeId id = service.add_node(*address, call.integer("replaces", 0, kMaxNodes - 1));
  call.reply(json::object{{"id", id}, {"address", *address}});
}

void remove_node(Service& service, Call& call) {
  const NodeId id = *call.integer("id", 0, kMaxNodes - 1);
  service.remove_node(id);
  call.reply(json::object{{"id", id}, {"state", "leaving"}}, 202);
}

void verify(Service& service, Call& call) {
  const Verification result = service.verify(call.integer("seed").value_or(1));
  call.reply(json::object{{"version", result.version},
                          {"reported_fit", result.reported_fit},
                          {"exact_fit", result.exact_fit},
                          {"continued_fit", result.continued_fit},
                          {"random_fit", result.random_fit},
                          {"seeded_fit", result.seeded_fit}});
}

void get_readiness(Service& service, Call& call) {
  if (!service.is_ready()) throw Error(Code::kUnavailable, "this node cannot take batches now");
  call.reply(json::object{{"status", "ready"}});
}

}  // namespace

Routes cluster_routes(Service& service, std::optional<int64_t> certificate_expiry) {
  const auto self = std::ref(service);
  return {
      {"GET", "/v1/cluster", Audience::kAnyToken,
       std::bind_front(get_cluster, self, certificate_expiry), Work::kStatus},
      {"POST", "/v1/cluster/init", Audience::kAdmin, std::bind_front(found, self)},
      {"POST", "/v1/cluster/resume", Audience::kAdmin, std::bind_front(resume, self)},
      {"POST", "/v1/cluster/nodes", Audience::kAdmin, std::bind_front(add_node, self)},
      {"DELETE", "/v1/cluster/nodes/{id}", Audience::kAdmin, std::bind_front(remove_node, self)},
      {"POST", "/v1/verify", Audience::kAdmin, std::bind_front(verify, self)},
      {"GET", "/readyz", Audience::kAnyone, std::bind_front(get_readiness, self), Work::kStatus},
      {"GET", "/healthz", Audience::kAnyone,
       [](Call& call) { call.reply(json::object{{"status", "alive"}}); }, Work::kInstant},
  };
}

}  // namespace tidecp::serve
