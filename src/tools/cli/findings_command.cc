#include <fmt/ranges.h>

#include <thread>

#include "base/error.h"
#include "findings/policy.h"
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

constexpr size_t kShownLabels = 5;

struct FindingsOptions {
  ClientOptions client;
  std::string version = "latest";
  std::string kind;
  std::optional<Version> since;
  std::vector<std::string> hosts;
  std::vector<std::string> hide;
  Filters filters;
  std::string status;
  std::optional<std::string> owner;
  std::string hide_file;
  size_t limit = 20;
  size_t offset = 0;
  bool json = false;
};

std::string target_of(const FindingsOptions& options) {
  std::vector<std::string> hide = options.hide;
  if (!options.hide_file.empty()) {
    std::ranges::move(read_list(options.hide_file), std::back_inserter(hide));
  }
  for (std::string& network : hide) network = client::percent_encode(network);
  std::string target = fmt::format("/v1/versions/{}/findings?hide={}",
                                   client::percent_encode(options.version), fmt::join(hide, ","));
  if (!options.kind.empty()) target += "&kind=" + client::percent_encode(options.kind);
  for (const std::string& host : options.hosts) target += "&host=" + client::percent_encode(host);
  if (!options.status.empty()) target += "&status=" + client::percent_encode(options.status);
  if (options.owner) target += "&owner=" + client::percent_encode(*options.owner);
  // A page holds 1,000 at most, and the document is that of a whole one.
  if (!options.json) target += fmt::format("&limit={}", std::clamp<size_t>(options.limit, 1, 1000));
  if (options.offset > 0) target += fmt::format("&offset={}", options.offset);
  if (options.since) target += fmt::format("&since={}", *options.since);
  return target + arguments_of(options.filters);
}

std::string first_few(const json::value& labels, const json::value& names) {
  std::vector<std::string> shown;
  for (const json::value& label : labels.as_array()) {
    shown.push_back(shown.size() < kShownLabels ? client::named(label, &names) : "...");
    if (shown.size() > kShownLabels) break;
  }
  // Hidden hosts may leave a distributed scan with no known targets.
  return shown.empty() ? "unknown" : fmt::to_string(fmt::join(shown, ", "));
}

void print_finding(size_t place, const json::value& finding, const json::value& names) {
  const auto time = [&](std::string_view name) {
    return flows::format_timestamp(finding.at(name).to_number<uint64_t>());
  };
  fmt::print("\n{}. {}, score {:.2f}, id {}\n   {}\n", place, plain(finding.at("kind")),
             finding.at("score").to_number<double>(), plain(finding.at("id")),
             plain(finding.at("reason")));
  print_table({{"   from", first_few(finding.at("src"), names)},
               {"   to", first_few(finding.at("dst"), names)},
               {"   ports", first_few(finding.at("port"), names)},
               {"   seen", fmt::format("{} to {}", time("first_seen"), time("last_seen"))}},
              2);
  const json::value* status = finding.as_object().if_contains("status");
  if (status == nullptr) return;
  const json::value& owner = finding.at("owner");
  const size_t notes = finding.at("notes").as_array().size();
  if (*status != "new" || !owner.is_null() || notes > 0) {
    fmt::print("   {}; owner: {}; notes: {}\n", plain(*status),
               owner.is_null() ? "nobody" : plain(owner), notes);
  }
}

constexpr Duration kPatience = 10s;
constexpr Duration kPatienceUnderStream = 500ms;

// While batches keep coming, a large tensor rests for longer between its full surveys than anyone
// would wait.
bool is_surveyed_rarely(client::Cluster& cluster) {
  const json::value latest = cluster.get_json("/v1/versions/latest?covers=false");
  return findings::kPolicy.full_rest_per_cell * latest.at("nonzeros").to_number<int64_t>() >
         kPatience;
}

// A survey follows the version that it counts, so the latest one may not account for every batch.
json::value await_survey(client::Cluster& cluster, const std::string& target) {
  const Time start = std::chrono::steady_clock::now();
  json::value document = cluster.get_json(target);
  const auto batches = document.at("batches").to_number<uint64_t>();
  std::optional<Duration> patience;  // It is set once a later batch shows a stream.
  while (document.at("surveyed_batches").to_number<uint64_t>() < batches) {
    if (!patience && document.at("batches").to_number<uint64_t>() > batches)
      patience = is_surveyed_rarely(cluster) ? kPatienceUnderStream : kPatience;
    if (std::chrono::steady_clock::now() > start + patience.value_or(kPatience)) {
      fmt::print(stderr,
                 "No full survey has counted the newest batches yet, so a beacon or a slow scan "
                 "may be missing.\n");
      break;
    }
    std::this_thread::sleep_for(50ms);
    document = cluster.get_json(target);
  }
  return document;
}

void warn_if_full(const json::object& document) {
  if (!document.contains("is_full")) return;
  fmt::print(stderr, "The version's list is full, so weaker findings may be missing.\n");
  if (!document.contains("unlisted")) return;
  for (const auto& [kind, count] : document.at("unlisted").as_object()) {
    if (count != 0) fmt::print(stderr, "It has no room for {} of kind {}.\n", plain(count), kind);
  }
}

void run(const FindingsOptions& options) {
  const std::string target = target_of(options);
  client::Cluster cluster = options.client.cluster();
  const bool latest = options.version == "latest";
  if (latest) await_acknowledged(cluster);
  const json::value document = latest ? await_survey(cluster, target) : cluster.get_json(target);
  warn_if_full(document.as_object());
  print_warning(document);
  if (options.json) {
    fmt::print("{}", serve::to_text(document));
    return;
  }
  const json::array& findings = document.at("findings").as_array();
  const auto total = document.at("total").to_number<size_t>();
  fmt::print("Version {} has {} finding{}.\n", plain(document.at("version")), total,
             total == 1 ? "" : "s");
  const size_t shown = std::min(findings.size(), options.limit);
  const json::value names = names_in(cluster, document);
  for (size_t i = 0; i < shown; ++i) print_finding(options.offset + i + 1, findings[i], names);
  if (const size_t end = options.offset + shown; end < total) {
    fmt::print("\nGive --offset {} to see the next.\n", end);
  }
}

}  // namespace

void add_findings_command(CLI::App& app) {
  auto options = std::make_shared<FindingsOptions>();
  CLI::App* command = app.add_subcommand("findings", "List scans and beacons, best first");
  options->client.add_to(*command)->required();
  command->add_option("--version", options->version, "The version to read")->capture_default_str();
  command->add_option("--kind", options->kind,
                      "Only port_scan, host_scan, distributed_scan or beacon");
  command->add_option("--status", options->status, "Only these statuses, such as new,confirmed");
  command->add_option("--owner", options->owner, "Only this analyst's");
  command->add_option("--since", options->since, "Only those first listed after this version");
  command->add_option("--host", options->hosts, "Only those that name these hosts or networks")
      ->delimiter(',');
  add_finding_options(*command, options->filters);
  command->add_option("--hide", options->hide, "Known-good hosts or CIDR networks")->delimiter(',');
  command->add_option("--hide-file", options->hide_file, "A file of them; # starts a comment");
  command->add_option("--limit", options->limit, "How many to print")->capture_default_str();
  command->add_option("--offset", options->offset, "How many to pass over first");
  command->add_flag("--json", options->json, "Print the whole findings document");
  command->callback([options] { run(*options); });
}

}  // namespace tidecp::cli
