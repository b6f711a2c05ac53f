#pragma once

// The records and the snapshot of formats 4 and 5, as releases 0.4.0 and 0.5.0 had them. Never
// change these. The types that they take from elsewhere must keep their encoding, or be copied
// here.

#include <deque>
#include <set>
#include <variant>

#include "cluster/ledger/batch_page.h"
#include "cluster/ledger/book.h"
#include "cluster/ledger/coverage.h"
#include "cluster/ledger/regions.h"
#include "cluster/ledger/retained.h"
#include "flows/schema.h"
#include "fragments/receipt.h"
#include "partition/placement.h"

namespace tidecp::ledger::format5 {

struct Settings {
  flows::Schema schema;
  uint8_t values = 0;
  uint32_t rank = 0;
};

struct KeySet {
  Bytes packed;
  bool is_exact = true;
};

struct Detail {
  KeySet hosts;
  KeySet ports;
  Bytes targets;
  Bytes callers;
  bool is_rare = false;
  uint64_t bin_seconds = 0;
};
using Details = std::vector<Shared<Detail>>;

struct Finding {
  uint64_t id = 0;
  Version born = 0;
  uint8_t kind = 0;
  float score = 0;
  std::string reason;
  std::vector<Key> src, dst, port, networks, hours;
  Key first_seen;
  uint64_t sources = 0;
  uint64_t destinations = 0;
  uint64_t ports = 0;
  double flows = 0;
  std::vector<uint64_t> components;
};

struct Update {
  uint64_t batches = 0;
  std::vector<Finding> put;
  std::vector<uint64_t> ended;
};

struct Found {
  Settings settings;
};

struct Boot {
  NodeId node = 0;
  BootId boot = 0;
  std::string url;
  uint32_t protocol = 0;
};

struct Audit {
  NodeId node = 0;
  BootId boot = 0;
  std::vector<fragments::ObjectId> missing;
  bool emptied = false;
};

struct Attempt {
  std::vector<NodeId> workers;
};

struct CountKinds {
  bool inexact = false;
  double negative_squares = 0;
  bool unknown = false;
};

struct BatchStub {
  BatchId id;
  uint64_t digest = 0;
  uint64_t entries = 0;
  SentRows rows;
  CountKinds counts;
};

struct Offer {
  fragments::Receipt receipt;
  NodeId writer = 0;
  std::vector<BatchStub> batches;
};

struct Column {
  uint32_t place = 0;
  uint64_t id = 0;
  double weight = 0;
  std::vector<float> scales;
};

struct Figures {
  std::vector<Column> columns;
  uint64_t next_component_id = 1;
  uint64_t nonzeros = 0;
  uint64_t cell_digest = 0;
  double fit = 0;
  bool fit_is_exact = false;
  std::optional<Key> window_start;
  double energy = 0;
};

struct Publication {
  AttemptNumber attempt = 0;
  Version version = 0;
  StripeNumber through = 0;
  std::vector<partition::Placement::Edit> edits;
  Figures figures;
};

struct Advance {
  std::optional<Publication> publish;
  std::vector<Offer> admit;
  std::vector<Version> expire;
  std::vector<uint64_t> run_out;
};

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
  std::vector<Tile> tiles = {Tile()};
  bool has_model = true;
  std::vector<NodeId> writers;
  std::vector<fragments::Receipt> receipts;
  tensor::Times times;
  std::optional<uint64_t> cells = 0;
  std::optional<std::vector<Changes>> overlay;
  Version version = 0;
  uint32_t tiles_sharing_keys = 0;
};

struct Discard {};

struct Pin {
  Duration duration;
  std::string name;
};

struct Unpin {
  std::string name;
};

struct Refuse {
  std::string cause;
};

struct Leave {
  NodeId node = 0;
};

struct Prepare {
  std::optional<NodeId> node;
};

struct Retain {
  uint64_t bins = 0;
};

struct Skip {
  uint64_t gap = 0;
  Version least = 0;
};

struct Renumber {
  uint64_t gap = 0;
  Version least = 0;
};

struct Survey {
  AttemptNumber attempt = 0;
  Update update;
};

struct DetailedSurvey {
  Survey survey;
  Details details;
};

struct Trust {
  std::vector<std::string> add;
  std::vector<std::string> remove;
};

struct Relieve {
  NodeId node = 0;
  BootId boot = 0;
  uint8_t relief = 0;
};

struct PinVersion {
  Version version = 0;
  Pin pin;
};

struct Bundle {
  NodeId last_owner = 0;
  fragments::Receipt receipt;
  fragments::NodeSet doubted;
};

struct Keep {
  Version version = 0;
  std::vector<Bundle> bundles;
};

struct SparingAttempt {
  Attempt attempt;
  fragments::NodeSet spared;
};

