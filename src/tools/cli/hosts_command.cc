#include <fmt/ranges.h>

#include <boost/json/value_to.hpp>

#include "serve/json.h"
#include "tools/cli/client_options.h"
#include "tools/cli/hosts.h"
#include "tools/cli/table.h"

namespace tidecp::cli {
namespace {

namespace json = boost::json;

struct HostsOptions {
  ClientOptions client;
  std::vector<std::string> hosts;
  bool json = false;
};

void run(const HostsOptions& options) {
  client::Cluster cluster = options.client.cluster();
  const json::array documents = describe_hosts(cluster, options.hosts);
  if (options.json) return fmt::print("{}", serve::to_text(json::object{{"hosts", documents}}));
  std::vector<TableRow> rows = {{"HOST", "NAME", "SITE", "TAGS", "ASN", "ORGANISATION", "COUNTRY"}};
  for (size_t i = 0; const json::value& it : documents) {
    const auto field = [&](const char* name) {
      return it.at(name).is_null() ? "-" : plain(it.at(name));
    };
    const auto tags = json::value_to<std::vector<std::string>>(it.at("tags"));
    rows.push_back({options.hosts.at(i++), field("name"), field("site"),
                    tags.empty() ? "-" : fmt::to_string(fmt::join(tags, ",")), field("asn"),
                    field("organisation"), field("country")});
  }
  print_table(rows, rows.front().size());
}

}  // namespace

void add_hosts_command(CLI::App& app) {
  auto options = std::make_shared<HostsOptions>();
  CLI::App* command = app.add_subcommand("hosts", "Show the names, sites, tags and ASNs of hosts");
  options->client.add_to(*command)->required();
  command->add_option("hosts", options->hosts, "Their addresses")->required();
  command->add_flag("--json", options->json, "Print their documents");
  command->callback([options] { run(*options); });
}

}  // namespace tidecp::cli
