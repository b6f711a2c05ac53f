#include <fmt/ranges.h>

#include <boost/json/serialize.hpp>
#include <set>

#include "base/error.h"
#include "tools/cli/client_options.h"
#include "tools/cli/table.h"

namespace tidecp::cli {
namespace {

struct AuditOptions {
  ClientOptions client;
  std::string who;
  uint64_t from = 0;
  uint64_t to = UINT64_MAX;
};

void run(const AuditOptions& options) {
  client::Cluster cluster = options.client.cluster();
  std::string target = fmt::format("/v1/audit?limit=1000&from={}&to={}", options.from, options.to);
  if (!options.who.empty()) target += "&who=" + client::percent_encode(options.who);
  std::set<std::string> absent;
  for (std::string after;;) {
    const auto get = [&](client::Connection& node) { return node.get(target + after); };
    const boost::json::value page = cluster.ask(get, 2min).json();
    for (const auto& entry : page.at("entries").as_array()) fmt::print("{}\n", serialize(entry));
    for (const auto& node : page.at("absent").as_array()) absent.insert(plain(node));
    if (page.at("next").is_null()) break;
    after = "&after=" + plain(page.at("next"));
  }
  if (!absent.empty()) {
    throw Error(Code::kUnavailable, "this lacks the logs of nodes that did not answer: {}",
                fmt::join(absent, ", "));
  }
}

}  // namespace

void add_audit_command(CLI::App& app) {
  const auto options = std::make_shared<AuditOptions>();
  CLI::App* command = app.add_subcommand("audit", "Print who changed or queried what");
  options->client.add_to(*command)->required();
  command->add_option("--who", options->who, "Only this token's requests");
  command->add_option("--from", options->from, "From this time on, in epoch seconds");
  command->add_option("--to", options->to, "Before this time");
  command->callback([options] { run(*options); });
}

}  // namespace tidecp::cli
