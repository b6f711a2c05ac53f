#include "base/timeline.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <atomic>
#include <cstring>
#include <utility>

#include "base/error.h"

namespace tidecp::timeline {
namespace {

std::atomic<int> file = -1;
std::atomic<NodeId> self = 0;
thread_local std::array<Duration, kCauses> waited_so_far{};

Duration read(clockid_t clock) {
  if (file < 0) return {};
  timespec time{};
  clock_gettime(clock, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

// A line that finds the disk full is lost, since the work matters more than its record.
void append(int descriptor, std::string_view line) {
  std::ignore = write(descriptor, line.data(), line.size());
}

}  // namespace

void start(const std::string& path, NodeId node) {
  const int descriptor = open(path.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0600);
  if (descriptor < 0) throw Error(Code::kIo, "cannot write to {}: {}", path, std::strerror(errno));
  if (lseek(descriptor, 0, SEEK_END) == 0) append(descriptor, "[\n");
  self = node;
  file = descriptor;
}

Wait::Wait(Cause cause) : cause_(cause), began_(read(CLOCK_MONOTONIC)) {}

Wait::~Wait() {
  if (began_ != Duration())
    waited_so_far[static_cast<size_t>(cause_)] += read(CLOCK_MONOTONIC) - began_;
}

Phase::Phase(std::string_view name, uint64_t attempt, uint64_t number)
    : name_(name), attempt_(attempt), number_(number), began_(read_clocks()) {}

Phase::~Phase() { go_on_to({}); }

Phase::Clocks Phase::read_clocks() {
  return {read(CLOCK_REALTIME), read(CLOCK_THREAD_CPUTIME_ID), waited_so_far};
}

void Phase::go_on_to(std::string_view name) {
  if (began_.wall == Duration()) return;
  const Clocks now = read_clocks();
  const Clocks then = std::exchange(began_, now);
  const auto waited = [&](Cause cause) {
    return (now.waited[static_cast<size_t>(cause)] - then.waited[static_cast<size_t>(cause)]) / 1us;
  };
  append(file, fmt::format(R"({{"name":"{}","ph":"X","pid":{},"tid":{},"ts":{},"dur":{},"tdur":{},)"
                           R"("args":{{"attempt":{},"number":{},"sending":{},"disk":{},"lock":{},)"
                           R"("others":{}}}}},{})",
                           std::exchange(name_, name), self.load(), gettid(), then.wall / 1us,
                           (now.wall - then.wall) / 1us, (now.processor - then.processor) / 1us,
                           attempt_, number_, waited(Cause::kSending), waited(Cause::kDisk),
                           waited(Cause::kLock), waited(Cause::kOthers), '\n'));
}

}  // namespace tidecp::timeline
