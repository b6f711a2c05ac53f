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

// The documents of some hosts, one at a time, since each may have thousands of tags. Only the
// constructor can refuse.
class HostDocuments {
 public:
  HostDocuments(const Services& services, networks::MaxMind& maxmind, const Call& call,
                const std::vector<std::string>& texts) {
    std::vector<Key> addresses;
    addresses.reserve(texts.size());
    for (const std::string& text : texts) {
      flows::Network host = parse_host(text);
      if (!host.site.empty()) insist_on_site(call.caller(), host.site);
      addresses.push_back(host.addresses.first);
      hosts_.emplace_back(host.addresses.first, std::move(host.site));
    }
    table_ = call.flag("allow_stale") ? services.networks.known() : services.networks.current();
    origins_ = maxmind.look_up(addresses);
    if (call.caller().is_bound())
      scope_.emplace(call.caller().sites, services.networks.host_sets(table_, {}));
  }

  std::optional<json::value> operator()() {
    if (done_ == hosts_.size()) return std::nullopt;
    const auto& [address, site] = hosts_[done_];
    const networks::Origin& origin = origins_[done_++];
    const auto is_shown = [&](std::string_view name) { return !scope_ || scope_->has_site(name); };
    const bool is_seen = !scope_ || !site.empty() || scope_->sees_name_of(address);
    const networks::Description it =
        is_seen ? networks::Table::Finder(*table_).describe({address, site}, is_shown)
                : networks::Description();
    return json::object{{"name", or_null(it.name)},
                        {"site", or_null(it.site)},
                        {"tags", json::array(it.tags.begin(), it.tags.end())},
                        {"asn", origin.asn ? json::value(*origin.asn) : json::value()},
                        {"organisation", or_null(origin.organisation)},
                        {"country", or_null(origin.country)}};
  }

 private:
  std::vector<std::pair<Key, std::string>> hosts_;  // With their sites.
  std::vector<networks::Origin> origins_;
  Shared<networks::Table> table_;
  std::optional<SiteScope> scope_;
  size_t done_ = 0;
};

void get_host(const Services& services, networks::MaxMind& maxmind, Call& call) {
  call.reply(*HostDocuments(services, maxmind, call, {*call.text("address")})());
}

void get_hosts(const Services& services, networks::MaxMind& maxmind, Call& call) {
  const auto hosts = call.body().list("hosts");
  if (!hosts || hosts->size() > kMostHosts)
    throw Error(Code::kInvalid, "hosts must list up to {} addresses", kMostHosts);
  call.reply_with_list("hosts", HostDocuments(services, maxmind, call, *hosts));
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
                [services, maxmind](Call& call) { get_host(services, *maxmind, call); },
                Work::kList}),
      narrowed({"POST", "/v1/hosts", with_body({"hosts"}, {{"allow_stale"}}), Audience::kReader,
                [services, maxmind](Call& call) { get_hosts(services, *maxmind, call); },
                Work::kList}),
  };
}

}  // namespace tidecp::serve
