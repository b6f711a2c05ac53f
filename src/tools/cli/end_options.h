#pragma once

#include <CLI/CLI.hpp>
#include <map>

namespace tidecp::cli {

// The values of some flags, by the name of the argument that they stand for.
using Filters = std::map<std::string, std::vector<std::string>>;

// Adds --site, --tag and --direction. The filters must outlive the parsing.
void add_end_options(CLI::App& command, Filters& filters);

// The same and --min-score, for findings and events.
void add_finding_options(CLI::App& command, Filters& filters);

// As in "&site=north&tag=threat".
std::string arguments_of(const Filters& filters);

}  // namespace tidecp::cli
