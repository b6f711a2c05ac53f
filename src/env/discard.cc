#include "env/discard.h"

#include <spdlog/spdlog.h>

#include <mutex>
#include <set>

#include "base/error.h"

namespace tidecp {

bool discard(Disk& disk, const std::string& name) {
  try {
    disk.remove(name);
    return true;
  } catch (const Error& error) {
    // Its owner tries again and again.
    static std::mutex mutex;
    static std::set<std::string> logged;
    const std::lock_guard lock(mutex);
    if (logged.insert(name).second) spdlog::warn("an unused file stays: {}", error.what());
    return false;
  }
}

}  // namespace tidecp
