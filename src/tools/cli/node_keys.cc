#include "tools/cli/node_keys.h"

#include <spdlog/spdlog.h>

#include <csignal>
#include <thread>

#include "access/oidc/sign_in.h"
#include "env/os/tls.h"

namespace tidecp::cli {
namespace {

void warn_of_certificates(const os::Tls& tls) {
  if (const std::string warning = tls.status().warning; !warning.empty()) spdlog::warn(warning);
}

void reload(const NodeKeys& keys) try {
  if (keys.tls->reload()) spdlog::info("has reloaded its certificates");
  warn_of_certificates(*keys.tls);
  keys.sign_in->reload();
  if (keys.sign_in->is_offered()) spdlog::info("has reloaded sign-in.json");
} catch (const Error& error) {
  spdlog::warn("keeps its old settings of sign-in: {}", error.what());
}

}  // namespace

// Later threads inherit the block, so the signal interrupts none of their calls.
NodeKeys NodeKeys::load(const std::string& dir) {
  sigset_t hang_up;
  sigemptyset(&hang_up);
  sigaddset(&hang_up, SIGHUP);
  pthread_sigmask(SIG_BLOCK, &hang_up, nullptr);
  if (dir.empty()) return {};
  NodeKeys keys{os::Credentials::load(dir).tokens(), std::make_shared<os::Tls>(dir),
                std::make_shared<oidc::SignIn>(dir)};
  warn_of_certificates(*keys.tls);
  std::thread([keys, hang_up] {
    for (int signal = 0; sigwait(&hang_up, &signal) == 0;) reload(keys);
  }).detach();
  return keys;
}

}  // namespace tidecp::cli
