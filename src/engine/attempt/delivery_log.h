#pragma once

#include <deque>
#include <map>

#include "cluster/ledger/catalog.h"
#include "cluster/ledger/version.h"
#include "env/env.h"

namespace tidecp::engine {

// Keeps on the local disk what this worker delivered in each round since the last save, by
// receiver. A recovery then reads only what the lost nodes got, and decodes from the coded log only
// the stripes that they had written. It is a cache: it may lack any round, gives way to a disk that
// fills, and means nothing after a restart.
// Use it under the node's lock. It lives as long as the node.
class DeliveryLog {
 public:
  struct Policy {
    uint64_t file_bytes = 8 << 20;
    uint64_t most_queued_bytes = 16 << 20;  // A disk that falls further behind misses rounds.
    uint64_t least_free_bytes = 1 << 30;    // Beyond an eighth of what the node's folder holds.
  };

  // What the rounds tell it of one delivery.
  struct Round {
    std::map<ledger::StripeNumber, fragments::ObjectId> stripes;  // This node wrote them all.
    std::optional<Key> window_start;
    Shared<partition::Placement> placement;
    std::map<NodeId, Bytes> parts;  // By receiver.
  };

  // Where some receivers' parts of one round lie.
  struct Excerpt {
    struct Part {
      NodeId receiver = 0;
      ByteRange place;
      uint64_t checksum = 0;
    };

    std::map<ledger::StripeNumber, fragments::ObjectId> stripes;
    std::shared_ptr<File> file;
    std::vector<Part> parts;
    double share = 1;  // Of the round's bytes.

    // The parts, end to end. Throws kCorrupt or kIo.
    Bytes read() const;
  };

  DeliveryLog(Env& env, Policy policy);
  void start();

  // Neither of these waits.
  void add(Round round);
  void forget_through(ledger::StripeNumber saved);

  // For each round that it has of the stripes after `after` up to `through`, the parts that hold
  // all its entries in `ranges` from `window_start` on. The newest round comes first.
  std::vector<Excerpt> find(const ledger::Catalog& catalog, ledger::StripeNumber after,
                            ledger::StripeNumber through, std::span<const Range> ranges,
                            std::optional<Key> window_start) const;

 private:
  struct Written {
    Excerpt whole;
    uint64_t file_number = 0;
    std::optional<Key> window_start;
    // The ranges that had other owners in the round before, with those owners.
    std::vector<std::pair<Range, NodeId>> moved;
  };

  void write_forever();
  void write(Round round);
  void remove_unused_files();

  Env& env_;
  const Policy policy_;
  const std::unique_ptr<Signal> wake_;
  std::deque<Round> queue_;
  ledger::StripeNumber saved_ = 0;

  // Oldest first. One that a later round has repeated stays for its moves, with no stripes.
  std::deque<Written> written_;
  Shared<partition::Placement> placement_;  // Of the last round in `written_`.
  uint64_t file_number_ = 0;
  std::shared_ptr<File> file_;  // Null if the next round must begin another.
  uint64_t file_bytes_ = 0;
};

}  // namespace tidecp::engine
