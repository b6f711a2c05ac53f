#pragma once

// What a route takes besides its path. The server checks each request against that before the
// route sees it, so nothing that a client asks for is silently ignored.

#include <boost/url/params_view.hpp>
#include <string_view>
#include <vector>

#include "base/types.h"

namespace tidecp::serve {

struct Argument {
  enum Form : uint8_t {
    kValue,        // It is given at most once, and is not empty.
    kValueOrNone,  // The same, where an empty value has a meaning.
    kList,         // It has items between commas, and may be repeated.
    kListOrNone,   // The same, where an empty list has a meaning.
    kField,        // It is a field of the body, which is a JSON object.
  };

  std::string_view name;
  Form form = kValue;
};

using Arguments = std::vector<Argument>;

// It stands for one argument for each mode of the cluster's tensor, named as that mode is.
inline constexpr std::string_view kEachMode = "{mode}";

// With this, a route ignores the arguments that it does not name.
inline constexpr std::string_view kAnyOther = "*";

inline Arguments no_arguments() { return {}; }
inline Arguments taking(Arguments own) { return own; }

// These and the arguments that Call::query() reads, for a route that reads a version.
Arguments of_a_read(Arguments own = {});

// These and the fields of a JSON body, which Call::body() reads.
Arguments with_body(std::initializer_list<std::string_view> fields, Arguments own = {});
bool has_body(const Arguments& taken);

// Throws kInvalid if the query has an argument that is not taken, or one in the wrong form.
void check_arguments(const Arguments& taken, boost::urls::params_view query);

// Throws kInvalid if the body has a field of that name, which is not taken.
void check_field(const Arguments& taken, std::string_view name);

inline constexpr size_t kMostEmptyBodyBytes = 256;

// For a route that reads no body. Throws kInvalid unless it is blank or `{}`, which some clients
// send with every request.
void check_body_is_empty(BytesView body);

}  // namespace tidecp::serve
