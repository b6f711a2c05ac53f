#include "tools/forward/relp_frame.h"

#include <fmt/format.h>

#include <iomanip>

namespace tidecp::forward {
namespace {

// The protocol sets both.
constexpr int kMaxCommandBytes = 32;
constexpr uint32_t kMaxDataBytes = 128 << 10;

}  // namespace

std::string RelpFrame::text() const {
  return fmt::format("{} {} {}{}{}\n", number, command, data.size(), data.empty() ? "" : " ", data);
}

std::optional<RelpFrame> RelpFrame::read(std::istream& stream) {
  RelpFrame frame;
  uint32_t size = 0;
  stream >> frame.number >> std::setw(kMaxCommandBytes) >> frame.command >> size;
  if (!stream || size > kMaxDataBytes || (size > 0 && stream.get() != ' ')) return {};
  frame.data.resize(size);
  if (stream.read(frame.data.data(), size).get() != '\n') return {};
  return frame;
}

}  // namespace tidecp::forward
