#pragma once

#include <absl/functional/function_ref.h>

#include <filesystem>
#include <mutex>
#include <set>
#include <string>

#include "base/types.h"
#include "env/os/descriptor.h"

namespace tidecp::cli {

// The files of one export. They take their names only once all are whole and on the disk, so a
// failed export leaves an earlier one as it was. Whenever the power fails, a folder that has
// kDocument holds one version only. The calls throw kIo or kFull.
class ExportFolder {
 public:
  using Sink = absl::FunctionRef<void(BytesView)>;

  static constexpr const char* kDocument = "version.json";

  // Makes the folder if it is missing. Throws kConflict if another export is writing to it.
  explicit ExportFolder(const std::filesystem::path& dir);
  ~ExportFolder();

  // To write a name again starts that file afresh. Threads may write different names at once.
  void write(const std::string& name, absl::FunctionRef<void(Sink)> fill);
  void write(const std::string& name, BytesView bytes);

  // Replaces an earlier export, with those of its files that this one does not have.
  void commit();

 private:
  std::filesystem::path partial(const std::string& name) const;

  const std::filesystem::path dir_;
  const os::Descriptor lock_;
  std::mutex names_mutex_;
  std::set<std::string> names_;
};

}  // namespace tidecp::cli
