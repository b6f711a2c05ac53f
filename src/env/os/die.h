#pragma once

#include <spdlog/spdlog.h>

#include <cstdlib>
#include <string_view>

namespace tidecp::os {

// Logs the cause, and ends the process as a crash would. Any thread may call it.
[[noreturn]] inline void die(std::string_view cause) {
  spdlog::critical("stopping: {}", cause);
  spdlog::default_logger()->flush();
  std::_Exit(EXIT_FAILURE);
}

}  // namespace tidecp::os
