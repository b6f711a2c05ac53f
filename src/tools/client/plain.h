#pragma once

#include <fmt/format.h>

#include <boost/json/serialize.hpp>
#include <string>

namespace tidecp::client {

// The cluster stores no ASCII control in people's words, but those from U+0080 on steer a terminal
// too. In UTF-8 they begin with the byte C2.
inline std::string with_controls_escaped(std::string_view text) {
  std::string escaped;
  for (const uint8_t byte : text) {
    if (byte < 0xa0 && escaped.ends_with('\xc2')) {
      escaped.replace(escaped.size() - 1, 1, fmt::format("\\u{:04x}", byte));
    } else {
      escaped.push_back(static_cast<char>(byte));
    }
  }
  return escaped;
}

// A string without its quotes, or a number.
inline std::string plain(const boost::json::value& value) {
  if (value.is_double()) return fmt::to_string(value.get_double());
  return value.is_string() ? with_controls_escaped(value.get_string())
                           : boost::json::serialize(value);
}

// A host with its name, if `names` has one for it, as in "10.0.0.1 (Mail server)".
inline std::string named(const boost::json::value& label, const boost::json::value* names) {
  const boost::json::value* name = names != nullptr && label.is_string()
                                       ? names->as_object().if_contains(label.get_string())
                                       : nullptr;
  return name == nullptr ? plain(label) : fmt::format("{} ({})", plain(label), plain(*name));
}

}  // namespace tidecp::client
