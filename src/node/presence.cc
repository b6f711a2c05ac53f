#include "node/presence.h"

#include <spdlog/spdlog.h>

#include "cluster/leader/setbacks.h"
#include "cluster/ledger/releases.h"
#include "cluster/ledger/safety.h"
#include "net/health/neighbours.h"
#include "node/boots.h"

FILE_RUNS_LOCKED

namespace tidecp::node {
namespace {

// The end of a long refresh holds up the rounds, and a new attempt should not come on top of that.
constexpr Duration kLongRefresh = 1s;
constexpr Duration kAfterRefresh = 600ms;

// Newer nodes take turns to depose an older leader. Each try stops the control log for a moment,
// so one that keeps failing, or that would lead badly, waits longer.
constexpr Duration kUsurpersTurn = 250ms;
constexpr int kMostUsurpingDoublings = 6;

}  // namespace

Presence::Presence(const engine::Site& site, const engine::Worker& worker, MemoryWatch& memory,
                   const Options& options, BootId boot)
    : site_(site),
      env_(site.rpc.env()),
      worker_(worker),
      memory_(memory),
      options_(options),
      boot_(boot),
      prober_(site.rpc, [this] { return company(); }) {
  site.log.on_damage([this](fragments::ObjectId) { damaged_ = true; });
  site.rpc.on<leader::Bar>([this](NodeId, const leader::Bar& bar) { bars_.note(bar, env_.now()); });
  site.rpc.heed_links([this](NodeId peer) { return prober_.is_unreachable(peer); });
  site.reader.heed_links([this](NodeId peer) { return prober_.is_unreachable(peer); });
}

void Presence::start() {
  prober_.start();
  env_.spawn([this] { register_forever(); });
  env_.spawn([this] {
    measure_disk();
    env_.spawn([this] { report_forever(); });
    for (;; measure_disk()) env_.sleep(period());
  });
  env_.spawn([this] { lead_the_upgrade_forever(); });
}

bool Presence::has_arrived() const {
  const ledger::Member* self = site_.ledger.state().roster.find(options_.self);
  return site_.ledger.consensus().caught_up() && self != nullptr && self->boot == boot_;
}

bool Presence::has_located() const {
  const ledger::Member& self = *site_.ledger.state().roster.find(options_.self);
  return self.zone == options_.zone && self.room_bytes == memory_.room_bytes();
}

bool Presence::is_sidelined() const {
  return prober_.loss() >= health::kHeavyLoss && !prober_.goes_round_its_losses() &&
         !site_.ledger.state().is_worker(options_.self);
}

bool Presence::misses_a_worker() const {
  const ledger::State& state = site_.ledger.state();
  const auto is_missed = [this](NodeId worker) { return prober_.is_unreachable(worker); };
  return !state.is_worker(options_.self) && std::ranges::any_of(*state.work.workers, is_missed);
}

Duration Presence::period() const {
  return leader::report_period(site_.ledger.state().roster.members.size());
}

// A leader doubts every node that it does not hear, since the fault may lie in its own links.
health::Company Presence::company() const {
  const ledger::State& state = site_.ledger.state();
  const consensus::Consensus& consensus = site_.ledger.consensus();
  health::Company company{.voters = state.roster.voters().list(),
                          .workers = *state.work.workers,
                          .silence = leader::silence_limit(state.roster.members.size())};
  for (const auto& [node, member] : state.roster.members) {
    company.members.push_back(node);
    if (consensus.is_leader() && consensus.silence(node) > company.silence / 2) {
      company.doubted.push_back(node);
    }
  }
  return company;
}

void Presence::register_forever() {
  consensus::Consensus& consensus = site_.ledger.consensus();
  for (Duration rest{};; env_.sleep(rest)) {
    rest = period();
    // A leader with a slow disk may lead long before it has caught up, and all wait for its
    // Charter.
    site_.ledger.wait_until(kNever, [&] {
      return consensus.is_leader() || (consensus.caught_up() && consensus.leader());
    });
    try {
      if (!site_.ledger.state().founding.settings && consensus.is_leader()) {
        site_.ledger.record_founding(options_.settings);
      }
      if (!consensus.caught_up()) continue;
      register_once();
      // Each confirmation tightens the bound on staleness.
      const Time confirmed_at = site_.ledger.keep_confirmed(period());
      rest = std::max<Duration>(confirmed_at + period() - env_.now(), period() / 4);
    } catch (const Error& error) {
      spdlog::debug("could not reach the leader: {}", error.what());
    }
  }
}

// Flags that do not name the kind of factors start a cluster of either kind.
void Presence::insist_on(const ledger::Settings& founded) {
  if (options_.insist_on_factors && founded.factors != options_.settings.factors) {
    env_.die(
        fmt::format("the cluster was founded with {0} factors, and keeps them: give --factors {0}, "
                    "or leave it out",
                    factors::name_of(founded.factors)));
  }
  ledger::Settings given = options_.settings;
  given.factors = founded.factors;
  if (options_.insist_on_settings && founded != given) {
    env_.die(fmt::format(
        "the cluster was founded with other settings (rank {}): repeat them, or give none",
        founded.rank));
  }
}

void Presence::register_once() {
  ledger::Ledger& ledger = site_.ledger;
  const ledger::State& state = ledger.state();
  if (state.founding.settings) insist_on(*state.founding.settings);

  if (state.roster.protocol() > options_.protocol) {
    env_.die(fmt::format(
        "the cluster has moved on to protocol {}, and this release speaks {}: upgrade it",
        state.roster.protocol(), options_.protocol));
  }

  if (state.awaits_conversion()) ledger.convert();

  const ledger::Member* self = state.roster.find(options_.self);
  if (self == nullptr) return;
  if (!has_arrived()) {
    mark_boot(env_, boot_, self->boot);
    ledger.propose(ledger::Boot{options_.self, boot_, options_.url, options_.protocol});
  }
  if (has_arrived() && !has_located()) {
    ledger.propose(ledger::Locate{options_.self, boot_, options_.zone, memory_.room_bytes()});
  }
  ledger.record_birth();
  if (has_arrived()) audit_objects();
  if (has_arrived()) audit_disk();
}

// This comes before the Audit record, after which the node may count as up.
void Presence::audit_objects() {
  const ledger::LoseFragments loss{options_.self, boot_, site_.objects.audit()};
  if (loss.receipts.empty()) return;
  spdlog::warn("fragments of {} objects are missing or damaged here, and will be rebuilt",
               loss.receipts.size());
  site_.ledger.propose(loss);
}

void Presence::audit_disk() {
  const ledger::State& state = site_.ledger.state();
  const bool audited = state.roster.find(options_.self)->audited;
  if (audited && !damaged_ && site_.log.has_unread() && !state.catalog.needs_repair &&
      ledger::Safety(state).is_all_safe()) {
    site_.log.give_up_unread();
  }
  if (audited && !damaged_ && !site_.log.has_damage()) return;

  ledger::Audit audit{options_.self, boot_, site_.log.audit(state.receipts())};
  if (!audit.missing.empty()) {
    spdlog::warn("{} stored objects are missing or damaged here, and will be rewritten",
                 audit.missing.size());
  }
  // Stays set until an audit finds nothing more, in case this record is lost.
  damaged_ = !audit.missing.empty();
  audit.emptied = damaged_ && audit.missing == state.inherited(options_.self);
  if (audit.emptied) audit.missing.clear();
  if (damaged_ || !audited) site_.ledger.propose(audit);
}

// It has a task of its own, since the reports must go on while the disk hangs.
void Presence::measure_disk() {
  const bool is_full = !site_.log.has_room();
  disk_ = {is_full, is_full && !site_.log.has_room_to_rewrite(), site_.log.room_bytes()};
}

void Presence::report_forever() {
  consensus::Consensus& consensus = site_.ledger.consensus();
  const auto urgent = [&] {
    return std::tuple(consensus.leader(), worker_.progress().recovering, has_arrived(),
                      worker_.stuck() ? worker_.stuck()->attempt : 0, silent_changes_);
  };
  for (;;) {
    const auto before = urgent();
    look_into_failure();
    const leader::Report report = compose_report();
    const ledger::State& state = site_.ledger.state();
    reluctant_ = stopping_ || report.loss >= health::kSomeLoss || report.worse_linked ||
                 bars_.report(env_.now()).left > 0s ||
                 leader::is_sluggish(report, state.roster.members.size());
    consensus.set_reluctant(reluctant_);
    if (site_.rpc.is_cut_off()) consensus.changed().notify();
    // A leader of an earlier release would have this node compute with its own.
    const std::optional<NodeId> leader = consensus.leader();
    if (leader &&
        (leader == options_.self || ledger::release_of(state, *leader) >= options_.protocol)) {
      site_.rpc.send(*leader, report);
    }
    const auto is_urgent = [&] { return urgent() != before; };
    for (const Time due = env_.now() + period(); env_.now() < due && !is_urgent();) {
      site_.ledger.wait_until(std::min(due, env_.now() + kPulsePeriod), is_urgent);
      watch_neighbours();
    }
  }
}

void Presence::watch_neighbours() {
  const ledger::Roster& roster = site_.ledger.state().roster;
  std::vector<NodeId> members;
  std::ranges::copy(std::views::keys(roster.members), std::back_inserter(members));
  std::vector<NodeId> silent = health::neighbours_of(options_.self, members);
  env_.network().exchange_pulses(silent);
  std::erase_if(silent, [this](NodeId peer) { return !health::is_silent(peer, env_.network()); });
  if (silent != silent_) ++silent_changes_;
  silent_ = std::move(silent);

  consensus::Consensus& consensus = site_.ledger.consensus();
  const std::optional<NodeId> leader = consensus.leader();
  if (!leader || reluctant_ || !std::ranges::binary_search(silent_, *leader)) return;
  const std::vector<NodeId> witnesses = health::neighbours_of(*leader, members);
  consensus.note_silent_leader(std::ranges::lower_bound(witnesses, options_.self) -
                               witnesses.begin());
}

// Only a leader of the newer release hears from all nodes, and can choose between the releases.
void Presence::lead_the_upgrade_forever() {
  const ledger::State& state = site_.ledger.state();
  consensus::Consensus& consensus = site_.ledger.consensus();
  const auto has_older_leader = [&] {
    return has_arrived() && !stopping_ && state.roster.find(options_.self)->voter &&
           consensus.leader() && ledger::is_older(state, *consensus.leader(), options_.self);
  };
  const auto goes_first = [&](const auto& member) {
    return member.first < options_.self && member.second.protocol == options_.protocol;
  };
  Time tried_at;
  for (int doublings = 0;; tried_at = env_.now()) {
    site_.ledger.wait_until(kNever, has_older_leader);
    if (env_.now() > tried_at + kUsurpersTurn * (1 << kMostUsurpingDoublings)) doublings = 0;
    if (reluctant_) doublings = kMostUsurpingDoublings;
    const auto turns = std::ranges::count_if(state.roster.members, goes_first) + (1 << doublings);
    if (site_.ledger.wait_until(env_.now() + turns * kUsurpersTurn,
                                [&] { return !has_older_leader(); })) {
      continue;
    }
    spdlog::info("standing for election, since node {} runs an earlier release",
                 *consensus.leader());
    consensus.usurp();
    doublings = std::min(doublings + 1, kMostUsurpingDoublings);
  }
}

// An accusation cannot tell a cut link from a busy peer. Probes can, in time.
void Presence::look_into_failure() {
  const engine::Stuck stuck = worker_.stuck().value_or(engine::Stuck());
  if (stuck.attempt != site_.ledger.state().work.attempt || !stuck.suspect) return;
  if (std::exchange(looked_into_, stuck.attempt) == stuck.attempt) return;
  if (stuck.suspect != options_.self) prober_.accuse(*stuck.suspect);
}

leader::Report Presence::compose_report() {
  const engine::Progress& progress = worker_.progress();
  // The gate may close for a moment in every round, while versions keep coming.
  const Version latest = site_.ledger.state().latest_version();
  const bool is_held_at_gate =
      progress.gate_closed &&
      (latest == 0 || site_.ledger.learnt_at(latest) < env_.now() - kLongRefresh);
  // Each change of workers calls for a refresh, so a rolling restart cannot wait for them all.
  if (progress.refresh_presses &&
      progress.refreshing_since.value_or(kNever) < env_.now() - kLongRefresh) {
    refreshing_until_ = env_.now() + kAfterRefresh;
  }
  const engine::Stuck stuck = worker_.stuck().value_or(engine::Stuck());
  const ledger::Settings settings =
      site_.ledger.state().founding.settings.value_or(options_.settings);
  std::vector<NodeId> silent;
  std::ranges::set_union(prober_.find_deaf(), silent_, std::back_inserter(silent));
  leader::Report report{
      .boot = boot_,
      .applied_index = site_.ledger.consensus().applied_index(),
      .stuck_in = stuck.attempt,
      .suspect = stuck.suspect,
      .unreachable = prober_.unreachable(),
      .reached = prober_.reached(),
      .disputed = prober_.disputed(),
      .stalled = prober_.stalled(),
      .worse_linked = prober_.is_worse_linked_than_most(),
      .lateness = prober_.lateness(),
      .loss = prober_.loss(),
      .recovering = progress.recovering,
      .refreshing = is_held_at_gate || env_.now() < refreshing_until_,
      .disk_full = disk_.is_full,
      .retain_bins = settings.bins_in(options_.retain_seconds),
      .rounds = progress.rounds,
      .entries_applied = progress.entries_applied,
      .entries_routed = progress.entries_routed,
      .busy_time = progress.busy_time,
      .team_work_time = site_.teams.worked(),
      .failure = {worker_.failure()},
      .delay = {prober_.delay()},
      .storing_for = {std::max(site_.log.storing_for(), env_.disk().waiting_for())},
      .disk_is_spent = {disk_.is_spent},
      .disk_room_bytes = {disk_.bytes},
      .history_bins = {settings.bins_in(options_.history_seconds)},
      .silent = {std::move(silent)},
      .recovery_time = {worker_.restart_cost().recovery_time()},
      .unpublished_work = {worker_.restart_cost().unpublished_work()},
      .root_work_time = {site_.teams.worked_apart()},
      .breaks = {prober_.breaks()},
      .bar = {bars_.report(env_.now())}};
  memory_.describe(report);
  return report;
}

}  // namespace tidecp::node
