#pragma once

#include <charconv>
#include <optional>
#include <string>
#include <string_view>

namespace tidecp::flows {

// The number that all of `text` spells, if it does and the number fits.
template <class T>
std::optional<T> parse_number(std::string_view text) {
  T value{};
  const auto [stop, error] = std::from_chars(text.begin(), text.end(), value);
  if (error != std::errc() || stop != text.end()) return std::nullopt;
  return value;
}

// In the fewest digits that read back exactly.
template <class T>
void append_number(std::string& out, T value) {
  char digits[32];
  out.append(digits, std::to_chars(digits, digits + sizeof digits, value).ptr - digits);
}

}  // namespace tidecp::flows
