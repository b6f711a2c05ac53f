#pragma once

#include <optional>
#include <string>
#include <string_view>

namespace tidecp::parsers {

// A line of syslog, or of a program that puts a time before each line. It borrows the line.
struct SyslogLine {
  std::string_view time;  // Empty if the line does not begin with one.
  std::string_view rest;  // The host, the program and the message.

  static SyslogLine split(std::string_view line);
};

// Whether the time is like "Jan  1 00:00:05" or "Jan 01 2026 00:00:05".
bool names_month(std::string_view time);

// Such a time in ISO 8601, or nothing if it needs a year and `year`, as in Options, gives none.
std::optional<std::string> spell_as_iso(std::string_view time, std::string_view year);

}  // namespace tidecp::parsers
