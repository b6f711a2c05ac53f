#pragma once

#include <map>

#include "cluster/ledger/version.h"

namespace tidecp::ledger {

struct Retained {
  Shared<Published> published;
  uint32_t pins = 0;
};

// The versions that can be read. Their encoding leaves out what each shares with the one before it,
// such as its placement, which is most of a version on a large cluster.
struct Versions : std::map<Version, Retained> {
  void write(wire::Writer& writer) const;
  static Versions read(wire::Reader& reader);
};

}  // namespace tidecp::ledger
