#pragma once

#include <array>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "flows/field.h"
#include "tools/parsers/exporters.h"

namespace tidecp::parsers {

// The user's name for each role, or empty to use the usual names.
using Mapping = std::array<std::string, kRoles>;

// From settings like "src=client". Throws kInvalid.
Mapping parse_mapping(std::span<const std::string> settings);

// Which of a row's fields plays each role.
struct Columns {
  std::array<std::optional<size_t>, kRoles> index;
  std::array<std::vector<size_t>, kRoles>
      stand_ins;  // In turn, for rows in which `index` is unset.
  const Exporter* exporter = &usual_names();
  flows::Epoch epoch = flows::Epoch::kUnsure;
  bool only_in_conn = false;     // There is a column that only Zeek's conn log has.
  bool foreign_to_conn = false;  // There is one that it does not have.
  std::string fault;             // Why the names cannot be used, if so.

  // Names match whatever their case, spaces and punctuation. Of several that match a name in
  // `mapping`, one that is spelled just so wins.
  static Columns find(std::span<const std::string_view> names, const Mapping& mapping);

  size_t found() const;
};

}  // namespace tidecp::parsers
