#pragma once

#include "access/audit_log.h"

namespace tidecp::access {

// A short audit log for the time when the disk is full, so that requests go on and are still
// recorded. A file holds its room until then. Use it under the node's lock.
class SpareLog {
 public:
  SpareLog(Env& env, NodeId self, uint64_t room_bytes);

  void set_room_aside();  // As much as the disk has. Throws kIo.

  // Appends to `usual`, or to this log while the disk is full. Throws kFull or kIo.
  void append(AuditLog& usual, const Request& request, bool sync);

  void select(const Selection& selection, Lines& lines) { log_.select(selection, lines); }

 private:
  bool give_up_some_room();

  Env& env_;
  const uint64_t room_bytes_;
  AuditLog log_;
  bool is_in_use_ = false;
};

}  // namespace tidecp::access
