#pragma once

#include "backup/restorer.h"
#include "node/readiness.h"
#include "serve/backup_service.h"

namespace tidecp::node {

// It borrows all that it is given.
class BackupService final : public serve::BackupService {
 public:
  BackupService(const engine::Site& site, Readiness& readiness);

  void start();
  Bytes answer(std::string_view path, BytesView body) override;

 private:
  template <class Request, class... Others>
  Bytes answer_as(std::string_view path, BytesView body);

  const engine::Site& site_;
  Readiness& readiness_ GUARDED;
  backup::Restorer restorer_ GUARDED;
};

}  // namespace tidecp::node