struct Sizing {
  uint64_t tensor_bytes = 0;
  uint64_t planned_bytes = 0;
  uint64_t least_room_bytes = 0;
  uint64_t its_share_bytes = 0;
};

struct Birth {
  int64_t wall_seconds = 0;
};

struct Charter {
  Settings settings;
  uint32_t protocol = 0;
  Birth birth;
};

// Format 4 has the kinds up to Relieve.
using Record = std::variant<Found, Boot, Audit, Attempt, Advance, Checkpoint, Discard, Pin, Refuse,
                            Leave, Prepare, Retain, Unpin, Skip, Survey, Trust, Relieve, PinVersion,
                            Keep, DetailedSurvey, Renumber, SparingAttempt, Sizing, Birth, Charter>;

struct Member {
  std::string address;
  bool voter = false;
  std::string url;
  BootId boot = 0;
  uint64_t booted_at = 0;
  bool audited = false;
  bool repairing = false;
  bool leaving = false;
  uint32_t protocol = 0;
};

struct Roster {
  std::map<NodeId, Member> members;
  std::optional<NodeId> changing;
};

struct Account {
  uint64_t first = 0;
  uint64_t last = 0;
  uint64_t entries = 0;
  uint64_t digest = 0;
};

struct Senders {
  std::deque<std::pair<Version, std::string>> notes;
  Version complete_after = 0;
};

struct BatchBook {
  struct Producer {
    std::vector<Account> forgotten;
    std::vector<BatchPage> pages;
  };

  Coverage admitted;
  uint64_t count = 0;
  uint64_t ranges = 0;
  std::map<std::string, Producer> producers;
  Senders senders;
};

struct Stripe {
  fragments::Receipt receipt;
  NodeId writer = 0;
  uint64_t entries = 0;
  std::vector<uint32_t> repeats;
  bool damaged = false;
  bool degraded = false;
};

struct Saved {
  Checkpoint checkpoint;
  std::vector<Region> current;
  bool damaged = false;
  bool degraded = false;
  uint32_t overlays = 0;
};

struct Catalog {
  std::vector<Saved> checkpoints;
  StripeNumber saved_through = 0;
  std::optional<Key> saved_window_start;
  std::deque<Stripe> stripes;
  uint64_t stripe_bytes = 0;
  uint64_t degraded_bytes_per_node = 0;
};

struct Retired {
  uint64_t id = 0;
  Version born = 0;
  Version retired = 0;
};

struct Published {
  Version version = 0;
  AttemptNumber attempt = 0;
  uint64_t index = 0;
  StripeNumber through = 0;
  uint64_t batches = 0;
  Shared<partition::Placement> placement;
  Shared<std::vector<NodeId>> workers;
  Figures figures;
  std::vector<Version> born;
  Shared<std::vector<Retired>> retired;
};

struct PinnedVersion {
  Version version = 0;
  Duration duration{};
  uint64_t index = 0;
};

struct Findings {
  struct Revision {
    Version from = 0;
    Version until = 0;
    bool is_last = true;
    Shared<Finding> finding;
  };

  std::vector<Revision> revisions;
  std::map<Version, uint64_t> surveyed;
  uint64_t next_id = 1;
  std::array<uint64_t, 3> listed{};
};

// What format 5 added. A field has its default in a snapshot that ends before it.
struct Later {
  bool window_is_short = false;
  std::map<Version, std::vector<Bundle>> kept;
  Details finding_details;
  std::map<Version, uint64_t> opened_windows;
  std::vector<fragments::ObjectId> freed;
  fragments::NodeSet spared;
  Sizing sizing;
  int64_t born = 0;
  std::optional<Version> first_of_level5;
  uint8_t atom = 0;
  std::set<Version> unlisted;
  fragments::NodeSet spared_away;
  fragments::NodeSet once_spared;
  std::map<Version, Version> jumps;

  static Later read(wire::Reader& reader) {
    Later later;
    boost::pfr::for_each_field(later, [&]<class Field>(Field& field) {
      if (!reader.rest().empty()) field = reader.get<Field>();
    });
    return later;
  }
};

struct Snapshot {
  std::optional<Settings> settings;
  Roster roster;
  AttemptNumber attempt = 0;
  Shared<std::vector<NodeId>> workers;
  BatchBook book;
  CountKinds counts;
  Catalog catalog;
  fragments::Era oldest_era = 0;
  bool needs_repair = false;
  VersionsOf<Published> versions;
  std::map<std::string, PinnedVersion> pins;
  uint64_t pending_entries = 0;
  std::string refusing;
  uint64_t retained_bins = 0;
  Version least_version = 0;
  Findings findings;
  std::set<std::string> known_good;
  uint64_t known_good_changes = 0;
  std::map<NodeId, uint8_t> relieved;
  Later later;
};

}  // namespace tidecp::ledger::format5
