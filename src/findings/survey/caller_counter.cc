#include "findings/survey/caller_counter.h"

#include <atomic>
#include <ranges>

#include "findings/rules/precedent.h"
#include "findings/sites.h"

namespace tidecp::findings {

using flows::kDst;
using std::memory_order_relaxed;

std::optional<Timer> caller_of(const Bundle& bundle, const Fibre& fibre, const Terms& terms,
                               double least_bits) {
  std::optional<Timer> timer = timer_of(fibre, terms.bin_seconds);
  if (!timer || timer->bits < least_bits) return std::nullopt;
  timer->caller.source = bundle.source;
  timer->caller.bins = bins_of(fibre.beats, terms.bin_seconds);
  timer->caller.is_probe = is_probe(fibre.beats, bundle.port_of(fibre), terms.retained_bins);
  return timer;
}

bool CallerCounter::is_hopeless(const Fibre& fibre) const {
  const auto bins = static_cast<int64_t>(fibre.beats.size());
  const auto age = static_cast<int64_t>(newest_bin_ - fibre.beats.front().bin);
  return (int{bins > kPolicy.steady_bins} & int{fibre.flows >= kPolicy.steady_flows}) |
         int{bins * static_cast<int64_t>(bin_seconds_) < kPolicy.steady_share * age};
}

// Threads that race may lose a stranger, which is much cheaper than to prevent it. Nor do they all
// keep writing to the counts of popular hosts: those need no more one-off callers.
void CallerCounter::count_strangers(std::span<const Fibre> fibres, std::span<uint32_t> places) {
  constexpr uint16_t kEnoughOneOffs = 1024;
  Host* const hosts = hosts_.data();
  const auto count_at = [&](uint32_t i) { return std::atomic_ref(hosts[fibres[i].host].hopeless); };
  size_t size = 0;
  for (const uint32_t i : places) {
    const uint16_t most = fibres[i].beats.size() > 1 ? UINT16_MAX : kEnoughOneOffs;
    places[size] = i;
    size += int{count_at(i).load(memory_order_relaxed) < most} & int{is_hopeless(fibres[i])};
  }
  for (const uint32_t i : places.first(size)) {
    const int count = count_at(i).load(memory_order_relaxed);
    count_at(i).store(std::min(count + 1, UINT16_MAX), memory_order_relaxed);
  }
}

// Chance decides each test of a fibre, so the loops list those that pass, and take no branch.
std::span<const Neighbourhood> CallerCounter::Intake::add(const Bundle& bundle) {
  const std::span fibres = bundle.fibres;
  const Host* const hosts = counter_.hosts_.data();
  const uint64_t bin_seconds = counter_.bin_seconds_;
  near_.resize(fibres.size());
  for (size_t i = 0; i < fibres.size(); ++i) near_[i] = hosts[fibres[i].host].near;
  places_.resize(2 * fibres.size());
  uint32_t* const paced = places_.data();
  uint32_t* const strangers = paced + fibres.size();
  size_t paced_count = 0;
  for (uint32_t i = 0; i < fibres.size(); ++i) {
    paced[paced_count] = strangers[i - paced_count] = i;
    paced_count += int{fibres[i].beats.size() >= kPolicy.steady_bins};
  }
  size_t stranger_count = fibres.size() - paced_count;
  for (const uint32_t i : std::span(paced, paced_count)) {
    const Fibre& fibre = fibres[i];
    const std::optional<Timer> timer = timer_of(fibre, bin_seconds);
    if (!timer) {
      strangers[stranger_count++] = i;
      continue;
    }
    ++steady_[fibre.host];
    if (timer->bits >= kPolicy.sure_bits &&
        std::atomic_ref(counter_.sure_count_)++ < counter_.most_sure_) {
      sure_.values[bundle.host_of(fibre)].by_port[bundle.port_of(fibre)].push_back(
          *caller_of(bundle, fibre, reader_.terms, 0));
    }
  }
  if (!is_recount_) counter_.count_strangers(fibres, {strangers, stranger_count});
  if (reader_.terms.circle_of_caller(bundle.source) == 0) return near_;
  for (const Fibre& fibre : fibres) {
    const std::atomic_ref word(counter_.shared_.words[fibre.host / 32]);
    const uint32_t bit = 1U << fibre.host % 32;
    if ((word.load(memory_order_relaxed) & bit) == 0 && site_of(bundle.host_of(fibre)) == 0)
      word |= bit;
  }
  return near_;
}

void CallerCounter::Intake::finish() {
  for (const auto& [destination, count] : steady_) {
    counter_.steady_[destination] += count;
    uint16_t& hopeless = counter_.hosts_[destination].hopeless;
    if (is_recount_) hopeless -= std::min<uint32_t>(hopeless, count);
  }
  counter_.sure_.add(std::exchange(sure_, {}));
}

void CallerCounter::prepare(const FibreReader& reader) {
  if (!reader.labels[kDst].agrees_with(destinations_)) *this = {};
  destinations_ = reader.labels[kDst];
  hosts_.reserve(destinations_.size());
  while (hosts_.size() < destinations_.size())
    hosts_.push_back({0, Neighbourhood::of(destinations_[hosts_.size()])});
  shared_.words.resize(destinations_.size() / 32 + 1);
  bin_seconds_ = reader.terms.bin_seconds;
  newest_bin_ = KnownTimes::of(reader.store.nonzeros_by_time()).last;
  most_sure_ = std::min(most_sure_, reader.terms.bytes_of_one_use() / sizeof(Timer));
}

void CallerCounter::forget(const Networks& sources, Flocks& flocks) {
  for (std::vector<Timer>& timers : std::views::values(flocks.by_port)) {
    const size_t dropped =
        std::erase_if(timers, [&](const Timer& it) { return sources.contains(it.caller.source); });
    if (sure_count_ <= most_sure_) sure_count_ -= dropped;
  }
}

void CallerCounter::forget(const Networks& sources) {
  for (Flocks& flocks : std::views::values(sure_.values)) forget(sources, flocks);
}

void CallerCounter::forget(Key source, std::span<const Key> destinations) {
  for (const Key destination : destinations) {
    if (const auto it = sure_.values.find(destination); it != sure_.values.end())
      forget(Networks::of({{source, source}}), it->second);
  }
}

void CallerCounter::Estimate::add(const Estimate& other) {
  calls.add(other.calls);
  needs_reading |= other.needs_reading;
}

CallerCounter::Estimate CallerCounter::estimate(tensor::Index destination) const {
  const auto steady = steady_.find(destination);
  Estimate it{{steady == steady_.end() ? 0 : steady->second, hosts_[destination].hopeless}};
  it.needs_reading =
      shared_.contains(destination) || (it.calls.steady > 0 && sure_count_ > most_sure_);
  if (const auto sure = sure_.values.find(destinations_[destination]); sure != sure_.values.end()) {
    for (const auto& timers : std::views::values(sure->second.by_port))
      it.calls.sure += timers.size();
  }
  if (it.calls.sure > 0) it.calls.most_bits = static_cast<float>(kPolicy.sure_bits);
  return it;
}

// If every worker had too many strangers for its steady callers, so would all of them together.
std::vector<Key> CallerCounter::suspects() const {
  std::vector<Key> keys;
  for (const auto& [destination, steady] : steady_) {
    const Estimate it = estimate(destination);
    if (steady > 0 && (it.needs_reading || it.calls.sure > 0 || !it.calls.is_crowded()))
      keys.push_back(destinations_[destination]);
  }
  std::ranges::sort(keys);
  return keys;
}

void CallerCounter::correct(tensor::Index destination, uint64_t steady, uint64_t hopeless) {
  steady_[destination] = steady;
  hosts_[destination].hopeless = std::min<uint64_t>(hopeless, UINT16_MAX);
}

}  // namespace tidecp::findings
