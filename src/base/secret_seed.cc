#include "base/secret_seed.h"

#include <random>

namespace tidecp {

uint64_t secret_seed() {
  static const uint64_t seed = [] {
    std::random_device device;
    return std::uniform_int_distribution<uint64_t>()(device);
  }();
  return seed;
}

}  // namespace tidecp
