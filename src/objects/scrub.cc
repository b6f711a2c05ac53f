#include "objects/scrub.h"

#include <spdlog/spdlog.h>

namespace tidecp::objects {
namespace {

constexpr Duration kPause = 60s;
constexpr uint32_t kChunksAtOnce = 16;

void scrub(Env& env, Shelf& shelf, const Fragment& fragment, double bytes_per_second) {
  for (uint32_t first = 0; first < fragment.chunks && shelf.holds(fragment);
       first += kChunksAtOnce) {
    const Span span{first, std::min(kChunksAtOnce, fragment.chunks - first)};
    shelf.check(fragment, span, false);
    env.sleep(from_seconds(span.count * fragment.chunk_bytes / bytes_per_second));
  }
}

}  // namespace

void scrub_forever(const Site& site, Shelf& shelf, double least_bytes_per_second) {
  Env& env = site.env();
  for (;;) {
    env.sleep(kPause);
    std::vector<Fragment> fragments;
    double bytes = 0;
    for (const Receipt& receipt : std::views::values(site.state().objects.receipts)) {
      fragments.push_back(Fragment::of(receipt));
      bytes += static_cast<double>(receipt.bytes) / receipt.k;
    }
    if (fragments.empty()) continue;
    // A node that is often restarted would otherwise never reach the last ones.
    std::ranges::rotate(fragments, fragments.begin() + env.random() % fragments.size());
    const double speed =
        std::max(least_bytes_per_second, bytes / to_seconds(site.policy.longest_scrub));
    for (const Fragment& fragment : fragments) {
      try {
        scrub(env, shelf, fragment, speed);
      } catch (const Error& error) {
        spdlog::warn("cannot scrub: {}", error.what());
      }
    }
  }
}

}  // namespace tidecp::objects
