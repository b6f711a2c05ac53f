#include "base/protocol.h"

namespace tidecp {

constinit const Protocol kProtocol{.oldest = 4, .newest = 4};

}  // namespace tidecp
