#pragma once

#include <map>

#include "cluster/ledger/state.h"
#include "intake/known_labels.h"
#include "tensor/entries/entries.h"

namespace tidecp::intake {

// A batch on its way into the log.
struct Batch {
  ledger::BatchStub stub;
  Bytes entries;                 // Encoded. Those that are ahead of the clock are left out.
  uint64_t time = 0;             // With retention, the median time of those that are left.
  wire::Added<uint64_t> labels;  // About how many different ones they name, in all modes.
  wire::Added<std::optional<ledger::CursorMove>> move;
  wire::Added<tensor::Times> times;    // No entry lies outside them.
  wire::Added<uint64_t> known_labels;  // About how many of `labels` the cluster has already.

  uint64_t new_labels() const { return labels.value - std::min(known_labels.value, labels.value); }
};

// For SentRows. The order of the entries plays no part.
uint32_t digest_rows(const tensor::Entries& entries);

// How many entries a batch has in each time bin.
using TimeCounts = std::map<uint64_t, uint64_t>;

TimeCounts count_times(const tensor::Entries& entries);

// The hashes of those of a batch's labels that `known` samples.
struct LabelSample {
  const KnownLabels& known;
  std::vector<uint64_t> hashes;
};

// `times` are those of the entries, or empty if they make no difference. The entries after
// `horizon` are left out, and so are their times. Only from level 9 may it compress them.
Batch make_batch(ledger::BatchId id, std::optional<ledger::CursorMove> move,
                 tensor::Entries entries, TimeCounts& times, std::optional<uint64_t> horizon,
                 LabelSample* sample = nullptr, bool may_compress = false);

}  // namespace tidecp::intake
