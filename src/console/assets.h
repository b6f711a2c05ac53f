#pragma once

#include <span>
#include <string_view>

namespace tidecp::console {

// A file of the web console. Its text lasts as long as the process.
struct Asset {
  std::string_view name;
  std::string_view text;

  std::string_view content_type() const;
};

std::span<const Asset> assets();

}  // namespace tidecp::console
