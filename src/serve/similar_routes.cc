#include "serve/cell_filter.h"
#include "serve/documents.h"
#include "serve/routes.h"
#include "serve/site_scope.h"

namespace tidecp::serve {
namespace {

constexpr size_t kUsualHosts = 20;
constexpr size_t kMostHosts = 1000;

json::object target_json(const flows::Notation& notation, const query::Target& target) {
  const Key first = target.hosts.first;
  std::string hosts = notation.format(flows::kDst, first);
  if (!target.port) return {{"dst", hosts}, {"port", nullptr}};
  hosts.insert(std::min(hosts.find('@'), hosts.size()), first.low == 0 ? "/64" : "/16");
  return {{"dst", hosts}, {"port", target.port->low}};
}

void get_similar(const Services& services, Call& call) {
  const size_t top = call.integer("top", 1, kMostHosts).value_or(kUsualHosts);
  const flows::Schema schema = services.cluster.settings().schema;
  if (!schema.is_flows()) throw Error(Code::kNotFound, "this tensor is not of flows");
  const std::string address = *call.text("address");
  if (const size_t at = address.find('@'); at != std::string::npos)
    insist_on_site(call.caller(), address.substr(at + 1));
  const auto least = services.versions.view(call.query());
  const Key host = least->notation().parse(flows::kSrc, address);
  const CellFilter window(Body(), call.caller(), schema);
  Budget::Lease turn(services.networks.large_queries());
  window.await_turn(turn, *least, call.caller(), services.networks);
  const auto [view, hosts] = services.queries.similar(
      least, [&](const View& it) { return window.at(it, call.caller(), services.networks, {}); },
      host, top, [&call] { return call.exchange().is_abandoned(); });
  json::array list;
  for (const query::SimilarHost& it : hosts) {
    json::array shared;
    for (const query::Target& target : it.shared)
      shared.push_back(target_json(view->notation(), target));
    list.push_back(json::object{{"label", label_json(view->notation(), flows::kSrc, it.host)},
                                {"score", float_json(static_cast<float>(it.score))},
                                {"shared", std::move(shared)}});
  }
  call.reply(*view, json::object{{"version", view->info().version}, {"similar", std::move(list)}});
}

}  // namespace

Routes similar_routes(const Services& services) {
  return {narrowed({"GET", "/v1/hosts/{address}/similar", of_a_read({{"top"}}), Audience::kReader,
                    std::bind_front(get_similar, services), Work::kQuery})};
}

}  // namespace tidecp::serve
