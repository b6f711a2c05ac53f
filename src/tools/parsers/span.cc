#include "tools/parsers/span.h"

#include <algorithm>
#include <functional>
#include <map>
#include <ranges>
#include <vector>

#include "base/key.h"

namespace tidecp::parsers {

// Records that lie side by side were written at one time. The busiest device gives the clock.
void Span::align(std::span<Span> spans) {
  std::map<uint32_t, std::vector<Sample>> samples;  // By device, once for each of its records.
  for (const Span& span : spans) {
    if (span.first_record_.has_windows) continue;
    for (const Sample sample : {span.top(), span.bottom()}) {
      for (const Times& it : sample) samples[it.device].push_back(sample);
    }
  }
  std::vector<uint32_t> devices;
  std::ranges::copy(std::views::keys(samples), std::back_inserter(devices));
  std::ranges::stable_sort(devices, std::greater(),
                           [&](uint32_t it) { return samples[it].size(); });
  std::map<uint32_t, int64_t> shifts;
  for (const uint32_t device : devices) {
    std::vector<int64_t> leads;
    for (const Sample sample : samples[device]) {
      std::optional<int64_t> own;
      std::optional<int64_t> others;
      for (const Times& it : sample) {
        if (it.device == device) own = std::max(own, std::optional(it.end));
        if (shifts.contains(it.device))
          others = std::max(others, std::optional(it.end + shifts[it.device]));
      }
      if (own && others) leads.push_back(*others - *own);
    }
    std::ranges::sort(leads);
    shifts[device] = leads.empty() ? 0 : leads[(leads.size() - 1) / 2];
  }
  // A rare device's shift may be off by a timeout, so the busiest of each sample stands for all.
  for (Span& span : spans) {
    if (span.is_empty() || span.first_record_.has_windows) continue;
    for (const std::span<Times> sample : {top_of(span), bottom_of(span)}) {
      const uint32_t busiest = std::ranges::max(sample, {}, [&](const Times& it) {
                                 return std::pair(samples[it.device].size(), it.device);
                               }).device;
      std::vector<Times> own;
      for (const Times& it : sample) {
        if (it.device == busiest)
          own.push_back({it.start + shifts[busiest], it.end + shifts[busiest]});
      }
      for (size_t at = 0; at < sample.size(); ++at)
        sample[at] = own[at * own.size() / sample.size()];
    }
  }
}

void Span::add(const Sighting& record, uint64_t ends) {
  if (records_ == 0) {
    first_record_ = record;
    name_ = hash(Key{ends, static_cast<uint64_t>(record.end)}, record.router) | 1;
  }
  const Times times{record.start, record.end, record.device};
  if (records_ < kSample) top_[records_] = times;
  bottom_[records_ % kSample] = bottom_[records_ % kSample + kSample] = times;
  ++records_;
}

int64_t Span::first() const { return latest(top(), &Times::end); }

int64_t Span::mean_first() const {
  const int64_t latest = first();
  int64_t behind = 0;
  for (const Times& it : top()) behind += std::clamp<int64_t>(latest - it.end, 0, kFlowAfterlife);
  return latest - behind / std::ssize(top());
}

int64_t Span::last() const { return latest(bottom(), &Times::start); }
int64_t Span::last_end() const { return latest(bottom(), &Times::end); }

std::optional<int64_t> Span::first_of(uint32_t device) const {
  std::vector<Times> own;
  std::ranges::copy_if(top(), std::back_inserter(own),
                       [&](const Times& it) { return it.device == device; });
  return own.empty() ? std::nullopt : std::optional(latest(own, &Times::end));
}

bool Span::has_late_records() const {
  const Sample first = Sample(top_).first(std::min<uint64_t>(records_, kSample));
  // A leap in a busy log shows that its very first ones had.
  const int64_t leap = kMaxAnswerTime + 16 * std::abs(last_end() - this->first()) /
                                            static_cast<int64_t>(std::max<uint64_t>(records_, 1));
  const auto shows_it = [&](const Times& it, const Times& next) {
    const int64_t step = next.end - it.end;
    return step < -kMaxAnswerTime || (step > leap && step <= kFlowAfterlife && records_ > kSample);
  };
  return std::ranges::adjacent_find(first, shows_it) != first.end();
}

int64_t Span::surely_reached() const {
  return is_empty() ? 0 : std::ranges::min(bottom(), {}, &Times::end).end;
}

// An eighth of a short log.
size_t Span::sample_size() const { return std::min<uint64_t>((records_ + 7) / 8, kSample); }

// One time in sixteen may be a stray one.
int64_t Span::latest(Sample sample, int64_t Times::* time) {
  std::array<int64_t, kSample> times{};
  std::ranges::transform(sample, times.begin(), time);
  std::ranges::sort(times, std::greater());
  return times[sample.size() / 16];
}

}  // namespace tidecp::parsers
