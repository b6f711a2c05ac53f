#pragma once

#include <condition_variable>
#include <set>
#include <thread>

#include "env/os/link.h"
#include "env/os/listener.h"
#include "env/os/node_lock.h"

namespace tidecp::os {

// The Network of a real machine. Any thread may use it, with or without the node's lock.
class TcpNetwork final : public Network {
 public:
  // An empty address in `identity` means the one that is bound.
  TcpNetwork(Env& env, NodeLock& lock, Identity identity, const std::string& listen);
  ~TcpNetwork() override { stop(); }

  const std::string& address() const { return identity_.address; }

  // Call it without the lock. Nothing is sent or delivered afterwards.
  void stop();

  void set_receiver(Receiver receiver) override;
  void set_drop_handler(DropHandler handler) override;
  void set_address(NodeId peer, const std::string& address) override;
  void set_badge(Badge own) override;
  void set_lineage(Lineage own) override;
  void expect(NodeId peer, const std::string& address, Incarnation committed,
              Incarnation newest) override;
  void set_home(NodeId member, const std::string& address, uint64_t as_of) override;
  void set_last_boot(NodeId member, BootId boot) override;
  void set_own_boots(const std::vector<BootId>& boots) override;
  void send(NodeId to, Lane lane, Bytes message) override;
  void dial(NodeId to, Lane lane) override;
  void call_left_behind(const std::string& address) override;
  std::optional<uint64_t> take_call_from_cluster() override;
  bool has_refused(NodeId peer, Duration within) const override;
  bool is_deaf(NodeId peer, Duration within) const override;
  void exchange_pulses(const std::vector<NodeId>& ascending) override;
  Duration pulse_gap(NodeId peer) override;
  bool hears_original(NodeId peer) const override;
  size_t queued_bytes(NodeId to, Lane lane) const override;
  Transmissions take_transmissions(NodeId to) override;
  uint64_t sent_bytes(Lane lane) const override { return sent_[size_t(lane)]; }
  uint64_t received_bytes(Lane lane) const override { return received_[size_t(lane)]; }

 private:
  struct Peer {
    std::string configured;       // From set_address().
    std::string address;          // That, or what the peer has told since.
    std::optional<Hello> caller;  // The last that told one.
    std::string listed;           // From expect(), as are the next two.
    Incarnation committed = 0;
    Incarnation newest = 0;
    Home home;
    Time heard_at = Time::min();  // From the listed address,
    Badge heard;                  // under this badge.
    ClusterId double_of = 0;      // The resumed cluster whose node last called in its name,
    Time doubled_at;              // first at this time.
    std::array<std::unique_ptr<Link>, kLanes> links;
  };

  Link* link(NodeId to, Lane lane);
  bool has_missed_a_resume_and_moved(const Hello& hello, const Peer& peer) const;
  bool is_foreign(const Hello& hello) const;
  void hear_listed(Peer& peer, Badge badge);
  bool is_double(Peer& peer, Badge badge);
  std::string objection(const Hello& hello);
  void redirect(Peer& peer, const std::string& address);
  void reclaim(Peer& peer, Incarnation of_listed);
  void pulse_until(const std::stop_token& stop);
  void receive(NodeId from, Lane lane, std::vector<Bytes> messages);
  void deliver(NodeId from, Lane lane, std::vector<Bytes> messages);

  Env& env_;
  NodeLock& lock_;
  Identity identity_;
  Identity nameless_;  // The same with no id, so that no node takes it for one of its peers.
  LaneContexts contexts_;
  Listener listener_;
  Receiver receiver_;  // These two are under the node's lock.
  DropHandler drop_handler_ = [](NodeId, Lane, Drop) {};
  std::once_flag listening_;

  mutable std::mutex mutex_;
  absl::flat_hash_map<NodeId, Peer> peers_;
  Badge badge_;
  Lineage lineage_;
  std::map<std::string, Link> left_behind_;  // By address.
  std::optional<uint64_t> call_from_cluster_;
  std::set<ClusterId> copies_;  // Resumed from this cluster, which was seen to run beside them.

  // By peer, how many of this node's own pulses have come since that peer's last.
  std::map<NodeId, std::optional<int>> missed_pulses_;
  std::condition_variable_any has_pulses_;
  std::atomic<bool> awaits_own_pulse_ = false;

  std::array<std::atomic<uint64_t>, kLanes> sent_{};
  std::array<std::atomic<uint64_t>, kLanes> received_{};
  std::array<std::atomic<size_t>, kLanes> queued_to_self_{};
  std::vector<std::jthread> threads_;
};

}  // namespace tidecp::os
