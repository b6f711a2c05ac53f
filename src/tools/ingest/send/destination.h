#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "tensor/entries/entries.h"
#include "tools/client/cluster.h"
#include "tools/parsers/site_map.h"

namespace tidecp::ingest {

// A producer that has a cursor, or is about to get one.
struct Slot {
  std::string producer;
  std::string cursor;  // Empty if it has none yet.
  uint64_t next_seq = 0;
  std::string epoch;  // If it is not empty, the slot is taken only in that epoch.

  // If it is set, the slot must be claimed, and these are the logs of its family, in order.
  std::optional<std::vector<uint64_t>> siblings;
};

// How many of a batch's entries lie outside each.
struct Outside {
  uint64_t window = 0;   // They are not modelled.
  uint64_t history = 0;  // These are not stored either.
};

// How many of the entries are unsure rows. A generic tensor has none.
uint64_t count_unsure(const flows::Schema& schema, const tensor::Entries& entries);

// What retention has done so far, in seconds, or 0 for nothing. Cursors store it.
struct Retained {
  uint64_t history_start = 0;  // No earlier row is stored.
  uint64_t complete_from = 0;  // The latest such start that there has ever been.
};

struct Slots {
  std::vector<Slot> slots;
  uint64_t serial = 0;     // For the `since` of a later Period.
  uint64_t first_seq = 0;  // That of a new producer.
  std::string epoch;       // It changes when the cluster resumes, as it must after a restore.
  Retained retained;
};

// Picks the cursors with a time from `from` up to `to`, that were made after the serial `since`.
struct Period {
  uint64_t from = 0;
  uint64_t to = 0;
  std::optional<uint64_t> since;
};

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
  virtual ~Destination() = default;

  // The cursors of the producers whose names begin with `prefix`.
  virtual Slots cursors(const std::string& prefix, std::optional<Period> period = {}) = 0;

  // The epoch, or nothing if the cluster does not answer at once.
  virtual std::optional<std::string> quick_epoch() = 0;

  // Stores the entries and moves the slot's cursor to `cursor`, both or neither. Returns how many
  // of the entries retention leaves out. Throws kConflict unless the cluster had the slot as it is
  // given, and kTooLarge if `can_split` and there is room only for a smaller batch.
  virtual Outside put(const Slot& slot, const std::string& cursor, std::optional<uint64_t> time,
                      const tensor::Entries& entries, bool can_split) = 0;

  // For the logs that release 0.5.0 sent. Receipts come in order of seq.
  virtual std::vector<std::string> producers(const std::string& /*prefix*/) { return {}; }
  virtual std::vector<Receipt> receipts(const std::string& /*producer*/) { return {}; }
};

struct ClusterSettings {
  flows::Schema schema;
  std::string site;
  std::shared_ptr<const parsers::SiteMap> site_map;  // If set, entries have their sites.
  bool keep = false;                                 // Whether new cursors outlast their rows.
  Duration patience = 10min;                         // For each request.
  Duration round = 30s;  // A look-up that has had no answer for this long is made again.
  std::function<void()> acknowledged;    // If set, it is called after each batch, from any thread.
  std::function<void()> before_request;  // If set, each thread calls it as it begins to wait.
};

// Borrows `cluster`.
std::unique_ptr<Destination> to_cluster(client::Cluster& cluster, ClusterSettings settings);

}  // namespace tidecp::ingest
