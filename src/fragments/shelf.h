#pragma once

#include <absl/container/btree_map.h>

#include <deque>
#include <functional>

#include "fragments/block.h"
#include "fragments/options.h"

namespace tidecp::fragments {

// The fragments on this node's disk. Files only grow, and go whole once nothing in them is needed.
// Stripes and checkpoints have separate files, so that neither waits for the other's sync, and a
// file's contents die together. Use it under the node's lock. It lives as long as the node.
//
// A read that fails proves nothing, since the next may succeed. So it has the damage reported, and
// never makes the shelf forget a fragment or delete a file.
class Shelf {
 public:
  Shelf(Env& env, Options options);

  // Loads the index, and starts the tasks that delete files and scrub.
  void start();

  // Returns once the records are synced. One call at a time for each patience. Throws kFull or kIo.
  void put(std::vector<Record> records, Patience patience);

  // Nothing if the fragment is absent, or cannot be read now.
  std::optional<Bytes> get(FragmentId id);

  // Those that have shown no damage, and that the next start would find.
  size_t count_fragments(ObjectId object) const;
  bool has_damage() const;
  bool has_unread() const;
  void scrub_all(bool is_paced);

  // Lets the files go that could not be read to their ends, once what was read of them is dead.
  void give_up_unread();

  void drop_if(absl::FunctionRef<bool(ObjectId, Era)> is_dead);
  void on_damage(std::function<void(ObjectId)> callback) { on_damage_ = std::move(callback); }

  // Whether the last write failed although there was room. It tries again every few seconds.
  bool fails_writes() const { return fails_writes_; }

  uint64_t used_bytes() const { return used_bytes_; }
  bool has_room(uint64_t bytes, Patience patience);

  // Whether it would take a stripe like the last one that it refused, if that was lately.
  bool has_room();

  // Whether a part of what it holds could be written again, as a change of members needs.
  bool has_room_to_rewrite() { return has_room(used_bytes_ / 4, Patience::kThorough); }

  // How much a checkpoint may take.
  uint64_t room_bytes();

  // How much other files may take before stripes are refused.
  uint64_t spare_bytes();

  // Stripes leave this much free too, beside the room for a checkpoint.
  void keep_free(uint64_t bytes) { kept_free_bytes_ = bytes; }

 private:
  uint64_t checkpoint_headroom() const;

  // A file is deleted when only `volumes_` still points to it, and it has no unread part.
  struct Volume {
    std::string name;
    std::shared_ptr<File> file;  // Null unless it was opened lately.
    uint64_t bytes = 0;
    Era era = 0;
    uint64_t indexed_bytes = 0;
    bool has_unread = false;             // Nobody knows what lies after `indexed_bytes`.
    bool damaged = false;                // A fragment or a block's index has failed a read.
    uint64_t bad_index_at = UINT64_MAX;  // A start would read no further.
  };

  struct Location {
    std::shared_ptr<Volume> volume;
    uint64_t offset;
    uint32_t size;
    uint64_t checksum;
    Era era;
    bool damaged = false;
  };

  void load(const std::string& name);
  void index_rest(const std::shared_ptr<Volume>& volume);
  std::shared_ptr<File> file_of(const std::shared_ptr<Volume>& volume);
  template <class Read>
  std::invoke_result_t<Read, File&> read_twice(const std::shared_ptr<Volume>& volume, Read read);
  void add_to_index(const std::shared_ptr<Volume>& volume, const BlockIndex& block);
  void append(std::vector<Record> records, std::shared_ptr<Volume>& open);
  void try_writing();
  bool is_complete(const Volume& volume, Era next) const;
  std::shared_ptr<Volume> create_volume(Era era);
  void delete_unused_volumes();
  void scrub(const std::weak_ptr<Volume>& weak, bool is_paced);
  void condemn_from(const std::shared_ptr<Volume>& volume, uint64_t offset);
  void pace_scrub(uint64_t bytes);

  Env& env_;
  const Options options_;
  absl::btree_map<FragmentId, Location> index_;
  std::vector<std::shared_ptr<Volume>> volumes_;
  std::array<std::shared_ptr<Volume>, 2> open_volumes_;  // By Patience.
  std::deque<std::weak_ptr<Volume>> opened_;             // Those with a file, oldest first.
  double scrub_owes_seconds_ = 0;
  uint64_t used_bytes_ = 0;
  uint64_t kept_free_bytes_ = 0;
  bool fails_writes_ = false;
  uint64_t refused_bytes_ = 0;
  Time refusal_expires_at_;
  std::unique_ptr<Signal> dropped_;
  std::function<void(ObjectId)> on_damage_;
};

}  // namespace tidecp::fragments
