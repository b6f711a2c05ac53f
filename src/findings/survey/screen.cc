#include "findings/survey/screen.h"

#include <bit>

#include "findings/finding.h"
#include "findings/policy.h"
#include "findings/sites.h"

namespace tidecp::findings {
namespace {

bool may_scatter(const PortVotes& votes) {
  const auto is_wide = [](const auto& it) {
    return it.first >= kPolicy.scattered_hosts_on(it.second);
  };
  return std::ranges::any_of(votes.by_site(), [&](const auto& site) {
    return site.second.margin <= 0 && std::ranges::any_of(site.second.leaders, is_wide);
  });
}

}  // namespace

Screen::Screen(std::span<const tensor::Labels> labels, size_t fibres, const Crowds& crowds)
    : labels_(labels), crowds_(crowds), density_(std::bit_ceil(fibres / 8 + 64)) {}

void Screen::add(const Fibre& fibre) {
  labels_[flows::kDst].prefetch(fibre.coming_dst);
  if (fibres_ == 0)
    may_span_sites_ = crowds_.has_sites() && site_of(labels_[flows::kSrc][fibre.src]) == 0;
  if (fibres_++ == 0 || fibre.dst != destination_) ports_ = 0;
  destination_ = fibre.dst;
  most_ports_ = std::max(most_ports_, ++ports_);
  votes_.add(may_span_sites_ ? site_of(labels_[flows::kDst][fibre.dst]) : 0,
             labels_[flows::kPort][fibre.port], fibre);
  if (!crowds_.contains(fibre.dst)) return;

  const uint64_t spot =
      hash(network_of(labels_[flows::kDst][fibre.dst]), uint64_t{fibre.src} << 32 | fibre.port);
  uint8_t& density = density_[spot & (density_.size() - 1)];
  if (density < kPolicy.hosts_in_network - Crowds::kUnmarked) ++density;
  is_dense_ |= density == kPolicy.hosts_in_network - Crowds::kUnmarked;
}

Screen::Result Screen::finish() {
  const bool scatters = fibres_ >= kPolicy.scattered_hosts && may_scatter(votes_);
  const bool is_wide = most_ports_ >= kPolicy.fewest_ports(may_span_sites_ ? 0 : fibres_);
  const Result result{fibres_,
                      is_wide || scatters || (is_dense_ && fibres_ >= kPolicy.hosts_in_network),
                      may_span_sites_};
  fibres_ = most_ports_ = 0;
  is_dense_ = false;
  votes_.clear();
  return result;
}

}  // namespace tidecp::findings
