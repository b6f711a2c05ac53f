#pragma once

#include <CLI/CLI.hpp>

#include "node/options.h"

namespace tidecp::cli {

// The flags that `node` takes and `up` passes on. They must outlive the parsing.
class NodeFlags {
 public:
  void add_to(CLI::App& command);

  // The flags that were given, as arguments for `tidecp node`. Those that divide the machine
  // between `nodes` processes are added if they were not.
  std::vector<std::string> arguments(int nodes) const;

  // All but the node's identity and addresses.
  node::Options options() const;

  int threads() const;
  uint64_t disk_limit_bytes() const { return disk_limit_mb_ << 20; }
  const std::string& credentials() const { return credentials_; }
  const std::vector<std::string>& mmdb_files() const { return mmdb_files_; }
  const std::string& witness_dir() const { return witness_dir_; }
  const std::string& timeline() const { return timeline_; }
  const std::string& log_level() const { return log_level_; }

 private:
  uint64_t memory_limit_bytes() const;

  CLI::App* settings_ = nullptr;
  CLI::App* tuning_ = nullptr;

  uint32_t rank_ = 32;
  std::string values_ = "log1p";
  std::string factors_;
  uint64_t bin_seconds_ = 3600;
  int modes_ = 0;

  std::string partitioning_ = "max-min-fit";
  double retain_hours_ = 0;
  double history_hours_ = 0;
  std::optional<double> freshness_seconds_;
  int threads_ = 0;
  uint64_t memory_limit_mb_ = 0;
  uint64_t disk_limit_mb_ = 0;
  std::string credentials_;
  std::vector<std::string> mmdb_files_;
  std::string witness_dir_;
  bool trust_rebooted_disks_ = false;
  std::string timeline_;
  std::string log_level_ = "info";
};

}  // namespace tidecp::cli
