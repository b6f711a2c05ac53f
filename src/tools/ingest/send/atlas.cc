#include "tools/ingest/send/atlas.h"

#include <algorithm>

namespace tidecp::ingest {
namespace {

constexpr uint64_t kDaySeconds = 86400;
constexpr Duration kFreshness = 30s;

// The cluster lists a log by its first time, so the search goes back until it has met this many.
constexpr size_t kEnoughLogs = 4096;
constexpr uint64_t kSearchGrowth = 8;

}  // namespace

// A trail that is listed again replaces the old one. Others stay, for readings that are under way.
void Atlas::renew() {
  const std::lock_guard lock(mutex_);
  const Time now = std::chrono::steady_clock::now();
  if (now < renewed_at_ + kFreshness) return;
  renewed_at_ = now;
  days_.clear();
  if (trails_.size() < kEnoughLogs * kSearchGrowth) return;
  trails_.clear();
  producers_.clear();
}

void Atlas::flag(std::span<Record> records) {
  const auto timed = std::ranges::find_if(records, &Record::seconds);
  const std::lock_guard lock(mutex_);
  for (const auto& [producer, trail] : catalog_.take_trails()) {
    if (!trails_.contains(producer)) add(producer, trail);
  }
  if (timed != records.end()) list(timed->seconds / kDaySeconds);
  for (Record& record : records) record.may_be_landmark = producers_.contains(record.mark());
}

void Atlas::note(const std::string& producer, const Trail& trail) {
  const std::lock_guard lock(mutex_);
  add(producer, trail);
}

void Atlas::retract(const std::string& producer) {
  const std::lock_guard lock(mutex_);
  remove(producer);
  days_.clear();
}

std::vector<Atlas::Entry> Atlas::beginning(Records records) {
  const std::lock_guard lock(mutex_);
  const auto producers = producers_.find(records.front().mark());
  if (producers == producers_.end()) return {};
  std::vector<Entry> found;
  for (const std::string& producer : producers->second) {
    const Trail& trail = trails_.at(producer);
    for (const Landmark& landmark : trail.landmarks) {
      if (!landmark.begins(records)) continue;
      const uint64_t below = trail.landmarks.back().end() - landmark.records;
      found.push_back({producer,
                       landmark,
                       trail.lead_of(landmark),
                       {trail.last_seconds, below},
                       landmark.records == trail.inherited});
    }
  }
  std::ranges::sort(found, std::greater(), &Entry::reach);
  return found;
}

Atlas::Lead Atlas::lead_at(uint64_t seconds) {
  const std::lock_guard lock(mutex_);
  Lead lead;
  for (const auto& [producer, trail] : trails_) {
    if (!trail.times().spans(seconds)) continue;
    if (trail.landmarks.back().records > lead.records) {
      lead.records = std::max(lead.records, trail.longest_lead());
    }
    lead.last_seconds = std::max(lead.last_seconds, trail.times().usual_last);
  }
  return lead;
}

// The search from a day that was listed has covered the days before that.
void Atlas::list(uint64_t day) {
  const auto later = days_.lower_bound(day);
  if (later != days_.end() && *later == day) return;
  const uint64_t least = later == days_.begin() ? 0 : *std::prev(later) + 2;
  size_t logs = 0;
  for (uint64_t end = day + 2, days = 3; end > least && logs < kEnoughLogs; days *= kSearchGrowth) {
    const uint64_t first = end - std::min(days, end - least);
    for (const SentLog& log : catalog_.sent_in({first * kDaySeconds, end * kDaySeconds})) {
      add(log.slot.producer, log.cursor.trail);
      ++logs;
    }
    end = first;
  }
  days_.insert(day);
}

void Atlas::add(const std::string& producer, const Trail& trail) {
  if (trail.landmarks.empty()) return;
  remove(producer);
  trails_[producer] = trail;
  for (const Landmark& landmark : trail.landmarks) producers_[landmark.mark].push_back(producer);
}

void Atlas::remove(const std::string& producer) {
  const auto known = trails_.extract(producer);
  if (!known) return;
  for (const Landmark& old : known.mapped().landmarks) {
    std::vector<std::string>& alike = producers_[old.mark];
    std::erase(alike, producer);
    if (alike.empty()) producers_.erase(old.mark);
  }
}

}  // namespace tidecp::ingest
