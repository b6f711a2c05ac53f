#include "tools/parsers/ends.h"

#include <algorithm>
#include <utility>

#include "flows/schema.h"
#include "tools/parsers/repeats.h"
#include "tools/parsers/site_map.h"

namespace tidecp::parsers {
namespace {

// NFS itself, and its mount service.
bool is_nfs(uint64_t port) { return port == 2049 || port == 20048; }

// Lower for ports that are more likely to be a service's: well known, registered, ephemeral.
int tier(uint64_t port) { return (port >= 1024) + (port >= 32768); }

// Clients of NFS, rsh and the like call from these ports.
bool is_reserved(uint64_t port) { return port >= 600 && port < 1024; }

// The usual services among them. Public ones are called through NAT, and so from any port.
constexpr uint64_t kPublicServices[] = {631, 636, 853, 873, 989, 990, 992, 993, 995};
constexpr uint64_t kManagementServices[] = {623, 646, 749, 830, 902};

// Whether the record's start, beside its opposite's, can show which end called. In the middle of
// a connection, either end's record begins first.
bool shows_start(const Sighting& record) {
  return record.unit == Unit::kFlow && !record.is_sampled && !record.has_windows &&
         (record.flags == 0 ? !seems_cut(record) && !record.was_cut : (record.flags & kSyn) != 0);
}

}  // namespace

Ends::Ends(const Sighting& record, std::span<const Key> cell) {
  const uint64_t port = cell[flows::kPort].low;
  const uint64_t from = hash(cell[flows::kSrc], record.src_port);
  const uint64_t to = hash(cell[flows::kDst], port);
  // With no source port, only its id tells a connection from the others between its hosts.
  const uint64_t id = record.src_port == 0 ? record.id : 0;
  key = hash(Key{std::min(from, to), std::max(from, to)}, id << 8 | record.protocol);
  key ^= site_of_host(cell, flows::kSrc) | site_of_host(cell, flows::kDst);
  src_is_first = from <= to;
  rise = tier(port) - tier(record.src_port);
  const uint64_t low = std::min<uint64_t>(port, record.src_port);
  if (!is_reserved(low)) return;
  const bool is_public = std::ranges::count(kPublicServices, low) != 0;
  const bool low_serves = is_public || std::ranges::count(kManagementServices, low) != 0;
  const bool high_serves = is_nfs(port) || is_nfs(record.src_port);
  if (high_serves && !is_public) rise = -rise;
  if (low_serves == high_serves && shows_start(record)) lean = std::exchange(rise, 0);
}

}  // namespace tidecp::parsers
