#pragma once

#include "findings/finding.h"
#include "findings/networks.h"

namespace tidecp::findings {

// The labels that a finding has gained. Events store it.
struct Growth {
  struct Mode {
    uint64_t count = 0;
    std::vector<Key> first;  // As many as Policy allows, and as are known.

    void write(wire::Writer& writer) const;
    static Mode read(wire::Reader& reader);
  };

  Mode src, dst, port;

  // Where `before` knows its labels only roughly, the count is the least that can be true.
  static Growth between(const Finding& before, const Finding& now);

  // Leaves the labels of `rest`, which is the finding with these hosts hidden.
  void hide(const Networks& hosts, const Finding& rest);

  bool empty() const { return src.count + dst.count + port.count == 0; }
};

}  // namespace tidecp::findings
