#pragma once

#include <bitset>

#include "leader/report.h"
#include "ledger/ledger.h"

namespace tidecp::leader {

// Up to this size every node probes every other. Above it, each probes a few, and those in doubt.
inline constexpr size_t kMostFullyProbedNodes = 64;

inline Duration probe_gap(size_t nodes) { return silence_limit(nodes) / 4; }

// A paced survey dials this many more peers with each round of probes.
inline constexpr size_t kPacedPeers = 32;

// From the leader of a larger cluster: doubt the links in use, or one by one those to every peer.
struct Survey {
  static constexpr net::MessageKind kKind = 78;
  static constexpr Lane kLane = Lane::kControl;
  bool paced = false;
};

// Finds this node's cut and lossy links. Use it under the lock. It lives as long as the node.
class Prober {
 public:
  Prober(net::Rpc& rpc, const ledger::Ledger& ledger);
  void start();

  // Probes them until they answer.
  void doubt(NodeId peer) { links_.try_emplace(peer); }
  void doubt_all();

  bool is_unreachable(NodeId peer) const;

  // In ascending order.
  std::vector<NodeId> unreachable() const;

  // Whether most of the peers that it reaches have fewer cut links. A sample cannot tell.
  bool is_worse_linked_than_most() const;

  // See Report.
  int loss() const { return loss_; }
  int lateness() const { return woke_late_.count(); }

 private:
  struct Link {
    bool watched = false;  // Probed even while it answers.
    int unanswered = 0;
    uint32_t peers_cut_links = 0;
    std::bitset<kProbeWindow> lossy;  // After each of the latest probes, the newest first.
  };

  void probe_forever();
  void begin_paced_survey();
  void choose_links();
  void measure_loss();
  void rest();

  net::Rpc& rpc_;
  const ledger::Ledger& ledger_;
  std::map<NodeId, Link> links_;
  std::vector<NodeId> unsurveyed_;
  uint32_t cut_links_ = 0;
  int loss_ = 0;
  std::bitset<kProbeWindow> woke_late_;
};

}  // namespace tidecp::leader
