#include "tools/kafka/first_records.h"

#include <algorithm>
#include <vector>

#include "tools/parsers/repeats.h"

namespace tidecp::kafka {
namespace {

using parsers::Copy;
using parsers::kMaxSkew;
using parsers::Row;

// Enough to see what a record's original may itself be a copy of, and that one's rivals.
constexpr int64_t kReach = 3 * kMaxSkew;

uint64_t key_of(const Row& row, bool src_is_first, int64_t start, uint64_t slot) {
  return hash(Key{row.ends.key, static_cast<uint64_t>(start / kMaxSkew) << 8 | slot}, src_is_first);
}

}  // namespace

bool FirstRecords::may_begin(const Row& row) {
  const parsers::Sighting& record = *row.sighting;
  return parsers::may_be_copy(record) && !record.is_report && record.way != parsers::Way::kReply &&
         (row.ends.rise <= 0 || record.way == parsers::Way::kRequest) &&
         parsers::midway_of(record) != parsers::Midway::kYes;
}

void FirstRecords::add(const Row& row, Arrival arrival) {
  const parsers::Sighting& record = *row.sighting;
  Shard& shard = shards_[row.ends.key % kShards];
  const std::scoped_lock lock(shard.mutex);
  if (shard.entries.size() >= shard.room) make_room(shard);
  Entry entry{arrival.time, arrival.partition, record.observer,
              static_cast<uint32_t>(record.start % kMaxSkew)};
  for (uint64_t slot = 0, own = 0; slot < kSlots; ++slot) {
    const auto found = shard.entries.find(key_of(row, row.ends.src_is_first, record.start, slot));
    if (found == shard.entries.end()) break;
    const Entry& it = found->second;
    if (it.observer != entry.observer || it.partition != entry.partition) continue;
    if (++own == kSlotsOfRouter || (it.start == entry.start && it.arrival() <= arrival)) return;
  }
  for (uint64_t slot = 0; slot < kSlots; ++slot) {
    const auto [kept, is_new] =
        shard.entries.try_emplace(key_of(row, row.ends.src_is_first, record.start, slot), entry);
    if (is_new) return;
    if (kept->second.arrival() < entry.arrival()) std::swap(kept->second, entry);
  }
}

void FirstRecords::make_room(Shard& shard) const {
  int64_t oldest_kept = keep_from_;
  if (shard.entries.size() >= max_shard_size_) {
    std::vector<int64_t> times;
    times.reserve(shard.entries.size());
    for (const auto& [key, entry] : shard.entries) times.push_back(entry.time);
    const auto last_dropped = times.begin() + std::ssize(times) / 4;
    std::ranges::nth_element(times, last_dropped);
    if (*last_dropped >= oldest_kept)
      shard.lost_until = std::max<int64_t>(shard.lost_until, *last_dropped);
    oldest_kept = std::max(oldest_kept, *last_dropped + 1);
  }
  absl::erase_if(shard.entries, [&](const auto& it) { return it.second.time < oldest_kept; });
  shard.room = std::min(2 * shard.entries.size() + 1, max_shard_size_);
}

FirstRecords::Near FirstRecords::near(const Shard& shard, const Row& row, bool src_is_first,
                                      int64_t reach) {
  const int64_t own = row.sighting->start;
  Near near;
  for (int64_t time = own - reach; time <= own + reach; time += kMaxSkew) {
    absl::InlinedVector<uint16_t, 8> observers;
    for (uint64_t slot = 0; slot < kSlots; ++slot) {
      const auto found = shard.entries.find(key_of(row, src_is_first, time, slot));
      if (found == shard.entries.end()) break;
      const Entry& it = found->second;
      const int64_t start = time - time % kMaxSkew + it.start;
      if (std::abs(start - own) <= reach)
        near.records.push_back({it.arrival(), start, it.observer});
      observers.push_back(it.observer);
      near.is_crowded |=
          slot == kSlots - 1 || std::ranges::count(observers, it.observer) == kSlotsOfRouter;
    }
  }
  return near;
}

bool FirstRecords::may_copy(std::span<const Record> records, const Record& other) {
  const Record& own = records.back();
  return other.arrival.partition != own.arrival.partition && other.observer != own.observer &&
         std::abs(other.start - own.start) <= kMaxSkew;
}

// The other router's record with the nearest start, unless an earlier one of this router is nearer
// to that. It rests on no other verdict, so consumers that began at different times agree.
std::optional<size_t> FirstRecords::original(std::span<const Record> records) {
  const auto distance = [](const Record& a, const Record& b) {  // Both break a tie alike.
    return std::pair(std::abs(a.start - b.start),
                     (a.start < b.start) == (a.arrival.partition < b.arrival.partition));
  };
  const Record& own = records.back();
  std::optional<size_t> nearest;
  for (size_t at = 0; at < records.size(); ++at) {
    if (may_copy(records, records[at]) &&
        (!nearest || distance(own, records[at]) < distance(own, records[*nearest]))) {
      nearest = at;
    }
  }
  if (!nearest) return std::nullopt;
  const auto is_nearer = [&, other = records[*nearest]](const Record& it) {
    return it.observer == own.observer && distance(it, other) < distance(own, other);
  };
  return std::ranges::any_of(records, is_nearer) ? std::nullopt : nearest;
}

Copy FirstRecords::judge(std::span<const Record> records) {
  const size_t own = records.size() - 1;
  absl::InlinedVector<size_t, 8> firsts;                  // Of each record's flow.
  absl::InlinedVector<bool, 8> is_taken(records.size());  // This router is in that flow already.
  for (size_t at = 0; at <= own; ++at) {
    const std::optional<size_t> earlier = original(records.first(at + 1));
    firsts.push_back(earlier ? firsts[*earlier] : at);
    if (at < own && records[at].observer == records[own].observer) is_taken[firsts[at]] = true;
  }
  if (firsts[own] != own) return is_taken[firsts[own]] ? Copy::kPerhaps : Copy::kYes;
  for (size_t at = 0; at < own; ++at) {
    if (may_copy(records, records[at]) && !is_taken[firsts[at]]) return Copy::kPerhaps;
  }
  return Copy::kNo;
}

std::optional<FirstRecords::Record> FirstRecords::nearest_own(const Near& near, const Record& own,
                                                              int64_t reach) {
  const auto distance = [&](const Record& it) { return std::abs(it.start - own.start); };
  std::optional<Record> nearest;
  for (const Record& it : near.records) {
    if (it.observer == own.observer && distance(it) <= reach &&
        (!nearest || distance(it) < distance(*nearest))) {
      nearest = it;
    }
  }
  return nearest;
}

void FirstRecords::end_at(Near& near, const Record& own) {
  near.records.push_back(own);
  std::ranges::sort(near.records);
  const auto first = std::ranges::find_if(near.records, [&](const Record& it) {
    return it.start == own.start && it.observer == own.observer &&
           it.arrival.partition == own.arrival.partition;
  });
  near.records.erase(first + 1, near.records.end());
}

Copy FirstRecords::copy_of(const Row& row, Arrival arrival) {
  const Record own{arrival, row.sighting->start, row.sighting->observer};
  Shard& shard = shards_[row.ends.key % kShards];
  std::unique_lock lock(shard.mutex);
  Near same = near(shard, row, row.ends.src_is_first, kReach);
  Near opposites = row.ends.rise == 0 ? near(shard, row, !row.ends.src_is_first, kReach) : Near{};
  lock.unlock();
  const auto is_others = [&](const Record& it) {
    return it.observer != own.observer && it.arrival.partition != arrival.partition;
  };
  if (std::ranges::none_of(same.records, is_others)) return Copy::kNo;
  if (same.is_crowded) return Copy::kPerhaps;
  end_at(same, own);
  const Copy copy = judge(same.records);
  if (copy != Copy::kYes) return copy;

  // The opposites of a record that is left out go with it, so it must be known for the request.
  const std::optional<Record> opposite = nearest_own(opposites, own, kMaxSkew);
  const bool is_answered = opposite && opposite->start >= own.start;
  if (row.ends.rise == 0 && row.ends.lean >= 0 && row.sighting->way == parsers::Way::kUnknown &&
      !is_answered)
    return Copy::kPerhaps;

  // The first record may be left out as the reply to an earlier opposite of its own router.
  size_t first = same.records.size() - 1;
  while (const auto earlier = original(std::span(same.records).first(first + 1))) first = *earlier;
  const std::optional<Record> request = nearest_own(opposites, same.records[first], kReach);
  if (request && request->start < same.records[first].start) return Copy::kPerhaps;

  // Between like ports, the other router may have left the whole connection out for this one's
  // opposite. So the router with the first record of either direction never yields.
  if (!opposite || same.records[original(same.records).value_or(0)] < *opposite) return Copy::kYes;
  end_at(opposites, *opposite);
  return std::max(judge(opposites.records), Copy::kPerhaps);
}

// No record arrives before its flow has begun.
bool FirstRecords::may_lack(const Row& row) {
  return (row.sighting->start - kMaxSkew) / 1000 <= shards_[row.ends.key % kShards].lost_until;
}

bool FirstRecords::has_request(const Row& row, Arrival arrival) {
  Shard& shard = shards_[row.ends.key % kShards];
  const std::scoped_lock lock(shard.mutex);
  const int64_t start = row.sighting->start;
  const Near same = near(shard, row, row.ends.src_is_first, kMaxSkew);
  const Near opposites = near(shard, row, !row.ends.src_is_first, kMaxSkew);
  const auto is_elsewhere = [&](const Record& it) {
    return it.arrival.partition != arrival.partition;
  };
  if (std::ranges::none_of(opposites.records, is_elsewhere)) return false;

  // Another router's clock may be off by more than the time of an answer.
  if (const std::optional<Record> own =
          nearest_own(opposites, {arrival, start, row.sighting->observer}, kMaxSkew)) {
    const std::optional<Record> answer =
        nearest_own(near(shard, row, row.ends.src_is_first, kReach), *own, kMaxSkew);
    if (answer && answer->start != start) return false;  // It belongs to another call.
    if (own->start != start) return own->start < start;
    if (row.ends.lean != 0) return row.ends.lean > 0;
    const Arrival first = std::ranges::min(opposites.records).arrival;
    return std::ranges::all_of(same.records, [&](const Record& it) { return first < it.arrival; });
  }
  std::optional<int64_t> request;
  for (const Record& it : opposites.records) {
    if (is_elsewhere(it) && std::pair(it.start, it.arrival) < std::pair(start, arrival))
      request = std::max(request.value_or(it.start), it.start);
  }
  // That one may have answered an earlier record of this flow.
  return request &&
         std::ranges::none_of(same.records, [&](const Record& it) { return it.start < *request; });
}

void FirstRecords::clear() {
  keep_from_ = INT64_MIN;
  for (Shard& shard : shards_) {
    const std::scoped_lock lock(shard.mutex);
    shard.entries.clear();
    shard.lost_until = INT64_MIN;
  }
}

}  // namespace tidecp::kafka
