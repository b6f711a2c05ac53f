#include "serve/json.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/json/serialize.hpp>
#include <charconv>
#include <cmath>

#include "flows/number.h"

namespace tidecp::serve {
namespace {

// It is not UTF-8, so no document that was parsed has it.
constexpr std::string_view kVerbatimKey = "\xff";

// Boost's serializer takes longer to start than most names and labels take to write.
void append_string(std::string& out, json::string_view text) {
  const auto is_plain = [](unsigned char it) { return it >= ' ' && it != '"' && it != '\\'; };
  if (std::ranges::all_of(text, is_plain)) {
    out.append("\"").append(text).append("\"");
  } else {
    out += json::serialize(text);
  }
}

void append_json(std::string& out, const json::value& value) {
  const char* separator = "";
  if (const json::object* object = value.if_object()) {
    if (object->size() == 1 && object->begin()->key() == kVerbatimKey) {
      out += object->begin()->value().get_string();
      return;
    }
    out += '{';
    for (const auto& [name, member] : *object) {
      append_string(out.append(std::exchange(separator, ", ")), name);
      append_json(out.append(": "), member);
    }
    out += '}';
  } else if (const json::array* array = value.if_array()) {
    out += '[';
    for (const json::value& item : *array) {
      append_json(out.append(std::exchange(separator, ", ")), item);
    }
    out += ']';
  } else if (value.is_string()) {
    append_string(out, value.get_string());
  } else if (value.is_uint64()) {
    out += fmt::format_int(value.get_uint64()).c_str();
  } else if (!value.is_double()) {
    out += json::serialize(value);
  } else if (!std::isfinite(value.get_double())) {
    out += "null";
  } else if (std::abs(value.get_double()) >= 0x1p63) {
    out += fmt::to_string(value.get_double());  // Parsers refuse such a number with no exponent.
  } else {
    flows::append_number(out, value.get_double());
  }
}

}  // namespace

std::string to_text(const json::value& value) {
  std::string out;
  append_json(out, value);
  return out += '\n';
}

json::value verbatim(std::string_view text) {
  json::object holder(1);
  holder.emplace(kVerbatimKey, text);
  return holder;
}

size_t bytes_in_memory(const json::value& value) {
  size_t bytes = sizeof value;
  if (value.is_string()) bytes += value.get_string().size();
  if (value.is_array()) {
    for (const json::value& item : value.get_array()) bytes += bytes_in_memory(item);
  }
  if (value.is_object()) {
    for (const auto& field : value.get_object())
      bytes += field.key().size() + bytes_in_memory(field.value());
  }
  return bytes;
}

void append_float(std::string& out, float value) {
  // Of all floats, only this one has a shortest text that rounds to another by way of a double.
  if (std::abs(value) == 7.038531e-26F) {
    flows::append_number(out, double{value});
  } else {
    flows::append_number(out, value);
  }
}

json::value float_json(float value) {
  std::string text;
  append_float(text, value);
  double printed = value;
  std::from_chars(text.data(), text.data() + text.size(), printed);
  return printed;
}

json::value label_json(const flows::Notation& notation, int mode, Key key) {
  if (notation.is_host(mode)) return json::string(notation.format(mode, key));
  return key.low;
}

}  // namespace tidecp::serve
