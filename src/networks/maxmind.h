#pragma once

#include <filesystem>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "base/key.h"

namespace tidecp::networks {

// Who announces an address, and where it is.
struct Origin {
  std::optional<uint32_t> asn;
  std::string organisation;  // These two are empty if unknown.
  std::string country;       // Its code in ISO 3166.
};

// Files in MaxMind's format. For each fact, the first file that has it counts. Thread-safe.
class MaxMind {
 public:
  // Throws kInvalid, and names a file that is not such a database.
  explicit MaxMind(const std::vector<std::string>& paths);

  // It first reads the files that have changed. One that is broken now is used as it was.
  std::vector<Origin> look_up(const std::vector<Key>& addresses);

 private:
  class Database;

  struct File {
    std::filesystem::path path;
    std::filesystem::file_time_type changed_at;
    std::shared_ptr<const Database> database;
  };

  std::vector<File> current();

  std::mutex mutex_;
  std::vector<File> files_;
};

}  // namespace tidecp::networks
