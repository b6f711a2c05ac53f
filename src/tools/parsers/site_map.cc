#include "tools/parsers/site_map.h"

#include <algorithm>

#include "base/bytes.h"
#include "flows/csv.h"
#include "flows/sites.h"
#include "tools/parsers/detect.h"
#include "tools/parsers/text.h"

namespace tidecp::parsers {
namespace {

// An address may be spelled in several ways.
Key key_of(std::string_view exporter) {
  if (const auto address = flows::parse_ipv4(exporter)) return flows::ipv4(*address);
  const auto address = contains(exporter, ":") ? flows::parse_ipv6(exporter) : std::nullopt;
  return address ? *address : Key{~uint64_t{0}, checksum(lowered(exporter))};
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
      map.add(layout->csv.fields()[layout->exporter], layout->csv.fields()[layout->site]);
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
  const Key key{0, site == "-" ? 0 : checksum(site) | 1};
  names_.try_emplace(key.low, site == "-" ? "" : site);
  if (names_.size() > flows::Sites::kMostSites) {
    throw Error(Code::kInvalid, "a cluster has at most {} sites", flows::Sites::kMostSites);
  }
  if (exporter == "*" && !others_) others_ = key;
  if ((exporter == "*" ? *others_ : sites_.try_emplace(key_of(exporter), key).first->second) !=
      key) {
    throw Error(Code::kInvalid, "{} has another site above", flows::excerpt(exporter));
  }
}

std::optional<Key> SiteMap::find(std::string_view exporter) const {
  const auto found = sites_.find(key_of(exporter));
  return found != sites_.end() ? found->second : others_;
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
