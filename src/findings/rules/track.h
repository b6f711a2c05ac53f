#pragma once

#include "findings/rules/pace.h"

namespace tidecp::findings {

// A fibre of some source, by its keys, as it can be sent to another worker.
struct Track {
  Key destination;
  Key port;
  std::vector<Beat> beats;
  bool is_listed = false;  // As part of a moving beacon.

  static Track of(const Bundle& bundle, const Fibre& fibre) {
    return {bundle.host_of(fibre), bundle.port_of(fibre), {fibre.beats.begin(), fibre.beats.end()}};
  }

  double flows() const { return flows_of(beats); }
};

}  // namespace tidecp::findings
