#include "cluster/ledger/packed_map.h"

#include <unordered_map>

#include "base/spill.h"

namespace tidecp::ledger {
namespace {

constexpr size_t kMostPageBytes = 3000;     // Unless it has a single item.
constexpr size_t kIndexBytesPerPage = 112;  // Without its key.
constexpr size_t kSlabBytes = spill::kLeastBlockBytes * 3 / 2;

// An item is its key and its value, each after its size.
std::pair<std::string_view, BytesView> take_item(wire::Reader& reader) {
  const std::string_view key = reader.raw(reader.count());
  return {key, reader.raw(reader.count())};
}

// A gathering walks all pages, so a larger map waits longer for it.
size_t most_loose_bytes(size_t bytes) { return std::max(kSlabBytes, bytes / 32); }

std::shared_ptr<const Bytes> make_slab(const std::vector<BytesView>& pages) {
  size_t bytes = 0;
  for (const BytesView page : pages) bytes += page.size();
  const spill::Scope cold(spill::Scope::kCold);
  const auto slab = std::make_shared<Bytes>();
  slab->reserve(bytes);
  for (const BytesView page : pages) slab->append(page);
  return slab;
}

}  // namespace

size_t PackedMap::warm_bytes() const {
  return std::min(bytes_, most_loose_bytes(bytes_)) + kIndexBytesPerPage * pages_.size() +
         key_bytes_;
}

PackedMap::Pages::const_iterator PackedMap::page_for(std::string_view key) const {
  const auto after = pages_.upper_bound(key);
  return after == pages_.begin() ? after : std::prev(after);
}

std::optional<BytesView> PackedMap::find(std::string_view key) const {
  std::optional<BytesView> found;
  scan(key, [&](std::string_view next, BytesView value) {
    if (next == key) found = value;
    return false;
  });
  return found;
}

void PackedMap::scan(std::string_view least, Visit visit) const {
  for (auto page = page_for(least); page != pages_.end(); ++page) {
    for (wire::Reader reader(page->second.items.checked()); !reader.rest().empty();) {
      const auto [key, value] = take_item(reader);
      if (key >= least && !visit(key, value)) return;
    }
  }
}

void PackedMap::replace(std::string_view key, std::optional<BytesView> value) {
  const auto first = page_for(key);
  const BytesView page = first == pages_.end() ? BytesView() : first->second.items.checked();
  BytesView before = page;
  BytesView after;
  for (wire::Reader reader(page); !reader.rest().empty();) {
    const BytesView rest = reader.rest();
    const std::string_view found = take_item(reader).first;
    if (found < key) continue;
    before.remove_suffix(rest.size());
    after = found == key ? reader.rest() : rest;
    size_ -= found == key ? 1 : 0;
    break;
  }
  wire::Writer items;
  items.reserve(kMostPageBytes);
  items.raw(before.data(), before.size());
  if (value) {
    items.put(key);
    items.put(*value);
    ++size_;
  }
  items.raw(after.data(), after.size());

  auto end = first == pages_.end() ? first : std::next(first);
  if (end != pages_.end() && items.size() < kMostPageBytes / 4) {
    items.raw(end->second.items.checked().data(), end->second.items.size());
    ++end;
  }
  for (auto old = first; old != end; ++old) {
    const size_t size = old->second.items.size();
    bytes_ -= size;
    key_bytes_ -= old->first.size();
    if (old->second.is_loose()) {
      loose_bytes_ -= size;
    } else {
      dropped_bytes_ += size;
    }
  }
  add_pages(pages_.erase(first, end), items.take());
  gather_if_due();
}

// A new slab takes the loose pages, and empties a few slabs that are mostly waste.
void PackedMap::gather_if_due() {
  const size_t most_loose = most_loose_bytes(bytes_);
  if (std::max(loose_bytes_, dropped_bytes_ / 2) < most_loose) return;
  std::unordered_map<const Bytes*, size_t> used;
  for (const Page& page : std::views::values(pages_)) used[page.block.get()] += page.items.size();
  std::vector<Pages::const_iterator> moving;
  std::vector<BytesView> items;
  size_t salvaged = 0;
  for (auto it = pages_.begin(); it != pages_.end(); ++it) {
    const Page& page = it->second;
    if (!page.is_loose()) {
      if (salvaged > 2 * most_loose || 2 * used[page.block.get()] >= page.block->size()) continue;
      salvaged += page.items.size();
    }
    moving.emplace_back(it);
    items.push_back(page.items.checked());
  }
  const std::shared_ptr<const Bytes> slab = make_slab(items);
  wire::Reader reader(*slab);
  for (const auto old : moving) {
    const BytesView moved = reader.raw(old->second.items.size());
    bytes_ -= moved.size();
    key_bytes_ -= old->first.size();
    add_page(pages_.erase(old), {ColdView(moved), slab});
  }
  loose_bytes_ = moving.size() == 1 ? slab->size() : 0;
  dropped_bytes_ = 0;
}

void PackedMap::add_page(Pages::const_iterator before, Page page) {
  bytes_ += page.items.size();
  if (page.is_loose()) loose_bytes_ += page.items.size();
  wire::Reader reader(page.items.checked());
  key_bytes_ += pages_.emplace_hint(before, take_item(reader).first, std::move(page))->first.size();
}

void PackedMap::add_pages(Pages::const_iterator before, BytesView items) {
  while (!items.empty()) {
    wire::Reader reader(items);
    size_t size = items.size();
    if (size > kMostPageBytes) {
      while (reader.rest().size() > items.size() / 2) take_item(reader);
      size -= reader.rest().size();
    }
    const auto block = std::make_shared<const Bytes>(items.substr(0, size));
    add_page(before, {ColdView(*block), block});
    items.remove_prefix(size);
  }
}

void PackedMap::write(wire::Writer& writer) const {
  writer.put(pages_.size());
  for (const auto& page : std::views::values(pages_)) {
    writer.put(page.items.checked());
    spill::trim();
  }
}

PackedMap PackedMap::read(wire::Reader& reader) {
  PackedMap map;
  std::optional<std::string_view> last;
  std::vector<BytesView> pages;  // For the next slab.
  size_t bytes = 0;
  for (size_t left = reader.count(); left > 0; --left) {
    const BytesView page = pages.emplace_back(reader.raw(reader.count()));
    for (wire::Reader items(page); !items.rest().empty(); ++map.size_) {
      const std::string_view key = take_item(items).first;
      if (key <= last) throw Error(Code::kCorrupt, "the keys of a map do not ascend");
      last = key;
    }
    bytes += page.size();
    if (bytes < kSlabBytes && left > 1) continue;
    const std::shared_ptr<const Bytes> slab = make_slab(pages);
    wire::Reader copies(*slab);
    for (const BytesView one : pages)
      map.add_page(map.pages_.end(), {ColdView(copies.raw(one.size())), slab});
    pages.clear();
    bytes = 0;
  }
  return map;
}

}  // namespace tidecp::ledger
