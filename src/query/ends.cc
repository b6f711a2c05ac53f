#include "query/query.h"

namespace tidecp::query {
namespace {

flows::KeyRanges all_but(const flows::KeyRanges& set) {
  constexpr uint64_t kOnes = UINT64_MAX;
  std::vector<flows::KeyRange> gaps;
  Key next;
  for (const auto& [first, last] : set.all()) {
    if (next < first) gaps.push_back({next, {first.high - (first.low == 0), first.low - 1}});
    if (last == Key{kOnes, kOnes}) return flows::KeyRanges(std::move(gaps));
    next = {last.high + (last.low == kOnes), last.low + 1};
  }
  gaps.push_back({next, {kOnes, kOnes}});
  return flows::KeyRanges(std::move(gaps));
}

}  // namespace

void Query::narrow(int mode, const flows::KeyRanges& set) {
  keys[mode] = keys[mode] ? keys[mode]->within(set) : set;
}

// The cells with an end in a set are those from it, and those into it from elsewhere.
void Query::for_each_pass(absl::FunctionRef<void(const Query&)> visit) const {
  if (ends.sets.empty()) return visit(*this);
  const flows::KeyRanges& set = ends.sets.back();
  for (const int mode : {0, 1}) {
    Query pass = *this;
    pass.ends.sets.pop_back();
    pass.narrow(mode, set);
    if (mode == 1) pass.narrow(0, all_but(set));
    const auto is_empty = [](const auto& it) { return it && it->all().empty(); };
    if (std::ranges::none_of(pass.keys, is_empty)) pass.for_each_pass(visit);
  }
}

}  // namespace tidecp::query
