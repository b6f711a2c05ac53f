#include "findings/quick/crowds.h"

#include <bit>

#include "findings/finding.h"

namespace tidecp::findings {

void Crowds::update(const tensor::Labels& destinations) {
  if (!destinations.agrees_with(known_) || destinations.size() > 2 * hosts_.size()) {
    *this = {};
    hosts_.resize(std::bit_ceil(destinations.size() + 1024));
  } else if (destinations.size() <= known_.size()) {
    return;
  }
  marked_.words.resize(destinations.size() / 32 + 1);
  for (size_t index = known_.size(); index < destinations.size(); ++index) {
    uint8_t& hosts = hosts_[hash(network_of(destinations[index])) & (hosts_.size() - 1)];
    hosts == kUnmarked ? marked_.insert(index) : void(++hosts);
  }
  known_ = destinations;
}

}  // namespace tidecp::findings
