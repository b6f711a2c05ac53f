#pragma once

// All labels of a finding. Its lists have only the first ones.

#include "findings/finding.h"
#include "findings/networks.h"

namespace tidecp::findings {

inline Networks sources_of(const Finding& it) {
  return Networks::of((it.kind == Kind::kBeacon ? it.detail.hosts : it.scanners).ranges(), it.src);
}

inline Networks destinations_of(const Finding& it) {
  return Networks::of(it.kind == Kind::kBeacon ? std::vector<KeyRange>() : it.detail.hosts.ranges(),
                      it.dst);
}

inline Networks ports_of(const Finding& it) {
  return Networks::of(it.detail.ports.ranges(), it.port);
}

// The same, with those that have expired.
inline Networks all_sources_of(const Finding& it) {
  return sources_of(it).with(it.expired.sources.ranges());
}

inline Networks all_destinations_of(const Finding& it) {
  return destinations_of(it).with(it.expired.hosts.ranges());
}

inline Networks all_ports_of(const Finding& it) {
  return ports_of(it).with(it.expired.ports.ranges());
}

// Whether it tries many ports of each host, and not many hosts on each port.
inline bool scans_ports(const Finding& it) {
  return it.kind == Kind::kPortScan ||
         (it.kind == Kind::kDistributedScan && !it.target.is_network());
}

}  // namespace tidecp::findings
