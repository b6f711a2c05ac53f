#pragma once

#include "tools/parsers/format.h"

namespace tidecp::parsers {

// The text of a row for each role. It is empty where the row has no such column.
using Fields = std::array<std::string_view, kRoles>;

// Whether exporters write this for a value that they do not have.
bool is_unset(std::string_view text);

// Whether this is a date in 1970, as exporters write for a time that they do not know.
bool is_in_1970(std::string_view time);

bool is_address(std::string_view text);

// Whether a line has two addresses among its fields, as a flow does, whatever separates them.
bool names_two_hosts(std::string_view line);

// `text_at(i)` gives the row's field number i.
template <class TextAt>
Fields gather(const Columns& columns, TextAt text_at) {
  Fields fields;
  std::array<bool, kRoles> stood_in{};
  for (size_t role = 0; role < kRoles; ++role) {
    if (columns.index[role]) fields[role] = text_at(*columns.index[role]);
    for (const size_t at : columns.stand_ins[role]) {
      if (!is_unset(fields[role])) break;
      if (is_unset(text_at(at))) continue;
      fields[role] = text_at(at);
      stood_in[role] = true;
    }
  }
  // A host may truly be 0.0.0.0 or ::, as in DHCP. The other end then tells which column holds it.
  for (const auto [host, other] : {std::pair(kSrc, kDst), std::pair(kDst, kSrc)}) {
    if (stood_in[other] && is_unset(fields[host]) && !columns.stand_ins[host].empty()) {
      fields[host] = text_at(columns.stand_ins[host][0]);
    }
  }
  return fields;
}

// Whether this path or file name is that of a Zeek log with the columns of conn, which lists some
// connections again while they last.
bool repeats_connections(std::string_view name);

// Whether a Zeek log holds connections. `path` is what it calls itself, and may be empty.
bool is_zeek_conn(std::string_view path, const Columns& columns);

// Makes sense of one row's fields, whichever format they came in.
Row parse_flow(const Fields& fields, flows::DecimalMark mark, const Columns& columns,
               const Options& options);

}  // namespace tidecp::parsers
