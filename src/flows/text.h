#pragma once

// Debian's Abseil has a string_view of its own, so these stand between it and the standard one.

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include <string>
#include <string_view>
#include <vector>

namespace tidecp::flows {

inline absl::string_view to_absl(std::string_view text) { return {text.data(), text.size()}; }

inline std::string_view trimmed(std::string_view text) {
  while (!text.empty() && absl::ascii_isspace(text.front())) text.remove_prefix(1);
  while (!text.empty() && absl::ascii_isspace(text.back())) text.remove_suffix(1);
  return text;
}

inline std::string lowered(std::string_view text) { return absl::AsciiStrToLower(to_absl(text)); }

inline bool contains(std::string_view text, std::string_view part) {
  return text.find(part) != text.npos;
}

// Removes `prefix` if `text` starts with it, and says whether it did.
inline bool consume(std::string_view& text, std::string_view prefix) {
  if (!text.starts_with(prefix)) return false;
  text.remove_prefix(prefix.size());
  return true;
}

template <class... How>
void split_into(std::vector<std::string_view>& parts, std::string_view text, How... how) {
  parts.clear();
  for (const absl::string_view part : absl::StrSplit(to_absl(text), how...)) {
    parts.emplace_back(part.data(), part.size());
  }
}

}  // namespace tidecp::flows
