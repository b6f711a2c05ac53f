#include "tools/parsers/past.h"

#include <algorithm>
#include <vector>

namespace tidecp::parsers {
namespace {

// Whether another record of the connection is due, perhaps only in half an hour.
bool is_open(const Connection& connection) {
  if (connection.unended > 0) return true;
  return !connection.is_closed() && (connection.was_cut || connection.phase != Phase::kNone ||
                                     connection.id != 0 || (connection.flags & kAck) != 0);
}

}  // namespace

Connection* Past::find(uint64_t ends) {
  const auto found = connections_.find(ends);
  return found == connections_.end() ? nullptr : &found->second;
}

Connection& Past::put(uint64_t ends, const Connection& connection) {
  if (connections_.size() >= max_connections_) forget_oldest();
  return connections_.insert_or_assign(ends, connection).first->second;
}

// Open connections have a share of their own, so that a flood of short ones cannot push them out.
void Past::forget_oldest() {
  std::array<std::vector<uint64_t>, 2> rows;
  for (const auto& [ends, connection] : connections_) {
    rows[is_open(connection)].push_back(connection.row);
  }
  std::array<uint64_t, 2> oldest_kept{};
  for (const bool open : {false, true}) {
    const size_t share = open ? max_connections_ * 3 / 5 : max_connections_ / 5;
    if (rows[open].size() <= share) continue;
    const auto oldest = rows[open].end() - static_cast<ptrdiff_t>(share);
    std::ranges::nth_element(rows[open], oldest);
    oldest_kept[open] = *oldest;
  }
  absl::erase_if(connections_,
                 [&](const auto& it) { return it.second.row < oldest_kept[is_open(it.second)]; });
}

}  // namespace tidecp::parsers
