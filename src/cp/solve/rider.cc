#include "cp/solve/rider.h"

#include <cstring>

namespace tidecp::cp {
namespace {

// The rider follows its part, and its length follows it, so that a large part need not move.
using Length = uint32_t;

void append(Bytes& part, const Bytes& rider) {
  const Length length = rider.size();
  part += rider;
  part.append(reinterpret_cast<const char*>(&length), sizeof(length));
}

Bytes take_off(Bytes& part) {
  Length length = 0;
  const size_t end = part.size() - std::min(part.size(), sizeof(length));
  std::memcpy(&length, part.data() + end, part.size() - end);
  if (length > end) throw Error(Code::kCorrupt, "a message lacks its rider");
  Bytes rider = part.substr(end - length, length);
  part.resize(end - length);
  return rider;
}

}  // namespace

std::vector<Bytes> take_hop(Team& team, std::span<const size_t> receivers, std::vector<Bytes> parts,
                            std::span<const size_t> senders, Rider* rider) {
  if (rider == nullptr) return team.exchange_with(receivers, std::move(parts), senders);
  for (Bytes& part : parts) append(part, rider->value);
  parts = team.exchange_with(receivers, std::move(parts), senders);
  if (parts.empty()) return parts;  // A later hop brings all of it.
  rider->value = take_off(parts.front());
  for (Bytes& part : std::span(parts).subspan(1))
    rider->value = rider->merge(std::move(rider->value), take_off(part));
  return parts;
}

}  // namespace tidecp::cp
