#pragma once

#include <optional>
#include <string>
#include <vector>

#include "serve/arguments.h"
#include "serve/json.h"

namespace tidecp::serve {

// The JSON object that is a request's body. A field that is null counts as left out, except for
// has(). The getters throw kInvalid, naming the field.
class Body {
 public:
  Body() = default;

  // A blank text is an empty object. Throws kInvalid unless `taken` has each field as a kField.
  Body(BytesView text, const Arguments& taken);
  Body(json::object fields, const Arguments& taken);

  bool has(std::string_view name) const { return fields_.contains(name); }
  const json::object& fields() const { return fields_; }

  std::optional<std::string> text(std::string_view name) const;
  std::optional<uint64_t> integer(std::string_view name, uint64_t least = 0,
                                  uint64_t most = UINT64_MAX) const;
  bool flag(std::string_view name) const;

  // A text of at most `most` bytes, or else an empty one. Commands print it, so it may not steer a
  // terminal: it has no control characters but these.
  std::string printable(std::string_view name, size_t most, std::string_view controls) const;

  // A string, or a number as its text.
  std::optional<std::string> scalar(std::string_view name) const;

  // The same for a time. A date alone stands for its start.
  std::optional<std::string> time(std::string_view name) const;

  // A list of what scalar() takes. One alone is a list of one.
  std::optional<std::vector<std::string>> list(std::string_view name) const;

 private:
  const json::value* find(std::string_view name) const;

  json::object fields_;
};

}  // namespace tidecp::serve
