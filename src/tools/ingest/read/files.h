#pragma once

#include <sys/stat.h>

#include <compare>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/types.h"

namespace tidecp::ingest {

// Stays the same when a file is renamed.
struct FileId {
  uint64_t device = 0;
  uint64_t inode = 0;

  static FileId of(const struct stat& status) { return {status.st_dev, status.st_ino}; }
  friend auto operator<=>(const FileId&, const FileId&) = default;
};

// Differs once a file has been written to.
struct Stamp {
  uint64_t bytes = 0;
  std::chrono::system_clock::time_point written;

  static Stamp of(const struct stat& status);
  friend bool operator==(const Stamp&, const Stamp&) = default;
};

struct Found {
  std::string path;
  bool in_folder = false;  // The user named a folder above it, and not the file itself.
  FileId id;
  Stamp stamp;
  bool is_regular = false;  // Standard input is not, if another program has read a part of it.
  bool is_fifo = false;
  std::string target;  // If the path is a symbolic link, where it leads in the end.
  std::string fault;   // Why the path cannot be looked at, if so.
};

// The files at or under `paths`, each once, in order of name within a folder. Hidden files and
// folders under a path are left out. "-" is standard input.
std::vector<Found> find_files(std::span<const std::string> paths);

// The file at `path`, which is not a folder, if there is one.
std::optional<Found> find_file(const std::string& path);

// The paths of all that is in the folder of `path`, and `path` spelled in the same way.
std::vector<std::string> paths_beside(const std::string& path);
std::string plain_path(const std::string& path);

// The path without the ending of a packed file.
std::string_view unpacked(std::string_view path);

// The log that a file is named as rotated from, or else the file itself. flows.csv.2.gz,
// flows.csv-20260101, flows.1.csv and flows-2026-01-01.csv are all of flows.csv.
std::string log_of(const std::string& path);

// Whether what sets a rotated file's name apart from its log's is a date, which it keeps.
bool is_dated(const std::string& path);

// Whether the file's name has a date such as 20260101 or 2026-01-01, which no address is.
bool has_calendar_date(const std::string& path);

}  // namespace tidecp::ingest
