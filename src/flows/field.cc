#include "flows/field.h"

#include <absl/strings/str_replace.h>

#include <algorithm>
#include <cmath>

#include "flows/batch.h"
#include "flows/number.h"
#include "flows/scan.h"
#include "flows/text.h"
#include "flows/timestamp.h"

namespace tidecp::flows {
namespace {

constexpr size_t kLongestNumber = 64;
constexpr const char* kNotATime = "is not a time from 1970 to 9999, in epoch seconds or ISO 8601";

constexpr const char* kRounded = "has been rounded, as by a spreadsheet or by awk";

// No log that counts from the epoch is as old as this, which is in 1973.
constexpr uint64_t kEarliestLikelyTime = 100'000'000;

// The days that spreadsheets number from 1900, for the years 2000 to 2099.
constexpr uint64_t kFirstDayNumber = 36'526;
constexpr uint64_t kLastDayNumber = 73'050;

size_t leading_digits(std::string_view text) {
  return std::ranges::find_if_not(text, absl::ascii_isdigit) - text.begin();
}

// The number in plain spelling if `decimal` is its decimal mark, or else nothing.
std::string respelled(std::string_view text, char decimal) {
  std::string plain = consume(text, "-") ? "-" : "";
  consume(text, "+");
  const size_t first = leading_digits(text);
  const bool may_group = first >= 1 && first <= 3 && text[0] != '0';
  plain += text.substr(0, first);
  text.remove_prefix(first);
  // The last two are the spaces that do not break.
  for (const std::string_view gap : {decimal == '.' ? "," : ".", " ", "'", "\u00a0", "\u202f"}) {
    if (!may_group || !text.starts_with(gap)) continue;
    for (; consume(text, gap); text.remove_prefix(3)) {
      if (leading_digits(text) != 3) return {};
      plain += text.substr(0, 3);
    }
    break;
  }
  if (consume(text, {&decimal, 1})) plain += '.';
  return text.find_first_of(".,") == text.npos ? plain.append(text) : std::string();
}

// Reads a number in any spelling, given a way to read a plain one.
template <class ReadPlain>
[[gnu::noinline]] auto read_number(std::string_view text, DecimalMark mark, ReadPlain read_plain) {
  auto reading = read_plain(text);
  const bool certain = reading && (mark == DecimalMark::kPoint || !contains(text, "."));
  if (certain || text.size() > kLongestNumber) return reading;
  const auto with_point = read_plain(respelled(text, '.'));
  const auto with_comma = read_plain(respelled(text, ','));
  if (with_point && with_comma && with_point.value != with_comma.value &&
      mark == DecimalMark::kUnknown) {
    reading.fault = "may be in thousands or have a fraction; write it without grouping";
    return reading;
  }
  return with_point ? with_point : with_comma ? with_comma : reading;
}

// Spreadsheets show a long number as "1.77E+09", and save it with just those digits.
bool was_rounded(std::string_view text) { return text.size() < 14 && contains(text, "E+"); }

// Awk, printf and others print a real number with six or seven digits, which puts a time out by
// many minutes. They sign the exponent. Java does not, and leaves out nothing but zeros.
bool is_rough_time(std::string_view text) {
  const size_t exponent = text.find('+', 1);
  return exponent != text.npos && parse_number<double>(text) >= kEarliestLikelyTime &&
         std::ranges::count_if(text.substr(0, exponent), absl::ascii_isdigit) < 8;
}

std::optional<uint64_t> parse_whole(std::string_view text) {
  if (const auto whole = parse_number<uint64_t>(text)) return whole;
  const auto real = parse_number<double>(text);
  // From 2^53 on, a double stands for several whole numbers.
  if (!real || !(*real >= 0 && *real < 0x1p53) || *real != std::floor(*real)) return std::nullopt;
  if (was_rounded(text) && *real >= 1e6) return std::nullopt;
  return static_cast<uint64_t>(*real);
}

template <class T>
Reading<T> read_up_to(uint64_t last, std::string_view text, DecimalMark mark, const char* fault) {
  if (const auto whole = parse_few_digits(text); whole && *whole <= last) {
    return {static_cast<T>(*whole)};
  }
  return read_number(text, mark, [=](std::string_view plain) -> Reading<T> {
    const auto whole = parse_whole(plain);
    if (!whole || *whole > last) return {.fault = fault};
    return {static_cast<T>(*whole)};
  });
}

// The number of digits tells seconds from finer units. Lengths that fit none are more likely to be
// dates without punctuation.
Reading<uint64_t> read_epoch(std::string_view text, Epoch epoch) {
  const size_t digits = leading_digits(text);
  const bool in_seconds = epoch == Epoch::kSeconds;
  if (!in_seconds && (digits == 13 || digits == 16 || digits == 19) && parse_number<double>(text)) {
    return {*parse_number<uint64_t>(text.substr(0, 10))};
  }
  if ((digits == 1 && was_rounded(text)) || is_rough_time(text)) {
    return {.fault = kRounded};
  }
  const auto seconds = in_seconds || digits <= 10 ? parse_epoch_seconds(text) : std::nullopt;
  if (!seconds) return {.fault = kNotATime};
  return {*seconds};
}

// Why a number that is read as a time in 1970 probably is not one, or null.
const char* doubt_of_early(std::string_view text, uint64_t seconds, Epoch epoch) {
  if (epoch == Epoch::kCertain) return nullptr;
  const bool whole = parse_whole(text).has_value();
  if (!whole && seconds >= kFirstDayNumber && seconds <= kLastDayNumber) {
    return "looks like a spreadsheet's day number, and not like epoch seconds";
  }
  if (whole && is_packed_date(seconds)) return "looks like a date, and not like epoch seconds";
  return epoch != Epoch::kUnsure ? nullptr
                                 : "is too small for epoch seconds, so its date is unknown";
}

// Nearly all epoch times are ten digits, and perhaps a fraction or the digits of a finer unit.
std::optional<uint64_t> parse_usual_epoch(std::string_view text, Epoch epoch) {
  if (text.size() < 10 || text[0] == '0') return std::nullopt;
  const bool is_finer =
      epoch != Epoch::kSeconds && (text.size() == 13 || text.size() == 16 || text.size() == 19);
  if (text.size() > 10 && (!parse_few_digits(text.substr(11)) ||
                           !(text[10] == '.' || (is_finer && absl::ascii_isdigit(text[10])))))
    return {};
  const auto high = parse_few_digits(text.substr(0, 2));
  const auto low = parse_few_digits(text.substr(2, 8));
  if (!high || !low) return std::nullopt;
  return uint64_t{*high} * 100'000'000 + *low;
}

std::optional<absl::Time> parse_as(std::string_view format, std::string_view text,
                                   absl::TimeZone zone) {
  absl::Time time;
  if (!absl::ParseTime(to_absl(format), to_absl(text), zone, &time, nullptr)) return std::nullopt;
  return time;
}

}  // namespace

bool is_packed_date(uint64_t number) {
  const absl::CivilDay day(number / 10'000, number / 100 % 100, number % 100);
  return day.year() >= 1990 && day.year() < 2100 && day.month() == number / 100 % 100 &&
         day.day() == number % 100;
}

Reading<uint16_t> read_port(std::string_view text, DecimalMark mark) {
  return read_up_to<uint16_t>(last_label(Ports::kPlain), text, mark,
                              "is not a port from 0 to 65535");
}

Reading<uint32_t> read_port_label(std::string_view text, DecimalMark mark) {
  return read_up_to<uint32_t>(
      last_label(Ports::kWithUnsure), text, mark,
      "is not a port from 0 to 65535, or an unsure one from 65536 to 131071");
}

Reading<uint64_t> read_index(std::string_view text, DecimalMark mark) {
  if (const auto index = parse_few_digits(text)) return {*index};
  return read_number(text, mark, [](std::string_view plain) -> Reading<uint64_t> {
    const auto index = parse_whole(plain);
    if (!index) return {.fault = "is not a whole number from 0 to 2^64 - 1"};
    return {*index};
  });
}

Reading<double> read_count(std::string_view text, DecimalMark mark, const Schema& schema,
                           tensor::Values values) {
  if (const auto whole = parse_few_digits(text)) return {static_cast<double>(*whole)};
  Reading<double> count = read_number(text, mark, [](std::string_view plain) -> Reading<double> {
    if (const auto real = parse_number<double>(plain)) return {*real};
    return {.fault = "is not a number"};
  });
  if (count && count.value != 0) count.fault = count_fault(schema, values, count.value);
  return count;
}

TimeReader::TimeReader(std::string_view format, absl::TimeZone zone)
    // Abseil's %Y takes every digit, so it would swallow the rest of "20260101120000".
    : format_(absl::StrReplaceAll(to_absl(format), {{"%%", "%%"}, {"%Y", "%E4Y"}})), zone_(zone) {
  if (format.empty()) return;
  // Abseil passes over %p unless the hour is %I.
  if (contains(format, "%p")) {
    twelve_hour_format_ = absl::StrReplaceAll(format_, {{"%%", "%%"},
                                                        {"%H", "%I"},
                                                        {"%k", "%l"},
                                                        {"%R", "%I:%M"},
                                                        {"%T", "%I:%M:%S"},
                                                        {"%X", "%I:%M:%S"}});
  }
  // What a format leaves out, or Abseil matches and then ignores, shows in a round trip.
  const absl::TimeZone utc = absl::UTCTimeZone();
  const absl::CivilHour probe(2026, 11, 23, 17);
  const auto back =
      parse_as(format_, absl::FormatTime(format_, absl::FromCivil(probe, utc), utc), utc);
  if (!back) throw Error(Code::kInvalid, "the time format {} cannot be read", excerpt(format));
  const absl::CivilHour hour = absl::ToCivilHour(*back, utc);
  if (absl::CivilDay(hour) != absl::CivilDay(probe)) {
    throw Error(Code::kInvalid,
                "the time format {} needs a year, a month and a day, as in %Y, %m and %d; it "
                "cannot take the date from %j or %V",
                excerpt(format));
  }
  if (hour != probe && hour.hour() != 0) {
    throw Error(Code::kInvalid, "the time format {} needs %p, or %H for the hour", excerpt(format));
  }
}

Reading<uint64_t> TimeReader::read(std::string_view text, DecimalMark mark, Epoch epoch) const {
  if (!format_.empty() && format_ != "%s") return read_formatted(text);
  if (const auto seconds = parse_usual_epoch(text, epoch)) return {*seconds};
  if (text.size() > 4 && (text[4] == '-' || text[4] == '/')) {
    const auto seconds = parse_iso_time(text, zone_);
    if (seconds) return {*seconds};
    // That it is a time at the zone's highest offset rules out a fault of its syntax or its range.
    const bool is_repeated = parse_iso_time(text, absl::FixedTimeZone(14 * 3600)).has_value();
    if (!is_repeated || !guesses_) return {.fault = is_repeated ? kRepeatedTime : kNotATime};
    const auto local = static_cast<int64_t>(parse_iso_time(text, absl::UTCTimeZone()).value_or(0));
    return {static_cast<uint64_t>(absl::ToUnixSeconds(zone_.At(absl::CivilSecond() + local).pre))};
  }
  Reading<uint64_t> time =
      read_number(text, mark, [epoch](std::string_view plain) { return read_epoch(plain, epoch); });
  if (guesses_ && time.fault == kRounded) return {parse_epoch_seconds(text).value_or(0)};
  if (time && time.value < kEarliestLikelyTime && format_.empty()) {
    time.fault = doubt_of_early(text, time.value, epoch);
  }
  return time;
}

// Abseil passes over the name of a zone, and a name such as CST stands for several. So it must be
// UTC, or what the given zone is called at that time.
Reading<uint64_t> TimeReader::read_formatted(std::string_view text) const {
  const bool named = contains(format_, "%Z") && !contains(format_, "z");
  const auto names = [&](std::string_view zone) {
    const size_t at = text.find(zone);
    const auto goes_on = [&](size_t i) {
      return i < text.size() && (absl::ascii_isalpha(text[i]) || text[i] == '+' || text[i] == '-');
    };
    return at != text.npos && !goes_on(at - 1) && !goes_on(at + zone.size());
  };
  const bool in_utc = named && (names("UTC") || names("GMT") || names("Z"));
  const absl::TimeZone zone = in_utc ? absl::UTCTimeZone() : zone_;
  auto time =
      twelve_hour_format_.empty() ? std::nullopt : parse_as(twelve_hour_format_, text, zone);
  if (!time) time = parse_as(format_, text, zone);
  if (!time) return {.fault = "does not match the time format"};
  if (named && !in_utc && !names(zone_.At(*time).zone_abbr)) {
    time = zone_.At(zone_.At(*time).cs).post;  // The hour that repeats when clocks go back.
    if (!names(zone_.At(*time).zone_abbr)) return {.fault = "names another time zone"};
  }
  const bool is_local = !named && !contains(format_, "z") && !contains(format_, "%s");
  if (is_local && !guesses_ &&
      zone_.At(zone_.At(*time).cs).kind == absl::TimeZone::TimeInfo::REPEATED) {
    return {.fault = kRepeatedTime};
  }
  const int64_t seconds = absl::ToUnixSeconds(*time);
  if (seconds < 0 || seconds > kMaxTimestamp) return {.fault = "is not from 1970 to 9999"};
  return {static_cast<uint64_t>(seconds)};
}

}  // namespace tidecp::flows
