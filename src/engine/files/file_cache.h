#pragma once

#include <map>

#include "cluster/ledger/ledger.h"
#include "engine/files/cached_file.h"
#include "engine/files/file_source.h"
#include "engine/files/policy.h"
#include "objects/store.h"

namespace tidecp::engine {

// A node's copies of sealed files, each named after its identity. The coded objects are the truth:
// a copy that is missing, stale or rotten costs only the time to fetch it. It lives as long as the
// node. Call all but start() without the node's lock.
class FileCache final : public FileSource {
 public:
  static constexpr std::string_view kPrefix = "cells-";

  // A file that this node has written, and that is not coded yet. It stays on the disk while it is
  // held.
  struct Draft {
    sealed::Identity identity;
    std::shared_ptr<File> file;
  };

  // The names, up to any dot, of the local copies of the catalog's files.
  static std::set<std::string> stems_in(const ledger::Catalog& catalog);

  // `spare_bytes` says, under the lock, how much the disk can take before batches are refused.
  FileCache(Env& env, ledger::Ledger& ledger, objects::Store& objects, FilePolicy policy,
            std::function<uint64_t()> spare_bytes);

  // Begins to fetch what reads have missed, and to remove what nobody needs. `in_use` gives, under
  // the lock, the tiles that this node works on.
  void start(std::function<std::vector<tensor::Tile>()> in_use);

  // Throws kFull or kIo, or what `insist` throws. That is called as in copy().
  std::shared_ptr<const Draft> write(const tensor::CellStore& store, tensor::Times times,
                                     absl::FunctionRef<void()> insist);

  std::shared_ptr<const sealed::Reader> open(const ledger::SealedFile& file) override;
  std::shared_ptr<const sealed::Reader> open_to_keep(const ledger::SealedFile& file) override;
  ledger::SealedFile name_of(const tensor::Extent& extent) const override;

  // Brings to this node's disk all that a pass over these tiles reads, as far as there is room.
  // `insist` is called now and then under the lock, and may throw to give up.
  void copy(std::span<const tensor::Tile> tiles, absl::FunctionRef<void()> insist);

  // Whether copy() has anything to do.
  bool lacks_any(std::span<const tensor::Tile> tiles) const;

 private:
  struct Entry {
    ledger::SealedFile name;
    std::weak_ptr<const void> user;  // A Draft, or `cached`.
    std::weak_ptr<CachedFile> cached;
    std::weak_ptr<const sealed::Reader> reader;
    Time needed_at;                       // When the tiles last needed half of its slots.
    std::optional<Time> open_at;          // When it was last seen open, or else first seen.
    std::shared_ptr<CachedFile> mending;  // Keeps a damaged copy open until it is mended.
  };

  struct Need {
    std::shared_ptr<CachedFile> file;
    CachedFile::Chunks chunks;
  };

  // These take the lock where they need it.
  void in_turn(absl::FunctionRef<void()> change);
  std::shared_ptr<CachedFile> open_cached(const ledger::SealedFile& file);
  std::map<std::string, Need> needs_of(std::span<const tensor::Tile> tiles) const;
  void fetch(const Need& need, absl::FunctionRef<void()> insist);
  void report_damage(const std::string& stem, const Error& cause);

  // These need the lock.
  bool has_room() const;
  void follow_catalog() LOCKED;
  void fetch_missed() LOCKED;
  void shrink_wasteful(std::span<const tensor::Tile> in_use) LOCKED;
  void remove_unneeded() LOCKED;

  Env& env_;
  ledger::Ledger& ledger_ GUARDED;
  objects::Store& objects_;
  const FilePolicy policy_;
  const std::function<uint64_t()> spare_bytes_;

  // The node's lock guards the rest.
  std::map<std::string, Entry> entries_ GUARDED;  // By the stem of the local file's name.
  const std::unique_ptr<Signal> turn_ended_;
  bool is_changing_names_ GUARDED = false;
  uint64_t drafts_ GUARDED = 0;
  Time next_report_ GUARDED;
};

}  // namespace tidecp::engine
