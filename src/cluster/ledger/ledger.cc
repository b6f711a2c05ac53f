#include "cluster/ledger/ledger.h"

#include <algorithm>

#include "cluster/ledger/formats/formats.h"

namespace tidecp::ledger {
namespace {

// Covers the time between two nodes applying one record, and clocks that run at different rates.
constexpr Duration kExpirySlack = 2s;

// It is dated a day early, so that clocks which were all set to a wrong time zone do no harm.
Birth birth_at(int64_t wall_seconds) {
  return {is_plausible(wall_seconds) ? wall_seconds - 86'400 : 0};
}

}  // namespace

Ledger::Ledger(net::Rpc& rpc, consensus::Options options)
    : rpc_(rpc), env_(rpc.env()), consensus_(rpc, *this, std::move(options)) {}

Time Ledger::deadline() const { return env_.now() + 3s + 10ms * state_.roster.members.size(); }

// A record that sets the cluster's level is written for that level. Old folders may need a resume
// before they can be converted.
Bytes Ledger::encode(const Record& record) const {
  if (const auto* charter = std::get_if<Charter>(&record))
    return encode_record(record, charter->protocol);
  if (const auto* convert = std::get_if<ConvertTo>(&record))
    return encode_record(record, convert->level);
  if (state_.awaits_conversion() && !std::holds_alternative<Renumber>(record))
    throw Error(Code::kUnavailable, "the folders of an earlier release are yet to be converted");
  return encode_record(record, state_.roster.protocol());
}

// Nodes of 0.8.0 speak both with this one and with 0.7.0, and would end at the record.
void Ledger::convert() {
  const auto members = std::views::values(state_.roster.members);
  if (std::ranges::count(members, kLevel8, &Member::protocol) == 0 ||
      consensus_.oldest_protocol() >= kLevel9) {
    propose(ConvertTo{kLevel9});
  } else if (state_.awaits_conversion()) {
    env_.die(fmt::format(
        "the cluster still runs at protocol {}: finish its upgrade to 0.8.0 first, or stop every "
        "node and start them all with this release",
        state_.roster.protocol()));
  }
}

uint64_t Ledger::propose(const Record& record) {
  return consensus_.propose(encode(record), deadline());
}

uint64_t Ledger::propose_as_leader(uint64_t term, const Record& record) {
  return consensus_.propose_as_leader(term, encode(record), deadline());
}

Time Ledger::keep_confirmed(Duration age) {
  const Time now = env_.now();
  const std::optional<Time> last = in_touch_ ? shown_tokens().confirmed_at : std::nullopt;
  if (last && *last > now - age) return *last;
  confirm(/*is_patient=*/last.has_value());
  return now;
}

void Ledger::confirm(bool is_patient) {
  try {
    confirm_by(deadline(), is_patient);
    in_touch_ = true;
  } catch (const Error&) {
    in_touch_ = false;
    throw;
  }
}

void Ledger::confirm_by(Time deadline, bool is_patient) {
  const Time asked_at = env_.now();
  consensus_.barrier(deadline, is_patient);
  note_complete(state_.catalog.last(), asked_at);
  show_tokens(asked_at);
}

Ledger::ShownTokens Ledger::shown_tokens() const {
  const std::lock_guard lock(shown_mutex_);
  return shown_;
}

void Ledger::show_tokens(std::optional<Time> confirmed_at) {
  const std::lock_guard lock(shown_mutex_);
  shown_ = {state_.tokens.named, std::max(shown_.confirmed_at, confirmed_at)};
}

std::optional<consensus::Shortfall> Ledger::resume(bool only_copies) {
  auto shortfall = consensus_.resume(only_copies);
  if (shortfall)
    env_.sleep(1s);  // The next resumption must read a later time, however soon it comes.
  return shortfall;
}

Bytes Ledger::resumption(int64_t now) {
  const int64_t born = state_.founding.born;
  if (const int64_t seconds = seconds_too_early(now, born, state_.next_version()); seconds > 0) {
    throw Error(Code::kUnavailable,
                "the last resume was so recent that version numbers cannot jump again yet: try "
                "again in {} s",
                seconds);
  }
  return encode(renumber_at(now, born, state_.next_version(), env_.random()));
}

void Ledger::record_founding(const Settings& settings) {
  // A leader that did not carry out the founding takes the founders to be of its own release.
  const consensus::Founders founders =
      consensus_.founders().value_or(consensus::Founders{kProtocol.newest});
  propose(Charter{settings, founders.protocol, birth_at(founders.wall_seconds)});
}

void Ledger::record_birth() {
  if (!state_.founding.awaits_birth(state_) || !consensus_.is_leader()) return;
  const Birth birth = birth_at(consensus_.middle_wall_seconds().value_or(0));
  if (state_.founding.awaits_birth(state_) && birth.wall_seconds != 0) propose(birth);
}

void Ledger::refuse_if_removed() const {
  if (consensus_.caught_up() && state_.roster.find(rpc_.self()) == nullptr) {
    throw Error(Code::kUnavailable, "this node has been removed from the cluster");
  }
}

bool Ledger::is_cut_off() const {
  return rpc_.is_cut_off() && consensus_.leader().value_or(rpc_.self()) == rpc_.self();
}

void Ledger::refuse_if_cut_off() const {
  if (is_cut_off())
    throw consensus_.unavailable("this node cannot reach a majority of the cluster");
}

void Ledger::compare_clocks() {
  if (env_.now() < next_comparison_) return;
  const std::optional<int64_t> middle = consensus_.middle_wall_seconds();
  if (!middle) return;
  next_comparison_ = env_.now() + 1min;
  const int64_t lag = *middle - env_.wall_seconds();
  clock_lag_ = std::abs(lag) > 1 ? lag : 0;  // Right clocks may be read in different seconds.
}

fragments::Targets Ledger::targets() const {
  fragments::Targets targets{.configurations = state_.roster.configurations(),
                             .era = consensus_.applied_index()};
  for (const auto& [id, member] : state_.roster.members) {
    // A node that is not a worker was away when the attempt began, unless it has booted since.
    const bool up = state_.is_worker(id) || member.booted_at > state_.work.attempt;
    if (member.booted_at != 0) targets.nodes.push_back({id, member.boot, up});
  }
  return targets;
}

std::vector<Version> Ledger::expired_versions() const {
  std::vector<Version> expired;
  const Time now = env_.now();
  for (const auto& [version, times] : times_) {
    const bool wanted =
        version == state_.latest_version() || state_.versions.retained.at(version).pins > 0;
    if (times.keep_until < now && !wanted) expired.push_back(version);
  }
  return expired;
}

std::vector<uint64_t> Ledger::expired_pins() const {
  std::vector<uint64_t> expired;
  const Time now = env_.now();
  for (const auto& [name, pin] : state_.versions.pins) {
    if (pinned_until_.at(name) < now) expired.push_back(pin.index);
  }
  std::ranges::sort(expired);
  return expired;
}

bool Ledger::is_only_pinned(Version version) const {
  const auto found = state_.versions.retained.find(version);
  return found != state_.versions.retained.end() && found->second.pins > 0 &&
         version != state_.latest_version() && times_.at(version).keep_until < env_.now();
}

Time Ledger::learnt_at(Version version) const { return times_.at(version).learnt_at; }

std::optional<Duration> Ledger::staleness(StripeNumber through) const {
  const auto after = complete_at_.upper_bound(through);
  if (after == complete_at_.begin()) return std::nullopt;
  // That the cluster was empty says nothing of the older stripes that a restore brings.
  const StripeNumber last = state_.catalog.last();
  const bool may_be_restored = last == 0 ? through > 0 : state_.backups.restored_from != 0;
  if (std::prev(after)->first == 0 && may_be_restored) return std::nullopt;
  return env_.now() - std::prev(after)->second;
}

void Ledger::note_complete(StripeNumber through, Time at) {
  const auto [known, added] = complete_at_.emplace(through, at);
  known->second = std::max(known->second, at);
  if (state_.versions.retained.empty()) return;
  const auto after =
      complete_at_.upper_bound(state_.versions.retained.begin()->second.published->through);
  // The first stays, as a loose bound for a version that expires while it is being read.
  if (std::distance(complete_at_.begin(), after) > 2) {
    complete_at_.erase(std::next(complete_at_.begin()), std::prev(after));
  }
}

template <class T>
T Ledger::decode_or_die(T (*decode)(BytesView), BytesView bytes) {
  try {
    return decode(bytes);
  } catch (const Error& error) {
    env_.die(fmt::format("cannot read the control log: {}", error.what()));
  }
}

void Ledger::apply(uint64_t index, BytesView bytes) {
  const auto record = decode_or_die(decode_record, bytes);
  const Version before = state_.latest_version();
  state_.apply(index, record);
  const Flaw flaw = state_.flaw();
  check(flaw.empty(), flaw);
  if (const auto* boot = std::get_if<Boot>(&record)) show_last_boot(boot->node);
  show_tokens();
  show_trial();

  const Version latest = state_.latest_version();
  if (latest != before) {
    times_[latest].learnt_at = env_.now();
    if (state_.versions.retained.contains(before))
      times_[before].keep_until = promised_until(kUnpinnedLife);
  }
  const auto* chosen = std::get_if<PinVersion>(&record);
  const Pin* pin = chosen != nullptr ? &chosen->pin : std::get_if<Pin>(&record);
  if (pin != nullptr && state_.versions.pins.contains(pin->name)) {
    if (state_.versions.pins.at(pin->name).index == index)
      pinned_until_[pin->name] = promised_until(pin->duration);
  }
  if (const auto* unpin = std::get_if<Unpin>(&record)) pinned_until_.erase(unpin->name);
  if (const auto* advance = std::get_if<Advance>(&record)) {
    for (const Version version : advance->expire) {
      if (!state_.versions.retained.contains(version)) times_.erase(version);
    }
    if (!advance->run_out.empty()) {
      std::erase_if(pinned_until_,
                    [&](const auto& pin) { return !state_.versions.pins.contains(pin.first); });
    }
  }
}

void Ledger::set_members(uint64_t /*index*/, const std::vector<consensus::Member>& members) {
  state_.set_members(members);
}

void Ledger::set_lineage(const Lineage& ids) {
  state_.trial.note_ids(ids);
  id_ = ids.empty() ? 0 : ids.back();
  show_trial();
}

void Ledger::show_last_boot(NodeId member) {
  const Member* found = state_.roster.find(member);
  if (found != nullptr) env_.network().set_last_boot(member, found->boot);
}

std::string Ledger::unlogged_url_of(NodeId member) const {
  const Member* found = state_.roster.find(member);
  return found != nullptr && state_.roster.is_of_first_releases() ? found->url : "";
}

// Growing the buffer would take most of the time.
std::function<Bytes()> Ledger::snapshot() {
  return [this, finish = begin_snapshot(state_, 2 * snapshot_bytes_)] {
    Bytes bytes = finish();
    snapshot_bytes_ = bytes.size();
    return bytes;
  };
}

void Ledger::restore(uint64_t /*index*/, BytesView snapshot) {
  state_ = decode_or_die(decode_snapshot, snapshot);
  snapshot_bytes_ = snapshot.size();
  for (const NodeId member : std::views::keys(state_.roster.members)) show_last_boot(member);
  times_.clear();
  for (const Version version : std::views::keys(state_.versions.retained)) {
    times_[version] = {env_.now(), promised_until(kUnpinnedLife)};
  }
  pinned_until_.clear();
  for (const auto& [name, pin] : state_.versions.pins)
    pinned_until_[name] = promised_until(pin.duration);
}

Time Ledger::promised_until(Duration duration) const {
  return env_.now() + duration + duration / 100 + kExpirySlack;
}

}  // namespace tidecp::ledger
