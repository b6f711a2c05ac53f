#pragma once

#include "base/error.h"

namespace tidecp {

// The 429 that ends as soon as the cluster has caught up.
inline constexpr ErrorKind kQueueIsFull{Code::kBusy, "queue_full"};

// The 429 that waiting may not end. A sender splits its batch.
inline constexpr ErrorKind kOnlySmallerBatches{Code::kBusy, "only_smaller_batches"};

// Release 0.7.0 names no error. Its clients and its peers know that one by these words.
inline constexpr std::string_view kOnlySmallerBatchesText = "memory only for smaller batches";

// An error that another process has sent. `name` is empty if it gave none.
inline Error received_error(Code code, std::string_view name, std::string_view text) {
  if (name.empty() && code == Code::kBusy && text.find(kOnlySmallerBatchesText) != text.npos) {
    name = kOnlySmallerBatches.name;
  }
  return Error(ErrorKind{code, name}, "{}", text);
}

}  // namespace tidecp
