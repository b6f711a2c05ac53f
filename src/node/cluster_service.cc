#include "node/cluster_service.h"

#include "cluster/leader/supervisor.h"
#include "cluster/ledger/restoration.h"
#include "cluster/ledger/safety.h"

namespace tidecp::node {
namespace {

struct AskVerify {
  static constexpr net::MessageKind kKind = 72;
  static constexpr Lane kLane = Lane::kControl;
  using Reply = serve::Verification;
  uint64_t seed = 0;
};

struct AskProgress {
  static constexpr net::MessageKind kKind = 101;
  static constexpr Lane kLane = Lane::kRead;
  using Reply = serve::VerificationProgress;
};

}  // namespace

ClusterService::ClusterService(net::Rpc& rpc, ledger::Ledger& ledger, Readiness& readiness,
                               engine::Worker& worker, leader::Membership& membership, Reads& reads,
                               Census& census)
    : env_(rpc.env()),
      rpc_(rpc),
      ledger_(ledger),
      readiness_(readiness),
      membership_(membership),
      reads_(reads),
      census_(census) {
  rpc_.serve<AskProgress>([&worker](NodeId, AskProgress) -> serve::VerificationProgress {
    const auto& request = worker.progress().verifying;
    if (!request) return {};
    return {true, request->version, request->progress.steps_done, request->progress.steps};
  });
  rpc_.serve<AskVerify>([&worker](NodeId, const AskVerify& ask) {
    const engine::Verifying done = worker.verify(ask.seed);
    const cp::Verification& fits = *done.result;
    return serve::Verification{done.version,   done.reported_fit, fits.fit,
                               fits.continued, fits.random,       fits.seeded};
  });
}

serve::Settings ClusterService::settings() {
  return locked(env_, [this]() LOCKED {
    if (!ledger_.state().founding.settings) readiness_.await_arrival();
    return *ledger_.state().founding.settings;
  });
}

serve::Identity ClusterService::identity() {
  return locked(env_, [&]() LOCKED {
    if (ledger_.consensus().lineage().empty()) readiness_.await_arrival();
    const ledger::State& state = ledger_.state();
    const Lineage ids = ledger_.consensus().lineage();
    serve::Identity identity{.lineage = state.lineage.whole(state, ids),
                             .own_ids = state.trial.own_among(ids),
                             .branch = state.lineage.branch,
                             .generation = state.lineage.generation,
                             .stage = state.trial.stage};
    if (state.trial.is_trial()) identity.originals_urls = state.lineage.originals_urls;
    auto addresses =
        std::views::values(state.roster.members) | std::views::transform(&ledger::Member::address);
    if (!std::ranges::equal(addresses, addresses_)) {
      addresses_.assign(addresses.begin(), addresses.end());
      Machines machines;
      for (const std::string& address : addresses_) machines.insert(machine_at(address));
      machines_ = Shared(std::move(machines));
    }
    identity.machines = machines_;
    return identity;
  });
}

// Ledger::shown_trial() needs no lock.
[[clang::no_thread_safety_analysis]] ClusterId ClusterService::known_trial() {
  return ledger_.shown_trial();
}

uint32_t ClusterService::protocol() {
  return locked(env_, [&]() LOCKED { return ledger_.state().roster.protocol(); });
}

ClusterId ClusterService::trial() {
  if (has_met_data_ && known_trial() == 0) return 0;
  return locked(env_, [this]() LOCKED {
    if (!has_met_data_) {
      readiness_.await_arrival();
      // An empty cluster may have been restored while this node was paused or cut off.
      if (is_empty(ledger_.state())) {
        ledger_.refuse_if_cut_off();
        readiness_.await_quorum();
        ledger_.confirm();
      }
      readiness_.refuse_if_restoring();
      has_met_data_ = !is_empty(ledger_.state());
    }
    try {
      if (ledger_.state().trial.is_trial() && ledger_.consensus().leader()) ledger_.confirm();
    } catch (const Error& error) {
      if (error.code() != Code::kUnavailable) throw;  // It stays a trial until it knows better.
    }
    return ledger_.shown_trial();
  });
}

bool ClusterService::promote() {
  return locked(env_, [this]() LOCKED {
    readiness_.await_quorum();
    ledger_.confirm();
    if (!ledger_.state().trial.is_trial()) return false;
    ledger_.propose(
        ledger::Promote{ledger_.consensus().middle_wall_seconds().value_or(env_.wall_seconds())});
    return true;
  });
}

serve::ClusterStatus ClusterService::status() {
  return locked(env_, [this]() LOCKED {
    readiness_.await_arrival();
    return census_.cluster();
  });
}

serve::NodeMetrics ClusterService::metrics() {
  return locked(env_, [this]() LOCKED { return census_.metrics(); });
}

serve::HistoryStatus ClusterService::history() {
  return locked(env_, [&]() LOCKED {
    const ledger::State& state = ledger_.state();
    serve::HistoryStatus status{.window_bins = state.retention.bins,
                                .stored_bins = state.retention.stored_bins(),
                                .late_entries = state.history.late_entries(),
                                .unreadable_bytes = ledger::Safety(state).unreadable_bytes()};
    for (const ledger::Pack& pack : state.history.parts.packs) {
      status.cells += pack.cells;
      status.bytes += pack.extent.bytes;
    }
    return status;
  });
}

bool ClusterService::is_ready() {
  return locked(env_, [this]() LOCKED { return readiness_.is_ready(); });
}

serve::Verification ClusterService::verify(uint64_t seed) {
  return locked(env_, [&]() LOCKED {
    reads_.view({});
    const ledger::AttemptNumber attempt = ledger_.state().work.attempt;
    const NodeId root = ledger_.state().work.workers->front();
    // A node that is cut off hears of no new attempt.
    Time led_at = env_.now();
    return rpc_.call(root, AskVerify{seed}, 24h, [&]() LOCKED {
      if (ledger_.consensus().leader()) led_at = env_.now();
      return ledger_.state().work.attempt != attempt || rpc_.is_unreachable(root) ||
             env_.now() - led_at > leader::silence_limit(ledger_.state().roster.members.size());
    });
  });
}

serve::VerificationProgress ClusterService::verification_progress() {
  return locked(env_, [&]() LOCKED {
    readiness_.await_arrival();
    const ledger::State& state = ledger_.state();
    if (state.work.workers->empty()) return serve::VerificationProgress();
    return rpc_.call(state.work.workers->front(), AskProgress(), Readiness::kPatience);
  });
}

void ClusterService::found() {
  env_.locked([this]() LOCKED {
    ledger_.consensus().found();
    // With its first record in place, the cluster cannot be founded again.
    ledger_.wait_until(env_.now() + Readiness::kPatience,
                       [this]() LOCKED { return ledger_.state().founding.settings.has_value(); });
  });
}

std::optional<consensus::Shortfall> ClusterService::resume(bool only_copies) {
  return locked(env_, [&]() LOCKED { return ledger_.resume(only_copies); });
}

NodeId ClusterService::add_node(const std::string& address, std::optional<NodeId> replaces) {
  return locked(env_, [&]() LOCKED { return membership_.add(address, replaces); });
}

void ClusterService::remove_node(NodeId id) {
  env_.locked([&]() LOCKED { membership_.remove(id); });
}

void ClusterService::expire(uint64_t before) {
  env_.locked([&]() LOCKED {
    readiness_.await_quorum();
    ledger_.confirm();
    if (ledger_.state().retention.bins == 0) {
      throw Error(
          Code::kConflict,
          "this cluster keeps everything: give every node --retain-hours to let bins expire");
    }
    ledger_.propose(ledger::Expire{before});
  });
}

}  // namespace tidecp::node
