#include "tools/parsers/syslog.h"

#include <absl/time/clock.h>

#include "flows/number.h"
#include "tools/parsers/format.h"
#include "tools/parsers/text.h"

namespace tidecp::parsers {
namespace {

// From 1, or 0 if the text does not begin with a month and a blank.
int month_of(std::string_view text) {
  constexpr std::string_view kMonths = "Jan Feb Mar Apr May Jun Jul Aug Sep Oct Nov Dec ";
  const size_t at = text.size() > 4 && text[3] == ' ' ? kMonths.find(text.substr(0, 4)) : text.npos;
  return at == text.npos ? 0 : static_cast<int>(at / 4 + 1);
}

bool has_date(std::string_view text) {
  return text.size() > 16 && absl::ascii_isdigit(text[0]) && text[4] == '-' && text[7] == '-' &&
         text[13] == ':';
}

}  // namespace

SyslogLine SyslogLine::split(std::string_view line) {
  if (const size_t close = line.substr(0, 5).find('>');
      line.starts_with('<') && close != line.npos) {
    line.remove_prefix(close + 1);  // The priority, which RFC 5424's version may follow.
    consume(line, "1 ");
  }
  const size_t colon = line.substr(0, 16).find(':');
  if (colon == line.npos || (!has_date(line) && !names_month(line))) return {{}, line};
  const size_t end = std::min(line.find_first_of(" \t", colon), line.size());
  std::string_view time = line.substr(0, end);
  if (time.ends_with(':')) time.remove_suffix(1);
  return {time, trimmed(line.substr(end))};
}

bool names_month(std::string_view time) { return month_of(time) != 0; }

std::optional<std::string> spell_as_iso(std::string_view time, std::string_view year) {
  const int month = month_of(time);
  time.remove_prefix(4);
  const std::string_view day = take_word(time);
  if (time.size() > 4 && time[4] == ' ') year = take_word(time);
  if (year.empty()) return {};
  if (year != kRecentYear) return fmt::format("{}-{:02}-{:0>2} {}", year, month, day, time);
  // The log's zone may be a day ahead.
  const absl::CivilDay last = absl::ToCivilDay(absl::Now(), absl::UTCTimeZone()) + 1;
  const bool is_ahead = std::pair(month, flows::parse_number<int>(day).value_or(0)) >
                        std::pair(last.month(), last.day());
  return fmt::format("{}-{:02}-{:0>2} {}", last.year() - is_ahead, month, day, time);
}

}  // namespace tidecp::parsers
