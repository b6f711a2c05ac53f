#include "engine/worker.h"

#include <spdlog/spdlog.h>

#include "base/timeline.h"
#include "cluster/ledger/releases.h"
#include "engine/balance/forecast.h"
#include "engine/earlier_start.h"
#include "engine/loop/rounds.h"
#include "engine/recovery.h"

FILE_RUNS_LOCKED

namespace tidecp::engine {
namespace {

constexpr Duration kLeaderlessDetours = 5s;

// Against how many failures rows are coded.
size_t failures_coded_for(const ledger::Roster& roster) {
  return largest_minority(roster.members.size());
}

// A version may be from before a removal, when there were enough nodes to code its rows.
bool has_coded_rows(const ledger::State& state) {
  const auto was_coded = [](const auto& it) {
    return largest_minority(it.second.published->workers->size()) > 1;
  };
  return failures_coded_for(state.roster) > 1 ||
         std::ranges::any_of(state.versions.retained, was_coded);
}

// Collective, since the members may have applied different changes of the roster.
versions::RowCode agree_on_row_code(const Attempt& attempt, Team& team) {
  const size_t tolerated = failures_coded_for(attempt.state().roster);
  versions::RowCode code{attempt.number, team.agree(versions::RowCode::fragments_needed(
                                             attempt.heirs->size(), tolerated))};
  if (const std::optional<NodeId> backup = attempt.backup()) {
    code.holders = *attempt.heirs;
    std::erase_if(code.holders,
                  [&](NodeId node) { return node == attempt.self() || node == backup; });
  }
  return code;
}

// The leader may be heard directly while the answers go to a helper that is gone.
bool reaches_leader(const Site& site) {
  const std::optional<NodeId> leader = site.ledger.consensus().leader();
  if (!leader) return false;
  const std::optional<NodeId> helper = site.rpc.router().detours().helper_for(*leader);
  if (!helper || site.rpc.env().now() < site.rpc.last_heard(*helper) + 1s) return true;
  site.rpc.doubt(*helper);  // So that it is probed, and heard if it lives.
  return false;
}

}  // namespace

void Worker::start() {
  serve_forecasts(site_);
  site_.holder.set_recalling(true);
  site_.holder.may_rebuild = [&state = site_.ledger.state(), self = site_.rpc.self()] {
    return has_coded_rows(state) && !state.work.spared.contains(self) &&
           !state.work.spared_away.contains(self);
  };
  site_.holder.needs_rebuilder = [&state = site_.ledger.state(), &holder = site_.holder] {
    return has_coded_rows(state) && !holder.may_rebuild();
  };
  site_.files.start([this] {
    const auto share = published_share();
    return share ? share->store.tiles() : std::vector<tensor::Tile>();
  });
  site_.rpc.env().spawn([this] { work_forever(); });
  site_.rpc.env().spawn([this] { tidy_forever(); });
  site_.rpc.env().spawn([this] { collect_garbage_forever(); });
}

// An attempt that began before this boot meant the process that ran here then.
bool Worker::is_named() const {
  const ledger::State& state = site_.ledger.state();
  const ledger::Member* self = state.roster.find(site_.rpc.self());
  return self != nullptr && self->boot == boot_ && self->booted_at < state.work.attempt &&
         state.is_worker(site_.rpc.self());
}

std::shared_ptr<const Share> Worker::published_share() const {
  const ledger::Published* latest = site_.ledger.state().latest();
  if (latest == nullptr) return nullptr;
  const auto staged = progress_.staged.find({latest->version, latest->attempt});
  return staged == progress_.staged.end() ? nullptr : staged->second;
}

// The rows that this node staged before it restarted can be read again, if they are the latest.
void Worker::recall_latest() {
  const ledger::Published* latest = site_.ledger.state().latest();
  if (latest == nullptr) return;
  const auto name = ModelLog::Name::of(*latest);
  if (recalled_ && recalled_->name == name) return;
  std::optional<ModelLog::Entry> entry = site_.model_log.find(name);
  if (!entry) return;
  spdlog::info("found its rows of version {} on the disk", name.version);
  site_.holder.recall(name.version, name.attempt, std::exchange(entry->rows, {}));
  recalled_ = std::move(entry);
}

void Worker::work_forever() {
  const ledger::State& state = site_.ledger.state();
  const consensus::Consensus& consensus = site_.ledger.consensus();
  const auto has_arrived = [&] { return consensus.caught_up() || is_named(); };
  // While the cluster waits for a quorum, those who allow stale versions may read the rows.
  for (Version tried = 0; !site_.ledger.wait_until(site_.rpc.env().now() + 1s, has_arrived);) {
    if (std::exchange(tried, state.latest_version()) != state.latest_version()) recall_latest();
  }
  recall_latest();
  site_.holder.set_recalling(false);
  for (ledger::AttemptNumber last = 0;;) {
    // A leader of an earlier release may name workers of two, and those must not meet.
    site_.ledger.wait_until(kNever, [&] {
      return state.work.attempt != last && is_named() && ledger::working_release(state);
    });
    Attempt attempt{site_,
                    state.work.attempt,
                    *state.founding.settings,
                    state.founding.atom,
                    state.work.workers,
                    state.work.heirs(),
                    state.work.backups};
    last = attempt.number;
    restart_cost_.begin_attempt(attempt.env().now());
    const auto team = connect(attempt);
    try {
      attempt.row_code = agree_on_row_code(attempt, *team);
      work(attempt, *team);
    } catch (const Error& error) {
      if (!attempt.abandoned()) spdlog::warn("stopped computing: {}", error.what());
      if (error.code() == Code::kCorrupt) {
        progress_.staged.clear();
        progress_.rebuilt.reset();
      }
      if (error.code() == Code::kCorrupt || error.code() == Code::kGone) {
        failure_ = error.what();
        ++failures_;
      }
    }
    site_.rpc.throttle().lift();
    // If no team failed, the trouble was here: perhaps this node cannot reach the log's holders.
    const auto failure = site_.teams.failure(attempt.number);
    stuck_ = {attempt.number, failure ? failure->suspect : site_.rpc.self()};
    restart_cost_.end_attempt();
    progress_.recovering = true;
    progress_.gate_closed = progress_.awaits_search = false;
    progress_.refreshing_since.reset();
    attempt.wake();
  }
}

std::unique_ptr<net::PeerTeam> Worker::connect(const Attempt& attempt) const {
  const timeline::Phase phase("connect", attempt.number, 0);
  auto team = site_.teams.join(attempt.number, 0, *attempt.workers, Lane::kRound);
  if (const std::optional<NodeId> backup = attempt.backup()) {
    site_.rpc.router().detours().find(std::array{net::Detours::Way{*backup, Lane::kRound}});
  }
  return team;
}

void Worker::work(const Attempt& attempt, net::PeerTeam& team) {
  Env& env = attempt.env();
  std::optional<ledger::Published> latest;
  if (attempt.state().latest() != nullptr) latest = *attempt.state().latest();
  if (attempt.state().is_saved_ahead()) progress_.staged.clear();
  std::optional<Share> kept;
  if (const auto share = published_share()) kept = *share;
  std::erase_if(progress_.staged, [&](const auto& staged) {
    return !latest || staged.first != std::pair(latest->version, latest->attempt);
  });

  for (const auto& [node, member] : attempt.state().roster.members) {
    if (!attempt.state().is_worker(node)) site_.log.doubt(node);
  }
  progress_.recovering = true;
  if (recalled_ && recalled_->name.version != attempt.state().latest_version()) recalled_.reset();
  ModelLog::Entry logged = recalled_.value_or(ModelLog::Entry());
  if (auto earlier =
          latest ? find_earlier_start(attempt, team, *latest, kept.has_value()) : std::nullopt) {
    latest = std::move(earlier->version);
    logged = std::move(earlier->logged);
  }
  Remains remains{std::move(kept), std::move(logged.rest), std::move(logged.old_periods)};
  // A spared worker gives up its tiles, which the others rebuild as if it had restarted.
  if (remains.share && attempt.is_spared() && attempt.state().tiles_of(attempt.self()) > 0)
    remains = {{}, remains.share->remembered(), remains.share->old_periods.remember()};
  if (progress_.rebuilt) remains.rebuilt = *progress_.rebuilt;
  const auto keep = [&](Rebuilt rebuilt) {
    auto snapshot = std::make_shared<const Rebuilt>(std::move(rebuilt));
    env.locked([&] { progress_.rebuilt.swap(snapshot); });
  };
  Share share = unlocked(env, [&] {
    const timeline::Phase phase("recover", attempt.number, 0);
    return recover(attempt, team, latest, std::move(remains), keep);
  });
  if (latest && cp::is_inherited(share.model.summary)) serve_again(*latest, share);
  progress_.recovering = false;
  restart_cost_.end_recovery(env.now());
  attempt.wake();
  env.unlocked([&] { Rounds(attempt, team, progress_, std::move(share)).run(); });
}

// The next version waits for a long search, and perhaps for memory. If the share is just what this
// node had of the latest one, readers may have that meanwhile.
void Worker::serve_again(const ledger::Published& latest, const Share& share) {
  if (!share.model.summary.accounts.trusted() || *share.placement != *latest.placement) return;
  site_.holder.recall(latest.version, latest.attempt, share.model.rows);
  progress_.staged.try_emplace({latest.version, latest.attempt},
                               std::make_shared<const Share>(share));
}

// Ends the teams of abandoned attempts, and frees what no version needs any more.
void Worker::tidy_forever() {
  const ledger::State& state = site_.ledger.state();
  Env& env = site_.rpc.env();
  for (Time led_at = env.now();;) {
    const ledger::AttemptNumber attempt = state.work.attempt;
    site_.teams.drop_before(attempt);
    restart_cost_.observe({env.now(), state.latest_version(), progress_.rounds,
                           progress_.refreshing_since.has_value()});
    // Votes take detours too, and a helper may have gone while no team was there to notice.
    if (reaches_leader(site_)) led_at = env.now();
    if (env.now() > led_at + kLeaderlessDetours) site_.rpc.router().detours().reset();
    const auto is_wanted = [&](Version version, uint64_t staged_in) {
      if (version > state.latest_version()) return staged_in >= attempt;
      const auto retained = state.versions.retained.find(version);
      return retained != state.versions.retained.end() &&
             retained->second.published->attempt == staged_in;
    };
    site_.holder.keep_only(is_wanted);
    site_.holder.coded().keep_only(attempt, is_wanted);
    if (progress_.rebuilt && progress_.rebuilt->basis != Rebuilt::basis_of(state))
      progress_.rebuilt.reset();
    const auto share = published_share();
    if (!is_named() && !share) progress_.staged.clear();
    if (share && !share->lacks_files && !progress_.recovering &&
        state.latest()->attempt == attempt) {
      failures_ = 0;
    }
    site_.ledger.wait_until(env.now() + 500ms, [&] { return state.work.attempt != attempt; });
  }
}

// Frees the fragments that a checkpoint has replaced, at once, since the next is being written. One
// may also arrive after its era was collected, hence the deadline.
void Worker::collect_garbage_forever() {
  const ledger::State& state = site_.ledger.state();
  const auto stage = [&] {
    const std::vector<fragments::Receipt>& newest = state.catalog.newest().receipts;
    return std::tuple(state.catalog.oldest_era, state.catalog.checkpoints.size(),
                      state.catalog.saved_through, state.history.folded.size(),
                      newest.empty() ? fragments::ObjectId() : newest[0].id);
  };
  for (;;) {
    site_.ledger.wait_until(kNever, [&] { return site_.ledger.consensus().caught_up(); });
    std::vector<fragments::ObjectId> live;
    for (const fragments::Receipt& receipt : state.receipts()) live.push_back(receipt.id);
    for (const auto& folded : state.history.folded) live.push_back(folded.stripe);
    site_.log.keep_only(live, state.catalog.oldest_era);
    site_.delivery_log.forget_through(state.catalog.saved_through);
    const auto collected = stage();
    site_.ledger.wait_until(site_.rpc.env().now() + 60s, [&] { return stage() != collected; });
  }
}

Verifying Worker::verify(uint64_t seed) {
  if (progress_.verifying) throw Error(Code::kBusy, "a verification is already under way");
  const ledger::AttemptNumber attempt = site_.ledger.state().work.attempt;
  const auto request = progress_.verifying = std::make_shared<Verifying>(Verifying{seed});
  site_.ledger.consensus().changed().notify();
  site_.ledger.wait_until(kNever, [&] {
    return request->result || request->lacks_room || site_.ledger.state().work.attempt != attempt;
  });
  progress_.verifying.reset();
  if (request->lacks_room) {
    throw Error(
        Code::kBusy,
        "a node has too little memory for a verification, and too little disk to make up for it");
  }
  if (!request->result) throw Error(Code::kUnavailable, "a node failed during the verification");
  return *request;
}

}  // namespace tidecp::engine
