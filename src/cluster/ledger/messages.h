#pragma once

// What nodes ask the leader to put into its next Advance record. The sender repeats a message until
// its own copy of the ledger shows the outcome.

#include "cluster/ledger/records.h"
#include "net/rpc.h"

namespace tidecp::ledger {

struct PleaseAdmit {
  static constexpr net::MessageKind kKind = 64;
  static constexpr Lane kLane = Lane::kControl;
  Offer offer;
};

// From the leader to a writer of stripes: no admission is due for a while. See leader::Gathering.
struct Gather {
  static constexpr net::MessageKind kKind = 60;
  static constexpr Lane kLane = Lane::kControl;
  uint64_t serial = 0;
  Duration span{};
  uint64_t most_entries = 0;  // More are written at once.
  Duration longest_write{};   // The leader waits no longer after that span.
};

// Follows the offers of all that the writer had when that span ended.
struct Gathered {
  static constexpr net::MessageKind kKind = 61;
  static constexpr Lane kLane = Lane::kControl;
  uint64_t serial = 0;
};

struct PleasePublish {
  static constexpr net::MessageKind kKind = 65;
  static constexpr Lane kLane = Lane::kControl;
  Publication publication;
};

// From a root that would rather run another round than wait for its gate to open.
struct PleaseAdmitMore {
  static constexpr net::MessageKind kKind = 63;
  static constexpr Lane kLane = Lane::kControl;

  AttemptNumber attempt = 0;
  StripeNumber after = 0;  // Only while the stripes after this one hold less than `most_ahead`.
  // The leader waits until an offer has waited this long, or until it has so many entries.
  wire::Added<std::optional<double>> pause_seconds;
  wire::Added<std::optional<uint64_t>> least_entries;
  wire::Added<uint64_t> most_ahead;  // In entries. Its writers get equal parts of them.
};

// From a root whose next version waits for a long refresh, and again when that has ended.
struct VersionIsHeld {
  static constexpr net::MessageKind kKind = 62;
  static constexpr Lane kLane = Lane::kControl;
  static constexpr Duration kRepeat = 200ms;  // The leader may change.

  AttemptNumber attempt = 0;
  Version version = 0;
  std::optional<uint64_t> most_pending;  // The entries that may await it. Unset at the end.
};

}  // namespace tidecp::ledger
