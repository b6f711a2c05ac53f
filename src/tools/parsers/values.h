#pragma once

// What the text of one field means, in the spellings that only logs have.

#include <optional>
#include <string_view>

#include "flows/field.h"
#include "tools/parsers/sighting.h"

namespace tidecp::parsers {

// Whether exporters write this for a value that they do not have.
bool is_unset(std::string_view text);

bool is_address(std::string_view text);

// Whether a line has two addresses among its fields, as a flow does, whatever separates them.
bool names_two_hosts(std::string_view line);

// Whether `word` is in a list that spaces separate, whatever its case.
bool is_among(std::string_view word, std::string_view list);

// Argus and others print a port by its name in /etc/services.
flows::Reading<uint16_t> read_port_or_name(std::string_view text, flows::DecimalMark mark);

// TCP's flags from a number, from letters as in "...A..S.", or from words as in "SYN,ACK".
uint8_t parse_flags(std::string_view text, FlagsForm form = FlagsForm::kUsual);

// From the digits after the decimal mark, or after the ten of an epoch time in finer units.
uint32_t microseconds_of(std::string_view time);

// In microseconds, from a number of units of `unit` seconds, or from a form such as "00:01:30.5".
// Zero if it is neither.
int64_t parse_duration(std::string_view text, double unit = 1);

// The phase that an event's name gives, as in "flow_deleted", "[NEW]" or "SessionStart".
Phase phase_named(std::string_view event);

}  // namespace tidecp::parsers
