#include "serve/body.h"

#include <absl/strings/ascii.h>
#include <absl/time/civil_time.h>

#include <boost/json/parse.hpp>

#include "base/error.h"

namespace tidecp::serve {
namespace {

std::string one_line(const json::value& value) {
  std::string text = to_text(value);
  text.pop_back();
  return text;
}

[[noreturn]] void refuse(std::string_view name, std::string_view wanted, const json::value& value) {
  throw Error(Code::kInvalid, "{} must be {}, not {:.60}", name, wanted, one_line(value));
}

std::string scalar_text(std::string_view name, const json::value& value) {
  if (value.is_string()) return std::string(value.get_string());
  if (!value.is_number()) refuse(name, "a string or a number", value);
  boost::system::error_code is_not_whole;
  const auto whole = value.to_number<uint64_t>(is_not_whole);
  return is_not_whole ? one_line(value) : std::to_string(whole);
}

}  // namespace

Body::Body(BytesView text, const Arguments& taken) {
  constexpr std::string_view kByteOrderMark = "\xef\xbb\xbf";
  if (text.starts_with(kByteOrderMark)) text.remove_prefix(kByteOrderMark.size());
  if (text.find_first_not_of(" \t\r\n") == BytesView::npos) return;
  boost::system::error_code error;
  json::value value = json::parse(text, error);
  if (error) throw Error(Code::kInvalid, "the body is not valid JSON: {}", error.message());
  if (!value.is_object()) refuse("the body", "a JSON object", value);
  *this = Body(std::move(value.get_object()), taken);
}

Body::Body(json::object fields, const Arguments& taken) : fields_(std::move(fields)) {
  for (const auto& field : fields_) check_field(taken, field.key());
}

const json::value* Body::find(std::string_view name) const {
  const json::value* value = fields_.if_contains(name);
  return value == nullptr || value->is_null() ? nullptr : value;
}

std::optional<std::string> Body::text(std::string_view name) const {
  const json::value* value = find(name);
  if (value == nullptr) return std::nullopt;
  if (!value->is_string()) refuse(name, "a string", *value);
  return std::string(value->get_string());
}

std::optional<uint64_t> Body::integer(std::string_view name, uint64_t least, uint64_t most) const {
  const json::value* value = find(name);
  if (value == nullptr) return std::nullopt;
  boost::system::error_code error;
  const auto number = value->to_number<uint64_t>(error);
  if (error || number < least || number > most) {
    refuse(name, fmt::format("a whole number from {} to {}", least, most), *value);
  }
  return number;
}

bool Body::flag(std::string_view name) const {
  const json::value* value = find(name);
  if (value != nullptr && !value->is_bool()) refuse(name, "true or false", *value);
  return value != nullptr && value->get_bool();
}

std::string Body::printable(std::string_view name, size_t most, std::string_view controls) const {
  std::string all = text(name).value_or("");
  if (all.size() > most) throw Error(Code::kInvalid, "{} may have at most {} bytes", name, most);
  for (const char c : all) {
    if (absl::ascii_iscntrl(c) && controls.find(c) == std::string_view::npos)
      throw Error(Code::kInvalid, "{} has the control character U+{:04X}", name,
                  static_cast<int>(c));
  }
  return all;
}

std::optional<std::string> Body::scalar(std::string_view name) const {
  const json::value* value = find(name);
  return value == nullptr ? std::nullopt : std::optional(scalar_text(name, *value));
}

std::optional<std::string> Body::time(std::string_view name) const {
  std::optional<std::string> given = scalar(name);
  if (absl::CivilDay day; given && absl::ParseCivilTime(*given, &day)) *given += " 00:00";
  return given;
}

std::optional<std::vector<std::string>> Body::list(std::string_view name) const {
  const json::value* value = find(name);
  if (value == nullptr) return std::nullopt;
  const std::string item_name = fmt::format("each item of {}", name);
  if (!value->is_array()) return std::vector{scalar_text(item_name, *value)};
  std::vector<std::string> items;
  for (const json::value& item : value->get_array()) items.push_back(scalar_text(item_name, item));
  return items;
}

}  // namespace tidecp::serve
