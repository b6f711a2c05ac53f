#include "tools/parsers/syslog.h"

#include <absl/time/clock.h>

#include "flows/number.h"
#include "tools/parsers/format.h"
#include "tools/parsers/text.h"
#include "tools/parsers/values.h"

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

bool is_year(std::string_view word) {
  return word.size() == 4 && word.starts_with("20") && flows::parse_number<int>(word);
}

// As in "-0500", "+01:00" or "GMT+2".
bool is_offset(std::string_view word) {
  if (!consume(word, "UTC")) consume(word, "GMT");
  return (consume(word, "+") || consume(word, "-")) && !word.empty() &&
         word.find_first_not_of("0123456789:") == word.npos;
}

// A host's name may stand in the same place, so plain words count only before Cisco's colon.
bool is_zone_name(std::string_view word, bool has_colon) {
  constexpr std::string_view kNames =
      "UTC GMT Z EST EDT CST CDT MST MDT PST PDT AKST AKDT HST HDT AST ADT NST NDT BRT BRST CLT "
      "CLST "
      "COT BST IST CET CEST CEDT MET MEST MEZ MESZ EET EEST EEDT MSK MSD TRT IDT GST SAST WAT PKT "
      "ICT "
      "WIB WITA SGT MYT HKT PHT JST KST AWST ACST ACDT AEST AEDT NZST NZDT";
  return !word.empty() && std::ranges::none_of(word, absl::ascii_islower) &&
         (is_among(word, kNames) || (has_colon && is_among(word, "WET WEST CAT EAT ART PET WIT")));
}

// In seconds east of Greenwich. A name such as CST stands for several zones, so it must be what
// `zone` is called around that day. A device may keep its winter time all year.
std::optional<int> offset_named(std::string_view name, absl::TimeZone zone, absl::CivilDay day) {
  if (name == "UTC" || name == "GMT" || name == "Z") return 0;
  constexpr std::pair<std::string_view, std::string_view> kSpellings[] = {
      {"MET", "CET"},   {"MEZ", "CET"},   {"MEST", "CEST"},
      {"MESZ", "CEST"}, {"CEDT", "CEST"}, {"EEDT", "EEST"}};
  for (const auto& [other, usual] : kSpellings) {
    if (name == other) name = usual;
  }
  for (const int days : {0, -122, 122}) {
    const absl::TimeZone::CivilInfo local = zone.At(absl::FromCivil(day + days, zone));
    if (name == local.zone_abbr) return local.offset;
  }
  return {};
}

}  // namespace

SyslogLine SyslogLine::split(std::string_view line) {
  if (const size_t close = line.substr(0, 5).find('>');
      line.starts_with('<') && close != line.npos) {
    line.remove_prefix(close + 1);  // The priority, which RFC 5424's version may follow.
    consume(line, "1 ");
  }
  const size_t colon = line.substr(0, 16).find(':');
  if (colon == line.npos || (!has_date(line) && month_of(line) == 0)) return {{}, line};
  const auto end_of_word = [&](size_t at) {
    return std::min(line.find_first_of(" \t", at), line.size());
  };
  size_t end = end_of_word(colon);
  bool has_zone = line.substr(colon, end - colon).find_first_of("Z+-") != line.npos;
  bool has_year = has_date(line) || colon > 9;
  while (end + 1 < line.size() && line[end - 1] != ':') {
    const size_t next = end_of_word(end + 1);
    const bool has_colon = line[next - 1] == ':';
    const std::string_view word = line.substr(end + 1, next - end - 1 - has_colon);
    const bool is_zone = is_offset(word) || is_zone_name(word, has_colon);
    if (!(is_zone || is_year(word)) || std::exchange(is_zone ? has_zone : has_year, true)) break;
    end = next;
  }
  std::string_view time = line.substr(0, end);
  if (time.ends_with(':')) time.remove_suffix(1);
  return {time, trimmed(line.substr(end))};
}

SyslogClock::SyslogClock(std::string_view year, absl::TimeZone zone)
    : zone_(zone),
      is_recent_(year == kRecentYear),
      first_year_(flows::parse_number<uint32_t>(year).value_or(0)),
      year_(first_year_) {}

