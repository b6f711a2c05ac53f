#pragma once

#include <map>
#include <mutex>
#include <string>

namespace tidecp::serve {

// When this node last acknowledged rows of each sensor. Thread-safe.
class Sensors {
 public:
  using Times = std::map<std::pair<std::string, std::string>, int64_t>;  // By sensor and site.

  explicit Sensors(size_t most) : most_(most) {}

  // A sensor is a producer's name up to any colon. Beyond `most`, the longest silent is forgotten.
  void note(std::string_view producer, std::string site, int64_t seconds);

  Times times() const;

 private:
  const size_t most_;
  mutable std::mutex mutex_;
  Times times_;
};

}  // namespace tidecp::serve
