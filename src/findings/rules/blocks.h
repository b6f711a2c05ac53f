#pragma once

// Which labels a scan has tried on which of its *pivots*: the victims of a scan of ports, or the
// ports of a scan of hosts. Its hosts and its ports alone do not say that. A *block* is a pivot
// with 256 adjacent labels.

#include "findings/rules/counts.h"

namespace tidecp::findings {

// One source's scan stores it as its `parts`, from level 9 on, if it has had several pivots.
struct Blocks {
  KeySet dense;  // Those that have enough for a scan.
  KeySet known;  // Those that have half as much, or had in bins that have expired.

  // Scattered hosts fill no block. These are the least hashes of each port's hosts, ascending.
  using Samples = std::map<Key, std::vector<uint32_t>>;
  Samples samples;
  Samples known_samples;  // With those of expired bins.

  static uint32_t hash_of(Key host) { return hash(host) >> 32; }

  static Key key_of(Key pivot, Key label) {
    return {hash(pivot, label.high), label.low / kNetworkHosts};
  }

  static Blocks of(Kind kind, const std::map<Key, Fan>& fans);

  // Nothing if the finding had no room for them, or is of an earlier release or another kind.
  static std::optional<Blocks> of(const Finding& scan);
};

// Whether a scan is dense in a block that an earlier one with several pivots left alone, or has
// mostly other hosts on some port.
bool has_new_block(const Finding& before, const Finding& now);

// Lets a scan know the blocks of its last revision.
void keep_blocks(const Finding& before, Finding& now);

}  // namespace tidecp::findings
