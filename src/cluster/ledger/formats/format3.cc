#include "cluster/ledger/formats/format3.h"

#include <algorithm>

namespace tidecp::ledger::format5 {
namespace {

constexpr uint64_t kBatchesInPeriod = 250'000;

// The layouts that differ from those of format 5.
namespace old {

// In format 2, a checkpoint was always whole.
struct WholeCheckpoint {
  AttemptNumber attempt = 0;
  StripeNumber through = 0;
  std::optional<Key> window_start;
  partition::Placement placement;
  std::vector<NodeId> writers;
  std::vector<fragments::Receipt> receipts;
};

struct Boot {
  NodeId node = 0;
  BootId boot = 0;
  std::string url;
};

struct Member {
  std::string address;
  bool voter = false;
  std::string url;
  BootId boot = 0;
  uint64_t booted_at = 0;
  bool audited = false;
  bool repairing = false;
  bool leaving = false;
};

// In format 3, a checkpoint had all times.
struct Checkpoint {
  AttemptNumber attempt = 0;
  StripeNumber through = 0;
  std::optional<Key> window_start;
  std::vector<format5::Checkpoint::Tile> tiles;
  bool has_model = true;
  std::vector<NodeId> writers;
  std::vector<fragments::Receipt> receipts;
};

struct Saved {
  Checkpoint checkpoint;
  std::vector<Range> current;
  bool damaged = false;
  bool degraded = false;
};

struct BatchStub {
  BatchId id;
  uint64_t digest = 0;
  uint64_t entries = 0;
};

struct Offer {
  fragments::Receipt receipt;
  NodeId writer = 0;
  std::vector<BatchStub> batches;
};

struct Figures {
  std::vector<Column> columns;
  uint64_t next_component_id = 1;
  uint64_t nonzeros = 0;
  uint64_t cell_digest = 0;
  double fit = 0;
  bool fit_is_exact = false;
  std::optional<Key> window_start;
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
};

struct Pin {
  Duration duration;
};

template <class Saving>
using Record = std::variant<Found, Boot, Audit, Attempt, Advance, Saving, Discard, Pin, Refuse,
                            Leave, Prepare, Retain>;

struct BatchBook {
  struct Remembered {
    Version version = 0;
    uint64_t digest = 0;
    uint64_t entries = 0;
  };

