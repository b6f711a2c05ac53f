#pragma once

#include <cstdint>
#include <istream>
#include <optional>
#include <string>

namespace tidecp::forward {

// A command of RELP, the Reliable Event Logging Protocol, or the answer "rsp" to the one with the
// same number.
struct RelpFrame {
  uint32_t number = 0;
  std::string command;
  std::string data;

  std::string text() const;

  // Gives nothing if the stream ends, or holds something other than a server's frame.
  static std::optional<RelpFrame> read(std::istream& stream);

  friend bool operator==(const RelpFrame&, const RelpFrame&) = default;
};

}  // namespace tidecp::forward
