#pragma once

#include "findings/rules/pace.h"

namespace tidecp::findings {

// A fibre of some source, by its keys, as it can be sent to another worker.
struct Track {
  Key destination;
  Key port;
  bool is_busy = false;  // Its destination is, on the worker that has the fibre.
  std::vector<Beat> beats;
  bool is_listed = false;  // As part of a moving beacon.

  double flows() const { return flows_of(beats); }
};

}  // namespace tidecp::findings
