#include "node/page_keeper.h"

#include "tensor/columns/buffer.h"

namespace tidecp::node {
namespace {

struct Policy {
  // How long freed pages are kept, and how long just after the node has set a new peak.
  Duration page_life = 60s;
  Duration page_life_at_peak = 1s;

  // A node keeps none while it is this near its limit, which is about what it can allocate between
  // two looks. That lasts for `thrifty_delay`, and as long an idleness starts it too.
  double near_bytes = 256 << 20;
  double near_share = 0.15;
  Duration thrifty_delay = 12s;

  // A node uses no large pages while it holds so much that its allocator does not know of. That
  // includes its program.
  uint64_t most_stray_bytes = uint64_t{24} << 20;
  double most_stray_share = 0.125;
};
constexpr Policy kPolicy;

}  // namespace

bool PageKeeper::note_work(Time now) {
  return now > std::exchange(worked_at_, now) + kPolicy.thrifty_delay;
}

void PageKeeper::steer(Time now, uint64_t resident_bytes) {
  if (resident_bytes + kPolicy.near_bytes >
      (1 - kPolicy.near_share) * options_.memory_limit_bytes) {
    near_limit_until_ = now + kPolicy.thrifty_delay;
  }
  const bool thrifty = now < near_limit_until_ || now > worked_at_ + kPolicy.thrifty_delay;
  const uint64_t peak = options_.usage().peak_memory_bytes;
  const bool is_at_peak = std::exchange(peak_bytes_, peak) < peak;
  const Duration keep = thrifty ? 0s : is_at_peak ? kPolicy.page_life_at_peak : kPolicy.page_life;
  if (std::exchange(page_life_, keep) != keep) options_.keep_freed_pages(keep);
  const bool large = !thrifty && !has_stray_pages(resident_bytes);
  if (std::exchange(uses_large_pages_, large) != large) options_.use_large_pages(large);
}

// The kernel makes a large page whole again if any of it is in use. The allocator does not learn of
// that, so it gives those gaps back only after it has used them once more.
bool PageKeeper::has_stray_pages(uint64_t resident_bytes) const {
  const uint64_t known = options_.allocator_bytes() + tensor::Pages::mapped_bytes();
  return resident_bytes > kPolicy.most_stray_bytes + (1 + kPolicy.most_stray_share) * known;
}

}  // namespace tidecp::node
