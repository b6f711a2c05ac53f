#include "serve/sensors.h"

#include <algorithm>

namespace tidecp::serve {

void Sensors::note(std::string_view producer, std::string site, int64_t seconds) {
  const std::lock_guard lock(mutex_);
  times_[{std::string(producer.substr(0, producer.find(':'))), std::move(site)}] = seconds;
  if (times_.size() > most_) {
    times_.erase(std::ranges::min_element(times_, {}, &Times::value_type::second));
  }
}

Sensors::Times Sensors::times() const {
  const std::lock_guard lock(mutex_);
  return times_;
}

}  // namespace tidecp::serve
