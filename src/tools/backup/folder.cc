#include "tools/backup/folder.h"

#include <fcntl.h>

#include <regex>
#include <set>

#include "env/os/durable.h"

namespace tidecp::backup {
namespace {

namespace fs = std::filesystem;

constexpr const char* kManifest = "manifest";
constexpr uint32_t kManifestFormat = 2;
constexpr const char* kUnfinished = ".part";
constexpr size_t kReadBytes = 1 << 20;

// A node may share the disk, and its syncs would wait behind a long one.
constexpr uint64_t kSyncBytes = 32 << 20;

bool is_own(const std::string& name) {
  static const std::regex kName(R"([0-9a-f]{16}\.(object|segments)(\.part)?)");
  return std::regex_match(name, kName);
}

}  // namespace

std::string object_name(ObjectId object) { return fmt::format("{:016x}.object", object.value); }
std::string log_name(ObjectId object) { return fmt::format("{:016x}.segments", object.value); }

std::vector<std::string> names_in(const Manifest& manifest) {
  std::vector<std::string> names;
  std::ranges::transform(manifest.objects, std::back_inserter(names), object_name,
                         &Manifest::Object::id);
  std::ranges::transform(manifest.log, std::back_inserter(names), log_name);
  return names;
}

Folder::Checksum::Checksum(std::string_view name) : state_(XXH3_createState(), XXH3_freeState) {
  XXH3_64bits_reset(state_.get());
  add(name);
}

Bytes Folder::Checksum::digest() const {
  const uint64_t sum = XXH3_64bits_digest(state_.get());
  return {reinterpret_cast<const char*>(&sum), sizeof sum};
}

Folder::Folder(const fs::path& path, Use use)
    : path_(use == Use::kWrite ? os::make_folder(path) : path),
      descriptor_(open(path_.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC), path_.native()) {
  if (flock(descriptor_.get(), (use == Use::kWrite ? LOCK_EX : LOCK_SH) | LOCK_NB) != 0 &&
      errno == EWOULDBLOCK) {
    throw Error(Code::kConflict, "another backup or restore is using {}", path_.native());
  }
}

std::optional<Manifest> Folder::manifest() const {
  if (!fs::exists(path_ / kManifest)) return std::nullopt;
  return read_manifest().first;
}

Owner Folder::owner() const {
  const auto [manifest, noted] = read_manifest();
  return noted.value.value_or(
      Owner{.lineage = {manifest.cluster},
            .milestone = {.version = manifest.version, .batches = manifest.batches}});
}

std::optional<fs::file_time_type> Folder::last_run_at() const {
  std::error_code missing;
  const fs::file_time_type time = fs::last_write_time(path_ / kManifest, missing);
  return missing ? std::nullopt : std::optional(time);
}

bool Folder::seems_unchanged(const std::string& name, uint64_t bytes) const {
  std::error_code failure;
  return fs::file_size(path_ / name, failure) == bytes + sizeof(uint64_t) &&
         fs::last_write_time(path_ / name, failure) <= last_run_at() && !failure;
}

Folder::ManifestFile Folder::read_manifest() const {
  Bytes bytes;
  read(kManifest, [&](BytesView more) { bytes += more; });
  return unpack<ManifestFile>(bytes, (path_ / kManifest).native(), kManifestFormat);
}

void Folder::read(const std::string& name, Sink sink) const {
  const std::string path = path_ / name;
  if (!fs::exists(path)) throw Error(Code::kCorrupt, "{} is missing", path);
  const os::Descriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC), path);
  Bytes buffer;
  const auto read_up_to = [&](uint64_t size) {
    buffer.resize(std::min(size, kReadBytes));
    buffer.resize(os::checked(::read(file.get(), buffer.data(), buffer.size()), "read", path));
    return buffer.size();
  };
  Checksum sum(name);
  for (uint64_t left = fs::file_size(path);
       left > sizeof(uint64_t) && read_up_to(left - sizeof(uint64_t)) > 0; left -= buffer.size()) {
    sum.add(buffer);
    sink(buffer);
  }
  read_up_to(sizeof(uint64_t));
  if (buffer != sum.digest()) throw Error(Code::kCorrupt, "{} is cut short or damaged", path);
}

void Folder::commit(const Manifest& manifest, const std::optional<Owner>& owner) {
  Writer writer(*this, kManifest);
  writer.append(owner ? pack(ManifestFile{manifest, {owner}}, kManifestFormat) : pack(manifest));
  writer.finish([&] { os::checked(syncfs(descriptor_.get()), "sync", path_.native()); });
  os::sync_names_in(path_);
  prune(manifest);
}

void Folder::prune(const Manifest& next) {
  std::set<std::string> listed;
  for (const Manifest& each : {next, manifest().value_or(Manifest())}) {
    std::ranges::move(names_in(each), std::inserter(listed, listed.end()));
  }
  for (const fs::directory_entry& entry : fs::directory_iterator(path_)) {
    const std::string name = entry.path().filename();
    if (is_own(name) && !listed.contains(name)) fs::remove(entry);
  }
}

Folder::Writer::Writer(const Folder& folder, const std::string& name)
    : path_(folder.path() / name),
      date_(folder.run_began_at_),
      file_(open((path_ + kUnfinished).c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0600),
            path_),
      checksum_(name) {}

Folder::Writer::~Writer() { unlink((path_ + kUnfinished).c_str()); }

void Folder::Writer::append(BytesView bytes) {
  os::write_all(file_.get(), bytes, path_);
  checksum_.add(bytes);
  unsynced_bytes_ += bytes.size();
  if (unsynced_bytes_ < kSyncBytes) return;
  os::checked(fdatasync(file_.get()), "sync", path_);
  unsynced_bytes_ = 0;
}

void Folder::Writer::finish(absl::FunctionRef<void()> before_naming) {
  os::write_all(file_.get(), checksum_.digest(), path_);
  std::error_code refused;  // Some mounts allow no dates to be set.
  if (date_) fs::last_write_time(path_ + kUnfinished, *date_, refused);
  before_naming();
  os::checked(rename((path_ + kUnfinished).c_str(), path_.c_str()), "rename", path_);
}

}  // namespace tidecp::backup
