#pragma once

#include <filesystem>
#include <map>
#include <set>

#include "env/os/descriptor.h"
#include "tools/forward/receiver.h"

namespace tidecp::forward {

// A file with a short form of each finding that is open at a receiver, from which its end can be
// told when the cluster no longer knows it. The file is locked for as long as this exists. Nothing
// here throws: a line that cannot be written costs only the labels of such an end.
class Outlines {
 public:
  using Findings = std::map<uint64_t, boost::json::object>;  // By id.

  explicit Outlines(std::filesystem::path file);

  void add(boost::json::object finding);

  // Drops the other findings, once their lines are the most.
  void keep_only(const std::set<uint64_t>& ids);

  static Findings read(const std::filesystem::path& file, const std::set<uint64_t>& ids);
  static bool is_in_use(const std::filesystem::path& file);

  // For a finding that no file has.
  static boost::json::object unknown(uint64_t id);

 private:
  const std::filesystem::path file_;
  std::optional<os::Descriptor> lock_;
  size_t lines_ = 0;
};

}  // namespace tidecp::forward
