#include "env/os/durable.h"

#include <fcntl.h>
#include <sys/stat.h>

#include "env/os/descriptor.h"

namespace tidecp::os {
namespace {

namespace fs = std::filesystem;

dev_t device_of(const fs::path& path) {
  struct stat status{};
  checked(stat(path.c_str(), &status), "look at", path.native());
  return status.st_dev;
}

}  // namespace

// A folder that cannot be read, or whose file system cannot sync, is not one that was just changed.
void sync_names_in(const fs::path& folder) {
  const int opened = open(folder.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC);
  if (opened < 0 && errno == EACCES) return;
  const Descriptor descriptor(opened, folder.native());
  if (fsync(descriptor.get()) != 0 && errno != EINVAL && errno != EROFS) {
    checked(-1, "sync", folder.native());
  }
}

// Folders that exist are synced too. Whoever made one a moment ago, such as mkdir or systemd, did
// not sync its name, and a power loss could take it with all its synced files.
fs::path make_folder(const fs::path& path) {
  std::error_code error;
  fs::create_directories(path, error);
  if (error) {
    errno = error.value();
    checked(-1, "make", path.native());
  }
  const fs::path made = fs::canonical(path);
  for (fs::path folder = made; folder.has_relative_path(); folder = folder.parent_path()) {
    if (device_of(folder) != device_of(folder.parent_path())) break;
    sync_names_in(folder.parent_path());
  }
  return made;
}

void write_all(int descriptor, std::string_view bytes, std::string_view name) {
  while (!bytes.empty()) {
    bytes.remove_prefix(checked(write(descriptor, bytes.data(), bytes.size()), "write", name));
  }
}

void write_new_file(const fs::path& path, std::string_view text, mode_t mode) {
  const Descriptor file(open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, mode),
                        path.native());
  write_all(file.get(), text, path.native());
  checked(fsync(file.get()), "sync", path.native());
  sync_names_in(fs::absolute(path).parent_path());
}

}  // namespace tidecp::os
