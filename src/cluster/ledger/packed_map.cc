#include "cluster/ledger/packed_map.h"

namespace tidecp::ledger {
namespace {

constexpr size_t kMostPageBytes = 3000;  // Unless it has a single item.

// An item is its key and its value, each after its size.
std::pair<std::string_view, BytesView> take_item(wire::Reader& reader) {
  const std::string_view key = reader.raw(reader.count());
  return {key, reader.raw(reader.count())};
}

}  // namespace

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
    for (wire::Reader reader(*page->second); !reader.rest().empty();) {
      const auto [key, value] = take_item(reader);
      if (key >= least && !visit(key, value)) return;
    }
  }
}

void PackedMap::replace(std::string_view key, std::optional<BytesView> value) {
  const auto first = page_for(key);
  const BytesView page = first == pages_.end() ? BytesView() : *first->second;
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
    items.raw(end->second->data(), end->second->size());
    ++end;
  }
  for (auto old = first; old != end; ++old) bytes_ -= old->second->size();
  add_pages(pages_.erase(first, end), items.take());
}

void PackedMap::add_page(Pages::const_iterator before, BytesView items) {
  auto page = std::make_shared<const Bytes>(items);
  bytes_ += items.size();
  wire::Reader reader(*page);
  pages_.emplace_hint(before, take_item(reader).first, std::move(page));
}

void PackedMap::add_pages(Pages::const_iterator before, BytesView items) {
  while (!items.empty()) {
    wire::Reader reader(items);
    size_t size = items.size();
    if (size > kMostPageBytes) {
      while (reader.rest().size() > items.size() / 2) take_item(reader);
      size -= reader.rest().size();
    }
    add_page(before, items.substr(0, size));
    items.remove_prefix(size);
  }
}

void PackedMap::write(wire::Writer& writer) const {
  writer.put(pages_.size());
  for (const auto& page : std::views::values(pages_)) writer.put(*page);
}

PackedMap PackedMap::read(wire::Reader& reader) {
  PackedMap map;
  std::optional<std::string_view> last;
  for (size_t left = reader.count(); left > 0; --left) {
    const BytesView page = reader.raw(reader.count());
    map.add_page(map.pages_.end(), page);
    for (wire::Reader items(page); !items.rest().empty(); ++map.size_) {
      const std::string_view key = take_item(items).first;
      if (key <= last) throw Error(Code::kCorrupt, "the keys of a map do not ascend");
      last = key;
    }
  }
  return map;
}

}  // namespace tidecp::ledger
