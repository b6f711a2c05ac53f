#pragma once

#include <boost/json/value.hpp>
#include <string>
#include <string_view>

#include "base/key.h"
#include "flows/notation.h"

namespace tidecp::serve {

namespace json = boost::json;

inline constexpr std::string_view kJsonType = "application/json";

// One line. Unlike Boost's, its numbers read as 0.47 and not 4.7E-1.
std::string to_text(const json::value& value);

// A value that to_text() writes as this JSON. It saves building a large one piece by piece.
json::value verbatim(std::string_view text);

// About what a value takes, whatever its containers have reserved.
size_t bytes_in_memory(const json::value& value);

// The shortest text that reads back as `value`, also when read as a double and then narrowed.
void append_float(std::string& out, float value);

// The number that prints as append_float() does.
json::value float_json(float value);

// An address is a string, and any other label is a number.
json::value label_json(const flows::Notation& notation, int mode, Key key);

}  // namespace tidecp::serve
