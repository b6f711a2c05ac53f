#pragma once

#include "serve/network_service.h"

namespace tidecp::serve {

// For tests.
class FakeNetworks final : public NetworkService {
 public:
  Shared<networks::Table> known() override { return table; }
  Shared<networks::Table> current() override { return table; }
  size_t most_bytes() override { return SIZE_MAX; }
  Replaced replace(Bytes /*csv*/) override { return {}; }

  Shared<networks::Table> table;
};

}  // namespace tidecp::serve
