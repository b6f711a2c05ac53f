// A Holder's answers to Readers. Each works on a snapshot of the rows, without the lock.

#include <absl/cleanup/cleanup.h>

#include "versions/holder.h"
#include "versions/reader.h"

namespace tidecp::versions {
namespace {

// An export outlasts an unpinned version, so each page keeps the version for the next.
constexpr Duration kExportLease = 30s;
constexpr size_t kFewRows = 32;  // They take less time than waking a task would.
constexpr size_t kRangeBytes = 8 << 20;
constexpr size_t kUnsiftedBytes = 2 << 20;

// A worker with no tiles may have staged rows that have no shape.
bool has_mode(const factors::Rows& rows, uint32_t mode) { return mode < uint32_t(rows.modes()); }

Range range_of(uint32_t mode, Key key) {
  const Position position = row_position(static_cast<int>(mode), key);
  return {position, position};
}

ReadRows::Reply answer(const factors::Rows& rows, const ReadRows& request) {
  ReadRows::Reply found;
  for (const Key key : request.keys) {
    found.push_back(has_mode(rows, request.mode) ? rows.find(request.mode, key) : std::nullopt);
  }
  return found;
}

Bytes page_of(const factors::Rows& rows, const ReadPage& request) {
  if (!has_mode(rows, request.mode)) return wire::encode(factors::Table());
  return rows.encoded_page(request.mode, request.after,
                           std::min<size_t>(request.limit, ReadPage::kMaxRows));
}

uint64_t rows_in_all(const factors::Rows& rows, const ReadPage& request) {
  return request.after || !has_mode(rows, request.mode) ? 0 : rows.count(request.mode);
}

ReadPage::Reply answer(const factors::Rows& rows, const ReadPage& request) {
  return {rows_in_all(rows, request), page_of(rows, request)};
}

ReadRange::Reply answer(const factors::Rows& rows, const ReadRange& request) {
  Range span{~Position{0}, 0};
  for (const Range range : request.ranges) {
    if (range.last < request.first) continue;
    span.first = std::min(span.first, std::max(range.first, request.first));
    span.last = std::max(span.last, range.last);
  }
  const auto [front, last] = rows.front(span, kRangeBytes);
  return {wire::encode(front.within(request.ranges)), last == span.last ? ~Position{0} : last};
}

std::vector<Top> tops_of(const factors::Rows& rows, const ReadTop& request) {
  const auto [only, depth] = request.query;
  std::vector<Top> tops;
  for (size_t component = 0; component < rows.width(); ++component) {
    if (only && component != *only) continue;
    Top& top = tops.emplace_back();
    for (int mode = 0; mode < rows.modes(); ++mode) {
      top.push_back(rows.top(mode, component, std::min<size_t>(depth, kMaxTop)));
    }
  }
  return tops;
}

ReadTop::Reply answer(const factors::Rows& rows, const ReadTop& request) {
  return wire::encode(tops_of(rows, request));
}

// Where the rows lie that the answer is made of.
std::vector<Range> needed(const factors::Rows& /*rows*/, const ReadRows& request) {
  std::vector<Range> ranges;
  ranges.reserve(request.keys.size());
  for (const Key key : request.keys) ranges.push_back(range_of(request.mode, key));
  return ranges;
}

std::vector<Range> needed(const factors::Rows& rows, const ReadPage& request) {
  return needed(
      rows, ReadRows{{}, request.mode, wire::decode<factors::Table>(page_of(rows, request)).keys});
}

std::vector<Range> needed(const factors::Rows& rows, const ReadTop& request) {
  std::vector<Range> ranges;
  for (const Top& top : tops_of(rows, request)) {
    for (size_t mode = 0; mode < top.size(); ++mode) {
      for (const factors::Strong& label : top[mode]) ranges.push_back(range_of(mode, label.key));
    }
  }
  return ranges;
}

}  // namespace

template <class Request>
typename Request::Reply Holder::read(const Request& request) {
  if (std::is_same_v<Request, ReadPage>) {
    // The copy of the neighbour's rows stays too, since that node may end before the export does.
    const Holding first{request.share.version, request.share.attempt, 0};
    const Holding past{first.version, first.attempt + 1, 0};
    for (auto it = held_.lower_bound(first); it != held_.end() && it->first < past; ++it) {
      it->second.exported_until = env_.now() + kExportLease;
    }
  }
  // A recovery has other sources, and does not wait for this one.
  if (!std::is_same_v<Request, ReadRange> && recalling_ && !holds(request.share) &&
      !vault_.has(request.share)) {
    throw Error(Code::kUnavailable, "node {} has just started", rpc_.self());
  }
  if constexpr (std::is_same_v<Request, ReadRows>) {
    if (const auto found = leading_.find(request.share); found != leading_.end()) {
      auto reply = answer(found->second, request);
      if (std::ranges::all_of(reply, [](const auto& row) { return row.has_value(); })) return reply;
    }
    const factors::Rows rows = look_up(request);
    return unlocked(env_, [&] { return answer(rows, request); });
  }
  Sieve sieve;
  [[maybe_unused]] uint64_t dropped = 0;
  // Who asks for ranges is going to hold them all.
  if constexpr (!std::is_same_v<Request, ReadRange>) {
    sieve = [&](const factors::Rows& rows) {
      factors::Rows kept = rows.within(needed(rows, request));
      if constexpr (std::is_same_v<Request, ReadPage>) {
        dropped += rows_in_all(rows, request) - rows_in_all(kept, request);
      }
      return kept;
    };
  }
  const factors::Rows rows = rows_of(request.share, sieve);
  auto reply = unlocked(env_, [&] { return answer(rows, request); });
  if constexpr (std::is_same_v<Request, ReadPage>) reply.rows_in_all += dropped;
  if constexpr (std::is_same_v<Request, ReadTop>) {
    if (!holds(request.share)) keep_leading(request.share, rows);
  }
  return reply;
}

template ReadRows::Reply Holder::read(const ReadRows&);
template ReadPage::Reply Holder::read(const ReadPage&);
template ReadRange::Reply Holder::read(const ReadRange&);
template ReadTop::Reply Holder::read(const ReadTop&);

void Holder::serve_reads() {
  const auto handler = [this](NodeId, const auto& request) { return read(request); };
  rpc_.serve<ReadRows>(handler);
  rpc_.try_at_once<ReadRows>([this](const ReadRows& request) -> std::optional<ReadRows::Reply> {
    const auto held = held_.find(request.share);
    if (held == held_.end() || held->second.archived || request.keys.size() > kFewRows)
      return std::nullopt;
    return answer(held->second.rows, request);
  });
  rpc_.serve<ReadPage>(handler);
  rpc_.serve<ReadRange>(handler);
  rpc_.serve<ReadTop>(handler);
}

factors::Rows Holder::rows_of(const Holding& share, const Sieve& sieve) {
  if (auto rows = held_rows(share)) return *std::move(rows);
  return restore(share, sieve);
}

factors::Rows Holder::look_up(const ReadRows& request) {
  const Holding& share = request.share;
  if (auto rows = held_rows(share)) return *std::move(rows);
  const auto all = lookups_.try_emplace(share, std::make_shared<Lookups>()).first->second;
  std::ranges::copy(needed({}, request), std::back_inserter(all->ranges));
  restored_->wait_until(kNever, [&] { return !restoring_ || all->rows; });
  if (all->rows) return *all->rows;
  std::erase_if(lookups_, [&](const auto& waiting) { return waiting.second == all; });
  all->rows = restore(share, [&](const factors::Rows& rows) { return rows.within(all->ranges); });
  return *all->rows;
}

// Nothing if they are only in the vault.
std::optional<factors::Rows> Holder::held_rows(const Holding& share) {
  try {
    const Held& found = held(share);
    const std::shared_ptr<Archive::Entry> archived = found.archived;
    return archived ? archive_.load(archived) : found.rows;
  } catch (const Error&) {
    if (!vault_.has(share)) throw;
    return std::nullopt;
  }
}

// One at a time, so that many readers of one share wait for one read, which takes bounded memory.
factors::Rows Holder::restore(const Holding& share, const Sieve& sieve) {
  restored_->wait_until(kNever, [this] { return !restoring_; });
  restoring_ = true;
  const absl::Cleanup done = [this] {
    restoring_ = false;
    restored_->notify();
  };
  if (auto rows = held_rows(share)) return *std::move(rows);
  if (sieve && !vault_.fits(share)) return sift(share, sieve);
  factors::Rows rows = vault_.read(share);
  if (!find(share.version, share.attempt, share.owner))
    held_[share].archived = archive_.cache(rows);
  return rows;
}

bool Holder::rebuild(const Location& location, NodeId owner, Time deadline,
                     absl::FunctionRef<bool(NodeId)> is_away) {
  const Holding share = location.share_of(owner);
  if (!may_rebuild()) return false;
  if (!restored_->wait_until(deadline, [&] { return !rebuilding_.contains(share); })) {
    throw Error(Code::kUnavailable, "node {}'s rows are being rebuilt", owner);
  }
  rebuilding_.insert(share);
  const absl::Cleanup done = [&] {
    rebuilding_.erase(share);
    restored_->notify();
  };
  try {
    if (holds(share) && held_rows(share)) return true;
  } catch (const Error&) {
    held_.erase(share);  // The archive has given it up.
  }
  const std::optional<factors::Rows> rows = coded_.rebuild(location, owner, deadline, is_away);
  if (rows && !holds(share)) held_[share].archived = archive_.cache(*rows);
  return rows.has_value();
}

factors::Rows Holder::sift(const Holding& share, const Sieve& sieve) const {
  factors::Rows kept;
  size_t unsifted_bytes = 0;
  vault_.scan(share, [&](const factors::Rows& piece) {
    kept = kept.with(piece);
    unsifted_bytes += piece.bytes();
    if (unsifted_bytes < kUnsiftedBytes) return;
    kept = sieve(kept);
    unsifted_bytes = 0;
  });
  return kept;
}

void Holder::keep_leading(const Holding& share, const factors::Rows& rows) {
  const ReadTop strongest{.query = {.depth = 1}};
  factors::Rows leading = unlocked(env_, [&] { return rows.within(needed(rows, strongest)); });
  std::erase_if(leading_, [&](const auto& kept) { return kept.first.version != share.version; });
  leading_[share] = std::move(leading);
}

Holder::Held& Holder::held(const Holding& share) {
  const auto found = held_.find(share);
  if (found == held_.end()) {
    throw Error(Code::kGone, "node {}'s rows of version {} are gone", share.owner, share.version);
  }
  return found->second;
}

}  // namespace tidecp::versions
