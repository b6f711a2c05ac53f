#pragma once

// What Holders and Readers say to each other. Long payloads are Bytes, so that they can be encoded
// and decoded without the node's lock.

#include <optional>
#include <vector>

#include "base/key.h"
#include "net/rpc.h"
#include "versions/location.h"

namespace tidecp::versions {

// One call of Holder::stage().
struct Stage {
  Holding share;
  uint64_t serial = 0;  // Rises with each stage of one boot.

  friend bool operator==(const Stage&, const Stage&) = default;
};

// A piece of an encoded Rows::Patch. The last piece is answered once the backup holds the result,
// or with kGone if it lacks the base. A repeat of it gets kBusy meanwhile.
struct StagePiece {
  static constexpr net::MessageKind kKind = 48;
  static constexpr Lane kLane = Lane::kRound;
  using Reply = bool;

  Stage stage;
  std::optional<Stage> base;
  uint64_t transfer = 0;  // A stage may be sent again as another patch, whose pieces must not mix.
  uint64_t offset = 0;
  bool last = false;
  Bytes bytes;
};

struct ReadRows {
  static constexpr net::MessageKind kKind = 49;
  static constexpr Lane kLane = Lane::kRead;
  static constexpr bool kRelayed = true;
  using Reply = std::vector<std::optional<std::vector<float>>>;

  Holding share;
  uint32_t mode = 0;
  std::vector<Key> keys;
};

struct ReadPage {
  static constexpr net::MessageKind kKind = 50;
  static constexpr Lane kLane = Lane::kBulk;
  static constexpr bool kRepeatable = true;
  static constexpr size_t kMaxRows = 1 << 16;
  struct Reply {
    uint64_t rows_in_all = 0;  // Counted for the first page only.
    Bytes table;
  };

  Holding share;
  uint32_t mode = 0;
  std::optional<Key> after;
  uint32_t limit = 0;
};

struct ReadRange {
  static constexpr net::MessageKind kKind = 51;
  static constexpr Lane kLane = Lane::kBulk;
  static constexpr bool kRepeatable = true;
  static constexpr bool kRelayed = true;
  struct Reply {
    Bytes rows;
    Position last = 0;  // The rows cover the ranges up to here.
  };

  Holding share;
  std::vector<Range> ranges;
  Position first = 0;
};

struct TopQuery {
  std::optional<uint32_t> component;  // All if unset.
  uint32_t depth = 0;

  friend auto operator<=>(const TopQuery&, const TopQuery&) = default;
};

// The strongest labels of one share. The reply is an encoded std::vector<Top>.
struct ReadTop {
  static constexpr net::MessageKind kKind = 52;
  static constexpr Lane kLane = Lane::kRead;
  static constexpr bool kRelayed = true;
  using Reply = Bytes;

  Holding share;
  TopQuery query;
};

// The requests below are for any worker, which is named as the share's owner.

// Merges the ReadTop replies of all workers.
struct MergeTop {
  static constexpr net::MessageKind kKind = 53;
  static constexpr Lane kLane = Lane::kRead;
  static constexpr bool kRelayed = true;
  using Reply = Bytes;

  Holding share;
  TopQuery query;
  std::vector<NodeId> workers;
  wire::Added<std::vector<NodeId>> backups;
};

// Merges those of one group of them. It has tasks of its own, because a MergeTop waits for it.
struct MergeGroupTop {
  static constexpr net::MessageKind kKind = 54;
  static constexpr Lane kLane = Lane::kRead;
  static constexpr bool kRelayed = true;
  using Reply = Bytes;

  Holding share;
  TopQuery query;
  std::vector<NodeId> workers;
  uint32_t group = 0;
  wire::Added<std::vector<NodeId>> backups;
};

// Merges the first ReadPage replies of all workers.
struct MergePage {
  static constexpr net::MessageKind kKind = 55;
  static constexpr Lane kLane = Lane::kBulk;
  using Reply = ReadPage::Reply;

  Holding share;
  uint32_t mode = 0;
  std::vector<NodeId> workers;
  wire::Added<std::vector<NodeId>> backups;
};

}  // namespace tidecp::versions
