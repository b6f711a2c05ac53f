#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace tidecp::flows {

// The last second of the year 9999. Epoch milliseconds lie beyond it, and so are refused.
inline constexpr uint64_t kMaxTimestamp = 253'402'300'799;

// Whole epoch seconds, rounded down, from "1700000000", "1700000000.25", "1.7e9" or ISO 8601:
// "2023-11-14T22:13:20.25+01:00", with T or a space. A time with no zone is in UTC.
std::optional<uint64_t> parse_timestamp(std::string_view text);

// As in "2023-11-14T22:13:20Z".
std::string format_timestamp(uint64_t seconds);

}  // namespace tidecp::flows
