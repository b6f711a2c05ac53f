#include <fmt/ranges.h>

#include "flows/timestamp.h"
#include "serve/json.h"
#include "tools/cli/client_options.h"
#include "tools/cli/end_options.h"
#include "tools/cli/filter_options.h"
#include "tools/cli/hosts.h"
#include "tools/cli/table.h"

namespace tidecp::cli {
namespace {

namespace json = boost::json;

struct PatternsOptions {
  ClientOptions client;
  std::string version = "latest";
  Filters filters;
  std::optional<size_t> limit;
  size_t offset = 0;
  std::optional<size_t> top;
  bool json = false;
};

constexpr uint64_t kMostCounted = 256;  // More labels are estimated from a sample.

std::string labels_of(const json::value& pattern, std::string_view mode, const json::value& names) {
  std::vector<std::string> shown;
  for (const json::value& it : pattern.at("top").at(mode).as_array())
    shown.push_back(client::named(it.at("label"), &names));
  const json::value& count = pattern.at("counts").at(mode);
  if (!count.is_null() && count.to_number<uint64_t>() > shown.size())
    shown.push_back(fmt::format("... {}{} in all",
                                count.to_number<uint64_t>() > kMostCounted ? "about " : "",
                                with_commas(count.to_number<uint64_t>())));
  if (count.is_null() && shown.size() > 1) shown.emplace_back("... of an unknown number");
  return shown.empty() ? "unknown" : fmt::to_string(fmt::join(shown, ", "));
}

void print_pattern(size_t place, const json::value& pattern, const json::value& names) {
  const auto time = [&](std::string_view name) {
    return flows::format_timestamp(pattern.at(name).to_number<uint64_t>());
  };
  fmt::print("\n{}. score {:.2f}, id {}\n", place, pattern.at("score").to_number<double>(),
             plain(pattern.at("id")));
  std::vector<TableRow> rows{
      {"   from", labels_of(pattern, "src", names)},
      {"   to", labels_of(pattern, "dst", names)},
      {"   ports", labels_of(pattern, "port", names)},
      {"   seen", fmt::format("{} to {}", time("first_seen"), time("last_seen"))}};
  if (const json::value& flows = pattern.at("counts").at("flows"); !flows.is_null())
    rows.push_back({"   flows", plain(flows)});
  std::vector<std::string> findings;
  for (const json::value& id : pattern.at("findings").as_array()) findings.push_back(plain(id));
  if (!findings.empty()) rows.push_back({"   findings", fmt::to_string(fmt::join(findings, ", "))});
  print_table(rows, 2);
}

void run(const PatternsOptions& options) {
  client::Cluster cluster = options.client.cluster();
  if (options.version == "latest") await_acknowledged(cluster);
  const json::value document = cluster.get_json(fmt::format(
      "/v1/versions/{}/patterns?limit={}&offset={}&top={}{}",
      client::percent_encode(options.version), options.limit.value_or(options.json ? 1000 : 20),
      options.offset, options.top.value_or(options.json ? 20 : 5), arguments_of(options.filters)));
  if (options.json) {
    fmt::print("{}", serve::to_text(document));
    return;
  }
  const auto total = document.at("total").to_number<size_t>();
  fmt::print("Version {} has {} pattern{}.\n", plain(document.at("version")), total,
             total == 1 ? "" : "s");
  const json::value names = names_in(cluster, document);
  size_t place = options.offset;
  for (const json::value& it : document.at("patterns").as_array())
    print_pattern(++place, it, names);
  if (place < total) fmt::print("\nGive --offset {} to see the next.\n", place);
}

}  // namespace

void add_patterns_command(CLI::App& app) {
  auto options = std::make_shared<PatternsOptions>();
  CLI::App* command = app.add_subcommand("patterns", "List what is new in the traffic, best first");
  options->client.add_to(*command)->required();
  Filters& filters = options->filters;
  command->add_option("--version", options->version, "The version to read")->capture_default_str();
  command->add_option("--host", filters["host"], "Only those that name these hosts or networks")
      ->delimiter(',');
  command->add_option("--port", filters["port"], "Only those with this port")->expected(1);
  command->add_option("--since", filters["since"], "Only those first listed after this version")
      ->expected(1);
  add_finding_options(*command, filters);
  command->add_option("--hide", filters["hide"], "Known-good hosts or CIDR networks")
      ->delimiter(',');
  command->add_option("--limit", options->limit, "How many to print [20, or 1000 with --json]")
      ->check(CLI::Range(1, 1000));
  command->add_option("--offset", options->offset, "How many to pass over first");
  command->add_option("--top", options->top, "Labels for each mode [5, or 20 with --json]")
      ->check(CLI::Range(1, 1000));
  command->add_flag("--json", options->json, "Print the whole document");
  command->callback([options] { run(*options); });
}

}  // namespace tidecp::cli
