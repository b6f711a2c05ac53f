#include "access/spare_log.h"

#include "base/error.h"

namespace tidecp::access {
namespace {

const std::string kRoomName = "room-for-audit";

// Whatever has filled the disk may take the room that is given up, so that goes in steps.
constexpr uint64_t kSteps = 32;

bool finds_room(absl::FunctionRef<void()> write) {
  try {
    write();
    return true;
  } catch (const Error& error) {
    if (error.code() != Code::kFull) throw;
    return false;
  }
}

}  // namespace

SpareLog::SpareLog(Env& env, NodeId self, uint64_t room_bytes)
    : env_(env), room_bytes_(room_bytes), log_(env, self, "spare", room_bytes / 2) {}

void SpareLog::set_room_aside() {
  const auto room = env_.disk().open_vital(kRoomName);
  const uint64_t bytes = std::min(room_bytes_, room->size() + env_.disk().free_bytes() / 4);
  if (bytes > 0 && finds_room([&] { room->reserve(bytes); })) room->truncate(bytes);
}

bool SpareLog::give_up_some_room() {
  const auto room = env_.disk().open_vital(kRoomName);
  const uint64_t bytes = room->size();
  room->truncate(bytes - std::min(bytes, room_bytes_ / kSteps + 1));
  return bytes > 0;
}

void SpareLog::append(AuditLog& usual, const Request& request, bool sync) {
  if (is_in_use_ && env_.disk().free_bytes() >= 4 * room_bytes_) {
    is_in_use_ = false;
    set_room_aside();
  }
  if (!is_in_use_ && finds_room([&] { usual.append(request, sync); })) return;
  is_in_use_ = true;
  while (!finds_room([&] { log_.append(request, sync); })) {
    if (!give_up_some_room()) throw Error(Code::kFull, "its disk is full");
  }
}

}  // namespace tidecp::access
