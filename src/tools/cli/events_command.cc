#include <boost/json/serialize.hpp>
#include <thread>

#include "base/error.h"
#include "tools/cli/client_options.h"
#include "tools/cli/end_options.h"
#include "tools/cli/table.h"
#include "tools/forward/words.h"

namespace tidecp::cli {
namespace {

namespace json = boost::json;

constexpr Duration kPollInterval = 1s;

struct EventsOptions {
  ClientOptions client;
  uint64_t after = 0;
  std::string kind;
  std::vector<std::string> hosts;
  Filters filters;
  bool follow = false;
  bool json = false;
};

std::string line_of(const json::object& event) {
  return fmt::format("{} {}", plain(event.at("id")), forward::summary_of(event));
}

// A follower outlasts any outage of the cluster.
// It then starts afresh, since another cluster may have taken the URLs.
client::Response read_page(std::optional<client::Cluster>& cluster, const std::string& target,
                           const EventsOptions& options) {
  for (bool has_warned = false;; std::this_thread::sleep_for(kPollInterval)) {
    try {
      if (!cluster) cluster.emplace(options.client.urls, options.client.credentials());
      return cluster->get(target);
    } catch (const Error& error) {
      cluster.reset();
      if (!options.follow || (error.code() != Code::kUnavailable && error.code() != Code::kBusy))
        throw;
      if (!std::exchange(has_warned, true)) fmt::print(stderr, "Waiting: {}\n", error.what());
    }
  }
}

void run(const EventsOptions& options) {
  std::optional<client::Cluster> cluster;
  std::string filters = arguments_of(options.filters);
  if (!options.kind.empty()) filters += "&kind=" + client::percent_encode(options.kind);
  for (const std::string& host : options.hosts) filters += "&host=" + client::percent_encode(host);
  Lineage known;
  for (uint64_t after = options.after;;) {
    const client::Response response =
        read_page(cluster, fmt::format("/v1/events?after={}{}", after, filters), options);
    const json::value page = response.json();
    const auto last = page.at("last").to_number<uint64_t>();
    const Lineage before = std::exchange(known, response.lineage());
    const Kinship kin = kinship(before, known);
    if (!before.empty() && !known.empty() && kin != Kinship::kSame && kin != Kinship::kDescendant) {
      fmt::print(stderr, "Another cluster answers now. Its events follow, from the oldest on.\n");
      after = 0;
      continue;
    }
    if (after == 0 && page.at("forgotten").to_number<uint64_t>() > 0)
      fmt::print(stderr, "Events up to {} are no longer kept.\n", plain(page.at("forgotten")));
    for (const json::value& event : page.at("events").as_array())
      fmt::print("{}\n", options.json ? json::serialize(event) : line_of(event.as_object()));
    if (std::fflush(stdout) != 0) throw Error(Code::kIo, "could not write the output");
    after = page.at("after").to_number<uint64_t>();
    if (after < last) continue;
    if (!options.follow) return;
    std::this_thread::sleep_for(kPollInterval);
  }
}

}  // namespace

void add_events_command(CLI::App& app) {
  auto options = std::make_shared<EventsOptions>();
  CLI::App* command =
      app.add_subcommand("events", "Print which findings have opened, grown or ended, in order");
  options->client.add_to(*command)->required();
  command->add_option("--after", options->after, "Only those after the event with this id");
  command->add_option("--kind", options->kind,
                      "Only port_scan, host_scan, distributed_scan or beacon");
  command->add_option("--host", options->hosts, "Only those that name these hosts or networks")
      ->delimiter(',');
  add_finding_options(*command, options->filters);
  command->add_flag("--follow", options->follow, "Go on printing events as they come");
  command->add_flag("--json", options->json, "Print each event as a line of JSON");
  command->callback([options] { run(*options); });
}

}  // namespace tidecp::cli
