#pragma once

#include <algorithm>
#include <string>
#include <vector>

#include "base/wire.h"

namespace tidecp::findings {

using SiteNames = std::vector<std::string>;  // Ascending, and each once.

inline bool share_a_site(const SiteNames& some, const SiteNames& others) {
  return std::ranges::any_of(
      some, [&](const std::string& it) { return std::ranges::binary_search(others, it); });
}

// A token that is bound to sites gets one part in so many of what all share.
inline constexpr size_t kShareOneIn = 8;

// The sites of the token that asks for a change, as the last field of its record. Records have them
// from protocol 9 on, and they take no byte for a token that is not bound.
struct BoundSites {
  SiteNames names;

  void write(wire::Writer& writer) const {
    if (!names.empty()) writer.put(names);
  }
  static BoundSites read(wire::Reader& reader) {
    return {reader.get<wire::Added<SiteNames>>().value};
  }
};

}  // namespace tidecp::findings
