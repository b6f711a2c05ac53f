#include "tools/cli/end_options.h"

#include "tools/client/connection.h"

namespace tidecp::cli {

void add_end_options(CLI::App& command, Filters& filters) {
  command.add_option("--site", filters["site"], "Only those with a host of these sites")
      ->delimiter(',');
  command.add_option("--tag", filters["tag"], "Only those with a host that has one of these tags")
      ->delimiter(',');
  command
      .add_option("--direction", filters["direction"],
                  "By which ends belong to a site or are private")
      ->expected(1)
      ->check(CLI::IsMember({"inbound", "outbound", "internal", "external"}));
}

void add_finding_options(CLI::App& command, Filters& filters) {
  add_end_options(command, filters);
  command.add_option("--min-score", filters["min_score"], "Only those with this score or more")
      ->expected(1)
      ->check(CLI::Range(0.0, 1.0));
}

std::string arguments_of(const Filters& filters) {
  std::string arguments;
  for (const auto& [name, values] : filters) {
    for (const std::string& value : values)
      arguments += "&" + name + "=" + client::percent_encode(value);
  }
  return arguments;
}

}  // namespace tidecp::cli
