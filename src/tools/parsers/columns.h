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
  std::vector<std::pair<Role, size_t>> used;       // The same, as a list.
  std::vector<std::pair<Role, size_t>> stand_ins;  // In turn, for rows in which `index` is unset.
  const Exporter* exporter = &usual_names();
  flows::Epoch epoch = flows::Epoch::kUnsure;
  uint8_t protocol = 0;        // The one that the name of the port's column gives, if any.
  double duration_unit = 1;    // In seconds.
  bool flags_are_tcp = false;  // The name of the flags' column says so.
  bool ts_is_start = false;    // The name of the time's column does not say that it is of logging.
  bool ts_is_named_start = false;    // It says that it is a start.
  bool start_is_guessed = false;     // By its name, and kArrival is the time of logging.
  bool ts_is_in_fine_units = false;  // Its name says that it counts parts of a second.
  bool id_is_of_session = false;     // The name of the id's column says so.
  bool only_in_conn = false;         // There is a column that only Zeek's conn log has.
  bool foreign_to_conn = false;      // There is one that it does not have.
  std::string fault;                 // Why the names cannot be used, if so.

  // Names match whatever their case, spaces and punctuation. Of several that match a name in
  // `mapping`, one that is spelled just so wins. A record may be nested in another, as
  // in "_source.src".
  static Columns find(std::span<const std::string_view> names, const Mapping& mapping);

  size_t found() const;
};

}  // namespace tidecp::parsers
