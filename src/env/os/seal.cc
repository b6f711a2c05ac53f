#include "env/os/seal.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <regex>
#include <vector>

#include "env/os/descriptor.h"
#include "env/os/durable.h"

namespace tidecp::os {
namespace {

namespace fs = std::filesystem;

constexpr const char* kSeal = "seal";

std::vector<fs::path> entries_of(const fs::path& folder) {
  std::vector<fs::path> entries;
  std::error_code error;
  for (fs::directory_iterator entry(folder, error), end; entry != end; entry.increment(error)) {
    entries.push_back(entry->path());
  }
  if (error) throw Error(Code::kIo, "cannot list {}: {}", folder.native(), error.message());
  return entries;
}

std::vector<fs::path> records_in(const fs::path& folder) {
  static const std::regex kRecord(fmt::format(R"({}-\d+-\d+\.\d+)", kSeal));
  std::vector<fs::path> records = entries_of(folder);
  std::erase_if(records, [](const fs::path& path) {
    return !std::regex_match(path.filename().native(), kRecord);
  });
  return records;
}

// What a record of the folder's seal may be called, the best first. The change time also moves with
// a chmod, but some file systems keep no time of birth, and release 0.4.0 used none.
std::vector<fs::path> own_records(const fs::path& folder) {
  const fs::path seal = folder / kSeal;
  struct statx status{};
  const int result =
      statx(AT_FDCWD, seal.c_str(), 0, STATX_INO | STATX_BTIME | STATX_CTIME, &status);
  if (result != 0 && errno == ENOENT) return {};
  checked(result, "look at", seal.native());
  const auto record = [&](statx_timestamp time) {
    return folder / fmt::format("{}-{}-{}.{}", kSeal, status.stx_ino, time.tv_sec, time.tv_nsec);
  };
  if ((status.stx_mask & STATX_BTIME) == 0) return {record(status.stx_ctime)};
  return {record(status.stx_btime), record(status.stx_ctime)};
}

void remove_file(const fs::path& path) {
  if (unlink(path.c_str()) != 0 && errno != ENOENT) checked(-1, "remove", path.native());
}

}  // namespace

bool has_broken_seal(const fs::path& folder) {
  const std::vector<fs::path> own = own_records(folder);
  return std::ranges::any_of(records_in(folder), [&](const fs::path& record) {
    return std::ranges::count(own, record) == 0;
  });
}

// The old record goes first, or a crash in between would make this folder look like a copy.
void renew_seal(const fs::path& folder) {
  std::ranges::for_each(records_in(folder), remove_file);
  sync_names_in(folder);
  remove_file(folder / kSeal);
  write_new_file(folder / kSeal, "", 0600);
  write_new_file(own_records(folder).at(0), "", 0600);
}

void refuse_nested_copies(const fs::path& folder) {
  if (!has_broken_seal(folder)) return;
  for (const fs::path& inner : entries_of(folder)) {
    if (access((inner / "control-a").c_str(), F_OK) != 0) continue;
    throw Error(Code::kConflict,
                "{} was restored with another backup inside it, {}, which may be the newer one: "
                "restore only the one that is wanted",
                folder.native(), inner.native());
  }
}

}  // namespace tidecp::os
