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

KeyRange parse_network(std::string_view text) {
  const size_t slash = text.find('/');
  const std::optional<Key> address = flows::parse_address(text.substr(0, slash));
  const std::optional<int> bits =
      slash == text.npos ? 128 : prefix_bits(text.substr(slash + 1), text.find(':') < slash);
  if (!address || !bits) {
    throw Error(Code::kInvalid, "'{:.60}' is neither an address nor a CIDR network", text);
  }
  const Key mask{leading_ones(*bits), leading_ones(*bits - 64)};
  return {{address->high & mask.high, address->low & mask.low},
          {address->high | ~mask.high, address->low | ~mask.low}};
}

Networks::Networks(std::span<const std::string> texts) {
  std::vector<KeyRange> ranges;
  for (const std::string& text : texts) ranges.push_back(parse_network(text));
  assign(std::move(ranges));
}

Networks Networks::of(std::vector<KeyRange> ranges, std::span<const Key> keys) {
  for (const Key key : keys) ranges.push_back({key, key});
  Networks networks(std::span<const std::string>{});
  networks.assign(std::move(ranges));
  return networks;
}

void Networks::assign(std::vector<KeyRange> ranges) {
  std::ranges::sort(ranges);
  for (const KeyRange range : ranges) {
    const Key end = ranges_.empty() ? Key() : ranges_.back().last;
    if (!ranges_.empty() && range.first <= std::max(end, Key{end.high, end.low + 1})) {
      ranges_.back().last = std::max(end, range.last);
    } else {
      ranges_.push_back(range);
    }
  }
}

bool Networks::meets(KeyRange hosts) const {
  const auto next = std::ranges::lower_bound(ranges_, hosts.first, {}, &KeyRange::last);
  return next != ranges_.end() && next->first <= hosts.last;
}

bool Networks::covers(KeyRange hosts) const {
  const auto next = std::ranges::lower_bound(ranges_, hosts.last, {}, &KeyRange::last);
  return next != ranges_.end() && next->first <= hosts.first;
}

bool Networks::is_named_by(const Finding& finding) const {
  if (empty()) return false;
  const auto has = [&](Key host) { return contains(host); };
  return std::ranges::any_of(finding.src, has) || std::ranges::any_of(finding.dst, has) ||
         std::ranges::any_of(unlisted_hosts(finding), [&](KeyRange it) { return meets(it); });
}

std::vector<KeyRange> unlisted_hosts(const Finding& finding) {
  if (!finding.detail.value->is_missing()) return finding.detail.value->hosts.ranges();
  std::vector<KeyRange> ranges;
  if (finding.destinations <= finding.dst.size()) return ranges;
  for (const Key first : finding.networks) {
    ranges.push_back({first, {first.high, first.low + kNetworkHosts - 1}});
  }
  return ranges;
}

}  // namespace tidecp::findings
