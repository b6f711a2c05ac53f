#include "flows/timestamp.h"

#include <algorithm>
#include <chrono>

#include "flows/number.h"
#include "flows/text.h"

namespace tidecp::flows {
namespace {

bool is_digit(char c) { return c >= '0' && c <= '9'; }

std::optional<uint64_t> in_range(int64_t seconds) {
  if (seconds < 0 || seconds > kMaxTimestamp) return std::nullopt;
  return seconds;
}

// Takes a time apart from left to right. Once a part is missing, the whole has failed.
class TimeText {
 public:
  explicit TimeText(std::string_view text) : rest_(text) {}

  // Takes the next character if it is one of these.
  template <class... Chars>
  bool take(Chars... chars) {
    if (rest_.empty() || ((rest_[0] != chars) && ...)) return false;
    rest_.remove_prefix(1);
    return true;
  }

  template <class... Chars>
  void expect(Chars... chars) {
    failed_ |= !take(chars...);
  }

  int number(size_t most_digits, int least, int most) {
    int value = 0;
    size_t digits = 0;
    for (; digits < std::min(most_digits, rest_.size()) && is_digit(rest_[digits]); ++digits) {
      value = value * 10 + (rest_[digits] - '0');
    }
    rest_.remove_prefix(digits);
    failed_ |= digits == 0 || value < least || value > most;
    return value;
  }

  void skip_fraction() {
    number(1, 0, 9);
    while (!rest_.empty() && is_digit(rest_[0])) rest_.remove_prefix(1);
  }

  // In seconds east of Greenwich, if the time has one.
  std::optional<int> offset() {
    while (take(' ')) continue;
    if (take('Z', 'z') || consume(rest_, "UTC") || consume(rest_, "GMT")) return 0;
    const int sign = take('+') ? 1 : take('-') ? -1 : 0;
    if (sign == 0) return std::nullopt;
    const int hours = number(2, 0, 23);
    const int minutes = take(':') || !rest_.empty() ? number(2, 0, 59) : 0;
    return sign * 60 * (60 * hours + minutes);
  }

  bool was_whole() const { return !failed_ && rest_.empty(); }

 private:
  std::string_view rest_;
  bool failed_ = false;
};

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

// Not absl::ParseTime, which took longer than all the rest of a row.
std::optional<uint64_t> parse_iso_time(std::string_view text, absl::TimeZone zone) {
  TimeText time(text);
  const int year = time.number(4, 1969, 9999);
  time.expect('-', '/');
  const int month = time.number(2, 1, 12);
  time.expect('-', '/');
  const int day = time.number(2, 1, 31);
  time.expect('T', 't', ' ');
  while (time.take(' ')) continue;
  const int hour = time.number(2, 0, 23);
  time.expect(':');
  const int minute = time.number(2, 0, 59);
  const int second = time.take(':') ? time.number(2, 0, 60) : 0;
  if (time.take('.', ',')) time.skip_fraction();
  const std::optional<int> offset = time.offset();
  const auto date = std::chrono::year(year) / month / day;
  if (!time.was_whole() || !date.ok()) return std::nullopt;

  static const absl::TimeZone kUtc = absl::UTCTimeZone();
  if (!offset && zone != kUtc) {
    const absl::CivilSecond civil(year, month, day, hour, minute, second);
    const absl::TimeZone::TimeInfo moment = zone.At(civil);
    if (moment.kind == absl::TimeZone::TimeInfo::REPEATED) return std::nullopt;
    return in_range(absl::ToUnixSeconds(moment.pre));
  }
  const int64_t days = std::chrono::sys_days(date).time_since_epoch().count();
  return in_range(((days * 24 + hour) * 60 + minute) * 60 + second - offset.value_or(0));
}

std::optional<uint64_t> parse_timestamp(std::string_view text) {
  const auto seconds = parse_epoch_seconds(text);
  return seconds ? seconds : parse_iso_time(text, absl::UTCTimeZone());
}

std::optional<uint64_t> parse_span(std::string_view text) {
  if (!text.ends_with('h') && !text.ends_with('d')) return std::nullopt;
  const uint64_t unit = text.ends_with('h') ? 3600 : 86'400;
  const auto units = parse_number<uint32_t>(text.substr(0, text.size() - 1));
  return units ? in_range(*units * unit) : std::nullopt;
}

std::string format_timestamp(uint64_t seconds) {
  return absl::FormatTime("%Y-%m-%dT%H:%M:%SZ", absl::FromUnixSeconds(seconds),
                          absl::UTCTimeZone());
}

}  // namespace tidecp::flows
