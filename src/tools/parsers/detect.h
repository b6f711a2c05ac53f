#pragma once

// What a line shows of the format of its log.

#include "tools/parsers/format.h"

namespace tidecp::parsers {

// The line without a byte order mark at its start.
std::string_view without_mark(std::string_view line);

bool starts_json(std::string_view line);
bool is_header(std::string_view line, const Options& options);
bool is_azure(std::string_view line);

// Whether the line is a firewall's message about a packet or a connection.
bool is_message(std::string_view line, const Options& options);

// Zeek's logs have common names, such as syslog.log. So a file with such a name is taken for one
// only if the first line of its text shows no other origin.
bool is_other_zeek_log(std::string_view path, std::string_view text, const Options& options);

// Likewise for its log of long connections. That repeats the rows of conn, and as JSON does not say
// which log it is.
bool is_long_connections(std::string_view path, std::string_view text, const Options& options);

// Whether `header` has only names, known or not, and `line` is a flow with a field for each.
bool is_row_under(std::string_view header, std::string_view line);

// Whether the text has a header below its first line, and no row above that.
bool starts_with_title(std::string_view text, const Options& options);

// A format that reads `line`, and those like it, under `header`, which may be empty.
std::unique_ptr<Format> format_for(std::string_view line, std::string_view header,
                                   const Options& options);

}  // namespace tidecp::parsers
