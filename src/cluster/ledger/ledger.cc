#include "cluster/ledger/ledger.h"

#include <algorithm>

#include "cluster/ledger/upgrade.h"

namespace tidecp::ledger {
namespace {

// Covers the time between two nodes applying one record, and clocks that run at different rates.
constexpr Duration kExpirySlack = 2s;

template <class T>
Bytes encode(const T& value) {
  return wire::encode(kFormat) + wire::encode(value);
}

}  // namespace

Ledger::Ledger(net::Rpc& rpc, std::vector<consensus::Member> founders, size_t least_log_bytes)
    : rpc_(rpc), env_(rpc.env()), consensus_(rpc, *this, std::move(founders), least_log_bytes) {}

Time Ledger::deadline() const { return env_.now() + 3s + 10ms * state_.roster.members.size(); }

uint64_t Ledger::propose(const Record& record) {
  return consensus_.propose(encode(record), deadline());
}

uint64_t Ledger::propose_as_leader(uint64_t term, const Record& record) {
  return consensus_.propose_as_leader(term, encode(record), deadline());
}

void Ledger::confirm() {
  const Time asked_at = env_.now();
  consensus_.barrier(deadline());
  note_complete(state_.catalog.last(), asked_at);
}

void Ledger::refuse_if_removed() const {
  if (consensus_.caught_up() && state_.roster.find(rpc_.self()) == nullptr) {
    throw Error(Code::kUnavailable, "this node has been removed from the cluster");
  }
}

fragments::Targets Ledger::targets() const {
  fragments::Targets targets{.configurations = state_.roster.configurations(),
                             .era = consensus_.applied_index()};
  for (const auto& [id, member] : state_.roster.members) {
    // A node that is not a worker was away when the attempt began, unless it has booted since.
    const bool up = state_.is_worker(id) || member.booted_at > state_.attempt;
    if (member.booted_at != 0) targets.nodes.push_back({id, member.boot, up});
  }
  return targets;
}

std::vector<Version> Ledger::expired_versions() const {
  std::vector<Version> expired;
  const Time now = env_.now();
  for (const auto& [version, times] : times_) {
    if (times.keep_until < now && version != state_.latest_version()) expired.push_back(version);
  }
  return expired;
}

Time Ledger::learnt_at(Version version) const { return times_.at(version).learnt_at; }

std::optional<Duration> Ledger::staleness(StripeNumber through) const {
  const auto after = complete_at_.upper_bound(through);
  if (after == complete_at_.begin()) return std::nullopt;
  return env_.now() - std::prev(after)->second;
}

void Ledger::note_complete(StripeNumber through, Time at) {
  const auto [known, added] = complete_at_.emplace(through, at);
  known->second = std::max(known->second, at);
  if (state_.versions.empty()) return;
  const auto after = complete_at_.upper_bound(state_.versions.begin()->second.published->through);
  if (after != complete_at_.begin()) complete_at_.erase(complete_at_.begin(), std::prev(after));
}

template <class T>
T Ledger::decode(BytesView bytes, Bytes (*upgrade)(BytesView)) {
  try {
    wire::Reader reader(bytes);
    if (reader.format("a record", 2, kFormat) == kFormat) return wire::decode<T>(reader.rest());
    return wire::decode<T>(upgrade(reader.rest()));
  } catch (const Error& error) {
    env_.die(fmt::format("cannot read the control log: {}", error.what()));
  }
}

void Ledger::apply(uint64_t index, BytesView bytes) {
  const auto record = decode<Record>(bytes, upgrade_record);
  const Version before = state_.latest_version();
  state_.apply(index, record);

  const Version latest = state_.latest_version();
  if (latest != before) {
    times_[latest].learnt_at = env_.now();
    keep(before, kUnpinnedLife);
  }
  if (const auto* pin = std::get_if<Pin>(&record); pin != nullptr && latest != 0) {
    keep(latest, std::min(pin->duration, state_.versions[latest].pinned_for));
  }
  if (const auto* advance = std::get_if<Advance>(&record)) {
    for (const Version version : advance->expire) {
      if (!state_.versions.contains(version)) times_.erase(version);
    }
  }
}

void Ledger::set_members(uint64_t /*index*/, const std::vector<consensus::Member>& members) {
  state_.set_members(members);
}

Bytes Ledger::snapshot() { return encode(state_); }

void Ledger::restore(uint64_t /*index*/, BytesView snapshot) {
  state_ = decode<State>(snapshot, upgrade_snapshot);
  times_.clear();
  for (const auto& [version, retained] : state_.versions) {
    times_[version].learnt_at = env_.now();
    keep(version, std::max(kUnpinnedLife, retained.pinned_for));
  }
}

void Ledger::keep(Version version, Duration duration) {
  if (const auto times = times_.find(version); times != times_.end()) {
    const Time until = env_.now() + duration + duration / 100 + kExpirySlack;
    times->second.keep_until = std::max(times->second.keep_until, until);
  }
}

}  // namespace tidecp::ledger
