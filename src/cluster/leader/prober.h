#pragma once

#include <bitset>

#include "cluster/leader/report.h"
#include "cluster/ledger/ledger.h"

namespace tidecp::leader {

// Up to this size every node probes every other. Above it, each probes a few, and those in doubt.
inline constexpr size_t kMostFullyProbedNodes = 64;

inline Duration probe_gap(size_t nodes) { return silence_limit(nodes) / 4; }

// From the leader of a larger cluster: doubt the links to every peer.
struct Survey {
  static constexpr net::MessageKind kKind = 78;
  static constexpr Lane kLane = Lane::kControl;
};

// Finds this node's cut and lossy links. Use it under the lock. It lives as long as the node.
class Prober {
 public:
  // What a node tells its peers about its links.
  struct Outlook {
    fragments::NodeSet troubled;  // Cut, or far lossier than most.
    uint32_t disputed = 0;
  };

  Prober(net::Rpc& rpc, const ledger::Ledger& ledger);
  void start();

  // These probe peers until they answer: all of them, or one whose silence ended this node's team.
  void doubt_all();
  void accuse(NodeId peer) { links_[peer].accused = true; }

  bool is_unreachable(NodeId peer) const;

  // In ascending order. Where teams go round cut links, only those that they found no way to,
  // and accused ones while either end is no worker, since it then looks for no way.
  std::vector<NodeId> unreachable() const;

  // Those of them whose silence may be this node's own fault.
  std::vector<NodeId> disputed() const;

  // The peers whose control connection waits for a resend, while another connection shows that the
  // link is sound. With slight loss that can take seconds, by bad luck alone.
  std::vector<NodeId> stalled() const;

  // Whether most of the peers that it reaches have fewer disputed links. A sample cannot tell.
  bool is_worse_linked_than_most() const;

  // See Report.
  int loss() const { return loss_; }
  int lateness() const { return woke_late_.count(); }

 private:
  struct Link {
    bool watched = false;  // Probed even while it answers.
    bool missed = false;   // See net::Detours::missing().
    bool accused = false;
    int unanswered = 0;
    std::optional<int> unanswered_aside;  // On the second lane, once that has answered.
    int catching_up = 0;                  // Rounds for which it is still reported as stalled.
    std::bitset<kProbeWindow> lossy;      // After each of the latest probes, the newest first.
    std::bitset<kProbeWindow> unsound;    // Likewise.
    Outlook peers_outlook;
  };

  void doubt(NodeId peer) { links_.try_emplace(peer); }
  bool is_fully_probed() const;
  bool is_silent(const Link& link) const;
  bool is_lossy(const Link& link) const;
  bool is_stalled(NodeId peer, const Link& link) const;
  bool is_at_fault(NodeId peer, bool troubles_self = true) const;
  bool awaits_witnesses(NodeId peer, const Link& link) const;
  size_t witnesses_against(NodeId peer) const;
  std::vector<NodeId> peers_where(absl::FunctionRef<bool(NodeId, const Link&)> holds) const;

  void probe_forever();
  void choose_links();
  void measure_loss();
  void update_outlook();
  void vouch();
  void rest();

  net::Rpc& rpc_;
  const ledger::Ledger& ledger_;
  std::map<NodeId, Link> links_;
  Outlook outlook_;
  int loss_ = 0;
  std::bitset<kProbeWindow> woke_late_;
};

}  // namespace tidecp::leader
