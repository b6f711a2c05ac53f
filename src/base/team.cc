#include "base/team.h"

#include <algorithm>
#include <numeric>

namespace tidecp {
namespace {

std::vector<double> read_sums(const Bytes& bytes, size_t count) {
  auto sums = wire::decode<std::vector<double>>(bytes);
  if (sums.size() != count) throw Error(Code::kCorrupt, "sums of different sizes");
  return sums;
}

}  // namespace

std::vector<NodeId> first_nodes(size_t count) {
  std::vector<NodeId> nodes(count);
  std::iota(nodes.begin(), nodes.end(), 0);
  return nodes;
}

Team::Team(std::vector<NodeId> members, size_t seat)
    : members_(std::move(members)), seats_(members_.back() + 1, size()), seat_(seat) {
  for (uint32_t place = 0; place < size(); ++place) seats_[members_[place]] = place;
}

std::vector<Hop> Team::hops() const {
  std::vector<size_t> everyone(size());
  std::iota(everyone.begin(), everyone.end(), 0);
  return {{everyone, everyone, {everyone.begin(), everyone.end()}}};
}

std::vector<Bytes> Team::exchange_with(std::span<const size_t> receivers, std::vector<Bytes> parts,
                                       std::span<const size_t> senders) {
  std::vector<Bytes> by_seat(size());
  for (size_t i = 0; i < receivers.size(); ++i) by_seat[receivers[i]] = std::move(parts[i]);
  by_seat = exchange(std::move(by_seat));
  std::vector<Bytes> received;
  received.reserve(senders.size());
  for (const size_t seat : senders) received.push_back(std::move(by_seat[seat]));
  return received;
}

Bytes Team::add(Bytes earlier, Bytes later) {
  auto total = wire::decode<std::vector<double>>(earlier);
  std::ranges::transform(total, read_sums(later, total.size()), total.begin(), std::plus());
  return wire::encode(total);
}

void Team::sum(std::span<double> values) {
  if (size() == 1) return;
  const Bytes total = broadcast(reduce(wire::encode(values), add));
  std::ranges::copy(read_sums(total, values.size()), values.begin());
}

}  // namespace tidecp
