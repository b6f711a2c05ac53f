#include "tools/ingest/shelf.h"

#include "tools/ingest/cursor.h"
#include "tools/ingest/pages.h"

namespace tidecp::ingest {
namespace {

using parsers::Counted;
using parsers::kSecond;

constexpr size_t kPageSize = 58;  // Of up to 13 bytes each.
// An old entry may be of a device whose logs come later, so none expires in fewer pages than this.
constexpr size_t kRoomyPages = Counted::kMaxInLog / kPageSize;

// A stored format.
struct Packed {
  uint64_t key_and_way = 0;
  uint32_t until = 0;  // In seconds, from the start of the page's day.
  uint32_t seconds = 0;
};

std::vector<Packed> pack(std::span<const Counted> page, int64_t day) {
  std::vector<Packed> packed;
  for (const Counted& it : page) {
    const int64_t from = std::clamp(it.from, it.until - 2 * Counted::kDay, it.until);
    packed.push_back({it.key << 1 | uint64_t{it.client_is_first},
                      static_cast<uint32_t>((it.until - day * Counted::kDay) / kSecond),
                      static_cast<uint32_t>(it.until / kSecond - from / kSecond)});
  }
  return packed;
}

std::vector<Counted> read(const Pages& pages, size_t number, int64_t day) {
  std::vector<Counted> page;
  for (const Packed& it : pages.read<std::vector<Packed>>(number)) {
    const int64_t until = day * Counted::kDay + it.until * kSecond;
    page.push_back(
        {it.key_and_way >> 1, (it.key_and_way & 1) != 0, until - it.seconds * kSecond, until});
  }
  return page;
}

}  // namespace

std::string Shelf::prefix_of(Counted::Kind kind, int64_t day, std::string_view header) const {
  return Pages::prefix_of(plan_, reading_of(plan_.flags, header), day, static_cast<uint64_t>(kind));
}

parsers::CountedList Shelf::look_up(Counted::Kind kind, int64_t day, std::string_view header) {
  const std::string prefix = prefix_of(kind, day, header);
  const std::lock_guard lock(mutex_);
  parsers::CountedList& known = lists_[prefix];
  if (known) return known;
  std::vector<Counted> list;
  const Pages pages(destination_, prefix, day);
  for (size_t i = 0; i < pages.size(); ++i) {
    std::ranges::copy(read(pages, i, day), std::back_inserter(list));
  }
  std::ranges::sort(list);
  return known = std::make_shared<const std::vector<Counted>>(std::move(list));
}

void Shelf::forget() {
  const std::lock_guard lock(mutex_);
  lists_.clear();
}

void Shelf::store(Counted::Kind kind, std::span<const Counted> list, int64_t log_start,
                  std::string_view header) {
  std::map<int64_t, std::vector<Counted>> days;
  for (const Counted& it : list) days[it.until / Counted::kDay].push_back(it);
  for (const auto& [day, own] : days) {
    const int64_t earliest = std::min(log_start, std::ranges::min(own, {}, &Counted::until).until);
    const int64_t expired = kind == Counted::Kind::kLasting ? earliest - parsers::kMaxReportGap : 0;
    // Each conflict means that another run has stored a page.
    while (!merge(prefix_of(kind, day, header), day, own, expired)) {
    }
    forget();
  }
}

// No entry moves to another page, so runs that race lose none. Returns false after a conflict.
bool Shelf::merge(const std::string& prefix, int64_t day, std::span<const Counted> list,
                  int64_t expired) {
  Pages stored(destination_, prefix, day);
  std::multimap<uint64_t, Counted> unplaced;
  for (const Counted& it : list) unplaced.emplace(it.key, it);
  std::vector<std::vector<Counted>> pages;
  for (size_t i = 0; i < stored.size(); ++i) {
    for (Counted& old : pages.emplace_back(read(stored, i, day))) {
      for (auto [it, end] = unplaced.equal_range(old.key); it != end;) {
        const Counted own = it->second;
        const bool is_same = own.client_is_first == old.client_is_first &&
                             own.from <= old.until + parsers::kMaxSkew && old.from <= own.until;
        it = is_same ? unplaced.erase(it) : std::next(it);
        if (is_same)
          old = {old.key, old.client_is_first, std::min(old.from, own.from),
                 std::max(old.until, own.until)};
      }
    }
    if (stored.size() < kRoomyPages) continue;
    std::erase_if(pages.back(), [&](const Counted& it) { return it.until < expired; });
  }

  for (size_t i = 0; i < pages.size() || !unplaced.empty(); ++i) {
    if (i == pages.size()) pages.emplace_back();
    while (pages[i].size() < kPageSize && !unplaced.empty()) {
      pages[i].push_back(unplaced.extract(unplaced.begin()).mapped());
    }
    stored.write(i, pack(pages[i], day));
  }
  return stored.flush();
}

}  // namespace tidecp::ingest
