#include "tools/backup/link.h"

#include <spdlog/spdlog.h>

namespace tidecp::backup {

void Link::read(BackupId backup, const Manifest::Object& object,
                absl::FunctionRef<void(BytesView)> sink) {
  for (uint64_t offset = 0; offset < object.bytes; offset += ReadObject::kMostBytes) {
    const uint64_t bytes = std::min(ReadObject::kMostBytes, object.bytes - offset);
    sink(call(ReadObject{backup, {object.id, offset, bytes}}));
  }
}

void Lease::note_progress(uint64_t bytes) {
  const uint64_t done = done_bytes_ += bytes;
  Time due = due_;
  if (link_.now() < due || !due_.compare_exchange_strong(due, link_.now() + kPeriod)) return;
  if (done < bytes_) spdlog::info("{} of {} MB are done", done / 1'000'000, bytes_ / 1'000'000);
  link_.call(Renew{backup_});
}

void Lease::end() {
  try {
    link_.call(End{backup_});
  } catch (const Error& error) {
    spdlog::debug("could not end the transfer: {}", error.what());
  }
}

}  // namespace tidecp::backup
