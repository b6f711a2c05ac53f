#pragma once

#include "env/env.h"

namespace tidecp::os {

// What the kernel has counted for a TCP socket since it connected. Zero if it will not say.
Transmissions transmissions_of(int socket);

}  // namespace tidecp::os
