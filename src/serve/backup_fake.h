#pragma once

#include "serve/backup_service.h"

namespace tidecp::serve {

class FakeBackups final : public BackupService {
 public:
  Bytes answer(std::string_view /*path*/, BytesView body) override { return Bytes(body); }
};

}  // namespace tidecp::serve
