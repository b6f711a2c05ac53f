#pragma once

// The parts of replies, and of requests, that several routes share.

#include "serve/call.h"
#include "serve/json.h"
#include "serve/view.h"

namespace tidecp::serve {

json::array ranges_json(const Coverage::mapped_type& ranges);
json::object component_json(const Component& component);
json::array labels_json(const flows::Notation& notation, int mode, std::span<const Key> keys);

// The argument that names a producer or a pin, which must be there. Throws kInvalid.
std::string name_of(const Call& call, const std::string& argument);

// The mode that the argument `mode` names. Throws kNotFound.
int mode_of(const Call& call, const flows::Schema& schema);

// A time, or so many hours or days from now, as in "36h" and "7d". Throws kInvalid.
uint64_t parse_end(std::string_view text, uint64_t now);

// Throws kNotFound.
size_t column_of(const VersionInfo& info, uint64_t component_id);

}  // namespace tidecp::serve
