#include "node/keeper.h"

#include <spdlog/spdlog.h>

#include "cluster/ledger/refusals.h"
#include "cluster/ledger/safety.h"

FILE_RUNS_LOCKED

namespace tidecp::node {
namespace {

constexpr Duration kTick = 200ms;
constexpr Duration kAskPatience = 2s;
constexpr Duration kStallLimit = 10s;
constexpr Duration kLongestWait = 10min;
constexpr Duration kAfterFailure = 3s;
constexpr Duration kAfterLoss = 5min;
constexpr Duration kHold = 30s;

// Smaller findings stay in the ledger. All versions that may be pinned then take 64 MiB there.
constexpr size_t kMostFindingBytesInLedger = 64 << 10;

}  // namespace

NodeId stand_in_writer(const ledger::State& state, NodeId self, size_t turn) {
  if (state.latest() == nullptr || !state.work.once_spared.contains(self) ||
      state.tiles_of(self) > 0)
    return self;
  const partition::Placement& placement = *state.latest()->placement;
  fragments::NodeSet owners;
  for (size_t tile = 0; tile < placement.size(); ++tile) owners.insert(placement.owner(tile));
  return owners.list()[turn % owners.size()];
}

struct Keeper::Ask {
  static constexpr net::MessageKind kKind = 80;
  static constexpr Lane kLane = Lane::kControl;
  using Reply = uint64_t;  // Rises while that node writes.
  Version least = 0;
};

Keeper::Keeper(const engine::Site& site, uint64_t memory_limit_bytes)
    : site_(site),
      env_(site.rpc.env()),
      state_(site.ledger.state()),
      asked_(env_.make_signal()),
      reader_(site, memory_limit_bytes) {
  site.rpc.serve<Ask>([this](NodeId, const Ask& ask) { return answer(ask); });
}

void Keeper::start() {
  env_.spawn([this] { write_forever(); });
  env_.spawn([this] { free_forever(); });
}

std::optional<Version> Keeper::kept_from(Version least) const {
  const ledger::Kept& kept = state_.kept.versions;
  if (kept.empty() || kept.rbegin()->first < least) return std::nullopt;
  const std::array voters = {state_.roster.voters()};
  const auto is_safe = [&](const ledger::Bundle& bundle) {
    return ledger::is_safe(bundle.trusted(), voters);
  };
  const auto& [version, bundles] = *kept.rbegin();
  return std::ranges::all_of(bundles, is_safe) ? std::optional(version) : std::nullopt;
}

Version Keeper::keep(Version least) {
  const Time began = env_.now();
  Time progressed_at = began;
  uint64_t progress = 0;
  size_t failures = 0;
  for (;;) {
    if (env_.now() > std::min(progressed_at + kStallLimit, began + kLongestWait)) {
      throw Error(Code::kUnavailable, "the rows of version {} could not be stored in time", least);
    }
    if (const std::optional<Version> version = kept_from(least)) return *version;
    const bool asks_another = failures > 0 || state_.work.workers->empty();
    const NodeId writer = asks_another ? stand_in_writer(state_, site_.rpc.self(), failures)
                                       : state_.work.heirs()->back();
    try {
      const uint64_t reported = site_.rpc.call(writer, Ask{least}, kAskPatience,
                                               [&] { return kept_from(least).has_value(); });
      if (std::exchange(progress, reported) != reported) progressed_at = env_.now();
    } catch (const Error& error) {
      if (error.code() == Code::kFull) throw Error(Code::kBusy, "{}", error.what());
      ++failures;
    }
    site_.ledger.wait_until(env_.now() + kTick, [&] { return kept_from(least).has_value(); });
  }
}

uint64_t Keeper::answer(const Ask& ask) {
  if (refusal_ && env_.now() < refused_at_ + 3 * kTick) throw Error(*refusal_);
  wanted_ = std::max(wanted_, ask.least);
  wanted_until_ = env_.now() + kAskPatience;
  asked_->notify();
  return progress_;
}

// The latest version serves all who wait. They take turns with the repairs.
std::optional<Version> Keeper::next_task() {
  const Time now = env_.now();
  // A node that has come back may have brought what was lost.
  if (std::exchange(put_off_in_, state_.work.attempt) != state_.work.attempt) put_off_.clear();
  std::erase_if(put_off_, [&](const auto& version) { return version.second <= now; });
  if (!site_.ledger.consensus().caught_up()) return {};
  const Version latest = state_.latest_version();
  if (now < wanted_until_ && kept_from(wanted_)) wanted_until_ = {};
  const bool is_wanted = now < wanted_until_ && wanted_ <= latest;
  const std::optional<Version> repair = next_repair();
  served_waiters_ = is_wanted && !(repair && served_waiters_);
  return served_waiters_ ? latest : repair;
}

std::optional<Version> Keeper::next_repair() const {
  if (state_.work.workers->empty() || state_.work.heirs()->back() != site_.rpc.self()) return {};
  const ledger::Safety safety(state_);
  for (const auto& [version, retained] : state_.versions.retained | std::views::reverse) {
    const auto kept = state_.kept.versions.find(version);
    // A pin has no copy if that was just freed, or if a release up to 0.4.0 made it.
    const bool is_due = kept == state_.kept.versions.end()
                            ? retained.pins > 0
                            : safety.must_rewrite(kept->second) && safety.may_write();
    if (is_due && !put_off_.contains(version)) return version;
  }
  return {};
}

void Keeper::write_forever() {
  for (;;) {
    const std::optional<Version> version = next_task();
    if (!version) {
      asked_->wait(env_.now() + (wanted_until_ > env_.now() ? kTick / 10 : kTick));
      continue;
    }
    try {
      insist_on_room(*version);
      write_or_discard(*version);
    } catch (const Error& error) {
      spdlog::debug("could not keep version {}: {}", *version, error.what());
      put_off_[*version] = env_.now() + (error.code() == Code::kGone ? kAfterLoss : kAfterFailure);
      if (error.code() == Code::kFull && !state_.kept.versions.contains(*version) &&
          *version >= wanted_) {
        refusal_ =
            Error(Code::kFull, "there is no room for another pinned version: {}", error.what());
        refused_at_ = env_.now();
        wanted_until_ = {};
      }
      env_.sleep(kTick);
    }
  }
}

// One version may use the room that batches leave free, so that a full cluster can be exported.
void Keeper::insist_on_room(Version version) const {
  const bool has_room = site_.log.has_room() && state_.refusal() != ledger::Refusal::kDisk;
  const auto is_pinned = [&](const auto& kept) {
    return state_.versions.retained.at(kept.first).pins > 0;
  };
  if (!has_room && !state_.kept.versions.contains(version) &&
      std::ranges::any_of(state_.kept.versions, is_pinned)) {
    throw Error(Code::kFull, "a disk is nearly full");
  }
}

// Nothing else would free what was written, since full disks and idle clusters take no checkpoint.
void Keeper::write_or_discard(Version version) {
  std::erase_if(discarded_, [&](Version it) { return !state_.versions.retained.contains(it); });
  unrecorded_era_.reset();
  std::optional<Error> failure;
  try {
    return write(version);
  } catch (const Error& error) {
    const bool leaves_bundles = unrecorded_era_ && *unrecorded_era_ >= state_.catalog.oldest_era;
    if (error.code() != Code::kFull && !leaves_bundles) throw;
    failure = error;
  }
  discarded_.insert(version);
  site_.ledger.propose(ledger::Discard{});
  throw Error(*failure);
}

// A discard voids all that others are writing too, so a lost share must not cause one at each try.
void Keeper::insist_on_shares(const versions::Location& location) const {
  const Range first{0, 0};
  for (const NodeId owner : *location.workers) {
    if (!site_.holder.find(location.version, location.attempt, owner))
      site_.reader.fetch(location, owner, {&first, 1});
  }
}

void Keeper::write(Version version) {
  if (!state_.versions.retained.contains(version)) return;
  versions::Location location = state_.versions.retained.at(version).published->location();
  // New pins wait for this task, and a node that was removed will never answer.
  location.is_away = [this](NodeId node) { return state_.roster.find(node) == nullptr; };
  writing_ = version;
  hold_at_ = env_.now() + ledger::kUnpinnedLife / 3;
  if (discarded_.contains(version)) insist_on_shares(location);
  ledger::Keep record{version};
  const ledger::FindingExcerpt findings = state_.findings.lists(version)
                                              ? state_.findings.excerpt(version)
                                              : reader_.read_findings(version);
  PinnedShares shares;
  size_t bytes = 0;
  for (const NodeId owner : *location.workers) {
    const std::optional<factors::Rows> here = site_.holder.find(version, location.attempt, owner);
    const Range all{0, ~Position{0}};
    shares[owner] = here ? *here : site_.reader.fetch(location, owner, {&all, 1});
    bytes += shares[owner].bytes();
    if (bytes >= site_.options.pin_bundle_bytes || owner == location.workers->back()) {
      record.bundles.push_back(
          write_bundle(owner, std::pair(kPinFormat, std::exchange(shares, {}))));
      unrecorded_era_ = record.bundles.back().receipt.era;
      bytes = 0;
    } else if (env_.now() >= hold_at_) {
      note_progress();
    }
  }
  if (findings.bytes(version) > kMostFindingBytesInLedger)
    record.bundles.push_back(write_bundle(ledger::Bundle::kFindings, findings));
  unrecorded_era_.reset();
  site_.ledger.propose(record);
  const auto kept = state_.kept.versions.find(version);
  if (kept == state_.kept.versions.end() || ledger::Safety(state_).must_rewrite(kept->second)) {
    throw Error(Code::kUnavailable, "the cluster changed while the rows were written");
  }
}

template <class Content>
ledger::Bundle Keeper::write_bundle(NodeId last_owner, const Content& content) {
  const Bytes bytes = unlocked(env_, [&] { return wire::encode(content); });
  const auto segment = [&](size_t number) {
    if (number > 0 || env_.now() >= hold_at_) note_progress();
    return bytes.substr(number * kPinSegmentBytes, kPinSegmentBytes);
  };
  const size_t segments = (bytes.size() + kPinSegmentBytes - 1) / kPinSegmentBytes;
  return {last_owner, site_.log.write(site_.ledger.targets(), segments, segment,
                                      fragments::Patience::kThorough)};
}

// No client's pin can have a space in its name.
void Keeper::note_progress() {
  ++progress_;
  if (env_.now() < hold_at_) return;
  hold_at_ = env_.now() + ledger::kUnpinnedLife / 3;
  if (state_.kept.versions.contains(writing_)) return;
  site_.ledger.propose(ledger::PinVersion{writing_, {kHold, fmt::format("writing {}", writing_)}});
}

// The worker's collection of garbage would wait for a checkpoint, which a full cluster may not
// write.
void Keeper::free_forever() {
  std::vector<fragments::ObjectId> freed;
  for (std::set<fragments::ObjectId> before;; env_.sleep(1s)) {
    if (freed != state_.kept.freed) {
      freed = state_.kept.freed;
      before.insert(freed.begin(), freed.end());
    }
    std::set<fragments::ObjectId> now;
    for (const auto& [version, bundles] : state_.kept.versions) {
      for (const ledger::Bundle& bundle : bundles) now.insert(bundle.receipt.id);
    }
    std::vector<fragments::ObjectId> gone;
    std::ranges::set_difference(before, now, std::back_inserter(gone));
    before = std::move(now);
    if (!gone.empty()) site_.log.drop(gone);
    free_unclaimed();
  }
}

// A copy of the latest version goes with its last pin, so one that got no pin is given one.
void Keeper::free_unclaimed() {
  const Version latest = state_.latest_version();
  const bool is_in_the_way =
      state_.refusal() == ledger::Refusal::kDisk && state_.kept.versions.contains(latest) &&
      state_.versions.retained.at(latest).pins == 0 && !state_.work.workers->empty() &&
      state_.work.heirs()->back() == site_.rpc.self();
  if (!is_in_the_way) claimed_at_ = env_.now();
  if (env_.now() - claimed_at_ < kAfterFailure) return;
  claimed_at_ = env_.now();
  try {
    site_.ledger.propose(ledger::PinVersion{latest, {kTick, "freeing a copy"}});
  } catch (const Error& error) {
    spdlog::debug("could not free the copy of version {}: {}", latest, error.what());
  }
}

}  // namespace tidecp::node
