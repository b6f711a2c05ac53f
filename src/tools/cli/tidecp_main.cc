#include <spdlog/sinks/stdout_color_sinks.h>
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <csignal>

#include "base/malloc_conf.h"
#include "base/spilling_new.h"
#include "env/os/limits.h"
#include "tools/cli/paths.h"

namespace tidecp::cli {
#define TIDECP_COMMAND(add) void add(CLI::App& app);
#include "commands.inc"
#undef TIDECP_COMMAND

namespace {

// The arguments, last first, as CLI11 takes them. It swallows a "--" that follows an option whose
// value is optional, unless the value is attached, so this attaches that of `bench --json`.
std::vector<std::string> arguments_of(int argc, char** argv) {
  std::vector<std::string> words(argv + 1, argv + argc);
  const auto dashes = std::ranges::find(words, "--");
  const auto json = std::find(words.begin(), dashes, "--json");
  if (dashes != words.end() && json != dashes && words[0] == "bench") {
    if (json + 1 == dashes) {
      *json = "--json=-";
    } else if (json + 2 == dashes && !json[1].starts_with("--")) {
      *json += "=" + json[1];
      words.erase(json + 1);
    }
  }
  std::ranges::reverse(words);
  return words;
}

}  // namespace
}  // namespace tidecp::cli

int main(int argc, char** argv) {
  std::signal(SIGPIPE, SIG_IGN);
  tidecp::os::raise_file_limit();
  spdlog::set_default_logger(spdlog::stderr_color_mt("tidecp"));
  spdlog::set_pattern("%Y-%m-%dT%H:%M:%S.%eZ %^%l%$ %v", spdlog::pattern_time_type::utc);

  CLI::App app("Keeps a CP model of a growing sparse tensor current.", "tidecp");
  app.set_version_flag("--version", TIDECP_VERSION);
  app.require_subcommand(1);
#define TIDECP_COMMAND(add) tidecp::cli::add(app);
#include "commands.inc"
#undef TIDECP_COMMAND
  tidecp::cli::refuse_urls_as_paths(app);

  try {
    app.parse(tidecp::cli::arguments_of(argc, argv));
  } catch (const CLI::ParseError& error) {
    return app.exit(error);
  } catch (const std::exception& error) {
    fmt::print(stderr, "tidecp: {}\n", error.what());
    return 1;
  }
  // What `ingest` prints is only a report, and its status says whether the rows were sent.
  if (!app.got_subcommand("ingest") && std::fflush(stdout) != 0) {
    std::perror("tidecp: could not write the output");
    return 1;
  }
}
