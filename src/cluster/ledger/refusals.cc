#include "cluster/ledger/refusals.h"

#include "base/causes.h"

namespace tidecp::ledger {

Refusal cause_in_text(std::string_view text) {
  if (text.empty()) return Refusal::kNone;
  if (text.ends_with("upgrade, as it is near its memory limit")) return Refusal::kMemoryForRefresh;
  if (text.ends_with("is near its memory limit")) return Refusal::kMemory;
  if (text.ends_with(kOnlySmallerBatchesText)) return Refusal::kMemoryForLargeBatches;
  if (text.ends_with("is full")) return Refusal::kDisk;
  if (text.starts_with("some stored data")) return Refusal::kUnreadableData;
  return text.starts_with("too many nodes") ? Refusal::kTooFewNodes : Refusal::kCannotCompute;
}

ErrorKind error_kind(Refusal cause) {
  switch (cause) {
    case Refusal::kUnreadableData:
      return {Code::kBusy, "unreadable_data"};
    case Refusal::kCannotCompute:
      return {Code::kBusy, "cannot_compute"};
    case Refusal::kTooFewNodes:
      return {Code::kBusy, "too_few_nodes"};
    case Refusal::kMemoryForRefresh:
    case Refusal::kMemory:
      return {Code::kBusy, "memory_full"};
    case Refusal::kMemoryForLargeBatches:
      return kOnlySmallerBatches;
    case Refusal::kDisk:
      return {Code::kBusy, "disk_full"};
    case Refusal::kNone:
      break;
  }
  return {Code::kBusy, ""};
}

}  // namespace tidecp::ledger
