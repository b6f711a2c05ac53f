#include "base/spare_time.h"

#include <sched.h>
#include <unistd.h>

#include <chrono>
#include <ctime>
#include <fstream>
#include <mutex>
#include <sstream>
#include <utility>

namespace tidecp {
namespace {

// For how long the processors that this process may use have been idle, in all.
double idle_seconds() {
  cpu_set_t allowed{};
  sched_getaffinity(0, sizeof allowed, &allowed);
  std::ifstream file("/proc/stat");
  double ticks = 0;
  std::string line;
  std::getline(file, line);  // The sum of all processors.
  while (std::getline(file, line) && line.starts_with("cpu")) {
    size_t cpu = 0;
    double busy = 0;
    double idle = 0;
    double awaiting_disk = 0;
    std::istringstream(line.substr(3)) >> cpu >> busy >> busy >> busy >> idle >> awaiting_disk;
    if (CPU_ISSET(cpu, &allowed)) ticks += idle + awaiting_disk;
  }
  return ticks / static_cast<double>(sysconf(_SC_CLK_TCK));
}

}  // namespace

double processors_left() {
  using Clock = std::chrono::steady_clock;
  static std::mutex mutex;
  static Clock::time_point read_at;
  static double seconds = 0;
  static double processors = 0;

  const std::scoped_lock lock(mutex);
  const Clock::time_point now = Clock::now();
  const double elapsed = std::chrono::duration<double>(now - read_at).count();
  if (elapsed < 1) return processors;
  const double own = static_cast<double>(std::clock()) / CLOCKS_PER_SEC;
  const double before = std::exchange(seconds, idle_seconds() + own);
  if (std::exchange(read_at, now) != Clock::time_point()) processors = (seconds - before) / elapsed;
  return processors;
}

}  // namespace tidecp
