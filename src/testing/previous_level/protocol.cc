// Makes build/tidecp_previous, which holds its cluster at the protocol of the release before.

#include "base/protocol.h"

namespace tidecp {

constinit const Protocol kProtocol{.oldest = 7, .newest = 7};

}  // namespace tidecp
