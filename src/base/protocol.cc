#include "base/protocol.h"

namespace tidecp {

constinit const Protocol kProtocol{.oldest = 7, .newest = 8};

}  // namespace tidecp
