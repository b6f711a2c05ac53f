#pragma once

#include <deque>
#include <map>
#include <span>

#include "env/env.h"
#include "objects/layout.h"

namespace tidecp::objects {

// This node's fragments of large objects, each in a file of its own. Use it under the node's lock,
// from any number of tasks. A failed read marks a fragment as damaged, and never deletes it.
class Shelf {
 public:
  // It always leaves `reserve_bytes` of the disk free.
  Shelf(Env& env, NodeId self, uint64_t reserve_bytes, uint64_t sync_bytes)
      : env_(env), self_(self), reserve_bytes_(reserve_bytes), sync_bytes_(sync_bytes) {}

  void load();

  // Throws kFull or kIo, or kBusy while an earlier file of that name is being deleted.
  void put(const Fragment& fragment, Era era, std::span<const Chunk> chunks);

  // Reads those chunks from the device, and returns the segments of any that are absent or damaged.
  // The others count towards finish() if `for_repair`.
  std::vector<uint32_t> check(const Fragment& fragment, Span span, bool for_repair);

  // Makes the fragment durable, if every chunk has been put or checked. Returns whether it is.
  bool finish(const Fragment& fragment);

  // Nothing if the chunk is absent, or cannot be read now.
  // Adjacent slices of one chunk share a reading of it.
  std::vector<std::optional<Bytes>> get(std::span<const Slice> slices);

  // Whether the fragment is whole and durable, as far as is known. It does not touch the disk.
  bool holds(const Fragment& fragment) const;

  // Deletes the fragments that are not live, if no record can still make this node their holder.
  // Call it only once the ledger has this boot. Returns whether others remain that are not live,
  // and that nobody has written to since `idle_since`.
  bool keep_only(absl::FunctionRef<bool(ObjectId)> is_live, Era oldest_era, Time idle_since);

 private:
  // kPartial -> kRenaming -> kWhole, or back if the disk fails. kPartial or kWhole -> kDeleting.
  // The file's name tells a later start whether it is whole.
  enum class Stage : uint8_t { kPartial, kRenaming, kWhole, kDeleting };

  struct Entry {
    std::string name;
    Stage stage = Stage::kPartial;
    std::optional<Era> era;  // Unset if it is from an earlier boot.
    uint64_t bytes = 0;      // Of the file, once it is whole.
    bool damaged = false;
    std::vector<bool> sound;  // By segment, while it is being written or repaired.
    uint64_t unsynced_bytes = 0;
    Time written_at;
    std::weak_ptr<File> file;
  };

  Bytes checksum_of(const Fragment& fragment, uint32_t segment, BytesView chunk) const;
  std::shared_ptr<Entry> find(ObjectId id) const;
  std::shared_ptr<File> file_of(Entry& entry);
  std::optional<Bytes> read_chunk(Entry& entry, const Fragment& fragment, uint32_t segment);
  void rename_as_whole(Entry& entry, ObjectId id);

  Env& env_;
  const NodeId self_;
  const uint64_t reserve_bytes_;
  const uint64_t sync_bytes_;
  std::map<ObjectId, std::shared_ptr<Entry>> entries_;  // An entry that a task shares is in use.
  std::deque<std::pair<const Entry*, std::shared_ptr<File>>> opened_;  // Oldest first.
};

}  // namespace tidecp::objects
