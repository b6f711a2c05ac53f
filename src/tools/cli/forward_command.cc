#include <csignal>
#include <thread>

#include "tools/cli/client_options.h"
#include "tools/cli/end_options.h"
#include "tools/client/pairs.h"
#include "tools/forward/endpoint.h"
#include "tools/forward/forwarder.h"

namespace tidecp::cli {
namespace {

struct ForwardFlags {
  ClientOptions client;
  std::vector<std::string> webhooks;
  std::vector<std::string> alertmanagers;
  std::vector<std::string> syslogs;
  std::vector<std::string> relps;
  std::string header_file;
  std::string receiver_ca_file;
  Filters filters;
  std::vector<std::string> types;
  std::string console;
  std::string state;
  uint64_t after = 0;
};

std::filesystem::path state_folder(const ForwardFlags& flags) {
  if (!flags.state.empty()) return flags.state;
  for (const auto& [name, rest] :
       {std::pair("XDG_STATE_HOME", "tidecp"), {"HOME", ".local/state/tidecp"}}) {
    const char* const folder = std::getenv(name);
    if (folder != nullptr && *folder != 0) return std::filesystem::path(folder) / rest;
  }
  throw Error(Code::kInvalid, "give --state a folder, in which to note what has been delivered");
}

forward::Selection selection_of(const ForwardFlags& flags) {
  forward::Selection selection{
      .urls = flags.client.urls,
      .credentials = flags.client.credentials(),
      .types = flags.types,
      .console = forward::console_url(
          flags.console.empty() ? client::normal_url(flags.client.urls[0]) : flags.console)};
  selection.filters = arguments_of(flags.filters);
  return selection;
}

// Receivers never get the cluster's token.
std::vector<forward::Target> targets_of(const ForwardFlags& flags) {
  forward::HttpOptions http{.ca_file = flags.receiver_ca_file};
  if (!flags.header_file.empty()) http.headers = client::read_pairs(flags.header_file, ':');
  std::vector<forward::Target> targets;
  targets.reserve(flags.webhooks.size() + flags.alertmanagers.size() + flags.syslogs.size() +
                  flags.relps.size());
  for (const std::string& url : flags.webhooks) {
    targets.push_back({"webhook", url, forward::to_webhook(url, http)});
  }
  for (const std::string& url : flags.alertmanagers) {
    targets.push_back({"alertmanager", url, forward::to_alertmanager(url, http)});
  }
  for (const std::string& address : flags.syslogs) {
    targets.push_back({"syslog", address, forward::to_syslog(address), /*is_numbered=*/true});
  }
  for (const std::string& address : flags.relps) {
    targets.push_back({"relp", address, forward::to_relp(address), /*is_numbered=*/true});
  }
  if (targets.empty())
    throw Error(Code::kInvalid, "give --webhook, --alertmanager, --relp or --syslog");
  return targets;
}

// Each receiver has a thread, so that one that is down holds up no other. The process may end at
// any moment, since the bookmarks say what has arrived.
void run(const ForwardFlags& flags) {
  const forward::Selection selection = selection_of(flags);
  const std::filesystem::path folder = state_folder(flags);
  for (const int signal : {SIGINT, SIGTERM}) std::signal(signal, [](int) { std::_Exit(0); });
  std::vector<std::jthread> threads;
  for (forward::Target& target : targets_of(flags)) {
    threads.emplace_back([&, target = std::move(target)]() mutable {
      try {
        forward::Forwarder(selection, std::move(target), folder, flags.after).run();
      } catch (const std::exception& error) {
        fmt::print(stderr, "tidecp: {}\n", error.what());
        std::_Exit(1);
      }
    });
  }
}

}  // namespace

void add_forward_command(CLI::App& app) {
  const auto flags = std::make_shared<ForwardFlags>();
  CLI::App& command =
      *app.add_subcommand("forward", "Deliver events to a webhook, Alertmanager or syslog");
  flags->client.add_to(command)->required();
  command.add_option("--webhook", flags->webhooks, "A URL to post each event to, as JSON");
  command.add_option("--alertmanager", flags->alertmanagers, "An Alertmanager's URL");
  command.add_option("--relp", flags->relps, "HOST:PORT of a syslog server that speaks RELP");
  command.add_option("--syslog", flags->syslogs, "The same over plain TCP, which can lose events");
  command.add_option("--header-file", flags->header_file,
                     "Lines of NAME: VALUE, which all receivers get with each request");
  command.add_option("--receiver-ca-file", flags->receiver_ca_file,
                     "The certificate that signed the receivers' own (default: the system's)");
  command
      .add_option("--kind", flags->filters["kind"], "Only findings of this kind, such as beacon")
      ->expected(1);
  command
      .add_option("--host", flags->filters["host"], "Only those that name these hosts or networks")
      ->delimiter(',');
  command.add_option("--port", flags->filters["port"], "Only those with this port")->expected(1);
  command
      .add_option("--hide", flags->filters["hide"], "Treat these hosts or networks as known good")
      ->delimiter(',');
  add_finding_options(command, flags->filters);
  command.add_option("--type", flags->types, "Only these types of event")
      ->delimiter(',')
      ->check(CLI::IsMember({"opened", "grew", "ended"}))
      ->excludes("--alertmanager");
  command.add_option("--console-url", flags->console,
                     "Where people reach the console (default: the first --url)");
  command
      .add_option("--state", flags->state,
                  "A folder in which to note what has arrived (default: ~/.local/state/tidecp)")
      ->envname("STATE_DIRECTORY");
  command.add_option("--after", flags->after, "With nothing noted yet, start after this event");
  command.callback([flags] { run(*flags); });
}

}  // namespace tidecp::cli
