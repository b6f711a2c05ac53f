#include "tools/client/probe.h"

#include <absl/strings/str_join.h>

#include <boost/json.hpp>
#include <future>

#include "base/error.h"

namespace tidecp::client {
namespace {

namespace json = boost::json;

// Null if the answer lacks it.
json::value field_of(const Response& response, std::string_view pointer) {
  boost::system::error_code ignored;
  const json::value document = json::parse(response.body, ignored);
  const json::value* found = document.find_pointer(pointer, ignored);
  return found != nullptr ? *found : json::value();
}

// The values that are not empty, of one field of all nodes.
std::vector<std::string> of_each_node(const Response& response, std::string_view name) try {
  std::vector<std::string> values;
  const json::value document = response.json();
  for (const json::value& node : document.at("nodes").as_array()) {
    const json::value* value = node.as_object().if_contains(name);
    if (value != nullptr && value->is_string() && *value != "")
      values.emplace_back(value->get_string());
  }
  return values;
} catch (const std::exception&) {
  throw Error(Code::kCorrupt, "/v1/cluster does not list the nodes of a tidecp cluster");
}

Probe probe(const std::string& url, const Credentials& credentials, Duration limit) {
  Connection connection(url, credentials, limit);
  try {
    return {connection.url(), connection.get("/v1/cluster"), true};
  } catch (const Error&) {
    return {connection.url(), {}, connection.was_accepted()};
  }
}

}  // namespace

// A node that awaits its cluster has only the header.
Lineage Probe::lineage() const {
  if (const json::value ids = field_of(response, "/lineage"); ids.is_array())
    return parse_lineage(absl::StrJoin(json::value_to<std::vector<std::string>>(ids), ","));
  return response.lineage();
}

// The header is made first, and may be from before a resume that the request waited for.
std::optional<ClusterId> Probe::trial() const {
  const json::value id = field_of(response, "/trial/id");
  const Lineage ids =
      parse_lineage(id.is_string() ? std::string(id.get_string()) : response.header(kTrialHeader));
  return ids.empty() ? std::nullopt : std::optional(ids.back());
}

std::vector<std::string> Probe::members() const { return of_each_node(response, "url"); }

Credentials Probe::keeping_to(Credentials credentials) const {
  Machines machines;
  for (const std::string& address : of_each_node(response, "address"))
    machines.insert(machine_at(address));
  credentials.cluster = lineage();
  credentials.machines = parse_machines(machines_text(machines));
  credentials.generation = response.header(kGenerationHeader);
  return credentials;
}

std::vector<Probe> probe_all(const std::vector<std::string>& urls, const Credentials& credentials,
                             Duration limit) {
  std::vector<std::future<Probe>> asked(urls.size());
  std::ranges::transform(urls, asked.begin(), [&](const std::string& url) {
    return std::async(std::launch::async, probe, url, std::cref(credentials), limit);
  });
  std::vector<Probe> probes(urls.size());
  std::ranges::transform(asked, probes.begin(), [](auto& answer) { return answer.get(); });
  return probes;
}

}  // namespace tidecp::client
