#pragma once

#include <vector>

#include "base/types.h"
#include "cluster/ledger/sent_rows.h"

namespace tidecp::ledger {

// What the ledger remembers of one admitted batch.
struct Admission {
  uint64_t seq = 0;
  Version version = 0;  // The first to cover it.
  uint64_t digest = 0;
  uint64_t entries = 0;
  SentRows rows;

  bool operator==(const Admission&) const = default;
};

// A few dozen batches of one producer, in order of admission. They stay encoded, at about 19 bytes
// each, so a snapshot only copies them.
struct BatchPage {
  static constexpr uint32_t kMostBatches = 64;

  uint64_t period = 0;  // All were admitted in this one. See BatchBook.
  uint32_t size = 0;
  uint64_t first_seq = 0;
  uint64_t least_seq = 0;
  uint64_t greatest_seq = 0;
  Version first_version = 0;
  Version last_version = 0;
  Bytes encoded;

  void append(const Admission& batch);
  std::vector<Admission> batches() const;

  bool has_gaps() const { return greatest_seq - least_seq + 1 != size; }
};

// Adds a batch that was admitted in that period to the last page, or to a new one.
void append(std::vector<BatchPage>& pages, uint64_t period, const Admission& batch);

}  // namespace tidecp::ledger
