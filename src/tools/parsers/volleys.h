#pragma once

#include <absl/container/flat_hash_map.h>

#include <bitset>
#include <span>

#include "base/key.h"
#include "tools/parsers/sighting.h"

namespace tidecp::parsers {

// Tells a UDP scan from a service's port, such as 53, from answers whose requests took another
// route. Answers vary in size, and at least half of them go to ports from 32768 up, which clients
// pick at random. A scan is a volley of one size, to lower ports or to one port of many hosts. See
// journal/bugs/udp_scan_from_53_is_dropped.md. In the same way it tells a scan by forged TCP
// segments from the middles of connections: see journal/bugs/forged_segments_hide_a_scan.md.
class Volleys {
 public:
  // Whether the record is a datagram or two from a service's port, of no stated direction.
  static bool may_take(const Sighting& record, std::span<const Key> cell);

  // Takes such a record that has had no opposite. Returns the key of its source if it may be a
  // probe, and otherwise 0. The numbers of the rows must rise.
  uint64_t add(const Sighting& record, std::span<const Key> cell, uint64_t row);

  // The same for a small TCP record from the middle of a connection that is not known.
  uint64_t add_segment(const Sighting& record, std::span<const Key> cell, uint64_t row);

  // For the source of such a connection that is real: it is large, or has been acknowledged.
  void note_client(std::span<const Key> cell);

  // Whether such a record was a probe, as the rows so far show.
  bool settle(uint64_t source, uint64_t row, bool has_opposite);

  // Whether its last records seem the start of a scan, and are too few to tell.
  bool is_rising(uint64_t source) const;

 private:
  struct Volley {
    int64_t time = 0;  // This and the next two are of the source's last record.
    uint64_t port = 0;
    uint64_t size = 0;
    uint64_t scan_row = 0;     // The source's last scan that is over lay above this row.
    std::bitset<256> targets;  // By their hashes, since the score was last at a bound.
    int score = 0;
    bool has_hit_service = false;  // It has gone to a port that no client calls from.
    uint16_t src_port = 0;         // This and the next are of its last segment.
    uint64_t dst = 0;

    // Takes the size and port of a record, and returns whether a scan of one size would have them.
    bool keeps_size(const Sighting& record, uint64_t to);
    void score_target(Key to, bool fits);
  };

  Volley& volley_of(uint64_t source, const Sighting& record, std::span<const Key> cell,
                    uint64_t row);

  absl::flat_hash_map<uint64_t, Volley> volleys_;
};

}  // namespace tidecp::parsers
