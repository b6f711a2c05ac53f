#include "findings/networks.h"

#include <algorithm>
#include <charconv>

#include "base/error.h"
#include "flows/address.h"

namespace tidecp::findings {
namespace {

uint64_t leading_ones(int count) {
  return count <= 0 ? 0 : ~uint64_t{0} << (64 - std::min(count, 64));
}

// The length of the prefix among a key's 128 bits, or nothing if `text` is no length.
std::optional<int> prefix_bits(std::string_view text, bool is_ipv6) {
  const int most = is_ipv6 ? 128 : 32;
  int bits = 0;
  const auto [stop, error] = std::from_chars(text.begin(), text.end(), bits);
  if (error != std::errc() || stop != text.end() || bits < 0 || bits > most) return std::nullopt;
  return bits + 128 - most;
}

}  // namespace

Networks::Networks(std::span<const std::string> texts) {
  for (const std::string_view text : texts) {
    const size_t slash = text.find('/');
    const std::optional<Key> address = flows::parse_address(text.substr(0, slash));
    const std::optional<int> bits =
        slash == text.npos ? 128 : prefix_bits(text.substr(slash + 1), text.find(':') < slash);
    if (!address || !bits) {
      throw Error(Code::kInvalid, "'{:.60}' is neither an address nor a CIDR network", text);
    }
    networks_.push_back({*address, {leading_ones(*bits), leading_ones(*bits - 64)}});
  }
}

bool Networks::meets(Key address, uint64_t low_mask) const {
  return std::ranges::any_of(networks_, [&](const Network& network) {
    return ((address.high ^ network.address.high) & network.mask.high) == 0 &&
           ((address.low ^ network.address.low) & network.mask.low & low_mask) == 0;
  });
}

bool Networks::is_named_by(const Finding& finding) const {
  const auto has = [&](Key host) { return contains(host); };
  const auto was_swept = [&](Key network) { return meets(network, network_of({0, ~0ULL}).low); };
  return std::ranges::any_of(finding.src, has) || std::ranges::any_of(finding.dst, has) ||
         (finding.destinations > finding.dst.size() &&
          std::ranges::any_of(finding.networks, was_swept));
}

bool hide(Finding& finding, const Networks& known_good) {
  const auto is_good = [&](Key host) { return known_good.contains(host); };
  finding.sources -= std::erase_if(finding.src, is_good);
  if (finding.kind == Kind::kBeacon) std::erase_if(finding.dst, is_good);
  return !finding.src.empty() && !finding.dst.empty();
}

}  // namespace tidecp::findings
