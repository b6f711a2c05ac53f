#include "tools/ingest/read/files.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <regex>
#include <set>

namespace tidecp::ingest {
namespace {

namespace fs = std::filesystem;

constexpr int kDateDigits = 6;

Found found_at(const std::string& path, const struct stat& status) {
  const bool is_partly_read = path == "-" && lseek(STDIN_FILENO, 0, SEEK_CUR) > 0;
  return {.path = path,
          .id = FileId::of(status),
          .stamp = Stamp::of(status),
          .is_regular = S_ISREG(status.st_mode) && !is_partly_read,
          .is_fifo = S_ISFIFO(status.st_mode)};
}

class Finder {
 public:
  void visit(const std::string& path, bool in_folder) {
    struct stat status{};
    int result = path == "-" ? fstat(STDIN_FILENO, &status) : lstat(path.c_str(), &status);
    const bool is_link = result == 0 && S_ISLNK(status.st_mode);
    if (is_link) result = stat(path.c_str(), &status);
    if (result != 0) {
      // Rotation may take a file away between the listing and this look.
      if (!in_folder || errno != ENOENT) fail(path, {errno, std::generic_category()});
      return;
    }
    const FileId id = FileId::of(status);
    if (!seen_.insert(id).second) return;
    if (S_ISDIR(status.st_mode)) {
      visit_folder(path);
    } else if (S_ISREG(status.st_mode) || !in_folder) {
      found.push_back(found_at(path, status));
      found.back().in_folder = in_folder;
      std::error_code ignored;
      if (is_link) found.back().target = fs::canonical(path, ignored);
    }
  }

  std::vector<Found> found;

 private:
  void visit_folder(const std::string& path) {
    std::set<std::string> children;
    std::error_code error;
    for (fs::directory_iterator child(path, error), end; child != end; child.increment(error)) {
      if (!child->path().filename().string().starts_with('.')) children.insert(child->path());
    }
    if (error) fail(path, error);
    for (const std::string& child : children) visit(child, true);
  }

  void fail(const std::string& path, std::error_code error) {
    found.push_back({.path = path, .fault = error.message()});
  }

  std::set<FileId> seen_;
};

// The length of the name up to the end of a part that names a device, or 0. That is an IPv4
// address, also as in ip-10-0-0-1, or a serial number: one that is too long for a count, and does
// not begin as a date or an epoch time does.
size_t through_device(std::string_view name) {
  static const std::regex kDevice(fmt::format(
      R"((^|[^0-9._-]|[^0-9][._-])({0}(\.{0}){{3}}|(?!{1}){0}([_-]{0}){{3}}|(?!{2})[0-9]{{9,}})(?![0-9]))",
      "(25[0-5]|2[0-4][0-9]|1[0-9][0-9]|[1-9]?[0-9])",
      "[23][0-9][_-](1[0-2]|[1-9])[_-](3[01]|[12]?[0-9])[_-]",
      "(20)?[0-9]{2}(0[1-9]|1[0-2])(0[1-9]|[12][0-9]|3[01])|[12][0-9]{9}([0-9]{3})*(?![0-9])"));
  std::cmatch found;
  if (std::ranges::count_if(name, absl::ascii_isdigit) < 4 ||
      !std::regex_search(name.data(), name.data() + name.size(), found, kDevice)) {
    return 0;
  }
  return found.position() + found.length();
}

// The name without a last part that is a date, or a number after a dot.
std::string_view without_number(std::string_view name) {
  const size_t word = std::max(name.find_last_not_of("0123456789.-_:T") + 1, through_device(name));
  const size_t start = name.find_first_of(".-_", word);
  if (start == 0 || start == name.npos) return name;
  const auto digits = std::ranges::count_if(name.substr(start), absl::ascii_isdigit);
  if (digits >= kDateDigits) return name.substr(0, start);
  const size_t dot = name.find_last_not_of("0123456789");
  return dot + 1 < name.size() && name[dot] == '.' ? name.substr(0, dot) : name;
}

}  // namespace

Stamp Stamp::of(const struct stat& status) {
  const auto since_epoch =
      std::chrono::seconds(status.st_mtim.tv_sec) + Duration(status.st_mtim.tv_nsec);
  return {static_cast<uint64_t>(status.st_size),
          std::chrono::system_clock::time_point(since_epoch)};
}

std::vector<Found> find_files(std::span<const std::string> paths) {
  Finder finder;
  for (const std::string& path : paths) finder.visit(path, false);
  return std::move(finder.found);
}

std::optional<Found> find_file(const std::string& path) {
  struct stat status{};
  if ((path == "-" ? fstat(STDIN_FILENO, &status) : stat(path.c_str(), &status)) != 0) return {};
  if (S_ISDIR(status.st_mode)) return {};
  return found_at(path, status);
}

std::vector<std::string> paths_beside(const std::string& path) {
  const fs::path folder = fs::path(path).parent_path();
  std::vector<std::string> paths;
  std::error_code error;
  for (fs::directory_iterator other(folder.empty() ? "." : folder, error), end; other != end;
       other.increment(error)) {
    paths.push_back(folder / other->path().filename());
  }
  return paths;
}

std::string plain_path(const std::string& path) {
  return fs::path(path).parent_path() / fs::path(path).filename();
}

std::string_view unpacked(std::string_view path) {
  const bool is_packed = path.ends_with(".gz") || path.ends_with(".zst");
  return is_packed ? path.substr(0, path.rfind('.')) : path;
}

std::string log_of(const std::string& path) {
  const fs::path name = fs::path(unpacked(path)).filename();
  std::string log(name.extension() == ".old" ? name.stem().native()
                                             : without_number(name.native()));
  if (log == name.native() && through_device(log) < log.size()) {
    log = fmt::format("{}{}", without_number(name.stem().native()), name.extension().native());
  }
  return fs::path(path).parent_path() / log;
}

bool is_dated(const std::string& path) {
  return unpacked(plain_path(path)).size() > log_of(path).size() + kDateDigits;
}

bool has_calendar_date(const std::string& path) {
  static const std::regex kDate("20[0-9]{2}[-_]?[01][0-9][-_]?[0-3][0-9]");
  return !path.empty() && std::regex_search(fs::path(path).filename().native(), kDate);
}

}  // namespace tidecp::ingest
