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

// The sites of the token that asks for a change, as the last field of its record. Records state
// them from protocol 9 on, even if there are none.
struct BoundSites {
  SiteNames names;
  bool are_stated = false;

  void write(wire::Writer& writer) const {
    if (are_stated) writer.put(names);
  }
  static BoundSites read(wire::Reader& reader) {
    return reader.rest().empty() ? BoundSites() : BoundSites{reader.get<SiteNames>(), true};
  }
};

}  // namespace tidecp::findings
