#include <fmt/ranges.h>

#include <boost/json/serialize.hpp>
#include <thread>

#include "base/error.h"
#include "tools/cli/client_options.h"
#include "tools/cli/table.h"

namespace tidecp::cli {
namespace {

namespace json = boost::json;

constexpr Duration kPollInterval = 1s;

struct EventsOptions {
  ClientOptions client;
  uint64_t after = 0;
  std::string kind;
  std::vector<std::string> hosts;
  bool follow = false;
  bool json = false;
};

// Such as "dst 192.0.2.1, 192.0.2.2 and 7 more", or nothing if the mode has no label.
std::string some_labels(const json::value& item, std::string_view mode, std::string_view total) {
  constexpr size_t kShown = 3;
  const auto count = item.at("counts").at(total).to_number<size_t>();
  std::vector<std::string> shown;
  for (const json::value& label : item.at(mode).as_array()) {
    if (shown.size() < kShown) shown.push_back(plain(label));
  }
  if (shown.empty()) return count == 0 ? "" : fmt::format(" {} {}", count, total);
  const std::string more = fmt::format(" and {} more", count - shown.size());
  return fmt::format(" {} {}{}", mode, fmt::join(shown, ","), count > shown.size() ? more : "");
}

std::string all_labels(const json::value& item) {
  return some_labels(item, "src", "sources") + some_labels(item, "dst", "destinations") +
         some_labels(item, "port", "ports");
}

std::string line_of(const json::object& event) {
  const json::value& finding = event.at("finding");
  std::string line =
      fmt::format("{} {} {} {}:{}", plain(event.at("id")), plain(event.at("type")),
                  plain(finding.at("kind")), plain(finding.at("id")), all_labels(finding));
  if (const json::value* gained = event.if_contains("new")) line += "; new:" + all_labels(*gained);
  if (const json::value* cause = event.if_contains("cause")) line += "; cause: " + plain(*cause);
  return line;
}

// A follower outlasts any outage of the cluster.
json::value read_page(client::Cluster& cluster, const std::string& target, bool follows) {
  for (bool has_warned = false;; std::this_thread::sleep_for(kPollInterval)) {
    try {
      return cluster.get_json(target);
    } catch (const Error& error) {
      if (!follows || (error.code() != Code::kUnavailable && error.code() != Code::kBusy)) throw;
      if (!std::exchange(has_warned, true)) fmt::print(stderr, "Waiting: {}\n", error.what());
    }
  }
}

void run(const EventsOptions& options) {
  client::Cluster cluster = options.client.cluster();
  std::string filters;
  if (!options.kind.empty()) filters += "&kind=" + client::percent_encode(options.kind);
  for (const std::string& host : options.hosts) filters += "&host=" + client::percent_encode(host);
  for (uint64_t after = options.after;;) {
    const json::value page =
        read_page(cluster, fmt::format("/v1/events?after={}{}", after, filters), options.follow);
    const auto last = page.at("last").to_number<uint64_t>();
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
  command->add_option("--kind", options->kind, "Only port_scan, host_scan or beacon");
  command->add_option("--host", options->hosts, "Only those that name these hosts or networks")
      ->delimiter(',');
  command->add_flag("--follow", options->follow, "Go on printing events as they come");
  command->add_flag("--json", options->json, "Print each event as a line of JSON");
  command->callback([options] { run(*options); });
}

}  // namespace tidecp::cli
