#include "node/census.h"

#include "cluster/leader/removal.h"
#include "cluster/leader/upgrade.h"
#include "cluster/ledger/refusals.h"
#include "cluster/ledger/releases.h"
#include "cluster/ledger/safety.h"
#include "cluster/ledger/zones.h"

FILE_RUNS_LOCKED

namespace tidecp::node {
namespace {

// A poll costs a message to every node, so a larger cluster reuses it for a while, and one node
// polls for all.
constexpr size_t kAlwaysPolledNodes = 32;

}  // namespace

struct Census::Ask {
  static constexpr net::MessageKind kKind = 69;
  static constexpr Lane kLane = Lane::kControl;
  struct Reply {
    Answer answer;
    wire::Added<std::vector<NodeId>> wanting;
    wire::Added<uint64_t> sealed_nonzeros;
  };
  Version version = 0;  // The asker's latest, so that the nodes' counts add up to it.
};

struct Census::AskAll {
  static constexpr net::MessageKind kKind = 74;
  static constexpr Lane kLane = Lane::kControl;
  struct Reply {
    std::map<NodeId, Answer> answers;
    wire::Added<std::set<NodeId>> wanting;
    wire::Added<std::map<NodeId, uint64_t>> sealed_nonzeros;
  };
};

Census::Census(const engine::Site& site, const engine::Worker& worker, const intake::Intake& intake,
               const MemoryWatch& memory, const Copies& copies, const Bounds& bounds,
               const Options& options, BootId boot)
    : site_(site), worker_(worker), intake_(intake), memory_(memory), options_(options) {
  site.rpc.serve<Ask>([this, boot, &copies, &bounds](NodeId, const Ask& ask) {
    site_.ledger.wait_until(site_.rpc.env().now() + 200ms,
                            [&] { return site_.ledger.state().latest_version() >= ask.version; });
    fragments::NodeSet wanting = copies.creditors();
    const bool cannot_write = site_.log.fails_writes() || site_.ledger.consensus().awaits_room();
    if (!bounds.is_settled() || cannot_write) wanting.insert(site_.rpc.self());
    const serve::NodeMetrics own = metrics();
    return Ask::Reply{{boot, own}, {wanting.list()}, {own.sealed_nonzeros.value}};
  });
  // One at a time, so that those that come during a poll get its answers.
  site.rpc.serve<AskAll>(
      [this](NodeId, AskAll) {
        poll();
        AskAll::Reply reply{answers_, {wanting_}};
        for (const auto& [node, answer] : answers_) {
          reply.sealed_nonzeros.value[node] = answer.metrics.sealed_nonzeros.value;
        }
        return reply;
      },
      /*tasks=*/1);
}

serve::NodeMetrics Census::metrics() const {
  Env& env = site_.rpc.env();
  const engine::Progress& progress = worker_.progress();
  const Usage usage = options_.usage();
  serve::NodeMetrics metrics{.entries_applied = progress.entries_applied,
                             .rounds = progress.rounds,
                             .refreshes = progress.refreshes,
                             .checkpoints = progress.checkpoints,
                             .batches_refused = intake_.refused(),
                             .moved_bytes = progress.moved_bytes,
                             .memory_bytes = env.memory_bytes(),
                             .peak_memory_bytes = usage.peak_memory_bytes,
                             .needed_memory_bytes = memory_.needed_bytes(),
                             .disk_bytes = env.disk().used_bytes(),
                             .control_bytes_sent = env.network().sent_bytes(Lane::kControl),
                             .round_bytes_sent = env.network().sent_bytes(Lane::kRound),
                             .bulk_bytes_sent = env.network().sent_bytes(Lane::kBulk) +
                                                env.network().sent_bytes(Lane::kRead),
                             .round_bytes_received = env.network().received_bytes(Lane::kRound),
                             .cpu_seconds = usage.cpu_seconds,
                             .background_cpu_seconds = usage.background_cpu_seconds,
                             .round_seconds = to_seconds(progress.round_time),
                             .refresh_seconds = to_seconds(progress.refresh_time)};
  metrics.round_balance = progress.evenness.measured;
  metrics.round_balance_by_chance = progress.evenness.by_chance;
  if (const auto share = worker_.published_share()) {
    metrics.nonzeros = share->store.nonzeros();
    for (const tensor::Tile& tile : share->store.tiles()) {
      metrics.sealed_nonzeros.value += tile.sealed().nonzeros;
    }
    metrics.tiles = share->store.tiles().size();
    metrics.cell_bytes = share->store.bytes();
    metrics.row_bytes = share->model.rows.bytes();
  }
  return metrics;
}

void Census::poll() {
  Env& env = site_.rpc.env();
  const ledger::State& state = site_.ledger.state();
  const size_t nodes = state.roster.members.size();
  if (env.now() < answers_expire_at_) return;
  if (nodes > kAlwaysPolledNodes) answers_expire_at_ = env.now() + 3ms * nodes;

  net::Calls<Ask> calls(site_.rpc);
  for (const auto& [node, member] : state.roster.members) calls.add(node, {state.latest_version()});
  // Nodes that are known to be away get only a moment.
  const Time patient_until = env.now() + 1s + 3ms * nodes;
  size_t workers_left = state.work.workers->size();
  std::map<NodeId, Answer> answers;
  std::set<NodeId> wanting;
  while (const auto answer = calls.next(workers_left > 0 ? patient_until : env.now() + 50ms)) {
    if (const auto& reply = answer->reply) {
      answers[answer->from] = reply->answer;
      answers[answer->from].metrics.sealed_nonzeros = {reply->sealed_nonzeros.value};
      wanting.insert(reply->wanting.value.begin(), reply->wanting.value.end());
    }
    if (workers_left > 0 && state.is_worker(answer->from)) --workers_left;
  }
  answers_ = std::move(answers);
  wanting_ = std::move(wanting);
}

bool Census::borrow_poll() {
  const ledger::State& state = site_.ledger.state();
  const size_t nodes = state.roster.members.size();
  if (nodes <= kAlwaysPolledNodes || state.work.workers->empty()) return false;
  try {
    AskAll::Reply reply = site_.rpc.call(state.work.workers->back(), AskAll{}, 2s + 3ms * nodes);
    answers_ = std::move(reply.answers);
    for (auto& [node, answer] : answers_) {
      answer.metrics.sealed_nonzeros = {reply.sealed_nonzeros.value[node]};
    }
    wanting_ = std::move(reply.wanting.value);
    return true;
  } catch (const Error&) {
    return false;
  }
}

std::string Census::state_of(NodeId node, const ledger::Member& member, bool awaits_copies,
                             uint32_t due_release) const {
  const ledger::State& state = site_.ledger.state();
  const auto answer = answers_.find(node);
  if (answer == answers_.end()) return "down";
  if (member.leaving) return "leaving";
  if (state.is_stopping(node) && answer->second.boot == member.boot) return "stopping";
  if (answer->second.boot != member.boot || !member.audited || !member.voter) return "joining";
  const bool may_work = member.booted_at < state.work.attempt;
  if (member.protocol != due_release && !(may_work && state.is_worker(node))) {
    // It stands by. No further node should be stopped until one of the newer release leads.
    const std::optional<NodeId> leader = site_.ledger.consensus().leader();
    if (!leader || ledger::is_older(state, *leader, node)) return "joining";
  } else {
    if (!may_work) return "joining";
    if (!state.is_worker(node)) return "slow";
    // No version comes while the first refresh lacks room, and the refusal says so.
    if (state.latest() != nullptr && state.latest()->attempt < member.booted_at &&
        state.refusal() != ledger::Refusal::kMemoryForRefresh) {
      return "joining";
    }
  }
  return awaits_copies || wanting_.contains(node) ? "repairing" : "up";
}

serve::ClusterStatus Census::cluster() {
  const ledger::State& state = site_.ledger.state();
  if (!borrow_poll()) poll();
  serve::ClusterStatus status{.settings = state.founding.settings.value_or(options_.settings),
                              .leader = site_.ledger.consensus().leader(),
                              .version = state.latest_version(),
                              .refusing = intake_.refusing(),
                              .protocol = state.roster.protocol(),
                              .lineage = site_.ledger.consensus().lineage()};
  const fragments::NodeSet exposed =
      leader::left_with_last_copies(state) | ledger::Safety(state).wanting();
  status.zone_warning = ledger::zone_warning(state.roster);
  const uint32_t due_release = leader::due_release(state);
  for (const auto& [id, member] : state.roster.members) {
    serve::NodeStatus& node = status.nodes.emplace_back(id, member.url, member.address);
    if (node.address.empty())
      node.url.clear();  // A move left it behind, so that is the original's.
    node.state = state_of(id, member, exposed.contains(id), due_release);
    node.zone = member.zone;
    node.up = node.state == "up";
    if (const auto answer = answers_.find(id); answer != answers_.end()) {
      node.metrics = answer->second.metrics;
    }
  }
  return status;
}

}  // namespace tidecp::node
