#include "cluster/ledger/pattern_book.h"

#include "cluster/ledger/state.h"

namespace tidecp::ledger {
namespace {

constexpr size_t kListBytes = 8 << 20;
constexpr size_t kLeastListBytes = 1 << 20;
constexpr size_t kEarlierLists = 4;  // There is room for so many beside the current one.

std::vector<Version> retained_in(const State& state) {
  const auto versions = std::views::keys(state.versions.retained);
  return {versions.begin(), versions.end()};
}

}  // namespace

size_t PatternBook::most_bytes(const State& state) {
  return std::max<size_t>(kLeastListBytes, kListBytes * FindingBook::share_of_limits(state));
}

void PatternBook::apply(const Entry& entry, const RevisePatterns& revise) {
  const State& state = entry.state;
  if (revise.attempt != state.work.attempt) return;
  patterns::List next = *list;
  next.apply(revise.update, state.next_version());
  if (state.roster.protocol() >= kLevel9) next.note_newest(state.next_version());
  next.keep_for(retained_in(state), kEarlierLists * most_bytes(state));
  list = Shared(std::move(next));
}

void PatternBook::forget_expired(const State& state) {
  const std::vector<Version> retained = retained_in(state);
  if (!list->has_unlisted(retained)) return;
  patterns::List next = *list;
  next.keep_for(retained, SIZE_MAX);
  list = Shared(std::move(next));
}

}  // namespace tidecp::ledger
