#include "versions/paged_factor.h"

#include "factors/packing.h"

namespace tidecp::versions {
namespace {

constexpr size_t kRowsPerStep = 1 << 13;  // A page then stays in the processor's cache.
constexpr Patience kMerger{1s, kBulk.resend, kBulk.limit + 1s};

// Shorter pages would end at such different keys that much of each was read twice.
constexpr size_t kLeastRowsPerShare = 256;

constexpr size_t kMostHeldBytes = size_t{32} << 20;

// The unread rows of one share's encoded page. The first one's key has been read.
struct Unread {
  Key key;
  wire::Reader reader;
  size_t rows = 0;
  size_t width = 0;
  bool may_go_on = false;  // The share may have more rows just after them.
};

// The rows that are certain to come next. Each is unpacked once, into its place.
factors::Table merge_pages(const std::vector<ReadPage::Reply>& replies, size_t limit) {
  std::vector<Unread> pages;
  size_t width = 0;
  size_t rows = 0;
  for (const ReadPage::Reply& reply : replies) {
    wire::Reader reader(reply.table);
    const size_t own_width = factors::read_width(reader);
    const size_t count = reader.count(2);
    if (count == 0) continue;
    const auto first = reader.get<Key>();
    pages.push_back({first, reader, count, own_width, count >= limit});
    width = std::max(width, own_width);
    rows += count;
  }
  std::vector<Unread*> heap;
  heap.reserve(pages.size());
  for (Unread& page : pages) heap.push_back(&page);
  std::ranges::make_heap(heap, std::greater(), &Unread::key);
  factors::Table merged{{}, tensor::Matrix(rows, width)};
  merged.keys.reserve(rows);
  while (!heap.empty()) {
    std::ranges::pop_heap(heap, std::greater(), &Unread::key);
    Unread& page = *heap.back();
    factors::read_row(page.reader, merged.values.row(merged.keys.size()).data(), page.width);
    merged.keys.push_back(page.key);
    if (--page.rows > 0) {
      page.key = page.reader.get<Key>();
      std::ranges::push_heap(heap, std::greater(), &Unread::key);
    } else if (page.may_go_on) {
      break;
    } else {
      heap.pop_back();
    }
  }
  merged.values.keep_rows(merged.keys.size());
  return merged;
}

Page read_page(Asker& asker, const Location& location, uint32_t mode, std::optional<Key> after,
               size_t rows = kRowsPerStep) {
  const auto limit =
      static_cast<uint32_t>(std::max(kLeastRowsPerShare, rows / location.workers->size()));
  std::vector<ReadPage> requests;
  for (const NodeId owner : *location.workers) {
    requests.push_back({location.share_of(owner), mode, after, limit});
  }
  const auto replies = asker.ask(location, requests, kBulk);
  Page page{0, unlocked(asker.env(), [&] { return merge_pages(replies, limit); })};
  for (const ReadPage::Reply& reply : replies) page.rows_in_all += reply.rows_in_all;
  return page;
}

constexpr Key kLastKey{UINT64_MAX, UINT64_MAX};

Key key_after(Key key) { return {key.high + (key.low == UINT64_MAX ? 1 : 0), key.low + 1}; }
Key key_before(Key key) { return {key.high - (key.low == 0 ? 1 : 0), key.low - 1}; }
Key end_of(const factors::Table& page) { return page.keys.empty() ? kLastKey : page.keys.back(); }

}  // namespace

FirstPages::FirstPages(net::Rpc& rpc, Asker& asker)
    : asker_(asker),
      flights_(rpc.env(), [](const ReadPage::Reply& reply) { return reply.table.size(); }) {
  rpc.serve<MergePage>([this](NodeId, const MergePage& request) {
    const auto location = Location::named(request);
    return *flights_.get({location.version, location.attempt, request.mode}, [&] {
      const Page page = read_page(asker_, location, request.mode, std::nullopt);
      return ReadPage::Reply{page.rows_in_all,
                             unlocked(asker_.env(), [&] { return wire::encode(page.table); })};
    });
  });
}

Page FirstPages::get(const Location& location, uint32_t mode, Length length) {
  const std::optional<NodeId> merger = location.merger();
  if (!merger || length == Length::kLong) return read_page(asker_, location, mode, std::nullopt);
  const MergePage request{location.share_of(asker_.stand_in(location, *merger)),
                          mode,
                          *location.workers,
                          {location.listed_backups()}};
  try {
    const ReadPage::Reply reply = std::move(asker_.ask(location, std::vector{request}, kMerger)[0]);
    return {reply.rows_in_all,
            unlocked(asker_.env(), [&] { return wire::decode<factors::Table>(reply.table); })};
  } catch (const Error&) {
    if (!asker_.is_in_vault(location)) throw;
  }
  return read_page(asker_, location, mode, std::nullopt);
}

PagedFactor::PagedFactor(Asker& asker, Location location, int mode, flows::Sites sites, Page first)
    : asker_(asker),
      location_(std::move(location)),
      mode_(mode),
      sites_(std::move(sites)),
      size_(first.rows_in_all),
      unread_(sites_.stretch_from({})) {
  hold({}, std::move(first.table));
}

PagedFactor::Pages::iterator PagedFactor::hold(Key first, factors::Table table) {
  const Key last = end_of(table);
  return pages_.insert_or_assign(last, Held{first, std::move(table)}).first;
}

// A site's pages are read from its start, so that none overlap. In a large site each jump reads a
// short one.
PagedFactor::Pages::iterator PagedFactor::page_with(Key key) {
  auto page = pages_.lower_bound(key);
  if (page != pages_.end() && page->second.first <= key) return page;
  const uint64_t site = flows::numbered_site_of(key);
  const Key next = pages_.empty() ? key : key_after(pages_.rbegin()->first);
  const auto read = [&](Key first, size_t rows) {
    return hold(first, read_page(asker_, location_, mode_, key_before(first), rows).table);
  };
  std::erase_if(pages_, [&](const auto& it) { return flows::numbered_site_of(it.first) != site; });
  for (Key first = next; site != 0 && site != large_site_ && first <= key;
       first = key_after(page->first)) {
    page = read(first, kRowsPerStep);
    size_t bytes = 0;
    for (const auto& [last, held] : pages_)
      bytes += held.table.keys.size() * (sizeof(Key) + held.table.values.cols() * sizeof(float));
    if (bytes > kMostHeldBytes) large_site_ = site;
    if (key <= page->first) return page;
  }
  pages_.clear();
  return read(key, key == next ? kRowsPerStep : 0);
}

void PagedFactor::move_past(Key last_covered) {
  if (last_covered < unread_.last) {
    unread_.first = key_after(last_covered);
  } else if (unread_.last != kLastKey) {
    unread_ = sites_.stretch_from(key_after(sites_.in_order(unread_.last)));
  } else if (read_ < size_) {
    throw Error(Code::kCorrupt, "a factor ended early");
  }
}

factors::Table PagedFactor::next() {
  factors::Table rows;
  while (read_ < size_ && rows.keys.size() < kRowsPerStep) {
    const auto page = page_with(unread_.first);
    const auto& [keys, values] = page->second.table;
    size_t row = std::ranges::lower_bound(keys, unread_.first) - keys.begin();
    const size_t end = std::ranges::upper_bound(keys, unread_.last) - keys.begin();
    if (rows.keys.empty() && row < end) {
      if (end - row == keys.size()) {
        read_ += end;
        move_past(page->first);
        return std::exchange(page->second.table, {});
      }
      rows.values = tensor::Matrix(kRowsPerStep, values.cols());
    } else if (row < end && (end - row == keys.size() || values.cols() > rows.values.cols())) {
      break;
    }
    for (; row < end && rows.keys.size() < kRowsPerStep; ++row, ++read_) {
      std::ranges::copy(values.row(row), rows.values.row(rows.keys.size()).begin());
      rows.keys.push_back(keys[row]);
    }
    move_past(row < end ? key_before(keys[row]) : page->first);
  }
  rows.values.keep_rows(rows.keys.size());
  return rows;
}

}  // namespace tidecp::versions
