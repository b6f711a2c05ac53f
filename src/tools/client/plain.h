#pragma once

#include <fmt/format.h>

#include <boost/json/serialize.hpp>
#include <string>

namespace tidecp::client {

// A string without its quotes, or a number.
inline std::string plain(const boost::json::value& value) {
  if (value.is_double()) return fmt::to_string(value.get_double());
  return value.is_string() ? std::string(value.get_string()) : boost::json::serialize(value);
}

// A host with its name, if `names` has one for it, as in "10.0.0.1 (Mail server)".
inline std::string named(const boost::json::value& label, const boost::json::value* names) {
  const boost::json::value* name = names != nullptr && label.is_string()
                                       ? names->as_object().if_contains(label.get_string())
                                       : nullptr;
  return name == nullptr ? plain(label) : fmt::format("{} ({})", plain(label), plain(*name));
}

}  // namespace tidecp::client
