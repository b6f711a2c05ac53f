#include "tools/parsers/span.h"

#include <algorithm>
#include <functional>

#include "base/key.h"

namespace tidecp::parsers {

void Span::add(const Sighting& record, uint64_t ends) {
  if (records_ == 0) {
    first_record_ = record;
    name_ = hash(Key{ends, static_cast<uint64_t>(record.end)}, record.router) | 1;
  }
  if (records_ < kSample) first_ends_[records_] = record.end;
  last_starts_[records_ % kSample] = record.start;
  last_ends_[records_ % kSample] = record.end;
  ++records_;
}

int64_t Span::first() const { return latest(first_ends_, false); }
int64_t Span::last() const { return latest(last_starts_, true); }
int64_t Span::last_end() const { return latest(last_ends_, true); }

int64_t Span::surely_reached() const {
  int64_t earliest = last_end();
  for (uint64_t at = records_ - sample_size(); at < records_; ++at) {
    earliest = std::min(earliest, last_ends_[at % kSample]);
  }
  return earliest;
}

// An eighth of a short log.
size_t Span::sample_size() const { return std::min<uint64_t>((records_ + 7) / 8, kSample); }

// The latest time of a full sample may be a stray one.
int64_t Span::latest(const Times& times, bool is_at_end) const {
  if (records_ == 0) return 0;
  const size_t size = sample_size();
  const uint64_t from = is_at_end ? records_ - size : 0;
  Times sample{};
  for (size_t i = 0; i < size; ++i) sample[i] = times[(from + i) % kSample];
  std::ranges::sort(sample, std::greater());
  return sample[size == kSample ? 1 : 0];
}

}  // namespace tidecp::parsers
