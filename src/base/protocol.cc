#include "base/protocol.h"

namespace tidecp {

constinit const Protocol kProtocol{.oldest = 5, .newest = 6};

}  // namespace tidecp
