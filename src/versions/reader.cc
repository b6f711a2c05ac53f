#include "versions/reader.h"

#include "versions/paged_factor.h"
#include "versions/top_cache.h"

namespace tidecp::versions {
namespace {

Top cut(const Top& top, size_t k) {
  Top shorter;
  for (const auto& list : top) {
    shorter.emplace_back(list.begin(), list.begin() + std::min(k, list.size()));
  }
  return shorter;
}

uint32_t checked_depth(size_t k) {
  if (k > kMaxTop) throw Error(Code::kInvalid, "at most {} labels can be listed", kMaxTop);
  return k;
}

}  // namespace

struct Reader::Parts {
  Parts(net::Rpc& rpc, Holder& holder)
      : asker(rpc, holder), tops(rpc, asker), first_pages(rpc, asker) {}

  Asker asker;
  TopCache tops;
  FirstPages first_pages;
};

Reader::Reader(net::Rpc& rpc, Holder& holder) : parts_(std::make_unique<Parts>(rpc, holder)) {}

Reader::~Reader() = default;

void Reader::heed_links(std::function<bool(NodeId)> is_unreachable) {
  parts_->asker.is_unreachable = std::move(is_unreachable);
}

Reader::Row Reader::row(const Location& location, int mode, Key key) {
  return std::move(rows(location, mode, {&key, 1})[0]);
}

std::vector<Reader::Row> Reader::rows(const Location& location, int mode,
                                      std::span<const Key> keys) {
  std::map<NodeId, std::vector<size_t>> by_owner;
  for (size_t i = 0; i < keys.size(); ++i) {
    by_owner[location.placement->owner_at(row_position(mode, keys[i]))].push_back(i);
  }
  std::vector<ReadRows> requests;
  for (const auto& [owner, indices] : by_owner) {
    requests.push_back({location.share_of(owner), static_cast<uint32_t>(mode)});
    for (const size_t i : indices) requests.back().keys.push_back(keys[i]);
  }
  auto replies = parts_->asker.ask(location, requests, kInteractive);
  std::vector<Row> rows(keys.size());
  for (size_t r = 0; r < requests.size(); ++r) {
    const std::vector<size_t>& indices = by_owner[requests[r].share.owner];
    if (replies[r].size() != indices.size()) throw Error(Code::kCorrupt, "a reply lacks rows");
    for (size_t i = 0; i < indices.size(); ++i) rows[indices[i]] = std::move(replies[r][i]);
  }
  return rows;
}

std::unique_ptr<Factor> Reader::factor(const Location& location, int mode, Length length,
                                       flows::Sites sites) {
  return std::make_unique<PagedFactor>(parts_->asker, location, mode, std::move(sites),
                                       parts_->first_pages.get(location, mode, length));
}

Top Reader::top(const Location& location, size_t component, size_t k) {
  const auto tops = parts_->tops.get(location, {component, checked_depth(k)});
  if (tops->empty()) {
    throw Error(Code::kNotFound, "version {} has no column {}", location.version, component);
  }
  return cut(tops->front(), k);
}

std::vector<Top> Reader::tops(const Location& location, size_t k) {
  const auto deeper = parts_->tops.get(location, {std::nullopt, checked_depth(k)});
  std::vector<Top> tops;
  for (const Top& top : *deeper) tops.push_back(cut(top, k));
  return tops;
}

factors::Rows Reader::fetch(const Location& location, NodeId owner, std::span<const Range> ranges) {
  std::vector<ReadRange> request{{location.share_of(owner), {ranges.begin(), ranges.end()}}};
  parts_->asker.doubt(owner);  // Rows are fetched because their owner is lost.
  factors::Rows rows;
  while (true) {
    const ReadRange::Reply reply = std::move(parts_->asker.ask(location, request, kBulk)[0]);
    parts_->asker.env().unlocked([&] {
      const auto piece = wire::decode<factors::Rows>(reply.rows);
      if (reply.last < request[0].first || (rows.modes() != 0 && !rows.same_shape(piece))) {
        throw Error(Code::kCorrupt, "a reply does not continue the rows before it");
      }
      rows = rows.with(piece);
    });
    if (reply.last == ~Position{0}) return rows;
    request[0].first = reply.last + 1;
  }
}

}  // namespace tidecp::versions
