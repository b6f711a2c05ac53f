#include "findings/survey/nominees.h"

#include <algorithm>
#include <bit>

namespace tidecp::findings {

Nominees::Nominees(size_t counters, size_t threads, double bar, size_t most)
    : bar_(bar), most_(most), counters_(std::bit_ceil(counters)), by_thread_(threads) {}

void Nominees::add(size_t thread, const Aim& aim, bool has_one_bin) {
  std::atomic<Counter>& counter = counters_[place_of(aim)];
  Counter before = counter.load(std::memory_order_relaxed);
  Counter now = before;
  while (before.fibres < UINT8_MAX) {
    now = {static_cast<uint8_t>(before.fibres + 1),
           static_cast<uint8_t>(before.of_one_bin + int{has_one_bin})};
    if (counter.compare_exchange_weak(before, now, std::memory_order_relaxed)) break;
  }
  Shortlist& list = by_thread_[thread];
  if (now.fibres < bar_ || now.rank() < list.least_rank) return;
  list.aims.insert(aim);
  if (list.aims.size() < 2 * most_) return;
  for (const Nominee& it : best_of(std::exchange(list.aims, {}))) {
    list.aims.insert(it.aim);
    list.least_rank = it.rank;
  }
}

std::vector<Nominees::Nominee> Nominees::best_of(const absl::flat_hash_set<Aim>& aims) const {
  std::vector<Nominee> best;
  best.reserve(aims.size());
  for (const Aim& aim : aims) best.push_back({counters_[place_of(aim)].load().rank(), aim});
  std::ranges::sort(best, std::greater());
  best.resize(std::min(best.size(), most_));
  return best;
}

void Nominees::take(std::vector<Nominee>& nominees) const {
  absl::flat_hash_set<Aim> all;
  for (const Shortlist& list : by_thread_) all.insert(list.aims.begin(), list.aims.end());
  std::ranges::copy(best_of(all), std::back_inserter(nominees));
}

}  // namespace tidecp::findings
