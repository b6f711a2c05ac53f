#include <fmt/ranges.h>

#include "flows/timestamp.h"
#include "flows/unsure.h"
#include "serve/json.h"
#include "tools/cli/client_options.h"
#include "tools/cli/hosts.h"
#include "tools/cli/table.h"

namespace tidecp::cli {
namespace {

namespace json = boost::json;

struct ComponentsOptions {
  ClientOptions client;
  std::vector<std::string> hours;
  size_t top = 3;
  bool json = false;
};

std::string labels_of(const json::value& component, std::string_view mode,
                      const json::value& names) {
  std::vector<std::string> labels;
  for (const json::value& it : component.at("top").at(mode).as_array()) {
    const json::value& label = it.at("label");
    const Key port{0, mode == "port" ? label.to_number<uint64_t>() : 0};
    labels.push_back(flows::is_unsure(port) ? fmt::format("unsure:{}", flows::plain_port(port).low)
                                            : client::named(label, &names));
  }
  return fmt::to_string(fmt::join(labels, " "));
}

void print_hour(const json::value& hour, const json::value& names) {
  fmt::print("{}, in the {}\n", flows::format_timestamp(hour.at("hour").to_number<uint64_t>()),
             hour.at("in_window").as_bool() ? "window" : "history");
  std::vector<TableRow> rows = {{"ID", "SOURCES", "DESTINATIONS", "PORTS", "WEIGHT IN HOUR"}};
  for (const json::value& it : hour.at("components").as_array()) {
    const json::value* const cancelled = it.as_object().if_contains("cancelled");
    const char* const mark = cancelled != nullptr && cancelled->as_bool() ? " (cancelled)" : "";
    rows.push_back({plain(it.at("id")) + mark, labels_of(it, "src", names),
                    labels_of(it, "dst", names), labels_of(it, "port", names),
                    fmt::format("{:.4g}", it.at("weight_in_hour").to_number<double>())});
  }
  print_table(rows, 4);
}

void run(const ComponentsOptions& options) {
  client::Cluster cluster = options.client.cluster();
  await_acknowledged(cluster);
  json::array hours;
  for (const std::string& hour : options.hours) {
    hours.push_back(cluster.get_json(
        fmt::format("/v1/hours/{}/components?top={}", client::percent_encode(hour), options.top)));
  }
  if (options.json) return fmt::print("{}", serve::to_text(json::object{{"hours", hours}}));
  for (const json::value& hour : hours) {
    if (&hour != hours.begin()) fmt::print("\n");
    print_hour(hour, names_in(cluster, hour));
  }
}

}  // namespace

void add_components_command(CLI::App& app) {
  auto options = std::make_shared<ComponentsOptions>();
  CLI::App* command =
      app.add_subcommand("components", "Show the components of hours in the window or the history");
  options->client.add_to(*command)->required();
  command->add_option("--hour", options->hours, "Times, in epoch seconds or ISO 8601")->required();
  command->add_option("--top", options->top, "Labels to show of each mode")->capture_default_str();
  command->add_flag("--json", options->json, "Print each hour's document");
  command->callback([options] { run(*options); });
}

}  // namespace tidecp::cli
