#include "tools/kafka/first_records.h"

#include <algorithm>
#include <vector>

#include "tools/parsers/repeats.h"

namespace tidecp::kafka {
namespace {

using parsers::Copy;
using parsers::kMaxSkew;
using parsers::Row;

uint64_t key_of(const Row& row, bool src_is_first, int64_t start) {
  return hash(Key{row.ends.key, static_cast<uint64_t>(start / kMaxSkew)}, src_is_first);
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
  const Entry entry{arrival.time, arrival.partition, record.observer,
                    static_cast<uint32_t>(record.start % kMaxSkew)};
  Entry& kept = shard.entries.try_emplace(key_of(row, row.ends.src_is_first, record.start), entry)
                    .first->second;
  if (arrival < kept.arrival()) kept = entry;
}

void FirstRecords::make_room(Shard& shard) const {
  int64_t oldest_kept = keep_from_;
  if (shard.entries.size() >= max_shard_size_) {
    std::vector<int64_t> times;
    times.reserve(shard.entries.size());
    for (const auto& [key, entry] : shard.entries) times.push_back(entry.time);
    const auto last_dropped = times.begin() + std::ssize(times) / 4;
    std::ranges::nth_element(times, last_dropped);
    if (*last_dropped >= oldest_kept) shard.lost_until = std::max(shard.lost_until, *last_dropped);
    oldest_kept = std::max(oldest_kept, *last_dropped + 1);
  }
  absl::erase_if(shard.entries, [&](const auto& it) { return it.second.time < oldest_kept; });
  shard.room = std::min(2 * shard.entries.size() + 1, max_shard_size_);
}

template <class Fits>
bool FirstRecords::has_near(const Shard& shard, const Row& row, bool src_is_first, Fits fits) {
  const int64_t own = row.sighting->start;
  return std::ranges::any_of(std::array{own, own - kMaxSkew, own + kMaxSkew}, [&](int64_t time) {
    const auto found = shard.entries.find(key_of(row, src_is_first, time));
    if (found == shard.entries.end()) return false;
    const int64_t start = time - time % kMaxSkew + found->second.start;
    return std::abs(start - own) <= kMaxSkew && fits(found->second, start);
  });
}

Copy FirstRecords::copy_of(const Row& row, Arrival arrival) {
  Shard& shard = shards_[row.ends.key % kShards];
  const std::scoped_lock lock(shard.mutex);
  const auto is_original = [&](const Entry& it, int64_t /*start*/) {
    return it.partition != arrival.partition && it.observer != row.sighting->observer &&
           it.arrival() < arrival;
  };
  if (has_near(shard, row, row.ends.src_is_first, is_original)) return Copy::kYes;
  // No record arrives before its flow has begun.
  return (row.sighting->start - kMaxSkew) / 1000 <= shard.lost_until ? Copy::kPerhaps : Copy::kNo;
}

bool FirstRecords::has_request(const Row& row, Arrival arrival) {
  Shard& shard = shards_[row.ends.key % kShards];
  const std::scoped_lock lock(shard.mutex);
  const auto is_earlier = [&](const Entry& it, int64_t start) {
    return std::pair(start, it.arrival()) < std::pair(row.sighting->start, arrival);
  };
  std::optional<int64_t> request;
  has_near(shard, row, !row.ends.src_is_first, [&](const Entry& it, int64_t start) {
    if (it.partition != arrival.partition && is_earlier(it, start)) request = start;
    return request.has_value();
  });
  // That one may have answered an earlier record of this flow.
  return request && !has_near(shard, row, row.ends.src_is_first,
                              [&](const Entry& /*it*/, int64_t start) { return start < *request; });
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
