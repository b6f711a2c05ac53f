#pragma once

#include <absl/container/btree_map.h>

#include <functional>

#include "fragments/block.h"
#include "fragments/options.h"

namespace tidecp::fragments {

// The fragments on this node's disk. Files only grow, and go whole once nothing in them is needed.
// Stripes and checkpoints have separate files, so that neither waits for the other's sync, and a
// file's contents die together. Use it under the node's lock. It lives as long as the node.
class Shelf {
 public:
  Shelf(Env& env, Options options);

  // Loads the index, and starts the tasks that delete files and scrub.
  void start();

  // Returns once the records are synced. One call at a time for each patience. Throws kFull or kIo.
  void put(const std::vector<Record>& records, Patience patience);

  // Nothing if the fragment is absent or damaged. A damaged one is absent from then on.
  std::optional<Bytes> get(FragmentId id);

  size_t count_fragments(ObjectId object) const;
  void drop_if(absl::FunctionRef<bool(ObjectId, Era)> is_dead);
  void on_damage(std::function<void(ObjectId)> callback) { on_damage_ = std::move(callback); }

  uint64_t used_bytes() const { return used_bytes_; }
  bool has_room(uint64_t bytes, Patience patience);

  // Whether it would take a stripe like the last one that it refused, if that was lately.
  bool has_room();

 private:
  // A file is deleted when only `volumes_` still points to it.
  struct Volume {
    std::string name;
    std::shared_ptr<File> file;
    uint64_t bytes = 0;
    Era era = 0;
  };

  struct Location {
    std::shared_ptr<Volume> volume;
    uint64_t offset;
    uint32_t size;
    uint64_t checksum;
    Era era;
  };

  void load(const std::string& name);
  void add_to_index(const std::shared_ptr<Volume>& volume, const BlockIndex& block);
  bool is_complete(const Volume& volume, Era next) const;
  std::shared_ptr<Volume> create_volume(Era era);
  void delete_unused_volumes();
  void scrub();

  Env& env_;
  const Options options_;
  absl::btree_map<FragmentId, Location> index_;
  std::vector<std::shared_ptr<Volume>> volumes_;
  std::array<std::shared_ptr<Volume>, 2> open_volumes_;  // By Patience.
  uint64_t used_bytes_ = 0;
  uint64_t refused_bytes_ = 0;
  Time refusal_expires_at_;
  std::unique_ptr<Signal> dropped_;
  std::function<void(ObjectId)> on_damage_;
};

}  // namespace tidecp::fragments
