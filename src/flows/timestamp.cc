#include "flows/timestamp.h"

#include <absl/time/time.h>

#include <algorithm>

#include "flows/number.h"

namespace tidecp::flows {
namespace {

bool is_digit(char c) { return c >= '0' && c <= '9'; }

std::optional<int64_t> parse_iso(std::string_view text) {
  if (text.size() < 19 || text[4] != '-' || text.find('\0') != text.npos) return std::nullopt;
  std::string normal(text);
  if (normal[10] == ' ') normal[10] = 'T';
  absl::Time time;
  for (const char* format : {"%E4Y-%m-%dT%H:%M:%E*S%Ez", "%E4Y-%m-%dT%H:%M:%E*S"}) {
    if (absl::ParseTime(format, normal, &time, nullptr)) return absl::ToUnixSeconds(time);
  }
  return std::nullopt;
}

std::optional<int64_t> parse_epoch(std::string_view text) {
  // A fraction is dropped as text, since a double could round it up into the next bin.
  int64_t whole = 0;
  const char* const end = text.end();
  const auto [stop, error] = std::from_chars(text.begin(), end, whole);
  if (error != std::errc() || text[0] == '-') return std::nullopt;
  if (stop == end || (*stop == '.' && std::all_of(stop + 1, end, is_digit))) return whole;
  const auto real = parse_number<double>(text);
  if (!real || *real > kMaxTimestamp) return std::nullopt;
  return static_cast<int64_t>(*real);
}

}  // namespace

std::optional<uint64_t> parse_timestamp(std::string_view text) {
  auto seconds = parse_epoch(text);
  if (!seconds) seconds = parse_iso(text);
  if (!seconds || *seconds < 0 || *seconds > kMaxTimestamp) return std::nullopt;
  return *seconds;
}

std::string format_timestamp(uint64_t seconds) {
  return absl::FormatTime("%Y-%m-%dT%H:%M:%SZ", absl::FromUnixSeconds(seconds),
                          absl::UTCTimeZone());
}

}  // namespace tidecp::flows
