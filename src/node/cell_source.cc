#include "node/cell_source.h"

namespace tidecp::node {
namespace {

constexpr Duration kPatience = 3s;
constexpr Duration kHoldLife = 5s;

}  // namespace

bool owns(const partition::Placement& placement, NodeId node, std::span<const Range> ranges) {
  for (const Range range : ranges) {
    for (auto [tile, end] = placement.tiles_in(range); tile < end; ++tile) {
      if (placement.owner(tile) != node) return false;
    }
  }
  return true;
}

CellSource::CellSource(const engine::Site& site, const engine::Worker& worker)
    : site_(site), worker_(worker) {
  site.rpc.serve<AskCells>([this](NodeId, const AskCells& ask) { return answer(ask); });
  site.rpc.serve<HoldCells>([this](NodeId, const HoldCells& hold) { return begin_hold(hold); });
}

AskCells::Reply CellSource::answer(const AskCells& ask) {
  await_version(ask.version);
  Version version = ask.version;
  SharePointer share = release(ask.hold.value, version);
  if (!share || !owns(*share->placement, site_.rpc.self(), ask.ranges)) {
    share = await_latest_share(ask.ranges);
    version = site_.ledger.state().latest_version();
  }
  const auto find = [&] { return share->store.find(ask.among, ask.limit, ask.after); };
  return {unlocked(site_.rpc.env(), find), {version}};
}

void CellSource::await_version(Version version) const {
  const ledger::State& state = site_.ledger.state();
  const auto is_current = [&] { return state.latest() && state.latest_version() >= version; };
  if (!site_.ledger.wait_until(site_.rpc.env().now() + kPatience, is_current)) {
    throw Error(Code::kUnavailable, "node {} has not heard of version {} yet", site_.rpc.self(),
                version);
  }
}

// A worker may drop its share of a version just before its ledger hears of the next.
CellSource::SharePointer CellSource::await_latest_share(std::span<const Range> ranges) const {
  const NodeId self = site_.rpc.self();
  const auto is_settled = [&] {
    const SharePointer share = worker_.published_share();
    return !owns(*site_.ledger.state().latest()->placement, self, ranges) || share;
  };
  if (!site_.ledger.wait_until(site_.rpc.env().now() + kPatience, is_settled)) {
    throw Error(Code::kUnavailable, "node {} is still rebuilding these cells", self);
  }
  SharePointer share = worker_.published_share();
  if (!share || !owns(*share->placement, self, ranges)) {
    throw Error(Code::kUnavailable, "these cells have just moved to another node");
  }
  return share;
}

// Ends a hold, and returns its share of that version if it has one.
CellSource::SharePointer CellSource::release(uint64_t hold, Version version) {
  auto held = holds_.extract(hold);
  return held ? held.mapped()[version] : nullptr;
}

Version CellSource::begin_hold(const HoldCells& request) {
  await_version(request.version);
  const Version latest = site_.ledger.state().latest_version();
  holds_[request.hold][latest] = worker_.published_share();
  site_.rpc.env().spawn([this, hold = request.hold] { keep_shares(hold); });
  return latest;
}

void CellSource::keep_shares(uint64_t hold) {
  const ledger::State& state = site_.ledger.state();
  const Time end = site_.rpc.env().now() + kHoldLife;
  const auto has_news = [&] {
    return !holds_.contains(hold) || !holds_.at(hold).contains(state.latest_version());
  };
  while (site_.ledger.wait_until(end, has_news) && holds_.contains(hold)) {
    holds_.at(hold)[state.latest_version()] = worker_.published_share();
  }
  holds_.erase(hold);
}

}  // namespace tidecp::node
