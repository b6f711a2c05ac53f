#pragma once

// What the control log holds. These structs are a stored format: see kFormat.

#include <variant>

#include "base/key.h"
#include "base/protocol.h"
#include "cluster/ledger/coverage.h"
#include "cluster/ledger/sent_rows.h"
#include "cluster/ledger/settings.h"
#include "findings/book.h"
#include "fragments/receipt.h"
#include "partition/placement.h"
#include "tensor/times.h"

namespace tidecp::ledger {

// Starts every record and every snapshot. See upgrade.h for those before 4. Format 5 only adds
// kinds of record and State::later. What needs neither is written in format 4, which the nodes of
// release 0.4.0 can read during an upgrade.
inline constexpr uint32_t kFormat = 5;
inline constexpr uint32_t kFormatOfLevel4 = 4;
inline constexpr size_t kKindsOfLevel4 = 17;  // The first so many of Record.

using StripeNumber = uint64_t;  // In order of admission, from 1.
using AttemptNumber = uint64_t;

// Fixes the cluster's settings. Only the first has an effect.
struct Found {
  Settings settings;
};

// A node has started. Its receipts from earlier boots are void unless already admitted.
struct Boot {
  NodeId node = 0;
  BootId boot = 0;
  std::string url;
  uint32_t protocol = kProtocol.newest;
};

// A node has compared its disk with the catalog.
struct Audit {
  NodeId node = 0;
  BootId boot = 0;
  std::vector<fragments::ObjectId> missing;
  bool emptied = false;  // All from earlier boots are missing, and no others. Spares a long list.
};

// Abandons all unpublished work, and names the nodes that start again from the latest version.
struct Attempt {
  std::vector<NodeId> workers;  // Ascending.
};

// How far the sums of some counts can depend on the order in which they are added.
struct CountKinds {
  bool inexact = false;         // Some are fractions, or so large that their sums may be rounded.
  double negative_squares = 0;  // The sum of the squares of those that could cancel others.
  bool unknown = false;         // Some were admitted by a release that noted neither.
};

struct BatchStub {
  BatchId id;
  uint64_t digest = 0;  // This and `entries` are of the batch as it was sent.
  uint64_t entries = 0;
  SentRows rows;
  CountKinds counts;
};

// A durable stripe that asks to be admitted.
struct Offer {
  fragments::Receipt receipt;
  NodeId writer = 0;
  std::vector<BatchStub> batches;  // In the stripe's order.
};

struct Column {
  uint32_t place = 0;  // In the stored rows, where some columns may be unused.
  uint64_t id = 0;
  double weight = 0;
  std::vector<float> scales;  // By mode: what gives the stored column a norm of 1.
};

// What a version says about its model.
struct Figures {
  std::vector<Column> columns;
  uint64_t next_component_id = 1;
  uint64_t nonzeros = 0;
  uint64_t cell_digest = 0;
  double fit = 0;
  bool fit_is_exact = false;
  std::optional<Key> window_start;
  double energy = 0;  // The sum of the squares of the cells' values.
};

// Rejected unless its attempt is the current one and it covers the last admission.
struct Publication {
  AttemptNumber attempt = 0;
  Version version = 0;
  StripeNumber through = 0;
  std::vector<partition::Placement::Edit> edits;  // From the version before.
  Figures figures;
};

// Publishes a version, then admits stripes into the next. Acknowledgements follow this record.
struct Advance {
  std::optional<Publication> publish;
  std::vector<Offer> admit;
  std::vector<Version> expire;    // A pinned version stays all the same.
  std::vector<uint64_t> run_out;  // Pins, by the indexes of their records, ascending.
};

// A part of one version. It is one of these:
// - All the cells of some times in some tiles. For those it replaces all older checkpoints, and the
//   stripes up to `through`.
// - An overlay: every cell that has changed since it was saved in that way. It replaces the overlay
//   before it, and the stripes up to `through`. If no cell has changed it has no writers.
// - The model. Releases up to 0.3.0 saved it together with cells.
struct Checkpoint {
  struct Tile {
    Range range;
    NodeId writer = 0;
    bool has_cells = true;
  };

  struct Changes {
    tensor::Times times;
    StripeNumber since = 0;
  };

  AttemptNumber attempt = 0;
  StripeNumber through = 0;
  std::optional<Key> window_start;
  std::vector<Tile> tiles = {Tile()};  // Ascending. With the model, all are listed, for their rows.
  bool has_model = true;
  std::vector<NodeId> writers;
  std::vector<fragments::Receipt> receipts;  // One for each writer.
  tensor::Times times;
  // The nonzeros of those times in all tiles. Unset if a release up to 0.3.0 wrote the checkpoint.
  std::optional<uint64_t> cells = 0;
  std::optional<std::vector<Changes>> overlay;  // What an overlay holds.
  Version version = 0;                          // Zero if it is not known.
  uint32_t tiles_sharing_keys = 0;  // So many of a writer's tiles have one list, or each its own.

