#include "tools/forward/warnings.h"

#include <spdlog/spdlog.h>

#include "tools/forward/policy.h"

namespace tidecp::forward {

void Warnings::add(const std::string& about, const Error& error) {
  const Time now = std::chrono::steady_clock::now();
  const auto [logged, is_first] = logged_at_.emplace(about, now);
  if (!is_first && now <= logged->second + kPolicy.warning_interval) return;
  spdlog::warn("{}: {}", about, error.what());
  logged->second = now;
}

}  // namespace tidecp::forward
