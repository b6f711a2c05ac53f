#pragma once

#include <absl/time/time.h>

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace tidecp::flows {

// The last second of the year 9999.
inline constexpr uint64_t kMaxTimestamp = 253'402'300'799;

// These give whole epoch seconds, rounded down.

// From "1700000000", "1700000000.25" or "1.7e9".
std::optional<uint64_t> parse_epoch_seconds(std::string_view text);

// From "2023-11-14T22:13:20.25+01:00" and its usual variants: slashes, a space for the T, no
// seconds, a decimal comma, and "UTC" or "GMT" for the Z. A time with no offset is in `zone`,
// and is refused if it comes twice there.
std::optional<uint64_t> parse_iso_time(std::string_view text, absl::TimeZone zone);

// Either of the two, in UTC.
std::optional<uint64_t> parse_timestamp(std::string_view text);

// From a number of hours or days, as in "36h" and "7d".
std::optional<uint64_t> parse_span(std::string_view text);

// As in "2023-11-14T22:13:20Z".
std::string format_timestamp(uint64_t seconds);

}  // namespace tidecp::flows
