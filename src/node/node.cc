#include "node/node.h"

#include "node/boots.h"
#include "node/departure.h"

namespace tidecp::node {
namespace {

versions::Archive::Policy archiving(const Options& options) {
  if (options.memory_limit_bytes == 0) return {};
  return {.memory_bytes = options.memory_limit_bytes / 20};
}

Options within_memory_limit(Options options) {
  options.history = options.history.within(options.memory_limit_bytes);
  return options;
}

size_t unacknowledged_bytes(const Options& options) {
  const size_t most = net::TeamOptions().unacknowledged_bytes;
  if (options.memory_limit_bytes == 0) return most;
  return std::min<size_t>(most, options.memory.unacknowledged_share * options.memory_limit_bytes);
}

}  // namespace

Node::Node(Env& env, Options options)
    : env_(env),
      options_(within_memory_limit(std::move(options))),
      boot_(env.random() | 1),
      rpc_(env, options_.self, options_.topology),
      teams_(rpc_, {.silence = [this] { return team_silence(); },
                    .takes_detours =
                        [this] {
                          return options_.topology.is_wide(ledger_.state().roster.members.size());
                        },
                    .unacknowledged_bytes = unacknowledged_bytes(options_)}),
      ledger_(rpc_, options_.control),
      log_(rpc_, boot_, options_.log),
      writer_(rpc_, ledger_, log_),
      intake_(rpc_, ledger_, writer_, options_.queue_entries, options_.late),
      window_(rpc_, ledger_, options_.retain_seconds, options_.history_seconds),
      holder_(rpc_, archiving(options_), options_.row_coding),
      reader_(rpc_, holder_),
      model_log_(env, [this] { return log_.has_room(); }),
      site_{rpc_,
            teams_,
            ledger_,
            log_,
            objects_,
            writer_,
            intake_.refused_cells(),
            holder_,
            reader_,
            model_log_,
            archive_,
            delivery_log_,
            files_,
            options_.engine,
            [this] { return memory_.budget(); },
            [this](const intake::Holdings& more) { return memory_.may_widen_by(more); },
            [this](uint64_t checksum) LOCKED { return networks_.await(checksum); },
            [this] { return memory_.fullness(); }},
      worker_(site_, boot_),
      supervisor_(rpc_, ledger_),
      admitter_(rpc_, ledger_, supervisor_.reports(), options_.engine.round_entries,
                options_.freshness),
      membership_(rpc_, ledger_, supervisor_.reports()),
      memory_(site_, worker_, intake_, options_),
      presence_(site_, worker_, memory_, options_, boot_),
      reads_(site_, worker_, intake_, bounds_, options_.memory_limit_bytes),
      census_(site_, worker_, intake_, memory_, copies_, bounds_, options_, boot_) {
  env.spawn([this] { start(); });
}

void Node::start() {
  log_.start();
  // Nearly all decoding is done in a recovery, when nothing is saved or flushed.
  objects_.limit_decoding([this] {
    const MemoryBudget budget = memory_.budget();
    return budget.save + budget.flush;
  });
  objects_.start();
  show_marked_boots(env_);
  ledger_.consensus().start();
  writer_.start();
  model_log_.start();
  delivery_log_.start();
  archive_.start();
  repacker_.start();
  worker_.start();
  supervisor_.start();
  admitter_.start();
  membership_.start();
  memory_.start();
  presence_.start();
  bounds_.start();
  reads_.start();
  copies_.start();
  backups_.start();
  networks_.start();
  sites_.start();
}

// The leader gives up on a silent node first, so that its loss blames nobody else. A team's pings
// may be held up in a stalled connection.
Duration Node::team_silence() const {
  const size_t nodes = ledger_.state().roster.members.size();
  const int patience = presence_.has_stalled_link() ? 4 : options_.topology.link_patience(nodes);
  return (leader::silence_limit(nodes) + 1s) * patience + leader::forbearance(ledger_.state());
}

void Node::hand_over() {
  env_.locked([this] { node::hand_over(site_, presence_, copies_); });
}

}  // namespace tidecp::node
