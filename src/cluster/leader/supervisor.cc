#include "cluster/leader/supervisor.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include "cluster/leader/breaks.h"
#include "cluster/leader/capacity.h"
#include "cluster/leader/limits.h"
#include "cluster/leader/own_links.h"
#include "cluster/leader/upgrade.h"
#include "cluster/ledger/releases.h"
#include "cluster/ledger/safety.h"
#include "consensus/timing.h"

namespace tidecp::leader {
namespace {

constexpr Duration kLeastTick = 50ms;

// The nodes notice a silent peer at slightly different times.
constexpr Duration kLinkPatience = 2s;

// Nodes that are killed together are all found dead within this time.
constexpr Duration kRefusalPatience = 250ms;

// At most about this much passes between the election timeout and the next election.
constexpr Duration kElection = 500ms;

// The leader looks at the workers again after enlisting this many nodes.
constexpr size_t kEnlistedAtOnce = 32;

// Where teams go round bad links, a node is not left out for fewer.
constexpr size_t kLeastLinksInWideCluster = 4;

// A load's log may be far longer than a stream's, and a false alarm would replay it. So the
// neighbours' word counts only after about as long as the excess would take.
Duration time_for_long_log(const ledger::State& state) {
  constexpr double kUsualBytes = 400e6;  // These two are for each worker.
  constexpr double kBytesPerSecond = 100e6;
  const double bytes = static_cast<double>(state.catalog.stripe_bytes) /
                       std::max<size_t>(state.work.workers->size(), 1);
  return from_seconds(std::max(bytes - kUsualBytes, 0.0) / kBytesPerSecond);
}

// Whether the current attempt has published, or has no need to.
bool is_fruitful(const ledger::State& state) {
  return state.catalog.last() == 0 ||
         (state.latest() != nullptr && state.latest()->attempt == state.work.attempt);
}

bool is_up_to_date(const ledger::State& state) {
  return is_fruitful(state) && state.published_through() == state.catalog.last();
}

}  // namespace

Supervisor::Supervisor(net::Rpc& rpc, ledger::Ledger& ledger)
    : rpc_(rpc),
      env_(rpc.env()),
      ledger_(ledger),
      state_(ledger.state()),
      roll_{rpc.self(), state_, reports_, [this](NodeId node) { return silence(node); },
            rpc.topology()},
      suspicion_([this](NodeId node) { return cost_of_losing(node); }) {
  rpc.on<Report>(std::bind_front(&Supervisor::hear, this));
}

void Supervisor::hear(NodeId node, const Report& report) {
  if (reports_.insert_or_assign(node, report).second) newest_arrival_ = env_.now();
  if (ledger_.consensus().is_leader()) share_bar(node);
}

void Supervisor::share_bar(NodeId node) {
  const std::optional<Bar>& reported = reports_.at(node).bar.value;
  if (!reported) return;
  if (const auto bar = suspicion_.compare_bars(node, *reported, env_.now())) rpc_.send(node, *bar);
}

void Supervisor::start() {
  env_.spawn([this] { supervise_forever(); });
}

void Supervisor::supervise_forever() {
  consensus::Consensus& consensus = ledger_.consensus();
  for (;; env_.sleep(std::max(kLeastTick, report_period(roll_.size()) / 8))) {
    if (!consensus.is_leader()) {
      reports_.clear();
      wanted_since_.reset();
      for (predecessor_.reset(); !consensus.is_leader();) {
        const std::optional<NodeId> known = consensus.leader();
        if (known && known != roll_.self) predecessor_ = known;
        ledger_.wait_until(kNever,
                           [&] { return consensus.is_leader() || consensus.leader() != known; });
      }
      elected_at_ = newest_arrival_ = unhindered_at_ = env_.now();
    }
    try {
      if (const auto record = decide()) ledger_.propose_as_leader(consensus.term(), *record);
      enlist();
    } catch (const Error& error) {
      spdlog::debug("could not record a decision: {}", error.what());
    }
  }
}

// The log counts a silence from the election. It began before that for a node that has not turned
// up since, if probes cover all links or a neighbour has missed it.
void Supervisor::hear_neighbours() {
  std::vector<NodeId> members;
  std::ranges::copy(std::views::keys(state_.roster.members), std::back_inserter(members));
  const bool is_wide = rpc_.topology().is_wide(members.size());
  fragments::NodeSet missed;
  for (const Report& report : std::views::values(reports_)) {
    for (const NodeId node : report.silent.value) {
      if (state_.roster.find(node) != nullptr) missed.insert(node);
    }
  }
  const auto unheard = [&](NodeId node) {
    if (node == roll_.self) return Duration();
    const Duration directly = env_.now() - rpc_.last_heard(node);
    const bool is_telling = !reports_.contains(node) && (!is_wide || missed.contains(node));
    return is_telling ? directly : std::min(directly, ledger_.consensus().silence(node));
  };
  // A new leader has had to wait for its election.
  const bool is_new = env_.now() < elected_at_ + silence_limit(members.size());
  silences_ = find_silences(
      members, reports_, unheard,
      forbearance(state_) + time_for_long_log(state_) + (is_new ? 0s : time_for_pause()));
}

// A busy host may keep a machine waiting for a second or two. That is sat out if it is quicker than
// a new attempt, which rebuilds a share and does again all that is not published.
Duration Supervisor::time_for_pause() const {
  if (state_.latest() == nullptr) return {};
  const auto cells = state_.latest()->figures.nonzeros / state_.latest()->workers->size();
  Duration cost = kRebuildingPerCell * static_cast<int64_t>(cells);
  if (const auto own = reports_.find(roll_.self); own != reports_.end())
    cost = std::max(cost, own->second.recovery_time.value + own->second.unpublished_work.value);
  return std::min<Duration>(cost, 1s);
}

// What the neighbours say shortens the wait.
Duration Supervisor::silence(NodeId node) const {
  if (silences_.certain.contains(node)) return Duration::max();
  const Duration least = silences_.likely.contains(node) ? doubtful_silence(roll_.size()) : 0s;
  return std::max(own_silence(node), least);
}

// A node need not be waited for if it is known to have died, or has not turned up in this term when
// all others have. Until then, one that this boot has never heard may be starting.
Duration Supervisor::own_silence(NodeId node) const {
  const Time heard_at = rpc_.last_heard(node);
  const Duration unheard = env_.now() - heard_at;
  const Duration silence = ledger_.consensus().silence(node);
  const Duration led_for = env_.now() - elected_at_;
  if (state_.work.attempt != 0 && silence >= led_for &&
      has_heard_all(roll_.size(), led_for, newest_arrival_ - elected_at_)) {
    return silence + silence_limit(roll_.size());
  }
  if (heard_at == Time()) return silence;
  const Duration quiet = reports_.contains(node) ? std::min(silence, unheard) : unheard;
  if (quiet > kRefusalPatience &&
      env_.network().has_refused(node, std::min(quiet, silence + kRefusalPatience))) {
    return Duration::max();
  }
  // The log counts from the election, but the last leader's silence began before that. So did that
  // of the nodes which failed with it, as probes show where they cover all links.
  const bool was_watched = node == predecessor_ || !rpc_.topology().is_wide(roll_.size());
  if (!was_watched || reports_.contains(node) || state_.work.attempt == 0) return silence;
  return std::clamp(unheard, silence,
                    silence + consensus::Timing(roll_.size()).timeout + kElection);
}

std::optional<ledger::Record> Supervisor::decide() {
  if (!state_.founding.settings || state_.awaits_conversion()) return std::nullopt;
  restart_cost_ = measured_restart_cost(roll_);
  hear_neighbours();
  doubt_silent_boots();
  watch_workers();
  find_breaking_nodes();
  choose();
  if (!lossy_.contains(roll_.self) && !setbacks_.keeps_out(roll_.self) &&
      !is_held_back_by_own_links(roll_, choice_)) {
    unhindered_at_ = env_.now();
  }
  const bool soon_steps_down = env_.now() - unhindered_at_ > kLinkPatience / 2;
  if ((setbacks_.keeps_out(roll_.self) || soon_steps_down) && hand_over()) return std::nullopt;
  if (env_.now() - unhindered_at_ > kLinkPatience) {
    step_down();
    return std::nullopt;
  }
  // This comes first, so that no attempt starts under a retention that its workers do not want.
  if (auto retention = next_retention()) return retention;
  if (auto sizing = next_sizing(state_, reports_)) return sizing;
  if (auto widening = next_widening()) return widening;
  if (auto attempt = next_attempt()) return attempt;
  return next_refusal();
}

Duration Supervisor::cost_of_losing(NodeId worker) const {
  return std::max(rebuilding_time(state_, worker), restart_cost_.recovery);
}

// The next process that is heard under a silent node's id may run on another machine, and must not
// be chosen by this one's last report.
void Supervisor::doubt_silent_boots() {
  for (auto& [node, report] : reports_) {
    if (roll_.is_given_up(node)) report.boot = 0;
  }
}

void Supervisor::watch_workers() {
  const Time now = env_.now();
  std::vector<NodeId> in_touch = *state_.work.workers;
  std::erase_if(in_touch, [this](NodeId node) { return roll_.is_stalled(node); });
  const std::pair awaited(state_.work.attempt, state_.next_version());
  if (awaited.second != awaited_.second || is_up_to_date(state_)) flowed_at_ = now;
  suspicion_.watch_pace(reports_, in_touch, ledger_.consensus().applied_index(), now - flowed_at_,
                        now);
  const Duration held_up = suspicion_.held_up(now - flowed_at_, now);
  const bool unchanged = std::exchange(awaited_, awaited) == awaited;
  suspicion_.watch_stall(
      reports_, *state_.work.workers, [this] { return count_tiles(state_); },
      unchanged && !is_up_to_date(state_), now);
  setbacks_.watch(std::min(held_up, now - elected_at_), now);

  // A machine that keeps pausing does little work, and still delays every step. It is borne with
  // while versions flow or the others get on, and then for as long as its tiles would take to
  // rebuild.
  starved_ = find_starved(reports_, roll_.compared_voters(), *state_.work.workers);
  if (held_up < silence_limit(roll_.size())) return;
  for (const NodeId node : *state_.work.workers) {
    if (starved_.contains(node) && !is_barred(node) && held_up > cost_of_losing(node)) {
      suspicion_.bar(node, "is starved of the processor", now);
    }
  }
}

// They are barred at once, so that none of them stands for election if this leader is among them.
void Supervisor::find_breaking_nodes() {
  const Time now = env_.now();
  if (now < breaks_weighed_at_ + silence_limit(roll_.size()) / 4) return;
  breaks_weighed_at_ = now;
  std::vector<NodeId> nodes;
  std::ranges::copy_if(std::views::keys(reports_), std::back_inserter(nodes),
                       [this](NodeId node) { return roll_.is_available(node); });
  breaking_ = find_breaking(nodes, reports_, state_.roster.voters(),
                            fragments::NodeSet(*state_.work.workers),
                            rpc_.topology().is_wide(roll_.size()) ? kLeastLinksInWideCluster : 1);
  for (const NodeId node : breaking_.list()) {
    if (!state_.is_worker(node) || now < suspicion_.barred_until(node)) continue;
    suspicion_.bar(node, "keeps losing connections", now);
    share_bar(node);
  }
}

// A bar ends only while versions flow, or two slow nodes could take turns to hold them up.
bool Supervisor::is_barred(NodeId node) const {
  return flowed_at_ < suspicion_.barred_until(node) || setbacks_.keeps_out(node) ||
         ((shrinks_ || starved_.contains(node)) && !state_.is_worker(node));
}

// A node that is about to stop still makes up a majority. It then stops without a hand-over.
void Supervisor::choose() {
  choose_among([this](NodeId node) { return !roll_.may_go(node); });
  if (choice_.workers.empty()) choose_among([](NodeId) { return true; });
}

void Supervisor::choose_among(absl::FunctionRef<bool(NodeId)> is_eligible) {
  const fragments::NodeSet voters = state_.roster.voters();
  std::vector<Candidate> candidates;
  std::vector<NodeId> workers;
  for (const auto& [node, member] : state_.roster.members) {
    if (!roll_.is_available(node) || !is_eligible(node)) continue;
    candidates.push_back({node, voters.contains(node), state_.is_worker(node),
                          is_barred(node) ? Standing::kBarred : Standing::kSound,
                          suspicion_.barred_until(node)});
    if (candidates.back().works) workers.push_back(node);
  }
  const fragments::NodeSet lossy =
      find_lossy(reports_, roll_.compared_voters(), workers) | breaking_;
  if ((lossy - lossy_).count_in(fragments::NodeSet(workers)) > 0) convicted_at_ = env_.now();
  lossy_ = lossy;
  for (Candidate& one : candidates) {
    if (lossy_.contains(one.node)) one.standing = Standing::kLossy;
  }
  choice_ = choose_of_one_release(candidates, state_, reports_);
}

// Whether it is kept out for a fault, and the chosen workers are a majority by themselves.
bool Supervisor::does_without(NodeId node) const {
  const fragments::NodeSet voters = state_.roster.voters();
  const fragments::NodeSet chosen(choice_.workers);
  return (lossy_.contains(node) || setbacks_.keeps_out(node) ||
          env_.now() < suspicion_.barred_until(node)) &&
         !chosen.contains(node) && 2 * chosen.count_in(voters) > voters.size();
}

// A node that has booted since the attempt began counts as up, so every save would wait for it.
// Only a new attempt ends that. One that may be needed as a holder stays.
bool Supervisor::must_dismiss_bad_node() {
  const bool has_any = roll_.any_member([this](NodeId node) {
    return !state_.is_worker(node) && state_.roster.find(node)->booted_at > state_.work.attempt &&
           does_without(node);
  });
  if (!has_any) no_bad_node_at_ = env_.now();
  return env_.now() > std::max(no_bad_node_at_, elected_at_) + silence_limit(roll_.size()) &&
         ledger::Safety(state_).is_all_safe();
}

std::optional<ledger::Record> Supervisor::next_attempt() {
  const Time now = env_.now();
  const Cause cause = std::max(find_cause(roll_, choice_),
                               must_dismiss_bad_node() ? Cause::kPlanned : Cause::kNone);
  if (cause == Cause::kNone || choice_.lacks_memory) {
    wanted_since_.reset();
    return std::nullopt;
  }
  // A sparse cluster's long wait for a planned change does not count for a graver cause.
  const bool is_graver = cause > gravest_cause_ && rpc_.topology().is_sparse(roll_.size());
  gravest_cause_ = wanted_since_ ? std::max(gravest_cause_, cause) : cause;
  if (!wanted_since_ || is_graver) wanted_since_ = now;
  if (is_fruitful(state_)) fruitless_attempts_ = 0;
  const auto unanswered = [this](NodeId node) { return ledger_.consensus().silence(node); };
  const Occasion occasion{
      .cause = cause,
      .waited = now - *wanted_since_,
      .since_arrival = now - newest_arrival_,
      .since_conviction = now - convicted_at_,
      .nodes = roll_.size(),
      .forbearance = forbearance(state_),
      .has_unsure_node = roll_.any_member([this](NodeId node) { return roll_.is_unsure(node); }),
      .may_lose_more = cause == Cause::kLoss && may_lose_more(roll_, unanswered),
      .is_busy = !is_fruitful(state_) || is_refreshing(state_, reports_),
      .misses_node_after_restart =
          choice_.workers.size() < state_.work.workers->size() &&
          std::ranges::all_of(*state_.work.workers,
                              [this](NodeId node) { return roll_.is_lost(node); }),
      .rebuilding_time =
          state_.work.workers->empty() ? 0s : cost_of_losing(state_.work.workers->front()),
      .fruitless_attempts = fruitless_attempts_,
      .restart = restart_cost_};
  if (!is_due(occasion)) return std::nullopt;
  const absl::Cleanup chosen = [this] { shrinks_ = false; };
  if (is_failure(cause)) {
    weigh_failure();
    choose();
    if (is_cornered(roll_, choice_, fruitless_attempts_, now - flowed_at_)) {
      step_down();
      return std::nullopt;
    }
    // Nodes that come and go could otherwise take turns to end each attempt before it publishes.
    shrinks_ = !is_fruitful(state_) && fruitless_attempts_ > 1;
  }
  bar_badly_linked_workers();
  choose();
  if (choice_.workers.empty() || choice_.lacks_memory) return std::nullopt;
  ++fruitless_attempts_;
  wanted_since_.reset();
  explain_departures();
  if (cause == Cause::kReturn) spdlog::info("the nodes that were left out still have their tiles");
  spdlog::info("computing on {} of {} nodes", choice_.workers.size(), roll_.size());
  const fragments::NodeSet spared = choose_spared(choice_.workers, state_, reports_);
  if (spared.size() == 0) return ledger::Attempt{choice_.workers};
  for (const NodeId node : spared.list()) {
    spdlog::warn("node {} gets no tiles, since an even share may not fit its memory limit", node);
  }
  return ledger::SparingAttempt{{choice_.workers}, spared};
}

// An attempt that a new leader finds broken says nothing of who is at fault now.
void Supervisor::weigh_failure() {
  if (wanted_since_ < elected_at_ + silence_limit(roll_.size())) return;
  const bool fruitless = !is_fruitful(state_);
  std::vector<std::pair<NodeId, NodeId>> accusations;
  for (const auto& [node, report] : reports_) {
    const std::optional<NodeId> suspect = report.suspect;
    if (report.stuck_in == state_.work.attempt && suspect && !roll_.is_lost(*suspect) &&
        !roll_.is_lost(node)) {
      accusations.emplace_back(node, *suspect);
    }
  }
  const bool barred_any = suspicion_.weigh_accusations(accusations, env_.now());
  fruitless ? setbacks_.note_fruitless_attempt(fruitless_attempts_ - 1, barred_any, env_.now())
            : setbacks_.note_losses(env_.now());
}

// Without a bar, a link that comes and goes would end an attempt each time.
void Supervisor::bar_badly_linked_workers() {
  for (const NodeId node : *state_.work.workers) {
    if (roll_.is_lost(node) || is_barred(node)) continue;
    if (lossy_.contains(node)) {
      suspicion_.bar(node, "loses packets", env_.now());
    } else if (std::ranges::binary_search(choice_.badly_linked, node)) {
      suspicion_.bar(node, "does not reach all other workers", env_.now());
    }
  }
}

void Supervisor::explain_departures() const {
  const uint32_t release = ledger::release_of(state_, choice_.workers.front());
  std::map<std::string_view, std::vector<NodeId>> by_cause;
  for (const NodeId node : *state_.work.workers) {
    if (std::ranges::binary_search(choice_.workers, node) || is_barred(node)) continue;
    by_cause[roll_.is_lost(node)                           ? "silent or restarted"
             : roll_.may_go(node)                          ? "stopping"
             : ledger::release_of(state_, node) != release ? "of another release"
             : lossy_.contains(node)                       ? "losing packets"
                                                           : "badly linked"]
        .push_back(node);
  }
  for (const auto& [cause, nodes] : by_cause) {
    spdlog::info("leaving out nodes that are {}: {}", cause, fmt::join(nodes, " "));
  }
}

// A node that was left out counts as away, and its data with it. One that answers can still serve
// that data, however slowly it would compute.
std::vector<NodeId> Supervisor::holders_to_enlist() const {
  std::vector<NodeId> nodes;
  for (const auto& [node, member] : state_.roster.members) {
    const bool is_left_out = !state_.is_worker(node) && member.booted_at < state_.work.attempt;
    if (is_left_out && roll_.is_available(node) && !state_.is_stopping(node) &&
        !std::ranges::binary_search(choice_.workers, node)) {
      nodes.push_back(node);
    }
  }
  return nodes.empty() || ledger::Safety(state_).must_refuse() ? nodes : std::vector<NodeId>();
}

// A Boot of the recorded boot has no effect, so that of another comes first. If the second record
// is lost, the node registers again by itself.
void Supervisor::enlist() {
  const uint64_t term = ledger_.consensus().term();
  for (size_t enlisted = 0; enlisted < kEnlistedAtOnce; ++enlisted) {
    std::vector<NodeId> nodes = standbys_to_enlist(roll_);
    std::erase_if(nodes, [this](NodeId node) { return does_without(node); });
    if (nodes.empty()) nodes = holders_to_enlist();
    if (nodes.empty()) return;
    const ledger::Member member = *state_.roster.find(nodes.front());
    for (const BootId boot : {~member.boot, member.boot}) {
      ledger_.propose_as_leader(term,
                                ledger::Boot{nodes.front(), boot, member.url, member.protocol});
    }
  }
}

// An open election in a sparse cluster is slow, and each of its candidates dials every node.
bool Supervisor::hand_over() {
  if (!rpc_.topology().is_sparse(roll_.size())) return false;
  std::vector<NodeId> heirs = choice_.workers;
  std::ranges::stable_sort(heirs, {},
                           [this](NodeId node) { return reports_.at(node).delay.value; });
  ledger_.consensus().abdicate(heirs);
  if (ledger_.consensus().is_leader()) return false;
  spdlog::warn("handing the lead to a node that answers sooner");
  return true;
}

void Supervisor::step_down() {
  spdlog::warn("stepping down, in case another leader reaches more nodes");
  fruitless_attempts_ = 0;
  ledger_.consensus().resign();
}

std::optional<ledger::Retain> Supervisor::next_retention() const {
  const ledger::Retain next = retention(state_, reports_);
  if (next == ledger::Retain{state_.retention.bins, state_.retention.history_bins})
    return std::nullopt;
  next.bins == 0 ? spdlog::warn("retention ends, since a member runs without --retain-hours")
                 : spdlog::info("retention keeps {} bins from now on, and models {}",
                                std::max(next.bins, next.history_bins), next.bins);
  return next;
}

// A leader tries that once, since the workers may have room for only some of the history.
std::optional<ledger::ModelAll> Supervisor::next_widening() {
  if (state_.retention.bins != 0) has_widened_ = false;
  const bool is_due = state_.retention.bins == 0 && state_.history.span && state_.has_window() &&
                      none_wants_window(state_, reports_);
  if (!is_due || std::exchange(has_widened_, true)) return std::nullopt;
  return ledger::ModelAll();
}

std::optional<ledger::Record> Supervisor::next_refusal() const {
  const std::vector<NodeId>& workers = *state_.work.workers;
  const auto reported = [this](NodeId worker) { return reports_.contains(worker); };
  const bool all_reported = !workers.empty() && std::ranges::all_of(workers, reported);
  if (!all_reported && !choice_.lacks_memory) return std::nullopt;
  ledger::RefuseFor next = choice_.lacks_memory ? too_few_nodes() : refusal(state_, reports_);
  if (next.text == state_.backlog.refusing || !holders_to_enlist().empty()) return std::nullopt;
  next.text.empty() ? spdlog::info("taking batches again")
                    : spdlog::warn("refusing batches: {}", next.text);
  return next;
}

}  // namespace tidecp::leader
