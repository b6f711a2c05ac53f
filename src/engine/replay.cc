#include "engine/replay.h"

#include <bitset>

#include "base/parallel.h"
#include "engine/attempt/delivery.h"
#include "engine/attempt/tasks.h"

namespace tidecp::engine {
namespace {

// A step of a replay reads about this many entries on each member, or a round's if that is less.
constexpr uint64_t kReplayStepEntries = 500'000;

// The steps that may be under way between two of its stages.
constexpr size_t kLeastAhead = 3;
constexpr size_t kMostAhead = 9;

constexpr int kSieveBits = 14;

void store_replayed(const Attempt& attempt, const Stretch& stretch,
                    std::vector<tensor::Entries> entries, Share& share) {
  parallel_for(entries.size(),
               [&](size_t i, int /*slot*/) { stretch.drop_saved(entries[i], attempt.atom); });
  share.arrears->pay_for(attempt, entries, share.store);
  // Some of the restored cells have that stamp already, and stamps must not fall.
  share.store.compact(10 * share.store.apply(entries, share.through).pieces());
}

}  // namespace

// Every member decodes a part of the stripes, whether it needs any. One step's stripes are fetched,
// the last one's are dealt out, and the entries of the one before are stored, all at the same time.
void replay(const Attempt& attempt, Team& team, const Stretch& stretch,
            std::span<const Range> ranges, Share& share) {
  Env& env = attempt.env();
  const std::vector<ledger::StripeNumber> ends = team.agree(locked(env, [&] {
    attempt.insist_on_current();
    const uint64_t most = std::min(kReplayStepEntries * team.size(), attempt.version_entries());
    std::vector<ledger::StripeNumber> all{stretch.after};
    while (all.back() < stretch.through) {
      all.push_back(stripes_holding(most, attempt.state().catalog, all.back(), stretch.through));
    }
    return all;
  }));
  const size_t steps = ends.size() - 1;
  std::vector<std::vector<Fetched>> stripes(steps);
  std::vector<std::vector<tensor::Entries>> entries(steps);
  const auto owner = owners_within(ranges, *share.placement, team);
  // Most entries lie in no lost tile, and their first bits tell that without a search.
  std::bitset<1 << kSieveBits> may_be_lost;
  for (const auto [first, last] : ranges) {
    for (size_t i = first >> (64 - kSieveBits); i <= last >> (64 - kSieveBits); ++i) {
      may_be_lost.set(i);
    }
  }
  const auto seat_at = [&](Position at) {
    return may_be_lost[at >> (64 - kSieveBits)] ? owner(at) : team.size();
  };
  const std::array<Stage, 3> stages{
      [&](size_t i) {
        stripes[i] =
            locked(env, [&] { return fetch_own_stripes(attempt, team, ends[i], ends[i + 1]); });
      },
      [&](size_t i) {
        entries[i] =
            deliver(team, std::exchange(stripes[i], {}), share.window_start, attempt.atom, seat_at)
                .entries;
      },
      [&](size_t i) { store_replayed(attempt, stretch, std::move(entries[i]), share); }};
  // Storing pauses while it reads a period. If few entries are kept, the others can go on for long.
  const size_t ahead = std::clamp(share.placement->size() / ranges.size(), kLeastAhead, kMostAhead);
  run_pipeline(env, steps, stages, Priority::kNormal, ahead);
}

}  // namespace tidecp::engine
