// Makes build/tidecp_previous, which holds its cluster at the protocol of the release before.

#include "base/protocol.h"

namespace tidecp {

constinit const Protocol kProtocol{.oldest = 8, .newest = 8};

}  // namespace tidecp
