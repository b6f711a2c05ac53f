#include "versions/paged_factor.h"

#include "factors/packing.h"

namespace tidecp::versions {
namespace {

constexpr size_t kRowsPerStep = 1 << 13;  // A page then stays in the processor's cache.
constexpr Patience kMerger{1s, kBulk.resend, kBulk.limit + 1s};

// Shorter pages would end at such different keys that much of each was read twice.
constexpr size_t kLeastRowsPerShare = 256;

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

Page read_page(Asker& asker, const Location& location, uint32_t mode, std::optional<Key> after) {
  const auto limit =
      static_cast<uint32_t>(std::max(kLeastRowsPerShare, kRowsPerStep / location.workers->size()));
  std::vector<ReadPage> requests;
  for (const NodeId owner : *location.workers) {
    requests.push_back({location.share_of(owner), mode, after, limit});
  }
  const auto replies = asker.ask(location, requests, kBulk);
  Page page{0, unlocked(asker.env(), [&] { return merge_pages(replies, limit); })};
  for (const ReadPage::Reply& reply : replies) page.rows_in_all += reply.rows_in_all;
  return page;
}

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

PagedFactor::PagedFactor(Asker& asker, Location location, int mode, Page first)
    : asker_(asker),
      location_(std::move(location)),
      mode_(mode),
      size_(first.rows_in_all),
      first_page_(std::move(first.table)) {}

factors::Table PagedFactor::next() {
  if (read_ >= size_) return {};
  factors::Table page = first_page_ ? *std::exchange(first_page_, std::nullopt)
                                    : read_page(asker_, location_, mode_, after_).table;
  if (page.keys.empty()) throw Error(Code::kCorrupt, "a factor ended early");
  read_ += page.keys.size();
  after_ = page.keys.back();
  return page;
}

}  // namespace tidecp::versions
