#include "base/protocol.h"

namespace tidecp {

constinit const Protocol kProtocol{.oldest = 8, .newest = 9};

}  // namespace tidecp
