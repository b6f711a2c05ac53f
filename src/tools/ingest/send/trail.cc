#include "tools/ingest/send/trail.h"

#include <algorithm>
#include <cmath>

#include "base/key.h"

namespace tidecp::ingest {
namespace {

using Marks = std::array<uint32_t, Landmark::kRecords>;

// A setback that is this many times smaller than another is only a log's usual disorder.
constexpr uint64_t kSetbackRange = 16;

// A landmark is tried each time that a log has grown by one part in so many.
constexpr uint64_t kGrowthParts = 64;

// A time that lies so many seconds beyond all but a few others is a stray.
constexpr uint64_t kMaxLeap = 1800;

uint16_t hash_of(const Marks& marks) {
  uint64_t sum = 0;
  for (const uint32_t mark : marks) sum = hash(Key{sum, mark});
  return static_cast<uint16_t>(sum);
}

template <class T>
void read_fixed(wire::Reader& reader, T& value) {
  const BytesView bytes = reader.raw(sizeof value);
  std::memcpy(&value, bytes.data(), bytes.size());
}

}  // namespace

bool Landmark::begins(Records below) const {
  if (below.size() < kRecords || below.front().mark() != mark) return false;
  Marks marks;
  std::ranges::transform(below.first(kRecords), marks.begin(), &Record::mark);
  return hash_of(marks) == run;
}

void Landmark::write(wire::Writer& writer) const {
  writer.put(records);
  writer.raw(&hash, sizeof hash);
  writer.raw(&mark, sizeof mark);
  writer.raw(&run, sizeof run);
  writer.put(setback << 1 | uint64_t{spans_times});
}

Landmark Landmark::read(wire::Reader& reader) {
  Landmark landmark{reader.varint()};
  read_fixed(reader, landmark.hash);
  read_fixed(reader, landmark.mark);
  read_fixed(reader, landmark.run);
  const uint64_t rest = reader.varint();
  landmark.spans_times = (rest & 1) != 0;
  landmark.setback = rest >> 1;
  return landmark;
}

uint64_t Trail::lead_of(const Landmark& landmark) const {
  const auto own = std::ranges::lower_bound(landmarks, landmark.records, {}, &Landmark::records);
  return landmark.records - (own == landmarks.begin() ? 0 : std::prev(own)->records + 1);
}

uint64_t Trail::longest_lead() const {
  uint64_t longest = 0;
  for (const Landmark& landmark : landmarks) longest = std::max(longest, lead_of(landmark));
  return longest;
}

std::optional<Landmark> Trail::setback_at(uint64_t records) const {
  const auto at = std::ranges::find(landmarks, records, &Landmark::records);
  if (at != landmarks.end() && at->setback > 0) return *at;
  return last_setback && last_setback->records == records ? last_setback : std::nullopt;
}

void Trail::cut(uint64_t records) {
  if (last_setback && last_setback->records >= records) last_setback.reset();
  std::erase_if(landmarks, [&](const Landmark& it) { return it.end() > records; });
}

// Setbacks get up to half of the room. The others lie evenly by the root of their depth.
void Trail::thin() {
  const auto has_setback = [](const Landmark& it) { return it.setback > 0; };
  const size_t setbacks = std::ranges::count_if(landmarks, has_setback);
  const bool drops_setback = 2 * setbacks > landmarks.size();
  const auto depth = [](uint64_t records) { return std::sqrt(static_cast<double>(records)); };
  size_t least = landmarks.size() - 1;
  double least_cost = HUGE_VAL;
  for (size_t i = 0; i + 1 < landmarks.size(); ++i) {
    if (has_setback(landmarks[i]) != drops_setback || landmarks[i].records == inherited) continue;
    const uint64_t above = i == 0 ? 0 : landmarks[i - 1].records;
    const double cost = drops_setback ? static_cast<double>(landmarks[i].setback)
                                      : depth(landmarks[i + 1].records) - depth(above);
    if (cost < least_cost) std::tie(least, least_cost) = std::pair(i, cost);
  }
  landmarks.erase(landmarks.begin() + least);
}

void TrailMaker::add(const Record& record, uint64_t records, uint64_t hash, Trail* trail) {
  seen_[count_++ % seen_.size()] = {records, hash, record.seconds, record.mark()};
  if (record.seconds > latest_.front()) {
    latest_.front() = record.seconds;
    std::ranges::sort(latest_);
  }
  if (trail == nullptr) return;
  if (record.seconds != 0) {
    if (trail->first_seconds == 0) trail->first_seconds = record.seconds;
    trail->first_seconds = std::min(trail->first_seconds, record.seconds);
    trail->last_seconds = std::max(trail->last_seconds, record.seconds);
  }
  if (count_ < Landmark::kRecords) return;
  trail->steady_seconds = std::max(trail->steady_seconds, steady_seconds());
  const uint64_t last = trail->landmarks.empty() ? 0 : trail->landmarks.back().records;
  const uint64_t stride = last / kGrowthParts;
  // A reading that begins at a setback has not seen the records above it.
  const auto resumed =
      count_ == Landmark::kRecords ? trail->setback_at(of_run(0).records) : std::nullopt;
  if (const uint64_t back = resumed ? resumed->setback : setback(); back >= least_setback_) {
    least_setback_ = std::max(least_setback_, back / kSetbackRange);
    for (Landmark& landmark : trail->landmarks) {
      if (landmark.setback < back / kSetbackRange) landmark.setback = 0;
    }
    mark(*trail, back);
    const auto is_as_great = [&](const Landmark& it) { return it.setback >= back; };
    const size_t as_great = std::ranges::count_if(trail->landmarks, is_as_great);
    if (2 * as_great > Trail::kMaxLandmarks) least_setback_ = back + 1;
  } else if (of_run(0).records == trail->inherited ||
             of_run(0).records >= last + std::max<uint64_t>(stride, Landmark::kRecords / 2)) {
    mark(*trail, 0);
  }
}

void TrailMaker::mark_end(Trail& trail) const {
  mark(trail, 0);
  if (count_ < Landmark::kRecords) return;
  trail.last_setback.reset();
  uint64_t least = least_setback_;
  uint64_t latest = 0;
  for (size_t i = Landmark::kRecords - 1; i > 0; --i) {
    const Seen& first = of_run(i);
    latest = std::max(latest, first.seconds);
    if (latest == 0 || of_run(i - 1).seconds < latest + least) continue;
    least = of_run(i - 1).seconds - latest;
    trail.last_setback = {
        .records = first.records, .hash = first.hash, .mark = first.mark, .setback = least};
  }
}

uint64_t TrailMaker::steady_seconds() const {
  const auto leap = std::ranges::adjacent_find(
      latest_, [](uint64_t time, uint64_t next) { return time != 0 && next > time + kMaxLeap; });
  return leap == latest_.end() ? latest_.back() : *leap;
}

// One long flow has an early time too, so all of the run must lie before the record above it. And
// that one may be a stray, so it is taken for no later than the latest of those above it.
uint64_t TrailMaker::setback() const {
  const auto seconds_above = [&](size_t by) {
    return seen_[(count_ - Landmark::kRecords - by) % seen_.size()].seconds;
  };
  uint64_t above = seconds_above(1);
  uint64_t latest = 0;
  for (size_t i = 0; i < Landmark::kRecords && latest < above; ++i) {
    latest = std::max(latest, of_run(i).seconds);
  }
  if (latest == 0 || latest >= above) return 0;
  uint64_t others = 0;
  for (size_t by = 2; by <= Landmark::kRecords; ++by) others = std::max(others, seconds_above(by));
  above = std::clamp(others, latest + 1, above);
  return above - latest;
}

void TrailMaker::mark(Trail& trail, uint64_t setback) const {
  if (count_ < Landmark::kRecords) return;
  const Seen& first = of_run(0);
  if (first.records <= (trail.landmarks.empty() ? 0 : trail.landmarks.back().records)) return;
  Marks marks;
  uint64_t seconds = 0;
  bool spans_times = false;
  for (size_t i = 0; i < marks.size(); ++i) {
    const Seen& seen = of_run(i);
    if (std::ranges::count(std::span(marks).first(i), seen.mark) > 0) return;
    marks[i] = seen.mark;
    if (seconds == 0) seconds = seen.seconds;
    spans_times |= seen.seconds != 0 && seen.seconds != seconds;
  }
  trail.landmarks.push_back(
      {first.records, first.hash, first.mark, hash_of(marks), spans_times, setback});
  if (trail.landmarks.size() > Trail::kMaxLandmarks) trail.thin();
}

}  // namespace tidecp::ingest
