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

  bool has(std::string_view name) const { return fields_.contains(name); }
  const json::object& fields() const { return fields_; }

  std::optional<std::string> text(std::string_view name) const;
  std::optional<uint64_t> integer(std::string_view name, uint64_t least = 0,
                                  uint64_t most = UINT64_MAX) const;
  bool flag(std::string_view name) const;

  // A string, or a number as its text.
  std::optional<std::string> scalar(std::string_view name) const;

  // A list of what scalar() takes. One alone is a list of one.
  std::optional<std::vector<std::string>> list(std::string_view name) const;

 private:
  const json::value* find(std::string_view name) const;

  json::object fields_;
};

}  // namespace tidecp::serve
