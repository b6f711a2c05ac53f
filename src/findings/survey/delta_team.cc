#include "findings/survey/delta_team.h"

#include "base/delta.h"

namespace tidecp::findings {
namespace {

template <class T>
T& next_of(std::vector<T>& steps, size_t& taken) {
  if (steps.size() == taken) steps.emplace_back();
  return steps[taken++];
}

}  // namespace

Bytes DeltaTeam::reduce(Bytes mine, Merge merge) {
  std::map<size_t, Bytes>& last = next_of(memory_.reductions, reductions_);
  const auto message = [&] {
    return is_root() ? Bytes() : wire::encode(std::pair(seat(), delta_of(mine, last[seat()])));
  };
  team_.reduce(message(), [&](BytesView /*earlier*/, BytesView later) {
    const auto [sender, delta] = wire::decode<std::pair<size_t, Bytes>>(later);
    last[sender] = patched(last[sender], delta);
    mine = merge(std::move(mine), last[sender]);
    return message();
  });
  if (!is_root()) last[seat()] = mine;
  return mine;
}

Bytes DeltaTeam::broadcast(Bytes value) {
  if (size() == 1) return value;
  Bytes& last = next_of(memory_.broadcasts, broadcasts_);
  const Bytes delta = team_.broadcast(is_root() ? delta_of(value, last) : Bytes());
  return last = is_root() ? std::move(value) : patched(last, delta);
}

}  // namespace tidecp::findings
