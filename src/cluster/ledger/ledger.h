#pragma once

#include <atomic>
#include <mutex>

#include "cluster/ledger/producers.h"
#include "consensus/consensus.h"

namespace tidecp::ledger {

inline constexpr Duration kUnpinnedLife = 10s;

// This node's copy of the cluster's state, and the way to change it. Use it under the node's lock.
// References into state() last only until the next wait.
class Ledger : private consensus::StateMachine {
 public:
  Ledger(net::Rpc& rpc, consensus::Options options);

  const State& state() const { return state_; }
  Producers producers() const { return Producers(state_); }
  consensus::Consensus& consensus() { return consensus_; }

  // These return the record's index once it is applied here, and throw if that takes too long.
  uint64_t propose(const Record& record);
  uint64_t propose_as_leader(uint64_t term, const Record& record);

  // Returns once this node has applied everything that was committed before the call.
  // See Consensus::barrier().
  void confirm(bool is_patient = false);
  void confirm_by(Time deadline, bool is_patient = false);

  // Confirms at the least cost, unless this node has done so within `age`. Returns when that was.
  Time keep_confirmed(Duration age);

  // Whether the last confirm() to end succeeded.
  bool is_in_touch() const { return in_touch_; }

  // The named tokens, and a time before which they lack no change. It needs no lock.
  struct ShownTokens {
    Shared<access::Tokens> named;
    std::optional<Time> confirmed_at;
  };
  ShownTokens shown_tokens() const;

  // The cluster's newest id if it is a trial, and otherwise 0. It needs no lock.
  ClusterId shown_trial() const { return shown_trial_; }

  // See Consensus::resume(). Version numbers then jump past any that the lost history gave out.
  std::optional<consensus::Shortfall> resume(bool only_copies);

  // Commits the first record of a new cluster. It is for the leader.
  void record_founding(const Settings& settings);

  // Brings the ledger of release 0.6.0 or an earlier one to this release's level. It ends this node
  // if nodes of an earlier release still run.
  void convert();

  // On the leader, commits the time of a new cluster's founding if that record lacked it.
  void record_birth();

  // The leader sends nothing to a node that has left, so a wait there could only time out.
  void refuse_if_removed() const;

  // Whether the network has parted this node from the majority, so that clients should try another
  // at once. The second throws kUnavailable if so.
  bool is_cut_off() const;
  void refuse_if_cut_off() const;

  // Waits for the state or the leader to change until `ready()` holds.
  bool wait_until(Time deadline, absl::FunctionRef<bool()> ready) {
    return consensus_.changed().wait_until(deadline, ready);
  }

  // Sends `message` to whoever leads, again and again, until `settled()` holds.
  template <class Message>
  void petition(const Message& message, absl::FunctionRef<bool()> settled) {
    while (!settled()) {
      const std::optional<NodeId> leader = consensus_.leader();
      if (leader) rpc_.send(*leader, message);
      wait_until(env_.now() + 1s, [&] { return settled() || consensus_.leader() != leader; });
    }
  }

  // The time, for a node that decides by it for all. It is the voters' middle one, as of the last
  // compare_clocks(). That asks them at most once a minute, and may block.
  int64_t wall_seconds() const { return env_.wall_seconds() + clock_lag_; }
  void compare_clocks();

  // Where to write an object now.
  fragments::Targets targets() const;

  // By this node's clock, which never runs ahead of the promise made to readers.
  std::vector<Version> expired_versions() const;
  std::vector<uint64_t> expired_pins() const;  // As Advance::run_out lists them.
  bool is_only_pinned(Version version) const;
  Time learnt_at(Version version) const;

  // An upper bound on how long ago any batch in a stripe after `through` was acknowledged. It is
  // unknown if this node has confirmed nothing from before that stripe.
  std::optional<Duration> staleness(StripeNumber through) const;
  void note_complete(StripeNumber through, Time at);

 private:
  struct Times {
    Time learnt_at;
    Time keep_until;
  };

  void apply(uint64_t index, BytesView record) override;
  void set_members(uint64_t index, const std::vector<consensus::Member>& members) override;
  void set_lineage(const Lineage& ids) override;
  std::string unlogged_url_of(NodeId member) const override;
  Bytes resumption(int64_t now) override;
  std::function<Bytes()> snapshot() override;
  void restore(uint64_t index, BytesView snapshot) override;
  void show_last_boot(NodeId member);
  void show_trial() { shown_trial_ = state_.trial.is_trial() ? id_ : 0; }
  void show_tokens(std::optional<Time> confirmed_at = {});

  template <class T>
  T decode_or_die(T (*decode)(BytesView), BytesView bytes);
  Bytes encode(const Record& record) const;
  Time promised_until(Duration duration) const;
  Time deadline() const;

  net::Rpc& rpc_;
  Env& env_;
  State state_;
  std::atomic<size_t> snapshot_bytes_ = 0;  // Of the last one.
  bool in_touch_ = true;
  int64_t clock_lag_ = 0;  // In seconds.
  Time next_comparison_;
  mutable std::mutex shown_mutex_;
  ShownTokens shown_;
  ClusterId id_ = 0;  // The newest that has been applied.
  std::atomic<ClusterId> shown_trial_ = 0;
  std::map<Version, Times> times_;
  std::map<std::string, Time> pinned_until_;
  std::map<StripeNumber, Time> complete_at_;  // No later stripe had been admitted at that time.
  consensus::Consensus consensus_;
};

}  // namespace tidecp::ledger
