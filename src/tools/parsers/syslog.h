#pragma once

#include <absl/time/time.h>

#include <optional>
#include <string>
#include <string_view>

#include "tools/parsers/format.h"

namespace tidecp::parsers {

// A line of syslog, or of a program that puts a time before each line. It borrows the line.
struct SyslogLine {
  std::string_view time;  // With its year and zone. Empty if the line does not begin with one.
  std::string_view rest;  // The host, the program and the message.

  static SyslogLine split(std::string_view line);
};

// Spells the times of one log in ISO 8601, in the order of its lines.
class SyslogClock {
 public:
  struct Spelling {
    std::string time;
    const char* fault = nullptr;  // It completes a sentence about the time.
  };

  // Both are as in Options. A year is that of the first date, and later dates go on from there.
  SyslogClock(std::string_view year, absl::TimeZone zone);

  // For times like "Jan  1 00:00:05", "Jan 01 2026 00:00:05 EST" and "2026-01-01 00:00:05 EST".
  // Gives nothing for a time that needs no other spelling.
  std::optional<Spelling> spell(std::string_view time);

  // For a log that follows another.
  void go_on_from(LogDate date);

  // Nothing until a time has needed its year.
  std::optional<LogDate> date() const;

  // Two clocks with equal states spell any time alike.
  uint64_t state() const {
    const uint64_t before = uint64_t{year_before_} * 16 + month_before_;
    return before << 32 | uint64_t{has_turned_} << 31 |
           ((uint64_t{year_} * 16 + month_) * 2 + is_new_year_);
  }

 private:
  const char* turn_to(int month, int day);

  absl::TimeZone zone_;
  bool is_recent_;
  uint32_t first_year_;  // 0 if none was given.

  // Of the last date that named no year.
  uint32_t year_;
  int month_ = 0;
  bool is_new_year_ = false;
  bool has_turned_ = false;  // There has been such a date.

  // Of the last date in another month.
  uint32_t year_before_ = 0;
  int month_before_ = 0;
};

}  // namespace tidecp::parsers
