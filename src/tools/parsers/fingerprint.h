#pragma once

#include <cstdint>
#include <string>

namespace tidecp::parsers {

// What a row is known by. A line's ending, and the brackets and commas of a JSON array, are no part
// of it. Clusters store these hashes, so their formulas cannot change.
struct Fingerprint {
  explicit Fingerprint(std::string_view row);

  uint64_t key = 0;   // The hash of all but the last field, which a cut line may lack a part of.
  uint64_t hash = 0;  // The hash of all of it.
  std::string last_field;
  bool is_object = false;  // An object that is cut short is no row, so it has no last field.
};

std::string_view last_field_of(std::string_view row);

}  // namespace tidecp::parsers
