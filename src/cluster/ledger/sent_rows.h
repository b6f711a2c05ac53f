#pragma once

#include "base/wire.h"

namespace tidecp::ledger {

// What is known of a batch's rows, beyond the cells that they add up to. It is stored as one
// number. Releases up to 0.4.0 stored `ahead_of_clock` there, so their batches have no digest.
struct SentRows {
  static constexpr int kCountBits = 21;
  static constexpr int kDigestBits = 28;

  uint64_t ahead_of_clock = 0;  // Entries that were left out, as too far in the future.
  uint32_t digest = 0;          // Of the rows before they are binned or summed, or 0 if not known.

  bool differ_from(const SentRows& other) const {
    return digest != 0 && other.digest != 0 && digest != other.digest;
  }

  void write(wire::Writer& writer) const {
    writer.varint(uint64_t{digest} << kCountBits | ahead_of_clock);
  }
  static SentRows read(wire::Reader& reader) {
    const uint64_t both = reader.varint();
    return {both % (uint64_t{1} << kCountBits), static_cast<uint32_t>(both >> kCountBits)};
  }

  bool operator==(const SentRows&) const = default;
};

}  // namespace tidecp::ledger
