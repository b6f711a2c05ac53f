#include "serve/limits.h"

#include <algorithm>

namespace tidecp::serve {
namespace {

constexpr uint64_t kOneIn = 20;  // Of a node's memory, and of its disk.
constexpr size_t kLeastThreads = 256;
constexpr size_t kLeastHeavyThreads = 2;  // So that one long request holds up no other.

// A caller needs no token to make a node keep the buffers of a TLS handshake, about 100 kB.
constexpr uint64_t kLimitPerConnection = uint64_t{512} << 10;
constexpr size_t kLeastConnections = 512;

}  // namespace

uint64_t ConnectionPolicy::bytes() const {
  uint64_t mebibytes = header_mebibytes + small_body_mebibytes + entry_mebibytes;
  for (const Allowance& allowance : work) mebibytes += allowance.mebibytes;
  return mebibytes << 20;
}

uint64_t ConnectionPolicy::share_of(uint64_t memory_limit) {
  return std::min(memory_limit / kOneIn, ConnectionPolicy().bytes());
}

ConnectionPolicy ConnectionPolicy::within(uint64_t memory_limit) {
  ConnectionPolicy policy;
  const double scale = static_cast<double>(share_of(memory_limit)) / policy.bytes();
  const auto shrink = [scale](size_t& amount, size_t least) {
    amount = std::max(static_cast<size_t>(amount * scale), std::min(amount, least));
  };
  for (Allowance& allowance : policy.work) {
    shrink(allowance.threads, kLeastThreads);
    if (const size_t each = allowance.working_mebibytes << 20; each > 0) {
      allowance.threads =
          std::min(allowance.threads, std::max(memory_limit / kOneIn / each, kLeastHeavyThreads));
    }
    shrink(allowance.mebibytes, 1);
  }
  shrink(policy.header_mebibytes, 1);
  shrink(policy.small_body_mebibytes, 1);
  shrink(policy.entry_mebibytes, 1);
  policy.connections =
      std::clamp<size_t>(memory_limit / kLimitPerConnection, kLeastConnections, policy.connections);
  return policy;
}

void ConnectionPolicy::spool_in(const std::filesystem::path& folder, uint64_t disk_limit) {
  spool_folder = folder;
  if (disk_limit > 0)
    spool_mebibytes = std::min<size_t>(spool_mebibytes, disk_limit / kOneIn >> 20);
}

}  // namespace tidecp::serve
