#include <spdlog/sinks/stdout_color_sinks.h>
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <csignal>

#include "base/malloc_conf.h"
#include "os/limits.h"

namespace tidecp::cli {
#define TIDECP_COMMAND(add) void add(CLI::App& app);
#include "commands.inc"
#undef TIDECP_COMMAND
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

  try {
    app.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    return app.exit(error);
  } catch (const std::exception& error) {
    fmt::print(stderr, "tidecp: {}\n", error.what());
    return 1;
  }
}
