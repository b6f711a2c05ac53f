#include "tools/forward/bookmark.h"

#include <unistd.h>

#include <fstream>

#include "base/error.h"

namespace tidecp::forward {

Bookmark::Bookmark(std::filesystem::path file, uint64_t first) : file_(std::move(file)) {
  uint64_t stored = 0;
  write(std::ifstream(file_) >> stored ? stored : first);
}

void Bookmark::move_to(uint64_t id) {
  if (id != id_) write(id);
}

void Bookmark::write(uint64_t id) try {
  const std::string draft = fmt::format("{}.{}", file_.string(), gettid());
  std::filesystem::create_directories(file_.parent_path());
  if (!(std::ofstream(draft) << id << '\n' << std::flush)) {
    throw std::system_error(errno, std::generic_category());
  }
  std::filesystem::rename(draft, file_);
  id_ = id;
} catch (const std::system_error& error) {
  throw Error(Code::kIo, "cannot write {}: {}; --state names another folder", file_.string(),
              error.code().message());
}

}  // namespace tidecp::forward
