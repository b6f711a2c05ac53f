#pragma once

// How many ports of each host, and hosts of each block, one source has tried.

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "findings/survey/outline.h"

namespace tidecp::findings {

// What a source may have scanned: a host, or a port of a block.
struct Aim {
  Key host;
  std::optional<uint64_t> port;

  uint64_t spot() const { return hash(host, port ? *port + 1 : 0); }

  friend auto operator<=>(const Aim&, const Aim&) = default;

  template <class H>
  friend H AbslHashValue(H state, const Aim& it) {
    return H::combine(std::move(state), it.spot());
  }
};

// All that widths need of a fibre.
struct Sighting {
  Key host;
  uint32_t port = 0;
  uint32_t bins = 0;  // A bit for each, by its number modulo 32.
  bool is_light = false;

  Aim block() const { return {network_of(host), port}; }
};

// It leaves out the known-good fibres. `hosts` are the bundle's.
std::vector<Sighting> sightings_of(const Bundle& bundle, std::span<const Key> hosts,
                                   const Terms& terms);

// The fibres of one aim, in far less room than their fan takes. A block has only its light ones.
struct Width {
  uint32_t fibres = 0;
  std::array<uint8_t, 32> by_bin{};

  void add(const Sighting& fibre);
  void add(const Width& other);
};

struct Widths {
  std::vector<Width> all;  // Of some aims, in their order.

  void add(const Widths& other);

  // Those of the aims that may meet a rule, the widest first. These are all of their fibres.
  std::vector<Aim> sift(Key source, std::span<const Aim> aims, const FibresBySite& fibres) const;
};

// Measures some aims. Threads may add at once, each in its own slot.
class Gauge {
 public:
  explicit Gauge(std::span<const Aim> aims);

  void add(int slot, std::span<const Sighting> fibres);
  Widths sum() const;

 private:
  absl::flat_hash_map<Aim, size_t> places_;
  std::vector<Widths> by_slot_;
};

// Names the aims of which a part of a source has its share of the fibres that a scan needs. The
// shares of a source's parts add up to 1 at most, so whatever it scanned is named by one of them,
// but for a quiet source's victim, which its outline has. It counts under hashes, where a collision
// only costs time.
class Nominees {
 public:
  // The part has this share of the source's positions, and about so many cells.
  Nominees(double share, uint64_t cells, const Terms& terms);

  // Threads may add at once, each in its own slot.
  void add(int slot, std::span<const Sighting> fibres);

  // Ascending. Nothing if there are more than the terms allow.
  std::optional<std::vector<Aim>> take() const;

 private:
  double share_;
  size_t most_;
  std::vector<std::atomic<uint8_t>> counters_;
  std::vector<absl::flat_hash_set<Aim>> by_slot_;
};

// The aims that those name and that may meet a rule, given all of a source's fibres to some blocks.
std::vector<Aim> wide_among(Key source, std::span<const Sighting> sightings,
                            const FibresBySite& fibres);

}  // namespace tidecp::findings
