#pragma once

// One machine's simulated Disk, and its faults. It outlives the node's crashes.

#include <map>
#include <set>

#include "env/sim/scheduler.h"

namespace tidecp::sim {

class Drive final : public Disk {
 public:
  // May be changed at any time.
  struct Conditions {
    Duration latency = 50us;  // Typical, for any call but a sync.
    Duration sync_latency = 1ms;
    uint64_t capacity_bytes = uint64_t{1} << 40;
    bool hangs = false;                         // No sync ends while this is set.
    bool reads_hang = false;                    // Likewise, no read.
    std::set<std::string> stuck_files;          // They cannot be removed.
    std::optional<std::string> failing_prefix;  // Writes to files so named throw kIo.
    bool fail_sync = false;                     // The next sync stops the node, and clears this.
    bool fail_writes = false;                   // They throw kFull, whatever free_bytes() says.
    int failing_reads = 0;                      // So many of the next reads throw kIo.
    bool ignore_sync = false;  // Syncs do nothing: a planted bug, for testing the checkers.
  };

  // File contents by name.
  using Image = std::map<std::string, Bytes>;

  Drive(Scheduler& scheduler, Env& env) : scheduler_(scheduler), env_(env) {}

  Conditions& conditions() { return conditions_; }
  uint64_t used_bytes() const override;

  uint64_t syncs() const { return syncs_; }  // So far.

  // The files as the node sees them now, synced or not.
  Image save() const;
  bool has_file(const std::string& prefix) const;

  // For a node that is down. A restore does not show, as with a snapshot, unless it is marked.
  void restore(const Image& image);
  void mark_copied() { copied_ = true; }
  void wipe() { restore({}); }

  // Keeps, drops or tears each unsynced write, and keeps or drops each unsynced change of a name.
  void lose_power();

  // Changes one random byte of a file whose name starts with `prefix`. False if there is none.
  bool flip_byte(std::string_view prefix = "");

  // Changes a synced byte beneath the page cache. Reads see it once the file has left the cache.
  void rot(const std::string& name, size_t offset);
  void drop_caches();

  std::vector<std::string> list() override;
  std::shared_ptr<File> open(const std::string& name) override;
  std::shared_ptr<File> open_cached(const std::string& name) override;
  void rename(const std::string& from, const std::string& to) override;
  void remove(const std::string& name) override;
  void sync_names() override;
  uint64_t free_bytes() override;
  Duration waiting_for() const override;
  bool is_copy() override { return copied_; }
  void seal() override { copied_ = false; }

 private:
  class Inode;
  using Names = std::map<std::string, std::shared_ptr<Inode>>;

  // Takes effect whole or not at all. A create has no `from`, and a remove no `to`.
  struct NameChange {
    std::string from;
    std::string to;
    std::shared_ptr<Inode> inode;

    void apply(Names& names) const;
  };

  void access(absl::FunctionRef<void()> effect);
  void sync(absl::FunctionRef<void()> effect);
  void change_name(NameChange change);
  uint64_t room() const;

  Scheduler& scheduler_;
  Env& env_;
  Conditions conditions_;
  bool copied_ = false;
  std::optional<Time> read_hangs_since_;
  Names names_;
  Names durable_names_;
  std::vector<NameChange> unsynced_;
  uint64_t syncs_ = 0;
};

}  // namespace tidecp::sim
