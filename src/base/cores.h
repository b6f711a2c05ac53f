#pragma once

#include <pthread.h>

#include <vector>

namespace tidecp {

// Some of the machine's processors.
class Cores {
 public:
  static Cores allowed();  // For the process, which is to say its main thread.

  // The same ones, beginning with the one that this thread is on.
  Cores from_here() &&;

  // One of so many disjoint parts. Part 0 has the first core. With too few cores, each part has
  // all.
  Cores part(int number, int parts) const;

  // Lets the thread run only here, if the system allows that.
  void confine(pthread_t thread) const;

 private:
  std::vector<int> numbers_;
};

}  // namespace tidecp
