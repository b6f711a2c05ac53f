// Makes build/tidecp_next, a stand-in for the next release, for the test of a rolling upgrade.

#include "base/protocol.h"

namespace tidecp {

constinit const Protocol kProtocol{.oldest = 9, .newest = 10};

}  // namespace tidecp
