#include "node/cell_source.h"

#include "flows/unsure.h"

FILE_RUNS_LOCKED

namespace tidecp::node {
namespace {

constexpr Duration kPatience = 3s;
constexpr Duration kHoldLife = 5s;

// Null for a moment after a recovery, while the share lacks some old cells.
std::shared_ptr<const engine::Share> whole_share(const engine::Worker& worker) {
  auto share = worker.published_share();
  return share && share->old_periods.defers_any() ? nullptr : share;
}

bool has_unsure_ports(const tensor::CellStore& store) {
  const tensor::Labels ports = store.labels()[flows::kPort];
  return std::ranges::any_of(std::views::iota(size_t{0}, ports.size()),
                             [&](size_t i) { return flows::is_unsure(ports[i]); });
}

std::vector<tensor::CellStore::Found> find_flows(const tensor::CellStore& store, AskCells ask) {
  using flows::kPort;
  const auto find = [&](bool wants_unsure) {
    return store.find(ask.among, ask.limit, ask.after, [&](std::span<const Key> keys) {
      return flows::is_unsure(keys[kPort]) == wants_unsure &&
             (ask.only.value.empty() ||
              std::ranges::binary_search(ask.only.value, keys,
                                         std::ranges::lexicographical_compare));
    });
  };
  std::vector cells = find(false);
  if (!has_unsure_ports(store)) return cells;
  if (ask.among.size() > kPort) {
    for (Key& port : ask.among[kPort]) port = flows::unsure_port(port);
  }
  if (ask.after && ask.after->size() > kPort)
    (*ask.after)[kPort] = flows::unsure_port((*ask.after)[kPort]);
  std::ranges::move(find(true), std::back_inserter(cells));
  return cells;
}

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
  Version version = ask.version;
  SharePointer share = take(ask.hold.value, version, ask.ranges);
  if (!share) {
    share = await_latest_share(ask.ranges);
    version = site_.ledger.state().latest_version();
  }
  const auto find = [&, is_flows = site_.ledger.state().founding.settings->schema.is_flows()] {
    return is_flows ? find_flows(share->store, ask)
                    : share->store.find(ask.among, ask.limit, ask.after);
  };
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
    const SharePointer share = whole_share(worker_);
    return !owns(*site_.ledger.state().latest()->placement, self, ranges) || share;
  };
  if (!site_.ledger.wait_until(site_.rpc.env().now() + kPatience, is_settled)) {
    throw Error(Code::kUnavailable, "node {} is still rebuilding these cells", self);
  }
  SharePointer share = whole_share(worker_);
  if (!share || !owns(*share->placement, self, ranges)) {
    throw Error(Code::kUnavailable, "these cells have just moved to another node");
  }
  return share;
}

CellSource::SharePointer CellSource::take(uint64_t hold, Version version,
                                          std::span<const Range> ranges) {
  await_version(version);
  SharePointer share = holds_.contains(hold) ? holds_.at(hold).shares[version] : nullptr;
  end_hold(hold);
  if (!share && version == site_.ledger.state().latest_version()) share = whole_share(worker_);
  return share && owns(*share->placement, site_.rpc.self(), ranges) ? share : nullptr;
}

CellSource::SharePointer CellSource::borrow(uint64_t hold, Version version,
                                            std::span<const Range> ranges, Duration life) {
  SharePointer share = take(hold, version, ranges);
  keep(hold, {site_.rpc.env().now() + life, {{version, share}}, /*has_chosen=*/true});
  return share;
}

void CellSource::keep(uint64_t id, Hold hold) {
  holds_[id] = std::move(hold);
  if (!std::exchange(is_keeping_, true)) site_.rpc.env().spawn([this] { keep_shares(); });
}

void CellSource::end_hold(uint64_t hold) { holds_.erase(hold); }

Version CellSource::begin_hold(const HoldCells& request) {
  await_version(request.version);
  const Version latest = site_.ledger.state().latest_version();
  keep(request.hold, {site_.rpc.env().now() + kHoldLife, {{latest, whole_share(worker_)}}});
  return latest;
}

void CellSource::keep_shares() {
  Env& env = site_.rpc.env();
  const ledger::State& state = site_.ledger.state();
  while (!holds_.empty()) {
    const Version latest = state.latest_version();
    for (auto& [id, hold] : holds_) {
      if (!hold.has_chosen) hold.shares.try_emplace(latest, whole_share(worker_));
    }
    site_.ledger.wait_until(env.now() + 1s, [&] { return state.latest_version() != latest; });
    std::erase_if(holds_, [now = env.now()](const auto& it) { return it.second.end < now; });
  }
  is_keeping_ = false;
}

}  // namespace tidecp::node
