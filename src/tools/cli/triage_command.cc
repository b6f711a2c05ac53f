#include <absl/strings/str_replace.h>

#include <boost/json.hpp>

#include "flows/timestamp.h"
#include "tools/cli/client_options.h"
#include "tools/cli/table.h"

namespace tidecp::cli {
namespace {

namespace json = boost::json;

struct TriageOptions {
  ClientOptions client;
  uint64_t id = 0;
  json::object change;
};

// An analyst's text, with every line indented.
std::string quoted(const json::value& text) {
  return absl::StrReplaceAll(plain(text), {{"\r\n", "\n  "}, {"\n", "\n  "}, {"\r", "\n  "}});
}

void run(const TriageOptions& options) {
  client::Cluster cluster = options.client.cluster();
  const std::string target = fmt::format("/v1/findings/{}", options.id);
  const json::value finding = options.change.empty()
                                  ? cluster.get_json(target)
                                  : cluster.change("PATCH", target, options.change).json();
  fmt::print("{} {}: {}\n", plain(finding.at("kind")), options.id, plain(finding.at("reason")));
  const json::value& owner = finding.at("owner");
  fmt::print("Status: {}\nOwner: {}\n", plain(finding.at("status")),
             owner.is_null() ? "nobody" : quoted(owner));
  for (const json::value& note : finding.at("notes").as_array()) {
    fmt::print("\n{} {}\n  {}\n", flows::format_timestamp(note.at("time").to_number<uint64_t>()),
               plain(note.at("author")), quoted(note.at("text")));
  }
}

}  // namespace

void add_triage_command(CLI::App& app) {
  const auto options = std::make_shared<TriageOptions>();
  CLI::App* command =
      app.add_subcommand("triage", "Show or change a finding's status, owner and notes");
  options->client.add_to(*command)->required();
  command->add_option("id", options->id, "The finding's id")->required();
  const auto field = [&](const std::string& name, const std::string& purpose) {
    command->add_option_function<std::string>(
        "--" + name, [options, name](const std::string& text) { options->change[name] = text; },
        purpose);
  };
  field("status", "new, investigating, confirmed or false");
  field("owner", "Who looks after it, or '' for nobody");
  field("note", "A note to add");
  command->callback([options] { run(*options); });
}

}  // namespace tidecp::cli
