#pragma once

#include <atomic>
#include <filesystem>
#include <map>
#include <mutex>

#include "env/env.h"
#include "env/os/descriptor.h"
#include "env/os/waits.h"

namespace tidecp::os {

// The Disk of a real machine. It must outlive its files. Any thread may use it and them.
class Folder final : public Disk {
 public:
  // Makes `path` if it is missing. Throws kConflict if another Folder has it. A quota of 0 is none.
  // The blocks that the process has spilled count against it too.
  Folder(Env& env, const std::filesystem::path& path, uint64_t quota_bytes);

  std::vector<std::string> list() override;
  std::shared_ptr<File> open(const std::string& name) override;
  std::shared_ptr<File> open_vital(const std::string& name) override;
  std::shared_ptr<File> open_cached(const std::string& name) override;
  void rename(const std::string& from, const std::string& to) override;
  void remove(const std::string& name) override;
  void sync_names() override;
  uint64_t free_bytes() override;
  uint64_t used_bytes() const override;
  Duration waiting_for() const override { return calls_.longest(); }
  bool is_copy() override;
  void seal() override;

 private:
  class PosixFile;

  // What one file counts against the quota. Its name and its open handles share it.
  struct Charge {
    uint64_t bytes = 0;
    bool removed = false;
    bool vital = false;
  };

  void call(absl::FunctionRef<void()> body);  // Without the node's lock, and timed.
  void charge_at_least(Charge& charge, uint64_t bytes);
  void charge_at_most(Charge& charge, uint64_t bytes);
  void forget(const std::string& name);
  void refund_what_others_freed();
  void die_unless_synced(int result, std::string_view name);

  Env& env_;
  const std::filesystem::path path_;
  const Descriptor descriptor_;
  const uint64_t quota_bytes_;
  Waits calls_;

  std::mutex names_mutex_;  // Held across a system call, so that `charges_` matches the folder.
  std::map<std::string, std::shared_ptr<Charge>> charges_;
  mutable std::mutex quota_mutex_;  // Guards every Charge too.
  uint64_t used_bytes_ = 0;
  std::atomic<std::chrono::steady_clock::time_point> next_refund_;
};

}  // namespace tidecp::os
