#include "tools/cli/stream_options.h"

#include <fmt/format.h>

#include <cmath>

#include "flows/number.h"

namespace tidecp::cli {
namespace {

// Rewrites the text as plain digits, or returns what is wrong with it.
std::string expand_amount(std::string& text) {
  const size_t suffix = text.empty() ? text.npos : std::string_view("kMG").find(text.back());
  const bool has_suffix = suffix != text.npos;
  const auto number =
      flows::parse_number<double>(std::string_view(text).substr(0, text.size() - has_suffix));
  const double amount = number.value_or(-1) * (has_suffix ? std::pow(1000, suffix + 1) : 1);
  if (!(amount >= 0 && amount < 1e18))
    return "'" + text + "' is not a number like 2500, 1.5M or 30G";
  text = std::to_string(std::llround(amount));
  return {};
}

}  // namespace

CLI::Option* add_amount(CLI::App& command, const std::string& name, uint64_t& amount,
                        const std::string& help) {
  CLI::Option* option = command.add_option(name, amount, help)->type_name("N");
  if (amount != 0) option->capture_default_str();
  return option->transform(CLI::Validator(expand_amount, ""));
}

void add_stream_options(CLI::App& command, generator::Spec& spec) {
  command.add_option("--seed", spec.seed, "Chooses the stream")->capture_default_str();
  command.add_option("--hours", spec.hours, "Hours of traffic that the stream spans")
      ->capture_default_str();
  add_amount(command, "--batch-entries", spec.batch_entries, "Entries in a batch");
  command.add_option_function<std::string>(
      "--scenario",
      [&spec](const std::string& name) { spec.scenario = generator::scenario_named(name); },
      fmt::format("One of {}. The first is the default",
                  fmt::join(generator::kScenarioNames, ", ")));
}

}  // namespace tidecp::cli
