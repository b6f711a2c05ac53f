#include "node/reads.h"

#include <spdlog/spdlog.h>

#include "node/version_view.h"

FILE_RUNS_LOCKED

namespace tidecp::node {
namespace {

constexpr Duration kStartPatience = 2s;
constexpr Duration kPeerPatience = 3s;
constexpr Duration kStalePeerPatience = 300ms;

serve::VersionInfo info_of(const ledger::Published& published, const ledger::State& state) {
  const ledger::Figures& figures = published.figures;
  serve::VersionInfo info{.version = published.version,
                          .retired = *published.retired,
                          .batches = published.batches,
                          .nonzeros = figures.nonzeros,
                          .cell_digest = figures.cell_digest,
                          .fit = figures.fit,
                          .fit_is_exact = figures.fit_is_exact,
                          .window_start = figures.window_start,
                          .history_start = published.stored_start(),
                          .complete_from = state.retention.complete_from(published)};
  for (size_t i = 0; i < figures.columns.size(); ++i) {
    info.components.push_back(
        {figures.columns[i].id, figures.columns[i].weight, published.born[i]});
  }
  return info;
}

}  // namespace

Reads::Reads(const engine::Site& site, const engine::Worker& worker, const intake::Intake& intake,
             Bounds& bounds, uint64_t memory_limit_bytes)
    : site_(site),
      worker_(worker),
      intake_(intake),
      bounds_(bounds),
      cells_(site, worker),
      keeper_(site, memory_limit_bytes),
      cancelled_(site.rpc, [this](Version version) {
        site_.ledger.wait_until(site_.rpc.env().now() + kStalePeerPatience,
                                [&] { return site_.ledger.state().latest_version() >= version; });
        return make_view(version, /*confirmed=*/false)->cancelled();
      }) {}

void Reads::start() {
  keeper_.start();
  site_.rpc.env().spawn([this] { archive_forever(); });
}

void Reads::archive_forever() {
  for (;; site_.rpc.env().sleep(1s)) {
    try {
      const bool disk_has_room = site_.log.has_room();
      const Version fitting = std::min(site_.holder.oldest_that_fits(site_.budget().old_versions),
                                       site_.ledger.state().latest_version());
      const auto is_due = [&](Version version) {
        return site_.ledger.is_only_pinned(version) || (disk_has_room && version < fitting);
      };
      site_.holder.archive(is_due, [&] { return site_.log.has_room(); });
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
  if (!consensus.caught_up() &&
      (!query.allow_stale || site_.ledger.state().versions.retained.empty())) {
    throw consensus.unavailable("this node has not caught up with the cluster");
  }
  if (!query.allow_stale) {
    site_.ledger.refuse_if_removed();
    site_.ledger.refuse_if_cut_off();
    site_.ledger.confirm();
    if (!query.version) await_first_after_resume();
  }
  const bool confirmed = !query.allow_stale || try_to_confirm(query.try_to_confirm);

  const Version latest = site_.ledger.state().latest_version();
  const Version version = query.version.value_or(latest);
  if (latest < query.min_version || (query.allow_stale && (version > latest || latest == 0))) {
    throw Error(Code::kUnavailable, "this node knows only of versions up to {}", latest);
  }
  if (latest == 0) throw Error(Code::kNotFound, "no version has been published yet");
  if (version == 0 || version > latest)
    throw Error(Code::kNotFound, "there is no version {}", version);
  return open(version, confirmed);
}

bool Reads::try_to_confirm(Duration patience) const {
  const consensus::Consensus& consensus = site_.ledger.consensus();
  if (patience == Duration::zero() || !consensus.caught_up() || !consensus.leader()) return false;
  try {
    site_.ledger.confirm_by(site_.rpc.env().now() + patience);
    return true;
  } catch (const Error&) {
    return false;
  }
}

// Clients may have read later versions than a restored cluster's latest.
void Reads::await_first_after_resume() const {
  const ledger::State& state = site_.ledger.state();
  const auto is_out = [&] {
    return state.versions.retained.empty() || state.latest_version() >= state.versions.least;
  };
  if (!site_.ledger.wait_until(site_.rpc.env().now() + kStartPatience, is_out)) {
    throw Error(Code::kUnavailable,
                "the cluster was resumed at version {}, and has not published the next one yet",
                state.latest_version());
  }
}

void Reads::insist_on_room(Version version, const std::string& name) const {
  const ledger::State& state = site_.ledger.state();
  if (!state.versions.has_room_for_pin(state, version, name)) {
    throw Error(Code::kBusy,
                "the cluster has its limit of {} pins, of {} pinned versions, or of {} MiB for "
                "their components and placements",
                ledger::kPolicy.most_pins, ledger::kPolicy.most_pinned_versions,
                ledger::kPolicy.most_pinned_bytes >> 20);
  }
}

// The rows are stored first, so that a request that fails leaves the name's old pin as it was.
std::shared_ptr<const serve::View> Reads::pin(Duration duration, const std::string& name) {
  view({});
  const ledger::State& state = site_.ledger.state();
  const Version least = state.latest_version();
  insist_on_room(least, name);
  const Version version = keeper_.keep(least);
  insist_on_room(version, name);
  const Time asked_at = site_.rpc.env().now();
  const uint64_t index = site_.ledger.propose(ledger::PinVersion{version, {duration, name}});
  if (site_.rpc.env().now() - asked_at > std::max(duration, ledger::kUnpinnedLife) * 9 / 10) {
    throw Error(Code::kUnavailable, "the pin ran out before this node learnt of it");
  }
  // The end of another pin may just have freed the rows, which are then written again.
  const auto is_stored = [&] {
    const auto made = state.versions.pins.find(name);
    return made == state.versions.pins.end() || state.kept.versions.contains(made->second.version);
  };
  if (!site_.ledger.wait_until(site_.rpc.env().now() + ledger::kUnpinnedLife / 2, is_stored)) {
    throw Error(Code::kUnavailable, "the rows of the version could not be stored in time");
  }
  const auto pin = state.versions.pins.find(name);
  if (pin == state.versions.pins.end() || pin->second.index < index ||
      pin->second.version < least) {
    throw Error(Code::kUnavailable,
                "the pin has ended already, or another took its name or the last room");
  }
  return open(pin->second.version, true);
}

const ledger::Retained& Reads::retained(Version version) const {
  const ledger::Versions& versions = site_.ledger.state().versions.retained;
  const auto found = versions.find(version);
  if (found == versions.end()) throw Error(Code::kGone, "version {} has expired", version);
  return found->second;
}

ledger::Producers Reads::producers_of(Version version) const {
  retained(version);
  return site_.ledger.producers();
}

std::shared_ptr<const serve::View> Reads::make_view(Version version, bool confirmed) {
  const Shared<ledger::Published> published = retained(version).published;
  if (!last_info_ || last_info_->version != version) {
    last_info_ =
        std::make_shared<const serve::VersionInfo>(info_of(*published, site_.ledger.state()));
  }
  return std::make_shared<const VersionView>(*this, published, last_info_,
                                             site_.ledger.learnt_at(version), confirmed);
}

std::shared_ptr<const serve::View> Reads::open(Version version, bool confirmed) {
  auto view = make_view(version, confirmed);
  if (confirmed || site_.ledger.consensus().leader()) {
    bounds_.borrow(retained(version).published->through,
                   confirmed ? kPeerPatience : kStalePeerPatience);
  }
  return view;
}

serve::Staleness Reads::staleness(const ledger::Published& version, Time learnt_at,
                                  bool confirmed) const {
  Env& env = site_.rpc.env();
  const auto share = worker_.published_share();
  const bool recovering = worker_.progress().recovering || (share && share->lacks_files);
  // When every machine has rebooted since, no clock gives a bound.
  const std::optional<Duration> bound = site_.ledger.staleness(version.through);
  const uint64_t behind = site_.ledger.producers().batches() - version.batches;
  return {.seconds = bound ? 1.001 * to_seconds(*bound) : serve::Staleness::kUnknown,
          .batches_behind = confirmed ? std::optional(behind) : std::nullopt,
          .age_seconds = to_seconds(env.now() - learnt_at),
          .confirmed = confirmed,
          .refreshing = worker_.progress().gate_closed,
          .recovering = recovering && site_.ledger.state().is_worker(site_.rpc.self()),
          .refusing = intake_.refusing()};
}

}  // namespace tidecp::node
