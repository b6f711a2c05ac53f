#include <boost/json/value_to.hpp>
#include <ranges>

#include "base/error.h"
#include "env/os/credentials.h"
#include "flows/timestamp.h"
#include "serve/json.h"
#include "tools/cli/client_options.h"
#include "tools/cli/table.h"

namespace tidecp::cli {
namespace {

namespace json = boost::json;

struct StatusOptions {
  ClientOptions client;
  bool json = false;
};

uint64_t whole(const json::value& object, std::string_view name) {
  return object.at(name).to_number<uint64_t>();
}

// A stale version is better than none when the cluster is in trouble.
json::value latest_version(client::Cluster& cluster) {
  for (const char* target :
       {"/v1/versions/latest?covers=false", "/v1/versions/latest?covers=false&allow_stale=true"}) {
    try {
      return cluster.get_json(target, 0s);
    } catch (const Error& error) {
      if (error.code() == Code::kNotFound) break;
      if (error.code() != Code::kUnavailable) throw;
    }
  }
  return nullptr;
}

std::string describe_staleness(const json::value& staleness) {
  const json::value& seconds = staleness.at("seconds");
  std::string text = fmt::format(
      "{}; batches behind: {}",
      seconds.is_null() ? "unknown" : fmt::format("{:.1f} s", seconds.to_number<double>()),
      staleness.at("batches_behind").is_null()
          ? "unknown"
          : std::to_string(whole(staleness, "batches_behind")));
  if (!staleness.at("confirmed").as_bool()) text += "; this node cannot confirm that it is current";
  if (staleness.at("refreshing").as_bool()) text += "; waiting for a refresh";
  if (staleness.at("recovering").as_bool()) text += "; rebuilding lost tiles";
  return text;
}

std::string describe_span(const json::value& hours, const json::value& start) {
  return fmt::format(
      "{}{}", hours.is_null() ? "no limit" : fmt::format("{:g} hours", hours.to_number<double>()),
      start.is_null() ? "" : ", from " + flows::format_timestamp(start.to_number<uint64_t>()));
}

void add_retention(const json::value& cluster, const json::value& version,
                   std::vector<TableRow>& rows) {
  if (cluster.at("retain_hours").is_null() && version.at("window_start").is_null()) return;
  rows.push_back({"Window", describe_span(cluster.at("retain_hours"), version.at("window_start"))});
  const json::value& history = cluster.at("history");
  rows.push_back(
      {"History",
       fmt::format("{}; {} cells before the window, in {}",
                   describe_span(cluster.at("history_hours"), version.at("history_start")),
                   with_commas(whole(history, "cells")), in_bytes(whole(history, "bytes")))});
  if (const json::value& complete = version.at("complete_from");
      complete != version.at("history_start")) {
    rows.push_back(
        {"Complete", fmt::format("from {}, since retention was shorter before",
                                 flows::format_timestamp(complete.to_number<uint64_t>()))});
  }
}

void print_summary(const json::value& cluster, const json::value& version) {
  const json::array& nodes = cluster.at("nodes").as_array();
  size_t up = 0;
  uint64_t total = 0;
  uint64_t most = 0;
  for (const json::value& node : nodes) {
    if (!node.at("up").as_bool()) continue;
    ++up;
    total += whole(node, "nonzeros");
    most = std::max(most, whole(node, "nonzeros"));
  }
  std::vector<TableRow> rows = {
      {"Nodes", fmt::format("{} of {} up", up, nodes.size())},
      {"Leader", cluster.at("leader").is_null() ? "none" : plain(cluster.at("leader"))},
      {"Model",
       fmt::format("rank {}, {} values", whole(cluster, "rank"), plain(cluster.at("values")))}};
  if (const json::value& trial = cluster.at("trial"); !trial.is_null())
    rows.push_back({"Trial", plain(trial.at("id")) + ", until `tidecp promote`"});
  if (cluster.at("refusing").as_bool()) rows.push_back({"Refusing", plain(cluster.at("refusal"))});
  if (whole(cluster, "unreadable_bytes") > 0) {
    rows.push_back({"Unreadable", fmt::format("{} of stored data are on too few running nodes",
                                              in_bytes(whole(cluster, "unreadable_bytes")))});
  }
  if (version.is_null()) {
    rows.push_back({"Version", "none can be read"});
  } else {
    rows.push_back({"Version", plain(version.at("version"))});
    rows.push_back({"Nonzeros", with_commas(whole(version, "nonzeros"))});
    rows.push_back(
        {"Fit", fmt::format("{:.4f} ({})", version.at("fit").to_number<double>(),
                            version.at("fit_is_exact").as_bool() ? "exact" : "estimated")});
    rows.push_back({"Staleness", describe_staleness(version.at("staleness"))});
    add_retention(cluster, version, rows);
  }
  if (total > 0) {
    const double balance = static_cast<double>(most) * up / total;
    rows.push_back({"Balance", fmt::format("the fullest node holds {:.2f}x the mean", balance)});
  }
  if (const std::string warning = plain(cluster.at("zone_warning")); !warning.empty())
    rows.push_back({"Zones", warning});
  if (const json::value* certificate = cluster.as_object().if_contains("certificate")) {
    const std::string warning = plain(certificate->at("warning"));
    const std::string end = os::date_of(certificate->at("expires").to_number<int64_t>());
    rows.push_back({"Certificate", warning.empty() ? "lasts until " + end : warning});
  }
  print_table(rows, 2);
}

void print_nodes(const json::value& cluster) {
  std::vector<TableRow> rows = {
      {"ID", "URL", "STATE", "NONZEROS", "TILES", "MEMORY", "DISK", "SENT TO PEERS"}};
  for (const json::value& node : cluster.at("nodes").as_array()) {
    rows.push_back({plain(node.at("id")), plain(node.at("url")), plain(node.at("state")),
                    with_commas(whole(node, "nonzeros")), plain(node.at("tiles")),
                    in_bytes(whole(node, "memory_bytes")), in_bytes(whole(node, "disk_bytes")),
                    in_bytes(whole(node, "peer_bytes_sent"))});
  }
  print_table(rows, 3);
}

// Null if the cluster cannot tell.
json::value sensors_of(client::Cluster& cluster) try {
  return cluster.get_json("/v1/sensors?allow_stale=true", 0s).at("sensors");
} catch (const Error&) {
  return nullptr;
}

// The silent ones come first, so that they are among those that are shown.
void print_sensors(json::array sensors) {
  constexpr size_t kShown = 50;
  std::ranges::stable_partition(sensors,
                                [](const json::value& it) { return it.at("silent").as_bool(); });
  std::vector<TableRow> rows = {{"SENSOR", "SITES", "LAST BATCH", "STATE", "ENTRIES"}};
  for (const json::value& it : sensors | std::views::take(kShown)) {
    const auto sites = json::value_to<TableRow>(it.at("sites"));
    rows.push_back({plain(it.at("name")),
                    sites.size() == 1 ? sites[0]
                    : sites.empty()   ? "-"
                                      : fmt::format("{} sites", sites.size()),
                    flows::format_timestamp(whole(it, "last_batch")),
                    it.at("silent").as_bool() ? "silent" : "sending",
                    it.at("entries").is_null() ? "-" : with_commas(whole(it, "entries"))});
  }
  fmt::print("\n");
  print_table(rows, 4);
  if (sensors.size() > kShown) fmt::print("--json has {} more.\n", sensors.size() - kShown);
}

void run(const StatusOptions& options) {
  client::Cluster cluster = options.client.cluster();
  // A node waits 3 s before it says what the cluster awaits, and one of several gets half the time.
  const json::value document = cluster.describe(8s);
  const json::value version = latest_version(cluster);
  const json::value sensors = sensors_of(cluster);
  if (options.json) {
    fmt::print("{}", serve::to_text(json::object{
                         {"cluster", document}, {"latest", version}, {"sensors", sensors}}));
    return;
  }
  print_summary(document, version);
  fmt::print("\n");
  print_nodes(document);
  if (sensors.is_array() && !sensors.get_array().empty()) print_sensors(sensors.get_array());
}

}  // namespace

void add_status_command(CLI::App& app) {
  auto options = std::make_shared<StatusOptions>();
  CLI::App* command =
      app.add_subcommand("status", "Show the nodes, the sensors and the latest version");
  options->client.add_to(*command)->required();
  command->add_flag("--json", options->json, "Print the cluster and version documents");
  command->callback([options] { run(*options); });
}

}  // namespace tidecp::cli
