#pragma once

// What a client says and asks of cursors. docs/batches.md has the contract.

#include <optional>
#include <string>
#include <vector>

#include "base/key.h"
#include "base/types.h"

namespace tidecp::ledger {

// Comes with a batch, which is admitted only together with it. Control records store it.
struct CursorMove {
  std::string cursor;
  std::string previous;  // Empty for the producer's first batch.

  // Only those of a first batch count.
  uint64_t time = 0;
  bool keep = false;

  // The node that takes the batch sets these.
  std::optional<uint64_t> last_row;  // The latest time among the rows that the batch stores.
  Version taken_after = 0;           // The latest version when it came.
};

struct CursorQuery {
  std::string prefix;
  uint64_t from = 0;  // The least `time`, and the first one past the greatest.
  std::optional<uint64_t> to;
  uint64_t since = 0;  // Only those that were created after the page with this serial.
  Bytes after;         // The `next` of the page before.

  bool is_by_time() const { return from != 0 || to || since != 0; }
  std::string_view producer_in(BytesView next) const {
    return next.substr(is_by_time() ? sizeof from : 0);
  }
};

struct CursorPage {
  struct Item {
    std::string producer;
    std::string cursor;
    uint64_t next_seq = 0;

    bool operator==(const Item&) const = default;
  };

  std::vector<Item> items;
  Bytes next;  // Empty on the last page. A page with no items may not be the last.
  uint64_t serial = 0;
  uint64_t first_seq = 0;  // A producer that starts here uses no id of a forgotten one.
  ClusterId epoch = 0;     // It changes at each resume or restore, which may move cursors.
  std::optional<Key> history_start;  // These two are those of the latest version.
  std::optional<Key> complete_from;
};

}  // namespace tidecp::ledger
