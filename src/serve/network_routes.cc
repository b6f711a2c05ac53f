#include <boost/json/value_from.hpp>

#include "networks/csv.h"
#include "serve/routes.h"
#include "serve/site_scope.h"

namespace tidecp::serve {
namespace {

constexpr size_t kPieceBytes = size_t{256} << 10;
constexpr size_t kMostHosts = 1000;

void get_networks(const Services& services, Call& call) {
  Exchange::Source more = [table = services.networks.current(),
                           place = size_t{0}](Bytes& out) mutable {
    const std::optional<size_t> next = append_csv(out, *table, place, out.size() + kPieceBytes);
    place = next.value_or(0);
    return next.has_value();
  };
  Bytes first;
  const bool goes_on = more(first);
  call.exchange().stream("text/csv; charset=utf-8", first, goes_on ? std::move(more) : nullptr);
}

void check_size(const Services& services, Call& /*call*/, BytesView /*held*/, size_t total) {
  // A body that grows is counted twice.
  if (const size_t most = services.networks.most_bytes(); total / 2 > most) {
    throw Error(Code::kTooLarge, "the smallest node's memory limit allows a table of {} MiB",
                most >> 20);
  }
}

void put_networks(const Services& services, Call& call) {
  Exchange& exchange = call.exchange();
  const std::string_view type = exchange.header("Content-Type");
  const std::string_view encoding = exchange.header("Content-Encoding");
  if (type.starts_with(kJsonType) || type.starts_with("multipart/") ||
      (!encoding.empty() && encoding != "identity")) {
    throw Rejection(415, "a table of networks is text/csv, with no Content-Encoding");
  }
  const auto [rows, ignored] = services.networks.replace(exchange.take_body());
  call.reply(json::object{{"networks", rows}, {"ignored_columns", json::value_from(ignored)}});
}

flows::Network parse_host(const std::string& text) {
  if (!flows::parse_address(text.substr(0, text.find('@'))))
    throw Error(Code::kInvalid, "{} is not an address", flows::excerpt(text));
  return flows::parse_network(text);
}

json::value or_null(std::string_view text) {
  return text.empty() ? json::value() : json::value(text);
}

// A document for each.
json::array describe(const Services& services, networks::MaxMind& maxmind, const Call& call,
                     const std::vector<std::string>& texts) {
  std::vector<flows::Network> hosts;
  std::vector<Key> addresses;
  addresses.reserve(texts.size());
  for (const std::string& text : texts)
    addresses.push_back(hosts.emplace_back(parse_host(text)).addresses.first);
  const Shared<networks::Table> table =
      call.flag("allow_stale") ? services.networks.known() : services.networks.current();
  networks::Table::Finder finder(*table);
  const std::vector<networks::Origin> origins = maxmind.look_up(addresses);
  const Caller& caller = call.caller();
  std::optional<SiteScope> scope;
  if (caller.is_bound()) scope.emplace(caller.sites, services.networks.host_sets(table, {}));
  const auto is_shown = [&](std::string_view site) { return !scope || scope->has_site(site); };
  json::array documents;
  for (size_t i = 0; i < hosts.size(); ++i) {
    if (!hosts[i].site.empty()) insist_on_site(caller, hosts[i].site);
    const bool is_seen = !scope || !hosts[i].site.empty() || scope->sees_name_of(addresses[i]);
    const networks::Description it = is_seen
                                         ? finder.describe({addresses[i], hosts[i].site}, is_shown)
                                         : networks::Description();
    const networks::Origin& origin = origins[i];
    documents.push_back(json::object{{"name", or_null(it.name)},
                                     {"site", or_null(it.site)},
                                     {"tags", json::array(it.tags.begin(), it.tags.end())},
                                     {"asn", origin.asn ? json::value(*origin.asn) : json::value()},
                                     {"organisation", or_null(origin.organisation)},
                                     {"country", or_null(origin.country)}});
  }
  return documents;
}

void get_host(const Services& services, networks::MaxMind& maxmind, Call& call) {
  call.reply(describe(services, maxmind, call, {*call.text("address")}).front());
}

void get_hosts(const Services& services, networks::MaxMind& maxmind, Call& call) {
  const auto hosts = call.body().list("hosts");
  if (!hosts || hosts->size() > kMostHosts)
    throw Error(Code::kInvalid, "hosts must list up to {} addresses", kMostHosts);
  call.reply(json::object{{"hosts", describe(services, maxmind, call, *hosts)}});
}

}  // namespace

Routes network_routes(const Services& services, std::shared_ptr<networks::MaxMind> maxmind) {
  if (!maxmind) maxmind = std::make_shared<networks::MaxMind>(std::vector<std::string>());
  return {
      {"GET", "/v1/networks", no_arguments(), Audience::kReader,
       std::bind_front(get_networks, services), Work::kExport},
      {"PUT", "/v1/networks", no_arguments(), Audience::kAdmin,
       std::bind_front(put_networks, services), Work::kBatch,
       std::bind_front(check_size, services)},
      narrowed({"GET", "/v1/hosts/{address}", taking({{"allow_stale"}}), Audience::kReader,
                [services, maxmind](Call& call) { get_host(services, *maxmind, call); }}),
      narrowed({"POST", "/v1/hosts", with_body({"hosts"}, {{"allow_stale"}}), Audience::kReader,
                [services, maxmind](Call& call) { get_hosts(services, *maxmind, call); }}),
  };
}

}  // namespace tidecp::serve
