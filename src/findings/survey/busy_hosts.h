#pragma once

#include <vector>

#include "findings/rules/report.h"
#include "findings/sites.h"
#include "tensor/cell_store.h"

namespace tidecp::findings {

// The destinations that many of a worker's sources call. A source that calls mostly those is a
// client of some service, or a monitor, however many they are. Known-good sources do not count, and
// a destination is busy only for the circle of callers that makes it so. Scanners of the same hosts
// must not hide each other, so the calls must also vary as those of clients do.
class BusyHosts {
 public:
  // What the cells of a destination have in common. Their order does not matter.
  struct alignas(4) Marks {
    uint8_t callers = 0;      // Each sets a bit by its hash.
    uint8_t looks = 0;        // So does each port with a count, and each heavy caller.
    uint16_t rank : 12 = 0;   // Of one of the ports,
    uint16_t counts : 4 = 0;  // and a bit for each count there. A heavy cell sets them all.

    bool operator==(const Marks&) const = default;
  };

  // `changes` are those since the last call. It counts only them, unless cells have expired
  // or much else has happened to the store.
  void update(const tensor::CellStore& store, const tensor::Cells& changes, const Terms& terms);

  // Whether the indexes of these labels are those that contains() takes.
  bool knows(const tensor::Labels& destinations) const { return destinations.agrees_with(known_); }

  bool contains(tensor::Index destination, uint64_t circle) const;

  // Whether any source belongs to a site.
  bool has_sites() const { return sources_.has_any(); }

 private:
  void count(const tensor::Run& run, std::span<const tensor::Labels> labels);
  size_t spot_of(tensor::Index destination, uint64_t circle) const;

  tensor::Labels known_;
  Networks known_good_ = Networks::of({});
  SiteWatch sources_;
  // If there are sites, the first `shared_` are of circles, under hashes, since marks for each
  // could take as much memory as the cells. Then come each destination's marks for all circles, so
  // that collisions never make a stranger busy.
  std::vector<Marks> callers_;
  size_t shared_ = 0;
  uint64_t counted_ = 0;
  std::optional<Key> oldest_bin_;
};

}  // namespace tidecp::findings
