#include "versions/paged_factor.h"

namespace tidecp::versions {
namespace {

constexpr size_t kRowsPerStep = 1 << 15;

// Shorter pages would end at such different keys that much of each was read twice.
constexpr size_t kLeastRowsPerShare = 256;

// The rows that are certain to come next: a page of `limit` rows may have more just after its end.
model::Table merge_pages(const std::vector<ReadPage::Reply>& replies, size_t limit) {
  std::vector<model::Table> pages;
  Key horizon{~uint64_t{0}, ~uint64_t{0}};
  size_t width = 0;
  for (const ReadPage::Reply& reply : replies) {
    const model::Table& page = pages.emplace_back(wire::decode<model::Table>(reply.table));
    if (page.keys.size() >= limit) horizon = std::min(horizon, page.keys.back());
    width = std::max(width, page.values.cols());
  }
  std::vector<std::pair<Key, std::span<const float>>> rows;
  for (const model::Table& page : pages) {
    for (size_t i = 0; i < page.keys.size() && page.keys[i] <= horizon; ++i) {
      rows.emplace_back(page.keys[i], page.values.row(i));
    }
  }
  std::ranges::stable_sort(rows, {}, [](const auto& row) { return row.first; });
  model::Table merged{std::vector<Key>(rows.size()), tensor::Matrix(rows.size(), width)};
  for (size_t i = 0; i < rows.size(); ++i) {
    merged.keys[i] = rows[i].first;
    std::ranges::copy(rows[i].second, merged.values.row(i).begin());
  }
  return merged;
}

}  // namespace

PagedFactor::PagedFactor(Asker& asker, Location location, int mode)
    : asker_(asker), location_(std::move(location)), mode_(mode) {
  first_page_ = read_page();
}

model::Table PagedFactor::next() {
  if (first_page_) return *std::exchange(first_page_, std::nullopt);
  return read_ < size_ ? read_page() : model::Table();
}

model::Table PagedFactor::read_page() {
  const auto limit =
      static_cast<uint32_t>(std::max(kLeastRowsPerShare, kRowsPerStep / location_.workers->size()));
  std::vector<ReadPage> requests;
  for (const NodeId owner : *location_.workers) {
    requests.push_back({location_.share_of(owner), mode_, after_, limit});
  }
  const auto replies = asker_.ask(location_, requests, kBulk);
  model::Table page = unlocked(asker_.env(), [&] { return merge_pages(replies, limit); });
  for (const ReadPage::Reply& reply : replies) size_ += reply.rows_in_all;
  if (page.keys.empty() && read_ < size_) throw Error(Code::kCorrupt, "a factor ended early");
  read_ += page.keys.size();
  if (!page.keys.empty()) after_ = page.keys.back();
  return page;
}

}  // namespace tidecp::versions
