#pragma once

#include "engine/worker.h"

namespace tidecp::node {

struct AskCells {
  static constexpr net::MessageKind kKind = 71;
  static constexpr Lane kLane = Lane::kBulk;

  struct Reply {
    std::vector<tensor::CellStore::Found> cells;
    wire::Added<Version> version;  // That of the cells.
  };

  std::vector<std::vector<Key>> among;
  size_t limit = 0;
  std::optional<std::vector<Key>> after;
  std::vector<Range> ranges;   // Those that the asker counts on this node for.
  Version version = 0;         // The cells must be of this version or a later one.
  wire::Added<uint64_t> hold;  // If that hold has this version, they are of exactly this one.

  // Of flows, `among` and `after` have plain ports. The reply has up to `limit` plain cells and as
  // many unsure ones, under their stored labels. With this sorted list, it has only cells of that.
  wire::Added<std::vector<std::vector<Key>>> only;
};

// Makes an owner keep its cells of each version from its latest on, until a request names the
// hold or a few seconds pass. The reply is that latest version.
struct HoldCells {
  static constexpr net::MessageKind kKind = 75;
  static constexpr Lane kLane = Lane::kControl;
  using Reply = Version;

  uint64_t hold = 0;    // A random number other than zero.
  Version version = 0;  // The owner first waits to hear of this one.
};

// Answers other nodes' requests for the cells that this node owns. Use it under the node's lock. It
// lives as long as the node, and borrows all that it is given.
class CellSource {
 public:
  using SharePointer = std::shared_ptr<const engine::Share>;

  CellSource(const engine::Site& site, const engine::Worker& worker);

  // Ends a hold, and returns this node's share of that version, or null if it lacks those ranges.
  SharePointer take(uint64_t hold, Version version, std::span<const Range> ranges);
  // The same, but the hold goes on for so long, with only that version.
  SharePointer borrow(uint64_t hold, Version version, std::span<const Range> ranges, Duration life);
  void end_hold(uint64_t hold);

 private:
  struct Hold {
    Time end;
    std::map<Version, SharePointer> shares;
    bool has_chosen = false;
  };

  AskCells::Reply answer(const AskCells& ask);
  void await_version(Version version) const;
  SharePointer await_latest_share(std::span<const Range> ranges) const;
  Version begin_hold(const HoldCells& request);
  void keep(uint64_t id, Hold hold);
  void keep_shares();

  const engine::Site& site_;
  const engine::Worker& worker_;
  std::map<uint64_t, Hold> holds_;
  bool is_keeping_ = false;
};

// Whether a node owns all of these positions.
bool owns(const partition::Placement& placement, NodeId node, std::span<const Range> ranges);

}  // namespace tidecp::node
