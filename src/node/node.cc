#include "node/node.h"

#include "node/boots.h"
#include "node/departure.h"

namespace tidecp::node {
namespace {

constexpr Duration kArrivalPatience = 3s;

struct AskVerify {
  static constexpr net::MessageKind kKind = 72;
  static constexpr Lane kLane = Lane::kControl;
  using Reply = serve::Verification;
  uint64_t seed = 0;
};

versions::Archive::Policy archiving(const Options& options) {
  if (options.memory_limit_bytes == 0) return {};
  return {.memory_bytes = options.memory_limit_bytes / 20};
}

}  // namespace

Node::Node(Env& env, Options options)
    : env_(env),
      options_(std::move(options)),
      boot_(env.random() | 1),
      rpc_(env, options_.self, options_.topology),
      teams_(rpc_, {.silence = [this] { return team_silence(); },
                    .takes_detours =
                        [this] {
                          return options_.topology.is_wide(ledger_.state().roster.members.size());
                        }}),
      ledger_(rpc_, options_.control),
      log_(rpc_, boot_, options_.log),
      writer_(rpc_, ledger_, log_),
      intake_(rpc_, ledger_, writer_, options_.queue_entries),
      window_(rpc_, ledger_, options_.retain_seconds),
      holder_(rpc_, archiving(options_)),
      reader_(rpc_, holder_),
      model_log_(env, [this] { return log_.has_room(); }),
      site_{rpc_, teams_, ledger_, log_, writer_, holder_, reader_, model_log_, options_.engine},
      worker_(site_, boot_),
      supervisor_(rpc_, ledger_),
      admitter_(rpc_, ledger_, supervisor_.reports(), options_.engine.round_entries,
                options_.freshness),
      membership_(rpc_, ledger_, supervisor_.reports()),
      memory_(site_, worker_, intake_, options_),
      presence_(site_, worker_, memory_, options_, boot_),
      reads_(site_, worker_, intake_, bounds_, options_.memory_limit_bytes),
      census_(site_, worker_, intake_, memory_, copies_, bounds_, reads_.keeper(), options_,
              boot_) {
  rpc_.serve<AskVerify>([this](NodeId, const AskVerify& ask) {
    const engine::Verifying done = worker_.verify(ask.seed);
    const cp::Verification& fits = *done.result;
    return serve::Verification{done.version,   done.reported_fit, fits.fit,
                               fits.continued, fits.random,       fits.seeded};
  });
  env.spawn([this] { start(); });
}

void Node::start() {
  log_.start();
  show_marked_boots(env_);
  ledger_.consensus().start();
  writer_.start();
  model_log_.start();
  worker_.start();
  supervisor_.start();
  admitter_.start();
  membership_.start();
  memory_.start();
  presence_.start();
  bounds_.start();
  reads_.start();
  copies_.start();
}

// The leader gives up on a silent node first, so that its loss blames nobody else. A team's pings
// may be held up in a stalled connection.
Duration Node::team_silence() const {
  const size_t nodes = ledger_.state().roster.members.size();
  const int patience = presence_.has_stalled_link() ? 4 : options_.topology.link_patience(nodes);
  return (leader::silence_limit(nodes) + 1s) * patience + leader::forbearance(ledger_.state());
}

void Node::await_arrival() {
  if (ledger_.state().settings) ledger_.refuse_if_removed();
  const auto arrived = [this] { return presence_.has_arrived() && ledger_.state().settings; };
  if (!ledger_.wait_until(env_.now() + kArrivalPatience, arrived)) {
    throw ledger_.consensus().unavailable("this node has not caught up with the cluster");
  }
}

// A request that needs a quorum is told what the cluster awaits, if that is known.
void Node::await_quorum() {
  await_arrival();
  const auto unhindered = [this] { return ledger_.consensus().obstacle().empty(); };
  if (!ledger_.wait_until(env_.now() + kArrivalPatience, unhindered)) {
    throw ledger_.consensus().unavailable("the cluster has no leader");
  }
}

// Why this node turns every batch away, or null. A node that has left hears nothing more, and would
// keep a batch waiting.
const char* Node::hindrance() const {
  const ledger::Member* self = ledger_.state().roster.find(options_.self);
  if (self == nullptr || self->leaving) return "is leaving the cluster";
  if (presence_.is_stopping()) return "is stopping";
  return presence_.is_sidelined() ? "is losing packets" : nullptr;
}

void Node::await_intake() {
  await_quorum();
  if (const char* cause = hindrance())
    throw Error(Code::kUnavailable, "this node {}: use another", cause);
}

serve::Settings Node::settings() {
  return locked(env_, [this] {
    if (!ledger_.state().settings) await_arrival();
    return *ledger_.state().settings;
  });
}

void Node::check_memory(const std::string& producer, uint64_t seq, size_t held, size_t total) {
  const intake::Reading reading{.held = held, .total = total, .limit = options_.memory_limit_bytes};
  env_.locked([&] {
    if (!reading.never_fits() && reading.fits(env_.memory_bytes())) return;
    await_intake();
    intake_.check_unread({producer, seq}, reading);
  });
}

serve::Acknowledgement Node::put(const std::string& producer, uint64_t seq, tensor::Entries entries,
                                 Packed packed) {
  const bool times_matter = locked(env_, [&] {
    await_arrival();
    return window_.matters();
  });
  // A sender may bin the times itself, in one form of a batch and not in the other.
  const flows::Schema schema = settings().schema;
  const uint32_t rows_digest =
      schema.are_bins(entries.keys.back()) ? 0 : intake::digest_rows(entries);
  schema.bin_times(entries.keys.back());
  intake::TimeCounts times = times_matter ? intake::count_times(entries) : intake::TimeCounts();
  const auto horizon = locked(env_, [&] { return window_.horizon(times); });
  intake::Batch made = intake::make_batch({producer, seq}, std::move(entries), times, horizon);
  made.stub.rows.digest = rows_digest;
  packed(made.entries.size());
  return locked(env_, [&] {
    await_intake();
    const ledger::Admission batch = intake_.put(std::move(made));
    const uint64_t late = window_.count_late(times, batch.version);
    return serve::Acknowledgement{batch.entries, batch.version,
                                  std::min(late + batch.rows.ahead_of_clock, batch.entries),
                                  batch.rows.ahead_of_clock};
  });
}

std::vector<ledger::Account> Node::receipts(const std::string& producer) {
  return locked(env_, [&] {
    await_arrival();
    ledger_.confirm();
    return ledger_.state().book.accounts(producer);
  });
}

std::vector<std::string> Node::producers(const std::string& prefix) {
  return locked(env_, [&] {
    await_arrival();
    ledger_.confirm();
    const ledger::Coverage& admitted = ledger_.state().book.admitted;
    std::vector<std::string> names;
    for (auto it = admitted.lower_bound(prefix);
         it != admitted.end() && it->first.starts_with(prefix); ++it) {
      names.push_back(it->first);
    }
    return names;
  });
}

std::shared_ptr<const serve::View> Node::view(const serve::Query& query) {
  return locked(env_, [&] { return reads_.view(query); });
}

std::shared_ptr<const serve::View> Node::pin(Duration duration, const std::string& name) {
  return locked(env_, [&] { return reads_.pin(duration, name); });
}

void Node::unpin(const std::string& name) {
  env_.locked([&] {
    await_arrival();
    ledger_.propose(ledger::Unpin{name});
  });
}

std::set<std::string> Node::known_good(const ledger::Trust& change) {
  return locked(env_, [&] {
    await_arrival();
    change.add.empty() && change.remove.empty() ? ledger_.confirm() : void(ledger_.propose(change));
    return ledger_.state().known_good;
  });
}

Lineage Node::lineage() {
  return locked(env_, [this] {
    if (ledger_.consensus().lineage().empty()) await_arrival();
    return ledger_.consensus().lineage();
  });
}

serve::ClusterStatus Node::cluster() {
  return locked(env_, [this] {
    await_arrival();
    return census_.cluster();
  });
}

serve::NodeMetrics Node::metrics() {
  return locked(env_, [this] { return census_.metrics(); });
}

void Node::hand_over() {
  env_.locked([this] { node::hand_over(site_, presence_, copies_); });
}

bool Node::is_ready() {
  return locked(env_, [this] {
    // A batch waits a little for the others, and fails if they do not come.
    return hindrance() == nullptr && presence_.has_arrived() && ledger_.consensus().leader() &&
           ledger_.is_in_touch() && ledger_.state().attempt != 0;
  });
}

serve::Verification Node::verify(uint64_t seed) {
  return locked(env_, [&] {
    reads_.view({});
    const ledger::AttemptNumber attempt = ledger_.state().attempt;
    const NodeId root = ledger_.state().workers->front();
    // A node that is cut off hears of no new attempt.
    Time led_at = env_.now();
    return rpc_.call(root, AskVerify{seed}, 24h, [&] {
      if (ledger_.consensus().leader()) led_at = env_.now();
      return ledger_.state().attempt != attempt || rpc_.is_unreachable(root) ||
             env_.now() - led_at > leader::silence_limit(ledger_.state().roster.members.size());
    });
  });
}

void Node::found() {
  env_.locked([this] {
    ledger_.consensus().found();
    // With its first record in place, the cluster cannot be founded again.
    ledger_.wait_until(env_.now() + kArrivalPatience,
                       [this] { return ledger_.state().settings.has_value(); });
  });
}

std::optional<consensus::Shortfall> Node::resume(bool only_copies) {
  return locked(env_, [&] { return ledger_.resume(only_copies); });
}

NodeId Node::add_node(const std::string& address, std::optional<NodeId> replaces) {
  return locked(env_, [&] { return membership_.add(address, replaces); });
}

void Node::remove_node(NodeId id) {
  env_.locked([&] { membership_.remove(id); });
}

}  // namespace tidecp::node
