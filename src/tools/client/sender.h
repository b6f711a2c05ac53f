#pragma once

#include <optional>
#include <string>

#include "tools/client/cluster.h"
#include "tools/client/connection.h"

namespace tidecp::client {

struct Ack {
  uint64_t entries = 0;
  Version version = 0;           // The first that covers the batch.
  std::string url;               // The node that answered.
  uint64_t outside_window = 0;   // Entries that are not modelled.
  uint64_t outside_history = 0;  // Those of them that are not stored either.
};

struct SenderOptions {
  Duration attempt_timeout = 15s;  // A node that is silent for this long is taken for hung.
  Duration patience = 10min;       // How long one batch is tried for.

  // Whether to throw kTooLarge at once if a node has memory only for smaller batches.
  bool can_split = false;

  // Whether the patience starts anew each time that the cluster says its queue is full.
  bool outwaits_queue = false;
};

// Sends batches, one at a time, until each is acknowledged. Use one per thread. It borrows the
// cluster, which senders may share.
class Sender {
 public:
  struct Counters {
    uint64_t refusals = 0;  // Answers of 429.
    uint64_t failures = 0;  // Attempts whose outcome was unknown.
  };

  explicit Sender(Cluster& cluster, SenderOptions options = {});

  // Waits out refusals, and moves to another node after a 503 or no answer. Throws the last
  // failure once patience runs out. Throws at once if trying again cannot help: kInvalid for a bad
  // batch, kConflict if its id has other content, and kGone if the id is taken by content that the
  // cluster can no longer compare. `query` has further arguments, already percent-encoded.
  Ack send(std::string_view producer, uint64_t seq, std::string_view content_type, BytesView body,
           std::string_view query = {});

  const Counters& counters() const { return counters_; }

 private:
  Cluster& cluster_;
  SenderOptions options_;
  std::optional<Connection> connection_;
  Counters counters_;
};

}  // namespace tidecp::client
