#pragma once

// Reads the fields of what a provider sends, which may be any JSON.

#include <boost/json/value.hpp>
#include <string>
#include <vector>

namespace tidecp::oidc {

namespace json = boost::json;

// Null if there is none. A name that begins with a slash is a JSON pointer.
inline const json::value* field(const json::value& object, std::string_view name) {
  boost::system::error_code ignored;
  if (name.starts_with('/')) return object.find_pointer(name, ignored);
  return object.is_object() ? object.get_object().if_contains(name) : nullptr;
}

// Empty unless it is a string.
inline std::string text(const json::value& object, std::string_view name) {
  const json::value* found = field(object, name);
  return found != nullptr && found->is_string() ? std::string(found->get_string()) : "";
}

// The strings of a list. One string is a list of one.
inline std::vector<std::string> texts(const json::value& object, std::string_view name) {
  const json::value* found = field(object, name);
  if (found == nullptr) return {};
  std::vector<std::string> all;
  for (const json::value& it : found->is_array() ? found->get_array() : json::array(1, *found)) {
    if (it.is_string()) all.emplace_back(it.get_string());
  }
  return all;
}

}  // namespace tidecp::oidc
