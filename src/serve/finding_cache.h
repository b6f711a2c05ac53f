#pragma once

#include <map>
#include <memory>
#include <mutex>

#include "findings/findings.h"
#include "serve/service.h"

namespace tidecp::serve {

// The findings of the last few versions asked for, each worked out once. Thread-safe.
class FindingCache {
 public:
  // Throws what the view's reads throw, and then a later call tries again.
  std::vector<findings::Finding> get(const Settings& settings, const View& view);

 private:
  struct Entry {
    std::mutex mutex;
    std::optional<std::vector<findings::Finding>> findings;
    uint64_t last_use = 0;  // Guarded by the cache's mutex.
  };

  std::shared_ptr<Entry> entry_for(Version version);

  std::mutex mutex_;
  std::map<Version, std::shared_ptr<Entry>> entries_;
  uint64_t uses_ = 0;
};

}  // namespace tidecp::serve
