#include "node/memory_file.h"

#include <spdlog/spdlog.h>

#include "base/bytes.h"
#include "base/wire.h"

namespace tidecp::node {
namespace {

using Lessons = intake::Headroom::Lessons;

constexpr const char* kName = "memory";
constexpr uint32_t kFormat = 1;
constexpr size_t kMostBytes = 1024;

struct Contents {
  uint32_t format = kFormat;
  Lessons lessons;
  uint64_t checksum = 0;
};

}  // namespace

std::optional<Lessons> read_lessons(Disk& disk) {
  try {
    if (std::ranges::count(disk.list(), kName) == 0) return std::nullopt;
    const auto found = wire::decode_message<Contents>(disk.open(kName)->read(0, kMostBytes));
    if (found.format == kFormat && found.checksum == checksum(wire::encode(found.lessons))) {
      return found.lessons;
    }
  } catch (const Error& error) {
    spdlog::debug("could not read what it knew of its memory: {}", error.what());
  }
  return std::nullopt;
}

bool write_lessons(Disk& disk, const Lessons& lessons) {
  try {
    const auto file = disk.open_vital(kName);
    file->write(0, wire::encode(Contents{kFormat, lessons, checksum(wire::encode(lessons))}));
    file->sync();
    disk.sync_names();
    return true;
  } catch (const Error& error) {
    spdlog::debug("could not write what it knows of its memory: {}", error.what());
    return false;
  }
}

}  // namespace tidecp::node
