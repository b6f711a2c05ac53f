#include <fmt/ranges.h>

#include <boost/json/value_from.hpp>

#include "flows/timestamp.h"
#include "serve/json.h"
#include "tools/cli/client_options.h"
#include "tools/cli/filter_options.h"
#include "tools/cli/hosts.h"
#include "tools/cli/table.h"

namespace tidecp::cli {
namespace {

namespace json = boost::json;

struct DecomposeOptions {
  ClientOptions client;
  FilterOptions filter;
  bool findings = false;
  std::vector<uint64_t> ids;
  std::optional<uint64_t> rank;
  uint64_t top = 5;
  bool json = false;
};

void print_component(size_t place, const json::value& component, const json::value& names) {
  fmt::print("\n{}. weight {:.4g}\n", place, component.at("weight").to_number<double>());
  std::vector<TableRow> lines;
  const auto add_line = [&](std::string_view name, const json::value& items, auto text_of) {
    std::vector<std::string> texts;
    std::ranges::transform(items.as_array(), std::back_inserter(texts), text_of);
    if (texts.empty()) return;
    lines.push_back({fmt::format("   {}", name), fmt::to_string(fmt::join(texts, ", "))});
  };
  for (const auto& column : component.at("top").as_object()) {
    add_line(column.key(), column.value(), [&](const json::value& entry) {
      const json::value& label = entry.at("label");
      return fmt::format("{} ({:.2f})",
                         column.key() == "hour"
                             ? flows::format_timestamp(label.to_number<uint64_t>())
                             : client::named(label, &names),
                         entry.at("value").to_number<double>());
    });
  }
  add_line("findings", component.at("findings"), plain);
  print_table(lines, 2);
}

void run(const DecomposeOptions& options) {
  json::object body = options.filter.body();
  body["findings"] = options.ids.empty() ? options.findings : json::value_from(options.ids);
  body["top"] = options.top;
  if (options.rank) body["rank"] = *options.rank;
  client::Cluster cluster = options.client.cluster();
  await_acknowledged(cluster);
  const json::value model = post_read(cluster, "/v1/decompose", body);
  print_warning(model);
  const json::value* left_out = model.as_object().if_contains("left_out");
  if (left_out != nullptr && !left_out->as_array().empty()) {
    fmt::print(stderr, "There was no room for {} of the findings.\n", left_out->as_array().size());
  }
  if (options.json) return fmt::print("{}", serve::to_text(model));
  fmt::print("Version {} has {} such cells, and the fit is {:.3f}.\n", plain(model.at("version")),
             with_commas(model.at("nonzeros").to_number<uint64_t>()),
             model.at("fit").to_number<double>());
  const json::value names = names_in(cluster, model);
  for (size_t place = 1; const json::value& component : model.at("components").as_array()) {
    print_component(place++, component, names);
  }
}

}  // namespace

void add_decompose_command(CLI::App& app) {
  auto options = std::make_shared<DecomposeOptions>();
  CLI::App* command =
      app.add_subcommand("decompose", "Factor some cells, or group the findings into campaigns");
  options->client.add_to(*command)->required();
  options->filter.add_to(*command);
  command->add_flag("--findings", options->findings, "Factor the cells of all findings");
  command->add_option("--finding", options->ids, "Or of those with these ids")->delimiter(',');
  command->add_option("--rank", options->rank, "The most components [16, or 32 for findings]");
  command->add_option("--top", options->top, "Labels to print for each mode")
      ->capture_default_str();
  command->add_flag("--json", options->json, "Print the whole reply");
  command->callback([options] { run(*options); });
}

}  // namespace tidecp::cli
