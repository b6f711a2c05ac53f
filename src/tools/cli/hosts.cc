#include "tools/cli/hosts.h"

#include <set>

#include "flows/address.h"
#include "tools/cli/filter_options.h"

namespace tidecp::cli {
namespace {

namespace json = boost::json;

constexpr size_t kHostsAtOnce = 500;  // The longest fit into a body.

void collect_hosts(const json::value& value, std::set<std::string>& hosts) {
  if (const json::string* text = value.if_string()) {
    if (flows::parse_address(text->subview(0, text->find('@')))) hosts.emplace(*text);
  } else if (const json::array* items = value.if_array()) {
    for (const json::value& item : *items) collect_hosts(item, hosts);
  } else if (const json::object* fields = value.if_object()) {
    for (const auto& field : *fields) collect_hosts(field.value(), hosts);
  }
}

}  // namespace

json::array describe_hosts(client::Cluster& cluster, std::span<const std::string> hosts) {
  json::array all;
  for (size_t first = 0; first < hosts.size(); first += kHostsAtOnce) {
    const auto some = hosts.subspan(first, std::min(kHostsAtOnce, hosts.size() - first));
    const json::value reply =
        post_read(cluster, "/v1/hosts", {{"hosts", json::array(some.begin(), some.end())}});
    for (const json::value& it : reply.at("hosts").as_array()) all.push_back(it);
  }
  return all;
}

json::value names_in(client::Cluster& cluster, const json::value& document) try {
  std::set<std::string> distinct;
  collect_hosts(document, distinct);
  const std::vector hosts(distinct.begin(), distinct.end());
  json::object names;
  for (size_t i = 0; const json::value& it : describe_hosts(cluster, hosts)) {
    const std::string& host = hosts.at(i++);
    if (it.at("name").is_string()) names[host] = it.at("name");
  }
  return names;
} catch (const Error&) {
  return json::object();
}

}  // namespace tidecp::cli
