#pragma once

#include "base/wire.h"

namespace tidecp::ledger {

// What is known of a batch's rows, beyond the cells that they add up to. It is stored as one
// number. Releases up to 0.4.0 stored `ahead_of_clock` there, so their batches have no digest.
struct SentRows {
  static constexpr int kCountBits = 21;
  static constexpr int kDigestBits = 28;

  enum class Form : uint8_t { kUnknown, kCsv, kBinary };  // It is unknown below protocol 7.

  uint64_t ahead_of_clock = 0;  // Entries that were left out, as too far in the future.
  // Of the rows before they are binned or summed. It is 0 if that is not known, or if every time
  // was the start of its bin.
  uint32_t digest = 0;
  Form form = Form::kUnknown;

  // A sender may bin the times itself in one form of a batch, and not in the other.
  bool differ_from(const SentRows& other) const {
    const bool is_same_form = form != Form::kUnknown && form == other.form;
    return digest != other.digest && (is_same_form || (digest != 0 && other.digest != 0));
  }

  void write(wire::Writer& writer) const {
    const uint64_t rows = static_cast<uint64_t>(form) << kDigestBits | digest;
    writer.varint(rows << kCountBits | ahead_of_clock);
  }
  static SentRows read(wire::Reader& reader) {
    const uint64_t all = reader.varint();
    const uint64_t rows = all >> kCountBits;
    return {all % (uint64_t{1} << kCountBits), static_cast<uint32_t>(rows % (1U << kDigestBits)),
            static_cast<Form>(rows >> kDigestBits)};
  }

  bool operator==(const SentRows&) const = default;
};

}  // namespace tidecp::ledger
