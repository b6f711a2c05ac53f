#pragma once

#include "tools/ingest/format.h"

namespace tidecp::ingest {

// The text of a row for each role. It is empty where the row has no such column.
using Fields = std::array<std::string_view, kRoles>;

// Whether exporters write this for a value that they do not have.
bool is_unset(std::string_view text);

bool is_address(std::string_view text);

// `text_at(i)` gives the row's field number i.
template <class TextAt>
Fields gather(const Columns& columns, TextAt text_at) {
  Fields fields;
  for (size_t role = 0; role < kRoles; ++role) {
    if (columns.index[role]) fields[role] = text_at(*columns.index[role]);
    if (columns.stand_in[role] && is_unset(fields[role])) {
      fields[role] = text_at(*columns.stand_in[role]);
    }
  }
  return fields;
}

// Whether a Zeek log holds connections. `path` is what it calls itself, and may be empty.
bool is_zeek_conn(std::string_view path, const Columns& columns);

// Makes sense of one row's fields, whichever format they came in.
Row parse_flow(const Fields& fields, flows::DecimalMark mark, const Columns& columns,
               const Options& options);

}  // namespace tidecp::ingest
