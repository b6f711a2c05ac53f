#include <fmt/ranges.h>

#include <boost/json.hpp>

#include "flows/timestamp.h"
#include "tools/cli/client_options.h"
#include "tools/cli/table.h"

namespace tidecp::cli {
namespace {

namespace json = boost::json;

struct KnownGoodOptions {
  ClientOptions client;
  std::vector<std::string> add;
  std::vector<std::string> remove;
  json::object fields;  // Every entry of the change has these.
  bool is_long = false;
};

// Bare hosts go into the query, where a node of release 0.5.0 takes them too.
void send_change(client::Cluster& cluster, const KnownGoodOptions& options) {
  const auto encoded = [](const std::vector<std::string>& hosts) {
    return client::percent_encode(fmt::to_string(fmt::join(hosts, ",")));
  };
  const auto entries = [&](const std::vector<std::string>& hosts) {
    json::array all;
    for (const std::string& host : hosts)
      all.emplace_back(options.fields).as_object()["host"] = host;
    return all;
  };
  if (options.fields.empty()) {
    cluster.change("POST", fmt::format("/v1/known-good?add={}&remove={}", encoded(options.add),
                                       encoded(options.remove)));
  } else {
    cluster.change("POST", "/v1/known-good",
                   {{"add", entries(options.add)}, {"remove", entries(options.remove)}});
  }
}

std::string line_of(const json::value& entry, bool is_long) {
  std::string line = plain(entry.at("host"));
  const auto add = [&](std::string_view words, std::string_view field) {
    const json::value& value = entry.at(field);
    if (value.is_null()) return;
    const bool is_time = field == "until" || field == "time";
    line +=
        fmt::format(" {} {}", words,
                    is_time ? flows::format_timestamp(value.to_number<uint64_t>()) : plain(value));
  };
  add("peer", "peer");
  add("port", "port");
  if (const json::value* sites = entry.as_object().if_contains("sites"))
    line +=
        fmt::format(" for {}", fmt::join(json::value_to<std::vector<std::string>>(*sites), ","));
  add(entry.at("ended").as_bool() ? "ended" : "until", "until");
  if (is_long) {
    add("added", "time");
    add("by", "author");
  }
  add(" #", "reason");
  return line;
}

void run(const KnownGoodOptions& options) {
  const bool changes = !options.add.empty() || !options.remove.empty();
  if (!changes && !options.fields.empty())
    throw CLI::RequiredError("With --peer or --port, --add or --remove");
  client::Cluster cluster = options.client.cluster();
  if (changes) send_change(cluster, options);
  const json::value document = cluster.get_json("/v1/known-good");
  for (const auto& entry : document.at("entries").as_array())
    fmt::print("{}\n", line_of(entry, options.is_long));
}

}  // namespace

void add_known_good_command(CLI::App& app) {
  auto options = std::make_shared<KnownGoodOptions>();
  CLI::App* command =
      app.add_subcommand("known-good", "List or change the traffic that findings leave out");
  options->client.add_to(*command)->required();
  CLI::Option* add =
      command->add_option("--add", options->add, "Addresses or CIDR networks")->delimiter(',');
  command
      ->add_option("--remove", options->remove,
                   "Hosts of entries, which must have just the given peer and port")
      ->delimiter(',');
  const auto field = [&](const std::string& name, const std::string& purpose) {
    return command->add_option_function<std::string>(
        "--" + name, [options, name](const std::string& text) { options->fields[name] = text; },
        purpose);
  };
  field("peer", "Only with this address or network at the other end");
  field("port", "Only on this port, or on a range such as 8000-8999");
  field("reason", "Why it is harmless")->needs(add);
  field("until", "When it ends: a time, or a span such as 36h or 7d")->needs(add);
  command->add_flag("--long", options->is_long, "Also say who added each entry, and when");
  command->callback([options] { run(*options); });
}

}  // namespace tidecp::cli
