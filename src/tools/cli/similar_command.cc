#include <fmt/ranges.h>

#include "serve/json.h"
#include "tools/cli/client_options.h"
#include "tools/cli/table.h"

namespace tidecp::cli {
namespace {

namespace json = boost::json;

struct SimilarOptions {
  ClientOptions client;
  std::string host;
  size_t top = 20;
  bool json = false;
};

void run(const SimilarOptions& options) {
  client::Cluster cluster = options.client.cluster();
  await_acknowledged(cluster);
  const std::string target =
      fmt::format("/v1/hosts/{}/similar?top={}", client::percent_encode(options.host), options.top);
  const json::value document =
      cluster.ask([&](client::Connection& node) { return node.get(target); }, 60s).json();
  if (options.json) return fmt::print("{}", serve::to_text(document));
  std::vector<TableRow> rows = {{"HOST", "SCORE", "BOTH CALL"}};
  for (const json::value& it : document.at("similar").as_array()) {
    std::vector<std::string> shared;
    for (const json::value& one : it.at("shared").as_array()) {
      const json::value& port = one.at("port");
      shared.push_back(plain(one.at("dst")) + (port.is_null() ? "" : " port " + plain(port)));
    }
    rows.push_back({plain(it.at("label")),
                    fmt::format("{:.3f}", it.at("score").to_number<double>()),
                    fmt::to_string(fmt::join(shared, ", "))});
  }
  if (rows.size() == 1) return fmt::print("No other source calls what {} calls.\n", options.host);
  print_table(rows, rows.front().size());
}

}  // namespace

void add_similar_command(CLI::App& app) {
  auto options = std::make_shared<SimilarOptions>();
  CLI::App* command = app.add_subcommand("similar", "List the sources that behave like a host");
  options->client.add_to(*command)->required();
  command->add_option("host", options->host, "Its address")->required();
  command->add_option("--top", options->top, "How many to list")->capture_default_str();
  command->add_flag("--json", options->json, "Print the document");
  command->callback([options] { run(*options); });
}

}  // namespace tidecp::cli
