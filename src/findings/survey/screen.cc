#include "findings/survey/screen.h"

namespace tidecp::findings {

void Screen::count_blocks(const Bundle& bundle, std::span<const Neighbourhood> near) {
  constexpr size_t kCountersOfLargeSource = size_t{1} << 16;
  const std::span fibres = bundle.fibres;
  if (bundle.is_whole && fibres.size() < kPolicy.hosts_in_network) return;
  if (blocks_.empty())
    blocks_.resize(bundle.is_whole ? std::bit_ceil(fibres.size()) / 2 : kCountersOfLargeSource);
  const int shift = 64 - std::countr_zero(blocks_.size());
  uint8_t* const blocks = blocks_.data();
  bool is_dense = false;
  for (size_t i = 0; i < fibres.size(); ++i) {
    const uint64_t key = uint64_t{fibres[i].port} << 16 | std::bit_cast<uint16_t>(near[i]);
    uint8_t& hosts = blocks[key * 0x9e3779b97f4a7c15 >> shift];
    is_dense |= (hosts += uint8_t{may_be_probe(fibres[i])}) >= kPolicy.hosts_in_network;
  }
  open_.may_scan |= is_dense;
}

void Screen::add(const Bundle& bundle, std::span<const Neighbourhood> near, Visitor visitor) {
  if (bundle.source_index != open_.index) finish(visitor);
  if (bundle.is_whole && bundle.fibres.size() < kPolicy.ports_of_share) return;
  open_.source = bundle.source;
  open_.index = bundle.source_index;
  open_.cells += bundle.cells;
  draft_.omits_plain = true;
  widest_ = std::max(widest_, outliner_.add(bundle, near, draft_));
  count_blocks(bundle, near);
  if (bundle.is_whole) finish(visitor);
}

void Screen::finish(Visitor visitor) {
  if (open_.cells == 0) return;
  const Outline outline = outliner_.finish(std::exchange(draft_, {}), true);
  open_.may_scan |= outline.may_scatter();
  if (widest_ >= kPolicy.ports_of_quiet_source) {
    for (const auto [site, fibres] : outline.fibres_by_site())
      open_.may_scan |= widest_ >= kPolicy.fewest_ports(fibres);
  }
  open_.leads = outline.leads();
  if (open_.may_scan || !open_.leads.empty()) visitor(open_);
  open_ = {};
  widest_ = 0;
  blocks_.clear();
}

}  // namespace tidecp::findings
