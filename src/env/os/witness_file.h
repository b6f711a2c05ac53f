#pragma once

#include <filesystem>

#include "env/env.h"
#include "env/os/descriptor.h"

namespace tidecp::os {

// The Witness of a real machine: a small file that is meant to lie in a tmpfs. It starts with the
// kernel's boot id, so a reboot empties it wherever it lies.
class WitnessFile final : public Witness {
 public:
  // The file is in `place`, or by default under /dev/shm, and is named after the node's `folder`
  // and its `owner`, since containers may have different folders at one path. Nothing is made
  // before the first call, which throws kConflict if a running node has the same file.
  WitnessFile(Env& env, const std::filesystem::path& place, const std::filesystem::path& folder,
              std::string_view owner);

  std::optional<Bytes> read() override;
  void write(BytesView bytes) override;

 private:
  bool try_open(const std::filesystem::path& path, int flags);
  void adopt_former();
  int descriptor();
  std::optional<Bytes> read_from(int file) const;

  Env& env_;
  const std::filesystem::path path_;
  const std::filesystem::path former_path_;  // Where releases up to 0.4.0 left it.
  std::optional<Descriptor> file_;
  std::string boot_id_;
};

}  // namespace tidecp::os
