// Makes build/tidecp_level6, which holds its cluster at the level at which 0.6.0 left its folders.

#include "base/protocol.h"

namespace tidecp {

constinit const Protocol kProtocol{.oldest = 5, .newest = 6};

}  // namespace tidecp
