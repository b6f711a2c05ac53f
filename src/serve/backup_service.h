#pragma once

#include "base/types.h"

namespace tidecp::serve {

// Answers the commands `backup` and `restore`. backup/messages.h has the bodies and replies.
class BackupService {
 public:
  virtual ~BackupService() = default;

  virtual Bytes answer(std::string_view path, BytesView body) = 0;
};

}  // namespace tidecp::serve
