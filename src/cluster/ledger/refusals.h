#pragma once

#include <optional>
#include <string>

#include "base/error.h"
#include "cluster/ledger/book.h"

namespace tidecp::ledger {

// Why the whole cluster refuses batches. It is stored by its place, so a new one goes at the end.
enum class Refusal : uint8_t {
  kNone,
  kUnreadableData,
  kCannotCompute,
  kTooFewNodes,       // Those that run cannot hold the tensor.
  kMemoryForRefresh,  // For the first one since an upgrade.
  kMemory,            // For any batch.
  kMemoryForLargeBatches,
  kDisk,
};

// Starts refusing batches everywhere, or stops.
struct RefuseFor {
  Refusal cause = Refusal::kNone;
  std::string text;  // For people.
};

// The same below level 8, where only the text tells the cause.
struct Refuse {
  std::string text;
};

struct RefusalBook {
  static constexpr Section kSection{.name = "refusal", .level = kLevel8};

  std::optional<Refusal> cause;  // Unset after a Refuse record.

  Flaw flaw(const State& /*state*/) const {
    return cause > Refusal::kDisk ? "a refusal has a known cause" : "";
  }
};

// The cause that the text of a Refuse record stands for.
Refusal cause_in_text(std::string_view text);

// What a refused batch is answered with.
ErrorKind error_kind(Refusal cause);

// Whether expiry could end that refusal. It takes a full refresh.
inline bool is_for_room(Refusal cause) {
  return cause == Refusal::kMemory || cause == Refusal::kMemoryForLargeBatches ||
         cause == Refusal::kDisk;
}

// Whether a node is near its memory limit.
inline bool is_for_memory(Refusal cause) {
  return cause == Refusal::kMemory || cause == Refusal::kMemoryForRefresh;
}

// A cluster that lacks room only for a large batch moves its window as a full one does, but still
// takes the batches that fit.
inline bool refuses_all(Refusal cause) {
  return cause != Refusal::kNone && cause != Refusal::kMemoryForLargeBatches;
}

}  // namespace tidecp::ledger
