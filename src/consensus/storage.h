#pragma once

#include <array>

#include "consensus/log.h"
#include "env/env.h"

namespace tidecp::consensus {

// The control log on disk, and what is known about that disk. One task at a time may use it, under
// the node's lock.
//
// Two files take turns. Each holds a snapshot and then updates, as frames whose checksums form a
// chain. A new snapshot overwrites the other file, so nothing is ever renamed and the room that was
// reserved is never given back. Reading stops at the first bad frame.
//
// A write that rotted must not pass for one that was torn. So once a write is synced, a mark is put
// after it, and once a new file is synced, an empty one is named after its generation.
//
// After each sync the end of the chain goes to the machine's witness. A disk whose chain passes
// through that is as the node left it. With no witness, as after a reboot, nothing proves it.
class Storage {
 public:
  // With `trusts_reboots`, a disk that was sound and shows no damage stays sound with no witness.
  explicit Storage(Env& env, bool trusts_reboots = false)
      : env_(env), trusts_reboots_(trusts_reboots) {}

  // Call it first. What it returns is durable, and its soundness is that of the disk as it is now.
  // Throws kInvalid for a format that it does not know.
  Write load();

  // Durable on return. The first write must have a snapshot. After kFull it may be tried again.
  void write(const Write& write);

  // Whether a start would find all that was written. It reads from the device, and may run beside a
  // write. If not, a write with a snapshot mends the log.
  bool is_intact();

  // Whether load() found a witness of this folder, and did not just trust a reboot.
  bool has_witness() const { return has_witness_; }

  uint64_t bytes() const { return end_; }

 private:
  void start_file(const Write& write);
  void append(const Update& update);
  void reserve(uint64_t size);
  void mark_end();
  void mark_generation();
  void testify(Soundness soundness);

  Env& env_;
  const bool trusts_reboots_;
  std::array<std::shared_ptr<File>, 2> files_;
  size_t current_ = 1;
  uint64_t generation_ = 0;
  uint64_t salt_ = 0;
  uint64_t end_ = 0;
  uint64_t chain_ = 0;
  uint64_t reserved_ = 0;
  bool sealed_ = false;
  bool has_witness_ = false;
};

}  // namespace tidecp::consensus
