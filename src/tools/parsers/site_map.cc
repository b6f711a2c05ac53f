#include "tools/parsers/site_map.h"

#include <absl/strings/str_replace.h>

#include <algorithm>

#include "base/bytes.h"
#include "flows/csv.h"
#include "flows/sites.h"
#include "tools/parsers/detect.h"
#include "tools/parsers/text.h"

namespace tidecp::parsers {
namespace {

std::optional<Key> address_of(std::string_view text) {
  if (const auto address = flows::parse_ipv4(text)) return flows::ipv4(*address);
  return contains(text, ":") ? flows::parse_ipv6(text) : std::nullopt;
}

// An address may be spelled in several ways, and syslog may end a name with a colon.
Key key_of(std::string_view exporter) {
  if (const std::optional<Key> address = address_of(exporter)) return *address;
  if (exporter.ends_with(':')) exporter.remove_suffix(1);
  return Key{~uint64_t{0}, checksum(lowered(exporter))};
}

Key key_of_site(std::string_view site) { return {0, site == "-" ? 0 : checksum(site) | 1}; }

// Text that is pasted from a web page may have spaces that do not show.
std::string visible(std::string_view text) {
  const std::string spaced = absl::StrReplaceAll(
      to_absl(text), {{"\u00a0", " "}, {"\u202f", " "}, {"\u200b", ""}, {"\ufeff", ""}});
  return std::string(trimmed(spaced));
}

// As "192.0.2.*", "fw-*" and "192.0.2.1-9", which would match nothing.
bool is_pattern(std::string_view exporter) {
  const bool is_numeric = exporter.find_first_not_of("0123456789.- x") == exporter.npos;
  return contains(exporter, "*") ||
         (is_numeric && std::ranges::count(exporter, '.') >= 2 && !address_of(exporter));
}

// Where a table has its two columns. With no header, they are the only ones.
struct Layout {
  flows::Csv csv;
  size_t exporter = 0;
  size_t site = 1;
  bool has_header = false;

  explicit Layout(std::string_view first_line) {
    const auto separator = std::ranges::find_first_of(flows::kSeparators, first_line);
    csv = flows::Csv(separator == flows::kSeparators.end() ? ',' : *separator);
    csv.split(first_line);
    const auto column = [&](std::string_view name) -> size_t {
      return std::ranges::find(csv.fields(), name, lowered) - csv.fields().begin();
    };
    has_header = std::max(column("exporter"), column("site")) < csv.fields().size();
    if (!has_header) {
      csv.set_width(2);
      return;
    }
    exporter = column("exporter");
    site = column("site");
    csv.take_as_header();
  }
};

}  // namespace

SiteMap SiteMap::parse(std::string_view text) {
  if (contains(text, {"\0", 1})) throw Error(Code::kInvalid, "it is not text in UTF-8");
  std::vector<std::string_view> lines;
  split_into(lines, without_mark(text), contains(text, "\n") ? '\n' : '\r');
  SiteMap map;
  std::optional<Layout> layout;
  for (size_t at = 0; at < lines.size(); ++at) {
    std::string_view line = lines[at];
    if (line.ends_with('\r')) line.remove_suffix(1);
    if (flows::is_filler(line) || line.starts_with('#')) continue;
    if (!layout && layout.emplace(line).has_header) continue;
    try {
      if (layout->csv.split(line) != flows::Csv::Outcome::kWhole) {
        throw Error(Code::kInvalid,
                    "it is not an exporter and a site, under a header `exporter,site` or none");
      }
      map.add(visible(layout->csv.fields()[layout->exporter]),
              visible(layout->csv.fields()[layout->site]));
    } catch (const Error& error) {
      throw Error(Code::kInvalid, "line {}: {}", at + 1, error.what());
    }
  }
  if (map.names_.empty()) throw Error(Code::kInvalid, "it lists no exporter");
  return map;
}

// A site that was forgotten must not pass for none, which would join customers.
void SiteMap::add(std::string_view exporter, std::string_view site) {
  if (exporter.empty()) throw Error(Code::kInvalid, "it names no exporter");
  flows::check_site_name(site);
  const Key key = key_of_site(site);
  names_.try_emplace(key.low, site == "-" ? "" : site);
  if (names_.size() > flows::Sites::kMostSites) {
    throw Error(Code::kInvalid, "a cluster has at most {} sites", flows::Sites::kMostSites);
  }
  if (place_of(exporter, key) != key) {
    throw Error(Code::kInvalid, "{} has another site above", flows::excerpt(exporter));
  }
}

// It has `site` if it is new.
Key& SiteMap::place_of(std::string_view exporter, Key site) {
  if (exporter == "*") return others_ ? *others_ : others_.emplace(site);
  if (is_pattern(exporter)) {
    throw Error(Code::kInvalid, "{} is not an address, a network such as 192.0.2.0/24, or a name",
                flows::excerpt(exporter));
  }
  if (contains(exporter, "/") && address_of(exporter.substr(0, exporter.find('/')))) {
    return networks_.try_emplace(flows::parse_network(exporter).addresses, site).first->second;
  }
  return sites_.try_emplace(key_of(exporter), site).first->second;
}

std::optional<Key> SiteMap::find_listed(std::string_view name) const {
  const Key key = key_of(name);
  if (const auto found = sites_.find(key); found != sites_.end()) return found->second;
  // Of the networks that have it, the narrowest begins last, and ends first among those.
  const std::pair<const flows::KeyRange, Key>* narrowest = nullptr;
  for (const auto& it : networks_) {
    if (it.first.contains(key) && (narrowest == nullptr || narrowest->first.first < it.first.first))
      narrowest = &it;
  }
  return narrowest != nullptr ? std::optional(narrowest->second) : std::nullopt;
}

// A name may also be a list in JSON, or an address with a port.
std::optional<Key> SiteMap::find(std::span<const std::string_view> names) const {
  for (const std::string_view name : names) {
    if (const std::optional<Key> site = find_listed(name)) return site;
    std::vector<std::string_view> parts;
    if (name.starts_with('[')) {
      split_into(parts, name, absl::ByAnyChar("[]\", \r\n"), absl::SkipEmpty());
    } else if (const std::string_view host = name.substr(0, name.find(':'));
               host != name && flows::parse_ipv4(host)) {
      parts = {host};
    }
    for (const std::string_view part : parts) {
      if (const std::optional<Key> site = find_listed(part)) return site;
    }
  }
  return others_;
}

uint32_t SiteMap::hash_of_sites() const {
  uint32_t sum = 0;
  for (const auto& [key, name] : names_) sum += static_cast<uint32_t>(key);
  return sum;
}

bool SiteMap::has_site(std::string_view name) const {
  return names_.contains(key_of_site(name).low);
}

flows::BatchSites SiteMap::sites_of(const tensor::Entries& entries) const {
  flows::BatchSites sites;
  if (entries.empty()) return sites;
  absl::flat_hash_map<uint64_t, uint16_t> numbers;
  for (const Key site : entries.keys[kSiteMode]) {
    const auto [number, is_new] = numbers.try_emplace(site.low, numbers.size());
    if (is_new) sites.names.push_back(name_of(site));
    sites.of_entries.push_back(number->second);
  }
  return sites;
}

}  // namespace tidecp::parsers
