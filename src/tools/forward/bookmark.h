#pragma once

#include <cstdint>
#include <filesystem>

namespace tidecp::forward {

// The id of the last event that a receiver has, kept in a file. The file is not synced: if a crash
// takes it back or empties it, events only arrive again.
class Bookmark {
 public:
  // `first` counts while there is no file. Both calls throw kIo.
  Bookmark(std::filesystem::path file, uint64_t first);
  void move_to(uint64_t id);

  uint64_t id() const { return id_; }

 private:
  void write(uint64_t id);

  const std::filesystem::path file_;
  uint64_t id_ = 0;
};

}  // namespace tidecp::forward
