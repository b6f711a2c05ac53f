#pragma once

// What the fuzzer runs. A target feeds bytes to a decoder and uses what comes out. It may refuse
// them with kCorrupt or kInvalid; any other way out is a bug. One thread only.

#include <functional>
#include <vector>

#include "base/types.h"

namespace tidecp::fuzz {

struct Target {
  std::string_view name;
  std::function<void(BytesView)> consume;
  std::function<std::vector<Bytes>()> seeds;  // Inputs that it accepts.

  // Returns false if the input was refused.
  bool run(BytesView input) const;
};

using Targets = std::vector<Target>;

Targets message_targets();
Targets cluster_targets();
Targets parcel_targets();
Targets file_targets();
Targets sealed_targets();
Targets value_targets();
Targets text_targets();
Targets parser_targets();
Targets all_targets();

}  // namespace tidecp::fuzz