  uint64_t bytes() const {
    uint64_t sum = 0;
    for (const fragments::Receipt& receipt : receipts) sum += receipt.bytes;
    return sum;
  }
};

// Frees the fragments of a checkpoint that failed, by voiding every receipt not yet admitted.
struct Discard {};

// Keeps the version that is the latest when this is applied. It replaces a pin of the same name.
struct Pin {
  Duration duration;
  std::string name;
};

struct Unpin {
  std::string name;
};

// Starts refusing batches everywhere, or stops if `cause` is empty.
struct Refuse {
  std::string cause;
};

// An operator wants this node removed.
struct Leave {
  NodeId node = 0;
};

// This node is about to gain or lose its vote, so the log must be safe both before and after.
struct Prepare {
  std::optional<NodeId> node;  // Unset to cancel.
};

// Keeps only this many of the newest time bins, or everything if it is 0.
struct Retain {
  uint64_t bins = 0;
};

// The cluster was resumed, and a history that is now lost may have used the next version numbers.
// The next version is `gap` further on, and at least `least`. See skip.h.
struct Skip {
  uint64_t gap = 0;
  Version least = 0;
};

// The same for a resume that gives the cluster a new id. No node of release 0.4.0 follows that, so
// it waits for no level of the protocol. The next version is `least` if that lies ahead at all.
struct Renumber {
  uint64_t gap = 0;
  Version least = 0;
};

// Changes the findings, from the next version on.
struct Survey {
  AttemptNumber attempt = 0;
  findings::Update update;
};

// The same from protocol level 5 on, with the detail of each finding that it puts.
struct DetailedSurvey {
  Survey survey;
  findings::Details details;
};

// Changes the list of known-good hosts and networks, unless it would grow too long.
struct Trust {
  std::vector<std::string> add;
  std::vector<std::string> remove;
};

// Why a node's tiles are moved to the others.
enum class Relief : uint8_t { kNone, kSlow, kStopping };

// Lasts for that boot at most. A node that is stopping stays so.
struct Relieve {
  NodeId node = 0;
  BootId boot = 0;
  Relief relief = Relief::kNone;
};

// As a Pin, for a version that may no longer be the latest.
struct PinVersion {
  Version version = 0;
  Pin pin;
};

// One object with the rows of the workers after those of the bundle before, up to `last_owner`.
struct Bundle {
  static constexpr NodeId kFindings = kMaxNodes;  // A last bundle may hold the findings instead.

  NodeId last_owner = 0;
  fragments::Receipt receipt;
  fragments::NodeSet doubted;  // Holders that have lost other fragments, and may have rot here.

  bool has_findings() const { return last_owner == kFindings; }

  // The receipt without those.
  fragments::Receipt trusted() const {
    fragments::Receipt rest = receipt;
    for (const NodeId node : doubted.list()) rest.holders.erase(node);
    return rest;
  }
};

// A version's rows are in the fragment store until it expires. It replaces an earlier copy.
struct Keep {
  Version version = 0;
  std::vector<Bundle> bundles;
};

// An Attempt in which some workers get no tiles and hold no rows, since they lack the memory.
struct SparingAttempt {
  Attempt attempt;
  fragments::NodeSet spared;
};

// What the workers have measured of their memory, for those that start or stay behind.
struct Sizing {
  uint64_t tensor_bytes = 0;   // What all shares take in a refresh.
  uint64_t planned_bytes = 0;  // The room that a failure would have left when none was last full.

  // Of the smallest node that takes tiles. 0 if that is not known, or none has a limit.
  uint64_t least_room_bytes = 0;
  uint64_t its_share_bytes = 0;
};

// When the cluster was founded, in Unix time. It sets the pace of the numbers: see skip.h.
struct Birth {
  int64_t wall_seconds = 0;
};

// Found and Birth in one, if every founder has said that it speaks protocol 5 or a later one. The
// cluster then speaks it from the start, although a founder may be away before its first Boot.
struct Charter {
  Settings settings;
  uint32_t protocol = 0;
  Birth birth;  // 0 if the founders' clocks cannot be right.
};

using Record = std::variant<Found, Boot, Audit, Attempt, Advance, Checkpoint, Discard, Pin, Refuse,
                            Leave, Prepare, Retain, Unpin, Skip, Survey, Trust, Relieve, PinVersion,
                            Keep, DetailedSurvey, Renumber, SparingAttempt, Sizing, Birth, Charter>;

}  // namespace tidecp::ledger
