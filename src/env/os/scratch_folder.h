#pragma once

#include <cstdlib>
#include <filesystem>

#include "base/error.h"

namespace tidecp::os {

// A new temporary folder, removed with all that it holds. For tests and benchmarks.
class ScratchFolder {
 public:
  ScratchFolder() {
    std::string name = std::filesystem::temp_directory_path() / "tidecp-XXXXXX";
    if (mkdtemp(name.data()) == nullptr) throw Error(Code::kIo, "cannot make {}", name);
    path_ = name;
  }
  ScratchFolder(const ScratchFolder&) = delete;
  ~ScratchFolder() {
    std::error_code ignored;
    std::filesystem::remove_all(path_, ignored);
  }

  std::filesystem::path operator/(std::string_view name) const { return path_ / name; }

 private:
  std::filesystem::path path_;
};

}  // namespace tidecp::os
