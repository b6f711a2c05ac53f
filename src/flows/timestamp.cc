#include "flows/timestamp.h"

#include <algorithm>

#include "flows/number.h"

namespace tidecp::flows {
namespace {

bool is_digit(char c) { return c >= '0' && c <= '9'; }

std::optional<uint64_t> in_range(int64_t seconds) {
  if (seconds < 0 || seconds > kMaxTimestamp) return std::nullopt;
  return seconds;
}

}  // namespace

std::optional<uint64_t> parse_epoch_seconds(std::string_view text) {
  // A fraction is dropped as text, since a double could round it up into the next bin.
  int64_t whole = 0;
  const char* const end = text.end();
  const auto [stop, error] = std::from_chars(text.begin(), end, whole);
  if (error != std::errc() || text[0] == '-') return std::nullopt;
  if (stop == end || (*stop == '.' && std::all_of(stop + 1, end, is_digit))) return in_range(whole);
  const auto real = parse_number<double>(text);
  if (!real || *real > kMaxTimestamp) return std::nullopt;
  return static_cast<uint64_t>(*real);
}

std::optional<uint64_t> parse_iso_time(std::string_view text, absl::TimeZone zone) {
  if (text.size() > 64 || text.find('\0') != text.npos) return std::nullopt;
  std::string iso(text);
  std::ranges::replace(iso, '/', '-');
  std::ranges::replace(iso, ',', '.');
  if (const size_t space = iso.find(' '); space != iso.npos) iso[space] = 'T';
  if (iso.ends_with("UTC") || iso.ends_with("GMT")) iso.replace(iso.size() - 3, 3, "Z");
  std::erase(iso, ' ');
  absl::Time time;
  for (const char* format :
       {"%Y-%m-%dT%H:%M:%E*S", "%Y-%m-%dT%H:%M:%E*S%Ez", "%Y-%m-%dT%H:%M", "%Y-%m-%dT%H:%M%Ez"}) {
    if (absl::ParseTime(format, iso, zone, &time, nullptr)) return in_range(ToUnixSeconds(time));
  }
  return std::nullopt;
}

std::optional<uint64_t> parse_timestamp(std::string_view text) {
  const auto seconds = parse_epoch_seconds(text);
  return seconds ? seconds : parse_iso_time(text, absl::UTCTimeZone());
}

std::string format_timestamp(uint64_t seconds) {
  return absl::FormatTime("%Y-%m-%dT%H:%M:%SZ", absl::FromUnixSeconds(seconds),
                          absl::UTCTimeZone());
}

}  // namespace tidecp::flows
