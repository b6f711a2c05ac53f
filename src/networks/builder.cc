#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <bit>
#include <ranges>

#include "flows/text.h"
#include "networks/table.h"

// Until link(), an entry's `parent` is its line.

namespace tidecp::networks {
namespace {

// A look-up visits all rows of a network. Joined threat lists repeat one a few times.
constexpr size_t kMostRepeats = 64;

// A smaller table is searched as quickly without an index.
constexpr size_t kLeastIndexed = 4096;

}  // namespace

uint32_t Table::Builder::add_text(std::string_view text) {
  if (text.empty()) return 0;
  const size_t place = table_.texts_.size();
  table_.texts_.append(text).push_back('\0');
  return place;
}

uint16_t Table::Builder::number_site(std::string_view site, size_t line) {
  if (site.empty()) return 0;
  const auto [found, is_new] =
      table_.site_numbers_.try_emplace(flows::to_absl(site), table_.sites_.size());
  if (is_new && table_.sites_.size() > flows::Sites::kMostSites) {
    throw Error(Code::kTooLarge, "line {}: a table has at most {} sites", line,
                flows::Sites::kMostSites);
  }
  if (is_new) table_.sites_.emplace_back(site);
  return found->second;
}

void Table::Builder::add(const Row& row, size_t line) {
  if (++table_.rows_ > kMostRows)
    throw Error(Code::kTooLarge, "line {}: a table has at most {} rows", line, kMostRows);
  if (table_.bytes() + tag_bytes_ > most_bytes_) {
    throw Error(Code::kTooLarge,
                "line {}: the table would take more than the {} MiB that the smallest node's "
                "memory limit allows it",
                line, most_bytes_ >> 20);
  }
  if (row.name != table_.text_at(last_name_)) last_name_ = add_text(row.name);
  const auto [tags, are_new] = tag_places_.try_emplace(flows::to_absl(row.tags));
  if (are_new) {
    tags->second = add_text(row.tags);
    tag_bytes_ += row.tags.size() + 2 * sizeof *tags;
  }
  const auto [first, last] = row.addresses;
  Entry entry{.first = first,
              .parent = static_cast<uint32_t>(line),
              .name = last_name_,
              .tags = tags->second,
              .site = number_site(row.site, line),
              .host_bits = static_cast<uint8_t>(std::popcount(first.high ^ last.high) +
                                                std::popcount(first.low ^ last.low)),
              .has_at = row.has_at,
              .is_address = row.is_address};
  table_.entries_.push_back(entry);
  if (!row.has_at && entry.site != 0 && flows::has_private(row.addresses)) {
    entry.has_at = entry.is_copy = true;
    table_.entries_.push_back(entry);
  }
}

// Of one network's entries, the last is its longest match.
void Table::Builder::sort() {
  std::ranges::sort(table_.entries_, {}, [](const Entry& it) {
    return std::tuple(it.scope(), it.first, -it.host_bits, it.site, it.name != 0, it.parent);
  });
}

// Sites reuse private networks. One that several claim can say nothing of a host without @SITE.
void Table::Builder::settle_repeats() {
  std::vector<Entry>& entries = table_.entries_;
  absl::flat_hash_set<uint32_t> contested;  // By line.
  const auto network_of = [](const Entry& it) {
    return std::tuple(it.scope(), it.first, it.host_bits);
  };
  for (size_t first = 0, end = 0; first < entries.size(); first = end) {
    while (end < entries.size() && network_of(entries[end]) == network_of(entries[first])) ++end;
    std::span<const Entry> same = std::span(entries).subspan(first, end - first);
    const auto refuse = [&](const Entry& one, const Entry& other, std::string_view what) {
      const auto [earlier, later] = std::minmax(one.parent, other.parent);
      throw Error(Code::kInvalid, "line {}: line {} has the same network with another {}", later,
                  earlier, what);
    };
    const auto sited = std::ranges::find_if(same, [](const Entry& it) { return it.site != 0; });
    if (sited != same.end() && sited->site != same.back().site) {
      const auto [least, greatest] = sited->addresses();
      if (!flows::is_private(least) || !flows::is_private(greatest))
        refuse(*sited, same.back(), "site");
      for (const Entry& it : std::span(sited, same.end())) contested.insert(it.parent);
      same = {same.begin(), sited};
    }
    if (same.size() > kMostRepeats) {
      throw Error(Code::kInvalid, "line {}: a network may have at most {} rows", same.back().parent,
                  kMostRepeats);
    }
    const Entry* named = nullptr;
    for (const Entry& it : same) {
      if (it.name == 0) continue;
      if (named != nullptr && table_.text_at(named->name) != table_.text_at(it.name))
        refuse(*named, it, "name");
      named = &it;
    }
  }
  if (contested.empty()) return;
  std::erase_if(entries,
                [&](const Entry& it) { return !it.has_at && contested.contains(it.parent); });
  for (Entry& it : entries) it.is_copy &= !contested.contains(it.parent);
}

void Table::Builder::link() {
  std::vector<Entry>& entries = table_.entries_;
  for (uint32_t place = 0; place < entries.size(); ++place) {
    Entry& entry = entries[place];
    entry.parent = place > 0 && entries[place - 1].scope() == entry.scope() ? place - 1 : kNone;
    while (entry.parent != kNone && entries[entry.parent].addresses().last < entry.first)
      entry.parent = entries[entry.parent].parent;
  }
  if (entries.size() < kLeastIndexed) return;
  for (uint64_t block = 0, place = 0; block <= 0x10000; ++block) {
    const Key start{0, flows::ipv4(0).low + (block << 16)};
    while (place < entries.size() && !entries[place].has_at && entries[place].first < start)
      ++place;
    table_.index_.push_back(place);
  }
}

Table Table::Builder::finish() && {
  sort();
  settle_repeats();
  link();
  table_.entries_.shrink_to_fit();
  table_.texts_.shrink_to_fit();
  return std::move(table_);
}

}  // namespace tidecp::networks
