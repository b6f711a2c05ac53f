#include "env/os/witness_file.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <utility>

#include "base/bytes.h"

namespace tidecp::os {
namespace {

namespace fs = std::filesystem;

constexpr const char* kBootId = "/proc/sys/kernel/random/boot_id";

fs::path path_of(const fs::path& place, const fs::path& folder, std::string_view owner) {
  const fs::path own = fs::canonical(folder);
  return (place.empty() ? fs::path(fmt::format("/dev/shm/tidecp-{}", geteuid())) : place) /
         fmt::format("{:.100}-{:016x}", own.filename().native(),
                     checksum(own.native() + std::string(owner)));
}

Bytes read_small(int descriptor, std::string_view name) {
  Bytes bytes(256, '\0');
  bytes.resize(checked(pread(descriptor, bytes.data(), bytes.size(), 0), "read", name));
  return bytes;
}

// Anyone may make a folder in /dev/shm, and could then forge what is in it.
void make_own_folder(const fs::path& folder) {
  if (mkdir(folder.c_str(), 0700) != 0 && errno != EEXIST) checked(-1, "make", folder.native());
  struct stat status{};
  checked(lstat(folder.c_str(), &status), "look at", folder.native());
  if (status.st_uid != geteuid() && status.st_uid != 0) {
    throw Error(Code::kIo, "{} belongs to another user: see --witness-dir", folder.native());
  }
}

}  // namespace

WitnessFile::WitnessFile(Env& env, const fs::path& place, const fs::path& folder,
                         std::string_view owner)
    : env_(env), path_(path_of(place, folder, owner)), former_path_(path_of(place, folder, "")) {}

// False if a running node has it.
bool WitnessFile::try_open(const fs::path& path, int flags) {
  file_.emplace(open(path.c_str(), O_RDWR | O_NOFOLLOW | O_CLOEXEC | flags, 0600), path.native());
  if (flock(file_->get(), LOCK_EX | LOCK_NB) != 0 && errno == EWOULDBLOCK) file_.reset();
  return file_.has_value();
}

// One that says anything, and that no running node has, is newer than this release's own.
void WitnessFile::adopt_former() {
  if (former_path_ == path_ || !fs::exists(former_path_) || !try_open(former_path_, 0)) return;
  const bool says_anything = read_from(file_->get()).has_value();
  file_.reset();
  if (says_anything) checked(rename(former_path_.c_str(), path_.c_str()), "rename", path_.native());
}

int WitnessFile::descriptor() {
  if (!file_) {
    boot_id_ = read_small(Descriptor(open(kBootId, O_RDONLY | O_CLOEXEC), kBootId).get(), kBootId);
    make_own_folder(path_.parent_path());
    adopt_former();
    if (!try_open(path_, O_CREAT)) {
      throw Error(Code::kConflict,
                  "a node of another cluster is using the witness {}: give each cluster its own "
                  "--cluster name or --witness-dir",
                  path_.native());
    }
  }
  return file_->get();
}

std::optional<Bytes> WitnessFile::read() { return read_from(descriptor()); }

std::optional<Bytes> WitnessFile::read_from(int file) const {
  const Bytes bytes = read_small(file, path_.native());
  if (!bytes.starts_with(boot_id_) || bytes.size() == boot_id_.size()) return std::nullopt;
  return bytes.substr(boot_id_.size() + 1, static_cast<uint8_t>(bytes[boot_id_.size()]));
}

// One write within one page happens whole or not at all, however the process ends. It carries its
// size, so that the file never has to shrink.
void WitnessFile::write(BytesView bytes) {
  check(bytes.size() <= kMaxBytes, "a witness holds little");
  const int file = descriptor();
  const Bytes framed = boot_id_ + static_cast<char>(bytes.size()) + Bytes(bytes);
  if (pwrite(file, framed.data(), framed.size(), 0) == std::ssize(framed)) return;
  env_.die(fmt::format("cannot write the witness {}: {}", path_.native(),
                       std::system_category().message(errno)));
}

}  // namespace tidecp::os
