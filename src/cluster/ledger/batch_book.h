#pragma once

#include <absl/container/btree_map.h>

#include <optional>

#include "cluster/ledger/records.h"

namespace tidecp::ledger {

// Digests are kept for this many of the newest batches. Ids are kept for ever, as ranges.
inline constexpr size_t kRememberedBatches = 1'000'000;

struct Admission {
  Version version = 0;             // The first to cover the batch, or a later one if forgotten.
  std::optional<uint64_t> digest;  // Unset if forgotten.
};

// What consecutive batches of one producer held, so that it can tell how far it has got.
struct Account {
  uint64_t first = 0;
  uint64_t last = 0;
  uint64_t entries = 0;
  uint64_t digest = 0;  // The sum of theirs.

  bool operator==(const Account&) const = default;
};

// Every batch that was ever admitted.
struct BatchBook {
  struct Remembered {
    Version version = 0;
    uint64_t digest = 0;
    uint64_t entries = 0;
  };

  Coverage admitted;
  uint64_t count = 0;
  std::map<std::string, absl::btree_map<uint64_t, Remembered>> remembered;
  std::map<std::string, std::vector<Account>> forgotten;
  uint64_t remembered_count = 0;
  Version forgotten_through = 0;

  std::optional<Admission> find(const BatchId& id) const;

  // Ascending: one for each remembered batch, and one for each stretch of forgotten ones.
  std::vector<Account> accounts(const std::string& producer) const;

  // Returns false, and changes nothing, if the id is taken.
  bool admit(const BatchStub& batch, Version version, size_t remember = kRememberedBatches);

 private:
  void forget_oldest(size_t keep);
};

}  // namespace tidecp::ledger