  Coverage admitted;
  uint64_t count = 0;
  std::map<std::string, std::vector<std::pair<uint64_t, Remembered>>> remembered;
  std::map<std::string, std::vector<Account>> forgotten;
  uint64_t remembered_count = 0;
  Version forgotten_through = 0;
};

struct Retained {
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
  std::vector<BatchId> lacks;
  Duration pinned_for{};
};

}  // namespace old

template <class T>
T upgrade(const T& unchanged) {
  return unchanged;
}

Checkpoint upgrade(const old::Checkpoint& it) {
  return {it.attempt,  it.through, it.window_start, it.tiles, it.has_model, it.writers,
          it.receipts, {},         std::nullopt};
}

Checkpoint upgrade(const old::WholeCheckpoint& whole) {
  old::Checkpoint checkpoint{whole.attempt, whole.through, whole.window_start, {},
                             true,          whole.writers, whole.receipts};
  for (size_t tile = 0; tile < whole.placement.size(); ++tile) {
    checkpoint.tiles.push_back({whole.placement.range(tile), whole.placement.owner(tile), true});
  }
  return upgrade(checkpoint);
}

Boot upgrade(const old::Boot& boot) { return {boot.node, boot.boot, boot.url, /*protocol=*/0}; }

Figures upgrade(const old::Figures& figures) {
  return {figures.columns, figures.next_component_id, figures.nonzeros,    figures.cell_digest,
          figures.fit,     figures.fit_is_exact,      figures.window_start};
}

Advance upgrade(const old::Advance& before) {
  Advance advance{.expire = before.expire};
  if (const auto& it = before.publish) {
    advance.publish = {it->attempt, it->version, it->through, it->edits, upgrade(it->figures)};
  }
  for (const old::Offer& offer : before.admit) {
    advance.admit.push_back({offer.receipt, offer.writer});
    for (const old::BatchStub& batch : offer.batches) {
      advance.admit.back().batches.push_back(
          {batch.id, batch.digest, batch.entries, {}, {.unknown = true}});
    }
  }
  return advance;
}

Unpin upgrade(const old::Pin& /*pin*/) { return {}; }

BatchBook upgrade(const old::BatchBook& before) {
  BatchBook book{.admitted = before.admitted, .count = before.count - before.remembered_count};
  for (const auto& [producer, seqs] : before.admitted) {
    book.ranges += seqs.size();
    book.producers[producer] = {};
  }
  for (const auto& [producer, accounts] : before.forgotten) {
    book.producers[producer].forgotten = accounts;
  }
  std::vector<std::pair<const std::string*, Admission>> batches;
  for (const auto& [producer, remembered] : before.remembered) {
    for (const auto& [seq, batch] : remembered) {
      batches.push_back({&producer, {seq, batch.version, batch.digest, batch.entries}});
    }
  }
  std::ranges::stable_sort(batches, {}, [](const auto& batch) { return batch.second.version; });
  for (const auto& [producer, batch] : batches) {
    append(book.producers[*producer].pages, book.count++ / kBatchesInPeriod, batch);
  }
  if (!batches.empty()) book.senders.complete_after = batches.back().second.version;
  return book;
}

Catalog read_catalog(uint32_t format, wire::Reader& reader) {
  Catalog catalog;
  if (format == 2) {
    catalog.checkpoints.push_back({upgrade(reader.get<old::WholeCheckpoint>()),
                                   {Region()},
                                   reader.get<bool>(),
                                   reader.get<bool>()});
  } else {
    for (const old::Saved& it : reader.get<std::vector<old::Saved>>()) {
      catalog.checkpoints.push_back({upgrade(it.checkpoint), {}, it.damaged, it.degraded});
      if (!it.current.empty()) catalog.checkpoints.back().current = {{.ranges = it.current}};
    }
  }
  if (catalog.checkpoints.empty()) throw Error(Code::kCorrupt, "a catalog has no checkpoint");
  // The one with no writers is as a new ledger has it, which other nodes may have started from.
  Checkpoint& oldest = catalog.checkpoints.front().checkpoint;
  if (oldest.writers.empty()) oldest = {};
  catalog.saved_through = oldest.through;
  catalog.saved_window_start = oldest.window_start;
  catalog.stripes = reader.get<std::deque<Stripe>>();
  catalog.stripe_bytes = reader.get<uint64_t>();
  catalog.degraded_bytes_per_node = reader.get<uint64_t>();
  return catalog;
}

// The coverage of a version from before `forgotten_through` could no longer be worked out.
VersionsOf<Published> read_versions(wire::Reader& reader, Version forgotten_through) {
  VersionsOf<Published> versions;
  for (const auto& [version, it] : reader.get<std::map<Version, old::Retained>>()) {
    if (!versions.empty() && versions.begin()->first < forgotten_through) versions.clear();
    versions[version].published =
        Shared(Published{it.version, it.attempt, it.index, it.through, it.batches, it.placement,
                         it.workers, upgrade(it.figures), it.born, it.retired});
  }
  return versions;
}

}  // namespace

Record read_earlier_record(uint32_t format, BytesView bytes) {
  const auto current = [](const auto& record) { return Record(upgrade(record)); };
  return format == 2 ? std::visit(current, wire::decode<old::Record<old::WholeCheckpoint>>(bytes))
                     : std::visit(current, wire::decode<old::Record<old::Checkpoint>>(bytes));
}

Snapshot read_earlier_snapshot(uint32_t format, BytesView bytes) {
  wire::Reader reader(bytes);
  const auto take = [&]<class Field>(Field& field) { field = reader.get<Field>(); };
  Snapshot state;
  take(state.settings);
  for (const auto& [id, it] : reader.get<std::map<NodeId, old::Member>>()) {
    state.roster.members[id] = {it.address,   it.voter,   it.url,       it.boot,
                                it.booted_at, it.audited, it.repairing, it.leaving};
  }
  take(state.roster.changing);
  take(state.attempt);
  take(state.workers);
  const auto book = reader.get<old::BatchBook>();
  state.book = upgrade(book);
  state.counts.unknown = true;
  state.catalog = read_catalog(format, reader);
  take(state.oldest_era);
  take(state.needs_repair);
  state.versions = read_versions(reader, book.forgotten_through);
  take(state.pending_entries);
  take(state.refusing);
  take(state.retained_bins);
  if (!reader.rest().empty()) throw Error(Code::kCorrupt, "bytes are left over");
  return state;
}

}  // namespace tidecp::ledger::format5
