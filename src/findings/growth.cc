#include "findings/growth.h"

#include "findings/networks.h"
#include "findings/policy.h"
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

Growth::Mode gain(const Labels& before, const Labels& now) {
  Growth::Mode mode;
  if (before.at_most) {
    const std::vector<KeyRange> fresh = before.at_most->left_of(now.sure);
    for (const auto& [first, last] : fresh)
      mode.count += absl::Uint128Low64(number_of(last) - number_of(first)) + 1;
    mode.first = keys_of(fresh, kPolicy.labels_of_growth);
  }
  mode.count = std::max(mode.count, now.count - std::min(now.count, before.count));
  return mode;
}

}  // namespace

void Growth::Mode::write(wire::Writer& writer) const {
  writer.put(count);
  put_keys(writer, first, {});
}

Growth::Mode Growth::Mode::read(wire::Reader& reader) {
  return {reader.get<uint64_t>(), get_keys(reader, {})};
}

Growth Growth::between(const Finding& before, const Finding& now) {
  const auto gain_in = [&](auto count, auto list, auto set) {
    const auto of = [&](const Finding& it) {
      return labels_of(it.*count, it.*list, it.detail.*set, it.detail.is_missing());
    };
    return gain(of(before), of(now));
  };
  // The mode of the subject has one label, so `hosts` is read only for the other.
  return {gain_in(&Finding::sources, &Finding::src, &Detail::hosts),
          gain_in(&Finding::destinations, &Finding::dst, &Detail::hosts),
          gain_in(&Finding::ports, &Finding::port, &Detail::ports)};
}

}  // namespace tidecp::findings