void SyslogClock::go_on_from(LogDate date) {
  year_ = date.year;
  month_ = date.month;
  is_new_year_ = date.is_new_year;
  year_before_ = date.year_before;
  month_before_ = date.month_before;
}

std::optional<LogDate> SyslogClock::date() const {
  if (!has_turned_) return {};
  return LogDate{year_, month_, is_new_year_, year_before_, month_before_};
}

std::optional<SyslogClock::Spelling> SyslogClock::spell(std::string_view time) {
  const int month = month_of(time);
  const size_t end = std::min(time.find_first_of(" \t", time.find(':')), time.size());
  if (month == 0 && (!has_date(time) || end == time.size())) return {};
  std::string_view year;
  std::string_view zone;
  for (std::string_view rest = trimmed(time.substr(end)); !rest.empty();) {
    const std::string_view word = take_word(rest);
    if (!std::exchange(is_year(word) ? year : zone, word).empty()) return {};
  }
  time = time.substr(0, end);

  std::string iso(time);
  if (month != 0) {
    time.remove_prefix(4);
    const int day = flows::parse_number<int>(take_word(time)).value_or(0);
    if (time.size() > 4 && time[4] == ' ') year = take_word(time);
    if (const char* const fault = year.empty() ? turn_to(month, day) : nullptr)
      return Spelling{.fault = fault};
    iso = fmt::format("{}-{:02}-{:02} {}", year.empty() ? std::to_string(year_) : std::string(year),
                      month, day, time);
  }
  if (zone.empty() || is_offset(zone)) {
    return Spelling{iso.append(zone.substr(std::min(zone.find_first_of("+-"), zone.size())))};
  }
  absl::CivilDay day;
  if (!is_zone_name(zone, /*has_colon=*/true) || !absl::ParseCivilTime(iso.substr(0, 10), &day))
    return {};
  if (const std::optional<int> offset = offset_named(zone, zone_, day)) {
    const int minutes = std::abs(*offset) / 60;
    return Spelling{
        fmt::format("{}{}{:02}:{:02}", iso, *offset < 0 ? '-' : '+', minutes / 60, minutes % 60)};
  }
  // A zone that has only a number, as Asia/Singapore has, goes by any name.
  if (is_offset(zone_.At(absl::FromCivil(day, zone_)).zone_abbr)) return Spelling{iso};
  return Spelling{
      .fault = "names a zone, so give that with --time-zone, as in America/Chicago or Etc/GMT+6"};
}

// Sets the year of a date that names none, or returns why it cannot.
const char* SyslogClock::turn_to(int month, int day) {
  // The log's zone may be a day ahead.
  const absl::CivilDay last = absl::ToCivilDay(absl::Now(), absl::UTCTimeZone()) + 1;
  const uint32_t recent =
      last.year() - (std::pair(month, day) > std::pair(last.month(), last.day()));
  if (is_recent_) {
    year_ = recent;
    return nullptr;
  }
  if (first_year_ == 0) return "has no year; give --year, or have syslog write RFC 5424";
  has_turned_ = true;
  const bool is_new_year = month == 1 && day == 1;
  const bool is_eve = month == 12 && day == 31;
  // A clock that has not been set shows one of these days, by its zone.
  if ((is_new_year || is_eve) && month_ > 1 && month_ < 12) return nullptr;

  // The lines of several hosts may be out of order around midnight.
  uint32_t year = year_ + (month < month_ - 6) - (is_new_year_ && is_eve);
  // If the log jumps back to where it was, the dates in between were strays.
  const bool jumps = month != month_ && month != month_ % 12 + 1;
  if (month == month_before_ ||
      (jumps && month_before_ != 0 && month == month_before_ + 1 && day == 1)) {
    year = year_before_;
  }
  if (year > first_year_ && year > recent) {
    return "would be in the future; give --year the year in which the log begins, or 'recent'";
  }
  if (month != month_) {
    year_before_ = year_;
    // A stray month is forgotten, since the log may yet come to it in the next year.
    month_before_ = month == month_before_ ? 0 : month_;
  }
  year_ = year;
  month_ = month;
  is_new_year_ = is_new_year;
  return nullptr;
}

}  // namespace tidecp::parsers
