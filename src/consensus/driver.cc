#include "consensus/driver.h"

#include <spdlog/spdlog.h>

#include "base/spill.h"

namespace tidecp::consensus {
namespace {

constexpr Duration kScrubPause = 60s;
constexpr double kScrubBytesPerSecond = 2 << 20;

bool is_lone_voter(const Members& members, NodeId node) {
  return count_voters(members) == 1 && is_voter(members, node);
}

}  // namespace

Driver::Driver(net::Rpc& rpc, StateMachine& machine, Options options)
    : rpc_(rpc),
      env_(rpc.env()),
      machine_(machine),
      options_(std::move(options)),
      relay_(rpc),
      storage_(env_, options_.trusts_rebooted_disks),
      applier_(machine),
      raft_(std::in_place, rpc.self(), 0, Write{}, Members{}, Time{}),
      wake_(env_.make_signal()),
      write_due_(env_.make_signal()),
      changed_(env_.make_signal()),
      barrier_passed_(env_.make_signal()) {}

void Driver::start() {
  Write stored = storage_.load();
  saved_stranger_ = load_stranger(env_.disk());
  if (options_.company) had_company_ = unlocked(env_, [&] { return options_.company->is_set(); });
  const bool is_trusted = weigh_disk(stored);
  clock_read_at_ = env_.now();
  raft_.emplace(rpc_.self(), env_.random(), stored, options_.founders, clock_);
  raft_->set_address(options_.address);
  if (is_trusted) raft_->trust_disk();
  if (saved_stranger_) raft_->recall_stranger(*saved_stranger_);
  started_ = true;
  changed_->notify();
  if (raft_->log().last().index > 0 && stored.update.soundness != Soundness::kSound) {
    spdlog::info("this disk {}, so it is part of no majority until it has caught up",
                 stored.update.soundness == Soundness::kDamaged
                     ? "is not as this node left it"
                     : "has no witness, as after a reboot");
  }
  update_addresses();
  update_identity();
  relay_.start([this](NodeId from, Message message) {
    receive(from, std::move(message));
    hurry();
  });
  env_.spawn([this] { run(); });
  env_.spawn([this] { write_forever(); });
  env_.spawn([this] { scrub_forever(); });
}

// What the command line says of the disk, beside what it shows itself. Returns whether it is that
// of a lone voter, and counts as sound unless the cluster calls.
bool Driver::weigh_disk(Write& stored) {
  const Log log(stored, {});
  const Members& members = log.electorate(stored.update.commit).widest();
  Soundness& soundness = stored.update.soundness;
  // Trust in a reboot says that a disk is current, and not that it is no clone.
  const Soundness proven =
      storage_.has_witness() ? soundness : std::min(soundness, Soundness::kUnproven);
  const Index commit = std::min(stored.update.commit, log.last().index);
  applier_.apply(log, commit);
  const bool has_run_here =
      !options_.url.empty() && machine_.unlogged_url_of(rpc_.self()) == options_.url;
  addresses_.emplace(env_, rpc_.self(), options_, members, commit, proven, has_run_here);
  if (addresses_->is_copy()) {
    soundness = Soundness::kDamaged;
    spdlog::info("this folder was not at {} before, so the node calls only its --peers or --join",
                 options_.address);
  }
  // The flag also ends the wait of a lone voter that was first started without it.
  const bool is_trusted = options_.trusts_rebooted_disks && is_lone_voter(members, rpc_.self()) &&
                          std::min(soundness, proven) == Soundness::kUnproven;
  if (is_trusted) soundness = Soundness::kUnproven;
  return is_trusted;
}

void Driver::wake() {
  if (!std::exchange(woken_, true)) wake_->notify();
}

void Driver::receive(NodeId from, Message message) {
  advance_clock();
  if (std::holds_alternative<Canvass>(message)) watch_leader();
  std::string fatal;
  try {
    raft_->receive(from, std::move(message));
  } catch (const Error& error) {
    fatal = error.what();
  }
  if (!fatal.empty()) {
    env_.die(fatal +
             ": the two have different histories, and this node keeps its own. Empty the "
             "folders of the nodes whose history is not wanted");
  }
}

// Raft's clock skips the time in which this process did not run. Otherwise a node that was starved
// of the processor would blame its peers for a silence that is its own.
void Driver::advance_clock() {
  const Time now = env_.now();
  const Duration longest = 2 * Timing(raft_->log().members().size()).heartbeat;
  clock_ += std::min(now - std::exchange(clock_read_at_, now), longest);
  raft_->set_time(clock_);
}

void Driver::hurry() {
  if (woken_ || !raft_->leader() || rest() > 0s) return wake();
  step();
  if (next_step_at() < wakes_at_) wake();
}

void Driver::run() {
  while (true) {
    woken_ = false;
    step();
    if (rest() > 0s) env_.sleep(rest());
    wakes_at_ = next_step_at();
    wake_->wait_until(wakes_at_, [this] { return woken_; });
  }
}

// The machine of a leader that was killed refuses connections, and one that is lost is deaf.
void Driver::watch_leader() {
  const std::optional<NodeId> leader = raft_->leader();
  if (!leader || leader == rpc_.self()) return;
  const Duration silence = raft_->leader_silence();
  const Timing timing(raft_->log().members().size());
  const Network& network = env_.network();
  if ((silence > timing.resend() && network.has_refused(*leader, silence)) ||
      (silence > timing.deafness() && network.is_deaf(*leader, silence - timing.resend()))) {
    raft_->give_up_on_leader();
  }
}

// The call tells only an index. The caller's term is at least that of this log.
void Driver::listen_for_cluster() {
  if (raft_->caught_up()) return;
  const std::optional<Index> index = env_.network().take_call_from_cluster();
  if (index && is_lone_voter(raft_->log().members(), rpc_.self())) {
    raft_->hear_stranger({Stranger::kCluster, {raft_->log().last().term, *index}});
  }
}

// It never waits. One write covers many steps.
void Driver::step() {
  advance_clock();
  watch_leader();
  listen_for_cluster();
  update_addresses();
  std::vector<Envelope> out = raft_->step();
  update_addresses();
  update_identity();
  // A leader's own barrier would otherwise wait for four more threads to be scheduled.
  const auto own = std::ranges::stable_partition(
      out, [this](const Envelope& envelope) { return envelope.to != rpc_.self(); });
  std::vector<Envelope> back(std::move_iterator(own.begin()), std::move_iterator(own.end()));
  out.erase(own.begin(), own.end());
  relay_.send(*raft_, std::move(out));
  for (Envelope& envelope : back) receive(rpc_.self(), std::move(envelope.message));
  applier_.apply(raft_->log(), raft_->commit());
  if (is_write_due()) write_due_->notify();
  announce();
  if (!back.empty()) step();
}

Time Driver::next_step_at() const { return clock_read_at_ + (raft_->wake_at() - clock_); }

// The leader of a large cluster handles the messages that arrive meanwhile in one step.
Duration Driver::rest() {
  return raft_->leading() != nullptr ? Timing(raft_->log().members().size()).step_gap : 0s;
}

// The entries from before a resume may have the addresses of the cluster that this was copied from.
void Driver::update_addresses() {
  const ClusterId leaders = relay_.leaders_cluster();
  const bool replays =
      raft_->badge().cluster == 0 && leaders != 0 && leaders != raft_->log().cluster();
  if (!replays) addresses_->update(*raft_);
}

void Driver::update_identity() {
  const std::pair identity(raft_->badge(), raft_->log().cluster());
  if (std::exchange(shown_, identity) == identity) return;
  relay_.set_identity(raft_->badge().cluster, raft_->log().lineage());
  env_.network().set_lineage(raft_->log().lineage());
  env_.network().set_badge(raft_->badge());
}

void Driver::announce() {
  caught_up_ = raft_->caught_up();
  const Leader* leader = raft_->leading();
  if (leader != nullptr && leader->established() && serving_term_ != raft_->term()) {
    serving_term_ = raft_->term();
    spdlog::info("node {} leads in term {}", rpc_.self(), raft_->term());
  }
  const std::tuple state(raft_->leader(), raft_->term(), applied(), caught_up_, serving_term_,
                         raft_->shortfall().has_value());
  if (std::exchange(announced_, state) != state) changed_->notify();
  // An operator who sees that a node has left stops it, so it must never be awaited again.
  if (raft_->barriers().passed() > passed_ticket_ && !raft_->could_forget_a_change()) {
    passed_ticket_ = raft_->barriers().passed();
    barrier_passed_->notify();
  }
}

// Any snapshot passes for a record, and a founding that was cut short could not be done again.
bool Driver::wants_snapshot() const {
  if (!applier_.has_records()) return false;
  const Snapshot& snapshot = *raft_->log().snapshot();
  return raft_->log().bytes_between(snapshot.last.index, applied()) >
         std::max(options_.least_log_bytes,
                  std::min(snapshot.state.size(), options_.most_log_bytes));
}

bool Driver::is_write_due() const {
  return raft_->has_write() || wants_snapshot() || raft_->stranger() != saved_stranger_ ||
         addresses_->has_unsaved();
}

void Driver::write_forever() {
  while (true) {
    write_due_->wait_until(kNever, [this] { return is_write_due(); });
    if (raft_->stranger() != saved_stranger_) save_stranger();
    if (addresses_->has_unsaved()) addresses_->save();
    if (!raft_->has_write() && !wants_snapshot()) continue;
    if (wants_snapshot()) {
      const Index index = applied();
      std::function<Bytes()> encode = machine_.snapshot();
      Bytes packed = unlocked(env_, [&] {
        const Bytes state = std::exchange(encode, nullptr)();
        const spill::Scope cold(spill::Scope::kCold);
        return pack(state);
      });
      raft_->compact(index, std::move(packed));
    }
    const bool has_company = !is_lone_voter(raft_->electorate().widest(), rpc_.self()) ||
                             (had_company_ && !raft_->caught_up());
    const Write write = raft_->take_write();
    while (!try_write(write, has_company)) {
      awaits_room_ = true;
      env_.sleep(1s);
    }
    awaits_room_ = false;
    raft_->finish_write();
    hurry();
  }
}

void Driver::scrub_forever() {
  while (true) {
    env_.sleep(kScrubPause +
               from_seconds(static_cast<double>(storage_.bytes()) / kScrubBytesPerSecond));
    if (storage_.is_intact()) continue;
    spdlog::warn("the control log is damaged on the disk, and will be rewritten");
    raft_->rewrite();
    wake();
  }
}

// A full disk must not keep the log from being written. The stranger is then known only in memory.
void Driver::save_stranger() {
  saved_stranger_ = raft_->stranger();
  try {
    store_stranger(env_.disk(), saved_stranger_);
  } catch (const Error& error) {
    if (error.code() != Code::kFull) throw;
  }
}

void Driver::mark_company(bool has_company) {
  if (!options_.company || has_company == had_company_) return;
  env_.unlocked([&] { options_.company->set(has_company); });
  had_company_ = has_company;
}

bool Driver::try_write(const Write& write, bool has_company) {
  try {
    mark_company(has_company);
    storage_.write(write);
    return true;
  } catch (const Error& error) {
    if (error.code() != Code::kFull) throw;
    spdlog::warn("the control log waits for room on the disk: {}", error.what());
    return false;
  }
}

}  // namespace tidecp::consensus
