#include "serve/routes.h"

namespace tidecp::serve {

// Their bodies are as large as a batch's, and share that memory. A transfer may take a million
// steps, which would push all else out of the audit log, so that has only its first.
Routes backup_routes(const Services& services) {
  const auto answer = [services](Call& call) {
    Exchange& exchange = call.exchange();
    exchange.reply(200, "application/octet-stream",
                   services.backups.answer(exchange.target(), exchange.take_body()));
  };
  Routes routes;
  for (const std::string path :
       {"/v1/backup/begin", "/v1/restore/begin", "/v1/backup/{step}", "/v1/restore/{step}"}) {
    routes.push_back({"POST", path, no_arguments(), Audience::kAdmin, answer, Work::kBatch});
    routes.back().is_audited = path.ends_with("/begin");
    // A restore makes the cluster a trial before its last steps, which share some with a backup.
    routes.back().is_open_in_trial = path != "/v1/backup/begin";
  }
  return routes;
}

}  // namespace tidecp::serve
