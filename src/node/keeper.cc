#include "node/keeper.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include "cluster/ledger/refusals.h"
#include "cluster/ledger/releases.h"

FILE_RUNS_LOCKED

namespace tidecp::node {
namespace {

constexpr uint32_t kFormat = 1;

constexpr size_t kSegmentBytes = 2 << 20;

// A share is read whole only if that leaves a node within this part of its limit. It takes up to
// so many times its stored size.
constexpr double kMostMemory = 0.85;
constexpr uint64_t kReadBytesPerStored = 4;

constexpr uint64_t kCachedFindingBytes = uint64_t{1} << 30;

constexpr Duration kTick = 200ms;
constexpr Duration kAskPatience = 2s;
constexpr Duration kStallLimit = 10s;
constexpr Duration kLongestWait = 10min;
constexpr Duration kAfterFailure = 3s;
constexpr Duration kAfterLoss = 5min;
constexpr Duration kHold = 30s;

// Smaller findings stay in the ledger. All versions that may be pinned then take 64 MiB there.
constexpr size_t kMostFindingBytesInLedger = 64 << 10;

void check_format(wire::Reader& reader) { reader.format("a pinned version", kFormat, kFormat); }

using Shares = std::map<NodeId, factors::Rows>;

Shares decode_shares(Env& env, BytesView bytes) {
  return unlocked(env, [&] {
    wire::Reader reader(bytes);
    check_format(reader);
    return wire::decode<Shares>(reader.rest());
  });
}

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
      memory_limit_bytes_(memory_limit_bytes == 0 ? UINT64_MAX : memory_limit_bytes),
      cache_bytes_(std::min(memory_limit_bytes_ / 50, kCachedFindingBytes)) {
  site.rpc.serve<Ask>([this](NodeId, const Ask& ask) { return answer(ask); });
  site.holder.fall_back_on(
      {.has =
           [this](const versions::Holding& share) {
             return state_.kept.versions.contains(share.version) &&
                    state_.versions.retained.at(share.version).published->attempt == share.attempt;
           },
       .read = [this](const versions::Holding& share) { return read(share); },
       .is_away = [this](NodeId node) { return !state_.is_worker(node); },
       .fits = std::bind_front(&Keeper::fits, this),
       .scan = std::bind_front(&Keeper::scan, this)});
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
  std::erase_if(put_off_, [&](const auto& version) { return version.second <= now; });
  if (!site_.ledger.consensus().caught_up()) return {};
  const Version latest = state_.latest_version();
  if (now < wanted_until_ && kept_from(wanted_)) wanted_until_ = {};
  const bool is_wanted = now < wanted_until_ && wanted_ <= latest;
  const std::optional<Version> repair = next_repair();
  served_waiters_ = is_wanted && !(repair && served_waiters_);
  return served_waiters_ ? latest : repair;
}

// Workers of 0.5.0 do not count the fragments of standbys, and so leave some repairs to one of
// those.
std::optional<Version> Keeper::next_repair_as_standby() const {
  const std::vector<NodeId> standbys = ledger::standbys(state_).list();
  if (standbys.empty() || standbys.back() != site_.rpc.self() ||
      !ledger::is_older(state_, state_.work.workers->back(), standbys.back())) {
    return {};
  }
  const fragments::NodeSet workers(*state_.work.workers);
  const auto needs_standbys = [&](const ledger::Bundle& bundle) {
    return bundle.receipt.holders.count_in(workers) < bundle.receipt.k;
  };
  for (const auto& [version, bundles] : state_.kept.versions) {
    if (!put_off_.contains(version) && std::ranges::any_of(bundles, needs_standbys) &&
        state_.must_rewrite(bundles, state_.roster.configurations())) {
      return version;
    }
  }
  return {};
}

std::optional<Version> Keeper::next_repair() const {
  if (state_.work.workers->empty()) return {};
  if (state_.work.heirs()->back() != site_.rpc.self()) return next_repair_as_standby();
  const std::vector<fragments::NodeSet> configurations = state_.roster.configurations();
  for (const auto& [version, retained] : state_.versions.retained | std::views::reverse) {
    const auto kept = state_.kept.versions.find(version);
    // A pin has no copy if that was just freed, or if a release up to 0.4.0 made it.
    const bool is_due = kept == state_.kept.versions.end()
                            ? retained.pins > 0
                            : state_.must_rewrite(kept->second, configurations);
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
  const bool has_room =
      site_.log.has_room() && !state_.backlog.refusing.ends_with(ledger::kLacksDisk);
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
                                              ? state_.findings.excerpt(state_, version)
                                              : read_findings(version);
  Shares shares;
  size_t bytes = 0;
  for (const NodeId owner : *location.workers) {
    const std::optional<factors::Rows> here = site_.holder.find(version, location.attempt, owner);
    const Range all{0, ~Position{0}};
    shares[owner] = here ? *here : site_.reader.fetch(location, owner, {&all, 1});
    bytes += shares[owner].bytes();
    if (bytes >= site_.options.pin_bundle_bytes || owner == location.workers->back()) {
      record.bundles.push_back(write_bundle(owner, std::pair(kFormat, std::exchange(shares, {}))));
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
  if (kept == state_.kept.versions.end() ||
      state_.must_rewrite(kept->second, state_.roster.configurations())) {
    throw Error(Code::kUnavailable, "the cluster changed while the rows were written");
  }
}

template <class Content>
ledger::Bundle Keeper::write_bundle(NodeId last_owner, const Content& content) {
  const Bytes bytes = unlocked(env_, [&] { return wire::encode(content); });
  const auto segment = [&](size_t number) {
    if (number > 0 || env_.now() >= hold_at_) note_progress();
    return bytes.substr(number * kSegmentBytes, kSegmentBytes);
  };
  const size_t segments = (bytes.size() + kSegmentBytes - 1) / kSegmentBytes;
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

factors::Rows Keeper::read(const versions::Holding& share) const {
  return decode_shares(env_, read_bundle(share.version, share.owner))[share.owner];
}

bool Keeper::fits(const versions::Holding& share) const {
  const uint64_t stored = find_bundle(share.version, share.owner).segments * kSegmentBytes;
  return env_.memory_bytes() + kReadBytesPerStored * stored <= kMostMemory * memory_limit_bytes_;
}

void Keeper::scan(const versions::Holding& share, versions::Vault::Take take) const {
  const fragments::Receipt receipt = find_bundle(share.version, share.owner);
  size_t segment = 0;
  wire::Stream stream([&] {
    if (segment == receipt.segments) return Bytes();
    return locked(env_, [&] { return read_segment(share.version, receipt, segment++); });
  });
  env_.unlocked([&] {
    check_format(stream.reader(kSegmentBytes));
    for (auto shares = stream.get<size_t>(); shares > 0; --shares) {
      if (stream.get<NodeId>() == share.owner) return factors::Rows::read_in_pieces(stream, take);
      factors::Rows::read_in_pieces(stream, [](const factors::Rows&) {});
    }
  });
}

ledger::FindingExcerpt Keeper::read_findings(Version version) const {
  const Bytes bytes = read_bundle(version, ledger::Bundle::kFindings);
  return unlocked(env_, [&] { return wire::decode<ledger::FindingExcerpt>(bytes); });
}

// One read at a time. Those who wait hold threads that the latest version's readers need too, so a
// failure answers all of them.
Shared<findings::Book> Keeper::findings_of(Version version) const {
  const auto cached = [&] { return std::ranges::find(books_, version, &Cached::version); };
  read_findings_->wait_until(kNever,
                             [&] { return !is_reading_findings_ || cached() != books_.end(); });
  if (const auto found = cached(); found != books_.end()) {
    books_.splice(books_.begin(), books_, found);
    return found->book;
  }
  if (failure_ && env_.now() < failed_at_ + kAfterFailure) throw Error(*failure_);
  is_reading_findings_ = true;
  const absl::Cleanup done = [this] {
    is_reading_findings_ = false;
    read_findings_->notify();
  };
  try {
    const Shared<findings::Book> book = read_findings(version).book;
    books_.push_front({version, book->bytes_kept_for({&version, 1}), book});
  } catch (const Error& error) {
    if (error.code() != Code::kUnavailable) throw;
    failure_ = Error(Code::kUnavailable, "stored findings cannot be read now: {}", error.what());
    failed_at_ = env_.now();
    throw;
  }
  uint64_t bytes = 0;
  books_.remove_if([&](const Cached& it) {
    return (bytes += it.bytes) > cache_bytes_ && it.version != version;
  });
  return books_.front().book;
}

fragments::Receipt Keeper::find_bundle(Version version, NodeId owner) const {
  if (!state_.kept.versions.contains(version))
    throw Error(Code::kGone, "version {} has expired", version);
  const std::vector<ledger::Bundle>& bundles = state_.kept.versions.at(version);
  const auto found = std::ranges::lower_bound(bundles, owner, {}, &ledger::Bundle::last_owner);
  if (found == bundles.end() || (found->has_findings() && owner != found->last_owner)) {
    throw Error(Code::kGone, "node {} had no rows", owner);
  }
  return found->receipt;
}

Bytes Keeper::read_bundle(Version version, NodeId owner) const {
  const fragments::Receipt receipt = find_bundle(version, owner);
  Bytes bytes;
  bytes.reserve(receipt.segments * kSegmentBytes);
  for (size_t segment = 0; segment < receipt.segments; ++segment) {
    bytes += read_segment(version, receipt, segment);
  }
  return bytes;
}

Bytes Keeper::read_segment(Version version, const fragments::Receipt& receipt,
                           size_t segment) const {
  for (const auto& [node, member] : state_.roster.members) {
    if (!state_.is_worker(node)) site_.log.doubt(node);
  }
  try {
    return site_.log.read(receipt, segment);
  } catch (const Error& error) {
    // The copy may have been replaced meanwhile, or its holders may be starting.
    const auto kept = state_.kept.versions.find(version);
    if (kept == state_.kept.versions.end()) throw;
    const auto is_same_and_lost = [&](const ledger::Bundle& bundle) {
      return bundle.receipt.id == receipt.id && bundle.receipt.holders.size() < receipt.k;
    };
    if (std::ranges::any_of(kept->second, is_same_and_lost)) throw;
    throw Error(Code::kUnavailable, "version {} cannot be read now: {}", version, error.what());
  }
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
      state_.backlog.refusing.ends_with(ledger::kLacksDisk) &&
      state_.kept.versions.contains(latest) && state_.versions.retained.at(latest).pins == 0 &&
      !state_.work.workers->empty() && state_.work.heirs()->back() == site_.rpc.self();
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
