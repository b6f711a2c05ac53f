#include "engine/balance/hand_over.h"

#include <ranges>

#include "base/parallel.h"
#include "base/ranges.h"
#include "engine/attempt/delivery.h"
#include "factors/redeal.h"

namespace tidecp::engine {

using partition::Placement;
using tensor::PackedEntries;

void HandOver::note_spread(const partition::Edits& edits) {
  for (const Placement::Edit& edit : edits) spread_at_.insert(edit.first);
}

void HandOver::finish(Team& team, Share planned, Share& live) const {
  // It may hold cells that have expired.
  if (is_void_ || planned.window_start != live.window_start) return;
  const std::vector<Range> ranges = changed_ranges(*planned.placement);
  planned.through = live.through;
  catch_up(team, ranges, planned);
  live.store.graft(planned.store, ranges);
  partition::Edits edits = before_->edits_to(*planned.placement);
  std::erase_if(edits, [&](const auto& edit) { return !contains(ranges, edit.first); });
  live.placement = Shared(live.placement->edited(edits));
  live.model.rows = factors::redeal(team, live.model.rows, *live.placement);
}

// Each is made of whole tiles, both before and after.
std::vector<Range> HandOver::changed_ranges(const Placement& planned) const {
  std::vector<Range> ranges;
  for (size_t was = 0, is = 0; was < before_->size(); ++was, ++is) {
    if (before_->range(was) == planned.range(is) && before_->owner(was) == planned.owner(is)) {
      continue;
    }
    const Position first = planned.range(is).first;
    while (before_->range(was).last != planned.range(is).last) {
      ++(before_->range(was).last < planned.range(is).last ? was : is);
    }
    const Range range{first, planned.range(is).last};
    const auto spread = spread_at_.lower_bound(first);
    if (spread == spread_at_.end() || *spread > range.last) ranges.push_back(range);
  }
  return ranges;
}

// Round by round, so that the tiles' arriving loads decay as the others' did.
void HandOver::catch_up(Team& team, std::span<const Range> ranges, Share& planned) const {
  const auto seat_at = owners_within(ranges, *planned.placement, team);
  std::vector<std::pair<size_t, const PackedEntries*>> all;
  for (size_t round = 0; round < missed_.size(); ++round) {
    for (const PackedEntries& entries : missed_[round]) all.emplace_back(round, &entries);
  }
  std::vector<std::vector<std::pair<size_t, Bytes>>> dealt(all.size());
  parallel_for(all.size(), [&](size_t i, int /*slot*/) {
    const auto [round, entries] = all[i];
    const std::vector<PackedEntries> parts =
        entries->scatter(team.size(), planned.store.atom(), seat_at);
    for (size_t seat = 0; seat < team.size(); ++seat) {
      if (!parts[seat].empty())
        dealt[i].emplace_back(seat, wire::encode(round) + wire::encode(parts[seat]));
    }
  });
  std::vector<Bytes> outgoing(team.size());
  for (const auto& [seat, bytes] : dealt | std::views::join) outgoing[seat] += bytes;
  dealt.clear();
  std::vector<std::vector<PackedEntries>> arrived(missed_.size());
  for (const Bytes& bytes : team.exchange(std::move(outgoing))) {
    for (wire::Reader reader(bytes); !reader.rest().empty();) {
      std::vector<PackedEntries>& round = arrived.at(reader.get<size_t>());
      round.push_back(reader.get<PackedEntries>());
    }
  }
  for (const std::vector<PackedEntries>& round : arrived)
    planned.store.apply(round, planned.through);
}

}  // namespace tidecp::engine
