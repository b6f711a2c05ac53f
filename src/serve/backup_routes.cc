#include "serve/routes.h"

namespace tidecp::serve {

// Their bodies are as large as a batch's, and share that memory.
Routes backup_routes(const Services& services) {
  Routes routes;
  for (const std::string prefix : {"/v1/backup/", "/v1/restore/"}) {
    const auto answer = [services, prefix](Call& call) {
      Exchange& exchange = call.exchange();
      exchange.reply(200, "application/octet-stream",
                     services.backups.answer(prefix + *call.text("step"), exchange.take_body()));
    };
    routes.push_back(
        {"POST", prefix + "{step}", no_arguments(), Audience::kAdmin, answer, Work::kBatch});
  }
  return routes;
}

}  // namespace tidecp::serve
