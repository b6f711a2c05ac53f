#include "base/protocol.h"

namespace tidecp {

constinit const Protocol kProtocol{.oldest = 4, .newest = 5};

}  // namespace tidecp
