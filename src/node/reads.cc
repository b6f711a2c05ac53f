#include "node/reads.h"

#include <spdlog/spdlog.h>

#include <set>

#include "node/version_view.h"

namespace tidecp::node {
namespace {

constexpr Duration kStartPatience = 2s;
constexpr Duration kPeerPatience = 3s;

struct AskStaleness {
  static constexpr net::MessageKind kKind = 70;
  static constexpr Lane kLane = Lane::kControl;
  using Reply = std::optional<Duration>;
  ledger::StripeNumber through = 0;
};

struct AskCells {
  static constexpr net::MessageKind kKind = 71;
  static constexpr Lane kLane = Lane::kBulk;
  using Reply = std::vector<tensor::CellStore::Found>;
  std::vector<std::vector<Key>> among;
  size_t limit = 0;
  std::optional<std::vector<Key>> after;
  std::vector<Range> ranges;  // Those that the asker counts on this node for.
  Version version = 0;        // The cells must be of this version or a later one.
};

serve::VersionInfo info_of(const ledger::Published& published) {
  const ledger::Figures& figures = published.figures;
  serve::VersionInfo info{.version = published.version,
                          .retired = *published.retired,
                          .batches = published.batches,
                          .nonzeros = figures.nonzeros,
                          .cell_digest = figures.cell_digest,
                          .fit = figures.fit,
                          .fit_is_exact = figures.fit_is_exact,
                          .window_start = figures.window_start};
  for (size_t i = 0; i < figures.columns.size(); ++i) {
    info.components.push_back(
        {figures.columns[i].id, figures.columns[i].weight, published.born[i]});
  }
  return info;
}

}  // namespace

Reads::Reads(const engine::Site& site, const engine::Worker& worker, const intake::Intake& intake)
    : site_(site), worker_(worker), intake_(intake) {
  site.rpc.serve<AskStaleness>(
      [this](NodeId, const AskStaleness& ask) { return site_.ledger.staleness(ask.through); });
  site.rpc.serve<AskCells>([this](NodeId, const AskCells& ask) {
    const auto is_current = [&] { return site_.ledger.state().latest_version() >= ask.version; };
    if (!site_.ledger.wait_until(site_.rpc.env().now() + kPeerPatience, is_current)) {
      throw Error(Code::kUnavailable, "node {} has not heard of version {} yet", site_.rpc.self(),
                  ask.version);
    }
    const auto has_all = [&] {
      const auto share = worker_.published_share();
      const auto is_absent = [&](Range range) { return share->arrears->meets(range); };
      return !share || !share->arrears || std::ranges::none_of(ask.ranges, is_absent);
    };
    if (!site_.ledger.wait_until(site_.rpc.env().now() + kPeerPatience, has_all)) {
      throw Error(Code::kUnavailable, "node {} is still rebuilding these cells", site_.rpc.self());
    }
    const auto share = worker_.published_share();
    if (!share) throw Error(Code::kUnavailable, "node {} has no cells now", site_.rpc.self());
    for (const Range range : ask.ranges) {
      for (auto [tile, end] = share->placement->tiles_in(range); tile < end; ++tile) {
        if (share->placement->owner(tile) == site_.rpc.self()) continue;
        throw Error(Code::kUnavailable, "these cells have just moved to another node");
      }
    }
    return unlocked(site_.rpc.env(),
                    [&] { return share->store.find(ask.among, ask.limit, ask.after); });
  });
}

void Reads::start() {
  site_.rpc.env().spawn([this] { archive_forever(); });
}

void Reads::archive_forever() {
  for (;; site_.rpc.env().sleep(1s)) {
    try {
      site_.holder.archive([&](Version version) { return site_.ledger.is_only_pinned(version); },
                           [&] { return site_.log.has_room(); });
    } catch (const Error& error) {
      spdlog::warn("could not tidy the files of pinned versions: {}", error.what());
    }
  }
}

std::shared_ptr<const serve::View> Reads::view(const serve::Query& query) {
  // A node that has just started catches up in a moment, unless the cluster awaits something.
  const consensus::Consensus& consensus = site_.ledger.consensus();
  site_.ledger.wait_until(site_.rpc.env().now() + kStartPatience,
                          [&] { return consensus.caught_up() || !consensus.obstacle().empty(); });
  if (!consensus.caught_up()) {
    throw consensus.unavailable("this node has not caught up with the cluster");
  }
  if (!query.allow_stale) {
    site_.ledger.refuse_if_removed();
    site_.ledger.confirm();
    if (!query.version) await_first_after_resume();
  }

  const Version latest = site_.ledger.state().latest_version();
  const Version version = query.version.value_or(latest);
  if (latest < query.min_version || (query.allow_stale && (version > latest || latest == 0))) {
    throw Error(Code::kUnavailable, "this node knows only of versions up to {}", latest);
  }
  if (latest == 0) throw Error(Code::kNotFound, "no version has been published yet");
  if (version == 0 || version > latest)
    throw Error(Code::kNotFound, "there is no version {}", version);
  return open(version, !query.allow_stale);
}

// Clients may have read later versions than a restored cluster's latest.
void Reads::await_first_after_resume() const {
  const ledger::State& state = site_.ledger.state();
  const auto is_out = [&] {
    return state.versions.empty() || state.latest_version() >= state.least_version;
  };
  if (!site_.ledger.wait_until(site_.rpc.env().now() + kStartPatience, is_out)) {
    throw Error(Code::kUnavailable,
                "the cluster was resumed at version {}, and has not published the next one yet",
                state.latest_version());
  }
}

std::shared_ptr<const serve::View> Reads::pin(Duration duration, const std::string& name) {
  view({});
  const ledger::State& state = site_.ledger.state();
  if (!state.has_room_for_pin(name)) {
    throw Error(Code::kBusy,
                "the cluster has its limit of {} pins, of {} pinned versions, or of {} MiB for "
                "their findings",
                ledger::kPolicy.most_pins, ledger::kPolicy.most_pinned_versions,
                ledger::kPolicy.most_pinned_bytes >> 20);
  }
  const Time asked_at = site_.rpc.env().now();
  const uint64_t index = site_.ledger.propose(ledger::Pin{duration, name});
  if (site_.rpc.env().now() - asked_at > std::max(duration, ledger::kUnpinnedLife) * 9 / 10) {
    throw Error(Code::kUnavailable, "the pin ran out before this node learnt of it");
  }
  const auto pin = state.pins.find(name);
  if (pin == state.pins.end() || pin->second.index < index) {
    throw Error(Code::kUnavailable, "the pin has ended already, or another took the last room");
  }
  return open(pin->second.version, true);
}

const ledger::Retained& Reads::retained(Version version) const {
  const ledger::Versions& versions = site_.ledger.state().versions;
  const auto found = versions.find(version);
  if (found == versions.end()) throw Error(Code::kGone, "version {} has expired", version);
  return found->second;
}

ledger::Coverage Reads::coverage(Version version, Version known) const {
  return site_.ledger.state().book.coverage(retained(version).published->version, known);
}

std::shared_ptr<const serve::View> Reads::open(Version version, bool confirmed) {
  const Shared<ledger::Published> published = retained(version).published;
  if (!last_info_ || last_info_->version != version) {
    last_info_ = std::make_shared<const serve::VersionInfo>(info_of(*published));
  }
  auto view = std::make_shared<const VersionView>(*this, published, last_info_,
                                                  site_.ledger.learnt_at(version), confirmed);
  if (confirmed && !site_.ledger.staleness(published->through))
    borrow_staleness(published->through);
  return view;
}

// A node that started after this version was overtaken cannot tell how long ago that was. Most
// others can, so it asks a few at first.
void Reads::borrow_staleness(ledger::StripeNumber through) {
  const std::vector<NodeId> workers = *site_.ledger.state().workers;
  for (size_t next = 0, end = 5; next < workers.size(); end *= 8) {
    const Time asked_at = site_.rpc.env().now();
    net::Calls<AskStaleness> calls(site_.rpc);
    for (; next < std::min(end, workers.size()); ++next) calls.add(workers[next], {through});
    if (const std::optional<Duration> age = calls.first_useful(asked_at + kPeerPatience)) {
      // Its clock may run slow.
      return site_.ledger.note_complete(through, asked_at - *age - *age / 100);
    }
  }
}

serve::Staleness Reads::staleness(const ledger::Published& version, Time learnt_at,
                                  bool confirmed) const {
  Env& env = site_.rpc.env();
  const auto share = worker_.published_share();
  const bool recovering = worker_.progress().recovering || (share && share->arrears);
  // When no node's clock spans a restart, there is no bound.
  const std::optional<Duration> bound = site_.ledger.staleness(version.through);
  return {.seconds = bound ? 1.001 * to_seconds(*bound) : serve::Staleness::kUnknown,
          .batches_behind = site_.ledger.state().book.count - version.batches,
          .age_seconds = to_seconds(env.now() - learnt_at),
          .confirmed = confirmed,
          .refreshing = worker_.progress().gate_closed,
          .recovering = recovering && site_.ledger.state().is_worker(site_.rpc.self()),
          .refusing = intake_.refusing()};
}

std::vector<serve::Cell> Reads::cells(const std::vector<std::vector<Key>>& among, size_t limit,
                                      const std::optional<std::vector<Key>>& after) const {
  const partition::Placement& placement = *site_.ledger.state().latest()->placement;
  std::map<NodeId, std::vector<Range>> owners;
  for (const Key key : among.at(0)) {
    const Position first = row_position(0, key);
    for (auto [tile, end] = placement.tiles_in({first, first | ~kSliceMask}); tile < end; ++tile) {
      owners[placement.owner(tile)].push_back(overlap(placement.range(tile), slice_of(key)));
    }
  }
  const Version version = site_.ledger.state().latest_version();
  net::Calls<AskCells> calls(site_.rpc);
  for (const auto& [owner, ranges] : owners)
    calls.add(owner, {among, limit, after, ranges, version});

  std::map<std::vector<Key>, double> counts;  // A tile that is moving may answer twice.
  for (const Time deadline = site_.rpc.env().now() + 10s; calls.outstanding() > 0;) {
    const auto answer = calls.next(deadline);
    if (!answer) throw Error(Code::kUnavailable, "a node that holds these cells did not answer");
    if (answer->error) throw Error(*answer->error);
    for (const auto& found : *answer->reply) counts[found.keys] = found.count;
  }
  std::vector<serve::Cell> cells;
  cells.reserve(counts.size());
  for (const auto& [keys, count] : counts) cells.push_back({keys, count});
  const auto size = [](const serve::Cell& cell) { return std::abs(cell.count); };
  if (!after) std::ranges::stable_sort(cells, std::greater(), size);
  if (cells.size() > limit) cells.resize(limit);
  return cells;
}

}  // namespace tidecp::node
