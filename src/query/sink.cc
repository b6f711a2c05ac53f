#include "query/sink.h"

#include <numeric>

namespace tidecp::query {

using flows::kPort;

Sink::Sink(const Query& query, const flows::Schema& schema, Tally& tally)
    : query(query),
      modes(schema.modes()),
      is_flows(schema.is_flows()),
      tally(tally),
      keys(query.keys),
      needed(query.group_by) {
  if (is_flows) {
    flows::KeyRanges plain{{Key(), {0, flows::last_label(flows::Ports::kPlain)}}};
    if (keys[kPort]) plain = plain.within(*keys[kPort]);
    std::vector<flows::KeyRange> ranges;
    for (const auto [first, last] : plain.all()) {
      ranges.push_back({flows::unsure_port(first), flows::unsure_port(last)});
    }
    unsure = flows::KeyRanges(ranges);
    ranges.insert(ranges.begin(), plain.all().begin(), plain.all().end());
    if (keys[kPort]) keys[kPort].emplace(std::move(ranges));
  }
  if (!query.boxes) return;
  boxes.emplace(*query.boxes);
  needed.resize(modes);
  std::iota(needed.begin(), needed.end(), 0);
}

std::vector<uint8_t> Sink::decoded(bool has_unsure) const {
  std::vector<uint8_t> all = needed;
  if (has_unsure && std::ranges::count(all, kPort) == 0) all.push_back(kPort);
  return all;
}

}  // namespace tidecp::query
