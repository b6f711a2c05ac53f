#include "cluster/ledger/upgrade.h"

#include "cluster/ledger/state.h"

namespace tidecp::ledger {
namespace {

struct WholeCheckpoint {
  AttemptNumber attempt = 0;
  StripeNumber through = 0;
  std::optional<Key> window_start;
  partition::Placement placement;
  std::vector<NodeId> writers;
  std::vector<fragments::Receipt> receipts;
};

// The fields of State as far as the catalog's checkpoint. The later ones have not changed.
struct SnapshotStart {
  struct Unchanged {
    std::optional<Settings> settings;
    Roster roster;
    AttemptNumber attempt = 0;
    std::vector<NodeId> workers;
    BatchBook book;
  };

  Unchanged unchanged;
  WholeCheckpoint checkpoint;
  bool damaged = false;
  bool degraded = false;
};

Checkpoint upgrade(const WholeCheckpoint& old) {
  Checkpoint checkpoint{old.attempt, old.through, old.window_start, {},
                        true,        old.writers, old.receipts};
  for (size_t tile = 0; tile < old.placement.size(); ++tile) {
    checkpoint.tiles.push_back({old.placement.range(tile), old.placement.owner(tile), true});
  }
  return checkpoint;
}

}  // namespace

Bytes upgrade_record(BytesView bytes) {
  wire::Reader reader(bytes);
  if (reader.get<size_t>() != Record(Checkpoint()).index()) return Bytes(bytes);
  return wire::encode(Record(upgrade(wire::decode<WholeCheckpoint>(reader.rest()))));
}

Bytes upgrade_snapshot(BytesView bytes) {
  wire::Reader reader(bytes);
  const auto start = reader.get<SnapshotStart>();
  const std::vector<Saved> checkpoints{
      {upgrade(start.checkpoint), {Range()}, start.damaged, start.degraded}};
  return wire::encode(start.unchanged) + wire::encode(checkpoints) + Bytes(reader.rest());
}

}  // namespace tidecp::ledger
