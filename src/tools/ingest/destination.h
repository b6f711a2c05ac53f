#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "tensor/entries.h"
#include "tools/client/cluster.h"

namespace tidecp::ingest {

// What a cluster remembers of one batch, or of several in a row.
struct Receipt {
  uint64_t first = 0;  // Seqs, both included.
  uint64_t last = 0;
  uint64_t entries = 0;
  uint64_t digest = 0;  // As Entries::digest() defines it.
};

// Where batches go. Thread-safe, and calls block.
class Destination {
 public:
  // A batch that gets kTooLarge goes in this many parts. Halves of one that would not fit an empty
  // cluster would seldom fit the actual one.
  static constexpr size_t kParts = 8;

  virtual ~Destination() = default;

  // No later request is given up, since the rows of a pipe cannot be read again.
  virtual void wait_for_ever() {}

  // The producers whose names begin with `prefix`.
  virtual std::vector<std::string> producers(const std::string& prefix) = 0;

  // In order of seq. The newest may be missing.
  virtual std::vector<Receipt> receipts(const std::string& producer) = 0;

  // Throws kConflict unless the producer has the batch before `seq`, as after a restore.
  virtual void require_all_before(const std::string& /*producer*/, uint64_t /*seq*/) {}

  // The cluster's ids, which change when it resumes, as it must after a restore: as they were last
  // seen, and as they are now. Release 0.4.0 has none.
  virtual std::string known_ids() { return {}; }
  virtual std::string current_ids() { return {}; }

  // Returns, once the batch is acknowledged, how many of its entries retention leaves out.
  // Throws kConflict if its id has other content or the cluster may have been restored meanwhile,
  // and kGone if the id is taken and its content can no longer be compared.
  virtual uint64_t put(const std::string& producer, uint64_t seq,
                       const tensor::Entries& entries) = 0;
};

inline constexpr Duration kLookUpRound = 30s;

// Borrows `cluster`, and tries each request for up to `patience`. A look-up that has had no
// answer for `round` is made again. `acknowledged` is called after each batch, from any thread.
std::unique_ptr<Destination> to_cluster(client::Cluster& cluster, flows::Schema schema,
                                        Duration patience, Duration round = kLookUpRound,
                                        std::function<void()> acknowledged = nullptr);

// Prints the batches as one CSV table.
std::unique_ptr<Destination> to_standard_output(flows::Schema schema);

}  // namespace tidecp::ingest
