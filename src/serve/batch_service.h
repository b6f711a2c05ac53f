#pragma once

#include <absl/functional/function_ref.h>

#include <string>
#include <vector>

#include "base/types.h"
#include "cluster/ledger/batch_book.h"
#include "cluster/ledger/cursor.h"
#include "tensor/entries/entries.h"

namespace tidecp::serve {

struct Acknowledgement {
  uint64_t entries = 0;
  Version version = 0;           // The first version that covers the batch.
  uint64_t outside_window = 0;   // Entries that are not modelled.
  uint64_t ahead_of_clock = 0;   // Those of them that lie in the future. The rest are too old.
  uint64_t outside_history = 0;  // Those of `outside_window` that are not stored either.
};

// Takes batches, and says which it has taken.
class BatchService {
 public:
  // Is told how many bytes a batch still takes, once its entries are encoded and freed.
  using Packed = absl::FunctionRef<void(size_t bytes)>;
  using Form = ledger::SentRows::Form;

  virtual ~BatchService() = default;

  // Throws kTooLarge, kBusy or kUnavailable unless the node has the memory to go on reading a batch
  // that takes `held` bytes now, and will take up to `total`.
  virtual void check_memory(const std::string& producer, uint64_t seq, size_t held,
                            size_t total) = 0;

  // For a batch that has waited too long to be decoded. Throws kBusy, unless it is a resend.
  virtual void refuse_if_new(const std::string& producer, uint64_t seq) = 0;

  // Some rows of a batch that check_memory() has refused. They may move the window to make room.
  virtual void note_refused(tensor::Entries sample) = 0;

  // The times are as they were sent, not yet binned.
  // Returns once the batch is admitted. Throws kConflict, kGone, kInvalid, kBusy or kUnavailable.
  virtual Acknowledgement put(const std::string& producer, uint64_t seq, tensor::Entries entries,
                              Form form, std::optional<ledger::CursorMove> move, Packed packed) = 0;

  // What a producer's admitted batches held, ascending, including those that no version covers yet.
  virtual std::vector<ledger::Account> receipts(const std::string& producer) = 0;

  // The next names that begin with `prefix` and have an admitted batch, ascending, or none at the
  // end. With an empty `after`, they are as of the call or later.
  virtual std::vector<std::string> producers(const std::string& prefix,
                                             const std::string& after) = 0;

  // As of the call or later. Throws kUnavailable until every node is of a release with cursors.
  virtual ledger::CursorPage cursors(const ledger::CursorQuery& query) = 0;
};

}  // namespace tidecp::serve
