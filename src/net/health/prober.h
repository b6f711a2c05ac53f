#pragma once

#include <bitset>

#include "net/rpc.h"

namespace tidecp::health {

// A node's loss and lateness are counts among this many of its latest rounds of probes.
inline constexpr size_t kProbeWindow = 16;
inline constexpr int kSomeLoss = 2;
inline constexpr int kHeavyLoss = 5;

// A deaf machine is reported once it has not been heard for this long.
inline constexpr Duration kDeafness = 700ms;

// By peer, in which of the latest 32 rounds a connection to it broke. The lowest bit is the newest.
using Breaks = std::map<NodeId, uint32_t>;

// The cluster as this node knows it. The lists ascend.
struct Company {
  std::vector<NodeId> members;
  std::vector<NodeId> voters;
  std::vector<NodeId> workers;
  std::vector<NodeId> doubted;  // To be probed until they answer, whether or not they are sampled.
  Duration silence{};           // A link that gives no answer for this long is cut.
};

// Finds this node's cut and lossy links. It probes every other node, by turns if they are many and
// nothing is amiss, or in a wide cluster a few and those in doubt. There it also has the router go
// round the lossy ones. Use it under the lock. It lives as long as the node.
class Prober {
 public:
  // What a node tells its peers about its links.
  struct Outlook {
    std::vector<NodeId> troubled;  // Cut, or far lossier than most. In ascending order.
    uint32_t disputed = 0;
    float mean_loss = 0;  // Over the links that it always probes.
  };

  // It asks for the company before each round of probes.
  Prober(net::Rpc& rpc, std::function<Company()> company);
  void start();

  // Probes a peer whose silence ended this node's team, until it answers.
  void accuse(NodeId peer) { links_[peer].accused = true; }

  bool is_unreachable(NodeId peer) const;

  // In ascending order. Where teams go round cut links, only those that they found no way to,
  // and accused ones while either end is no worker, since it then looks for no way.
  std::vector<NodeId> unreachable() const;

  // The peers that it always probes, and that answer.
  std::vector<NodeId> reached() const;

  // The unreachable ones whose silence may be this node's own fault.
  std::vector<NodeId> disputed() const;

  // The peers whose control connection waits for a resend, while another connection shows that the
  // link is sound. With slight loss that can take seconds, by bad luck alone.
  std::vector<NodeId> stalled() const;

  // Returns the peers whose machines acknowledge nothing, and updates Rpc::is_cut_off(). A sparse
  // cluster has too few links to tell.
  std::vector<NodeId> find_deaf();

  // Whether most of the peers that it reaches have fewer disputed links. A sample cannot tell.
  bool is_worse_linked_than_most() const;

  // How often it had to resend, on more links than a faulty minority explains. In a wide cluster it
  // is the most there is if no peer answers.
  int loss() const { return loss_; }

  // Whether helpers carry what its lossiest links would.
  bool goes_round_its_losses() const;

  const Breaks& breaks() const { return breaks_; }

  // How often it woke late, as a machine does that is starved or keeps pausing.
  int lateness() const { return woke_late_.count(); }

  // How long an exchange with this node usually waits, for its links or for the node to run at all.
  // Like loss(), it leaves out the links that a faulty minority explains.
  Duration delay() const;

 private:
  // The latest kProbeWindow durations.
  class Delays {
   public:
    void add(Duration delay) { latest_[count_++ % kProbeWindow] = delay; }
    Duration usual()
        const;  // Their mean without the longest, so that one pause counts for nothing.

   private:
    std::array<Duration, kProbeWindow> latest_{};
    size_t count_ = 0;
  };

  struct Link {
    bool watched = false;  // Probed even while it answers.
    bool missed = false;   // See net::Detours::missing().
    bool accused = false;
    int followed_for = 0;  // Rounds for which it is probed beside the sample, to measure its loss.
    int measured = 0;      // Rounds in which that was done.
    std::optional<NodeId> bypass;      // The helper by which all else goes round it.
    std::optional<Time> padded_since;  // Its probes fill a packet, until one such is answered.
    bool is_suspect = true;            // No probe has been answered promptly since it was doubted.
    int unanswered = 0;
    std::optional<int> unanswered_aside;  // On the second lane, once that has answered.
    int catching_up = 0;                  // Rounds for which it is still reported as stalled.
    std::bitset<kProbeWindow> lossy;      // After each of the latest probes, the newest first.
    Delays round_trips;
    Outlook peers_outlook;
  };

  bool is_fully_probed() const;
  bool is_silent(const Link& link) const;
  bool is_lossy(const Link& link) const;
  bool is_stalled(NodeId peer, const Link& link) const;
  bool is_at_fault(NodeId peer, bool troubles_self = true) const;
  bool awaits_witnesses(NodeId peer, const Link& link) const;
  size_t witnesses_against(NodeId peer) const;
  std::vector<NodeId> peers_where(absl::FunctionRef<bool(NodeId, const Link&)> holds) const;

  size_t turns() const;
  void probe_forever();
  void choose_links();
  void doubt_full_packets();
  int lossy_rounds(const Link& link) const;
  void measure_loss();
  void follow(NodeId peer);
  bool is_detoured(NodeId peer) const;
  bool can_help(NodeId helper, const Link& lossy) const;
  void bypass_lossy_links();
  void update_outlook();
  void rest();

  net::Rpc& rpc_;
  const std::function<Company()> ask_company_;
  Company company_;
  std::map<NodeId, Link> links_;
  std::map<NodeId, int> resent_lately_;  // By peer, for how many more rounds that counts.
  Breaks breaks_;
  uint64_t jams_ = 0;  // In which of the latest rounds any link was jammed.
  int rounds_without_doubt_ = 0;
  Outlook outlook_;
  std::vector<NodeId> cut_off_from_;  // Too many voters, until any is heard after `cut_off_at_`.
  Time cut_off_at_;
  int loss_ = 0;
  std::bitset<kProbeWindow> woke_late_;
  Delays overslept_;
};

}  // namespace tidecp::health
