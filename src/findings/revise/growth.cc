#include "findings/revise/growth.h"

#include "findings/networks.h"
#include "findings/policy.h"
#include "findings/reach.h"
#include "findings/runs.h"

namespace tidecp::findings {
namespace {

// What a finding knows of one mode.
struct Labels {
  uint64_t count;
  std::vector<KeyRange> sure;       // Labels that it has,
  std::optional<Networks> at_most;  // and a set beyond which it has none.
};

Labels labels_of(uint64_t count, std::span<const Key> list, const KeySet& set, bool is_missing) {
  const Networks listed = Networks::of({}, list);
  if (list.size() >= count) return {count, listed.ranges(), listed};
  if (is_missing) return {count, listed.ranges(), std::nullopt};
  const Networks all = Networks::of(set.ranges(), list);
  return {count, (set.is_exact ? all : listed).ranges(), all};
}

Growth::Mode gain(const Labels& before, const Labels& now, size_t most_labels) {
  Growth::Mode mode;
  if (before.at_most) {
    const std::vector<KeyRange> fresh = before.at_most->left_of(now.sure);
    for (const auto& [first, last] : fresh)
      mode.count += absl::Uint128Low64(number_of(last) - number_of(first)) + 1;
    mode.first = keys_of(fresh, most_labels);
  }
  mode.count = std::max(mode.count, now.count - std::min(now.count, before.count));
  return mode;
}

}  // namespace

void Growth::Mode::write(wire::Writer& writer) const {
  writer.put(count);
  put_runs(writer, runs_of(first), {});
}

Growth::Mode Growth::Mode::read(wire::Reader& reader) {
  return {reader.get<uint64_t>(), keys_of(get_runs(reader, {}), kPolicy.hideable_labels_of_growth)};
}

Growth Growth::between(const Finding& before, const Finding& now) {
  // `hosts` is of one mode, and the other's list is then complete.
  const auto modes_of = [](const Finding& it) {
    const Detail& detail = it.detail;
    const KeySet& sources = it.kind == Kind::kDistributedScan ? it.scanners : detail.hosts;
    return std::array{labels_of(it.sources, it.src, sources, detail.is_missing()),
                      labels_of(it.destinations, it.dst, detail.hosts, detail.is_missing()),
                      labels_of(it.ports, it.port, detail.ports, detail.is_missing())};
  };
  const std::array old = modes_of(before);
  const std::array next = modes_of(now);
  const size_t most =
      is_of_one_source(now.kind) ? kPolicy.labels_of_growth : kPolicy.hideable_labels_of_growth;
  return {gain(old[0], next[0], most), gain(old[1], next[1], most), gain(old[2], next[2], most)};
}

void Growth::hide(const Networks& hosts, const Finding& rest) {
  const auto keep = [&](Mode& mode, const Networks& left, bool is_hideable) {
    mode.count -= std::erase_if(mode.first, [&](Key it) {
      return !left.contains(it) || (is_hideable && hosts.contains(it));
    });
  };
  keep(src, sources_of(rest), true);
  keep(dst, destinations_of(rest), false);
  keep(port, ports_of(rest), false);
}

}  // namespace tidecp::findings
