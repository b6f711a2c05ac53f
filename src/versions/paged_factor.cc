#include "versions/paged_factor.h"

namespace tidecp::versions {
namespace {

constexpr size_t kRowsPerStep = 1 << 15;
constexpr Patience kMerger{1s, kBulk.resend, kBulk.limit + 1s};

// Shorter pages would end at such different keys that much of each was read twice.
constexpr size_t kLeastRowsPerShare = 256;

// The rows that are certain to come next: a page of `limit` rows may have more just after its end.
factors::Table merge_pages(const std::vector<ReadPage::Reply>& replies, size_t limit) {
  std::vector<factors::Table> pages;
  Key horizon{~uint64_t{0}, ~uint64_t{0}};
  size_t width = 0;
  for (const ReadPage::Reply& reply : replies) {
    const factors::Table& page = pages.emplace_back(wire::decode<factors::Table>(reply.table));
    if (page.keys.size() >= limit) horizon = std::min(horizon, page.keys.back());
    width = std::max(width, page.values.cols());
  }
  std::vector<std::pair<Key, std::span<const float>>> rows;
  for (const factors::Table& page : pages) {
    for (size_t i = 0; i < page.keys.size() && page.keys[i] <= horizon; ++i) {
      rows.emplace_back(page.keys[i], page.values.row(i));
    }
  }
  std::ranges::stable_sort(rows, {}, [](const auto& row) { return row.first; });
  factors::Table merged{std::vector<Key>(rows.size()), tensor::Matrix(rows.size(), width)};
  for (size_t i = 0; i < rows.size(); ++i) {
    merged.keys[i] = rows[i].first;
    std::ranges::copy(rows[i].second, merged.values.row(i).begin());
  }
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
  rpc.serve<MergePage>([this](NodeId, MergePage request) {
    const auto location = Location::named(request.share, std::move(request.workers));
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
  const MergePage request{location.share_of(asker_.stand_in(location, *merger)), mode,
                          *location.workers};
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
