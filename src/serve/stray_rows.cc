#include "serve/stray_rows.h"

#include "flows/unsure.h"
#include "serve/site_scope.h"

namespace tidecp::serve {

std::vector<uint32_t> stray_rows(const Services& services, const Caller& caller,
                                 const tensor::Entries& entries) {
  std::vector<uint32_t> places;
  const auto scope = SiteScope::of(caller, services.networks, {});
  if (!scope || !scope->shares_addresses() || services.cluster.protocol() < kLevel9) return places;
  for (uint32_t i = 0; i < entries.size(); ++i) {
    const auto is_own = [&](int mode) {
      const Key host = entries.keys[mode][i];
      return flows::is_private(host) || scope->own().contains(host);
    };
    if (!is_own(flows::kSrc) && !is_own(flows::kDst) &&
        !flows::is_unsure(entries.keys[flows::kPort][i]))
      places.push_back(i);
  }
  return places;
}

}  // namespace tidecp::serve
