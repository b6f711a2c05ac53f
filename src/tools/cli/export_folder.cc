#include "tools/cli/export_folder.h"

#include <fcntl.h>

#include <regex>

#include "env/os/durable.h"

namespace tidecp::cli {
namespace {

namespace fs = std::filesystem;

// What an earlier export's document is called while its files are being replaced.
constexpr const char* kOldDocument = "version.json.old";

bool is_exported(const std::string& name) {
  static const std::regex kNames(
      R"((weights|src|dst|port|hour|mode\d)\.(csv|npy|labels\.txt)|patterns\.(csv|json))");
  return std::regex_match(name, kNames);
}

}  // namespace

ExportFolder::ExportFolder(const fs::path& dir)
    : dir_(os::make_folder(dir)),
      lock_(open(dir_.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC), dir_.native()) {
  if (!os::try_lock(lock_)) {
    throw Error(Code::kConflict, "another export is writing to {}", dir_.string());
  }
}

ExportFolder::~ExportFolder() {
  std::error_code ignored;
  for (const std::string& name : names_) fs::remove(partial(name), ignored);
}

fs::path ExportFolder::partial(const std::string& name) const { return dir_ / (name + ".partial"); }

void ExportFolder::write(const std::string& name, absl::FunctionRef<void(Sink)> fill) {
  {
    const std::lock_guard lock(names_mutex_);
    names_.insert(name);
  }
  const std::string shown = dir_ / name;
  const os::Descriptor file(
      open(partial(name).c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0666), shown);
  fill([&](BytesView piece) { os::write_all(file.get(), piece, shown); });
}

void ExportFolder::write(const std::string& name, BytesView bytes) {
  write(name, [&](Sink sink) { sink(bytes); });
}

void ExportFolder::commit() {
  for (const std::string& name : names_) {
    const std::string shown = dir_ / name;
    const os::Descriptor file(open(partial(name).c_str(), O_WRONLY | O_CLOEXEC), shown);
    os::checked(fsync(file.get()), "sync", shown);
  }
  if (fs::exists(dir_ / kDocument)) fs::rename(dir_ / kDocument, dir_ / kOldDocument);
  os::sync_names_in(dir_);
  // With no earlier export, a file of such a name is the user's own.
  if (fs::exists(dir_ / kOldDocument)) {
    for (const fs::directory_entry& file : fs::directory_iterator(dir_)) {
      if (is_exported(file.path().filename())) fs::remove(file);
    }
  }
  for (const std::string& name : names_) {
    if (name != kDocument) fs::rename(partial(name), dir_ / name);
  }
  os::sync_names_in(dir_);
  fs::rename(partial(kDocument), dir_ / kDocument);
  fs::remove(dir_ / kOldDocument);
  os::sync_names_in(dir_);
}

}  // namespace tidecp::cli
