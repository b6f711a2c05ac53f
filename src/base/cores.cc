#include "base/cores.h"

#include <sched.h>
#include <unistd.h>

#include <algorithm>

namespace tidecp {

Cores Cores::allowed() {
  cpu_set_t allowed{};
  sched_getaffinity(getpid(), sizeof allowed, &allowed);
  const size_t count = CPU_COUNT(&allowed);
  Cores cores;
  for (int cpu = 0; cores.numbers_.size() < count; ++cpu) {
    if (CPU_ISSET(cpu, &allowed)) cores.numbers_.push_back(cpu);
  }
  return cores;
}

Cores Cores::from_here() && {
  std::ranges::rotate(numbers_, std::ranges::find(numbers_, sched_getcpu()));
  return std::move(*this);
}

Cores Cores::part(int number, int parts) const {
  if (std::ssize(numbers_) < parts) return *this;
  Cores some;
  for (size_t i = number; i < numbers_.size(); i += parts) some.numbers_.push_back(numbers_[i]);
  return some;
}

void Cores::confine(pthread_t thread) const {
  cpu_set_t allowed{};
  for (const int cpu : numbers_) CPU_SET(cpu, &allowed);
  pthread_setaffinity_np(thread, sizeof allowed, &allowed);
}

}  // namespace tidecp
