#include "node/boots.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/error.h"
#include "env/discard.h"
#include "env/numbered_files.h"

namespace tidecp::node {
namespace {

constexpr std::string_view kPrefix = "boot-";

// A greeting is short. There are over two only if a backup was copied over the folder.
constexpr size_t kMostShown = 8;

std::string name_of(BootId boot) { return fmt::format("{}{}", kPrefix, boot); }

}  // namespace

void show_marked_boots(Env& env) {
  std::vector<BootId> boots = numbered_files(env.disk(), kPrefix);
  boots.resize(std::min(boots.size(), kMostShown));
  env.network().set_own_boots(boots);
}

void mark_boot(Env& env, BootId next, BootId last) {
  Disk& disk = env.disk();
  try {
    const std::vector<BootId> earlier = numbered_files(disk, kPrefix);
    if (std::ranges::count(earlier, next) > 0) return;
    for (const BootId boot : earlier) {
      if (boot != last) discard(disk, name_of(boot));
    }
    disk.open(name_of(next));
    disk.sync_names();
    show_marked_boots(env);
  } catch (const Error& error) {
    spdlog::debug("could not mark this boot: {}", error.what());
  }
}

}  // namespace tidecp::node
