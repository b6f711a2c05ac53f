#pragma once

// Teams of nodes over the network.

#include "base/team.h"
#include "net/hubs.h"
#include "net/rpc.h"

namespace tidecp::net {

struct TeamOptions {
  // A member that is waited for, and answers no ping for this long, is suspected. Each join asks.
  std::function<Duration()> silence = [] { return 3s; };
  // Whether teams go round cut links. Each attempt asks.
  std::function<bool()> takes_detours = [] { return false; };
  // A bound on what is kept for teams that this node has not joined yet.
  size_t early_bytes = size_t{1} << 30;
  // A bound on the chunks that are kept until their receipts come.
  size_t unacknowledged_bytes = size_t{256} << 20;
};

struct Failure {
  uint64_t attempt = 0;
  std::optional<NodeId> suspect;
};

class Mailbox;
class PostOffice;

// One member's end of a team. The Team calls come from one task, with or without the lock; they
// take it when they need it. They never time out on a slow member. Once the team is abandoned
// or destroyed, the members that wait for this one throw too.
class PeerTeam final : public Team {
 public:
  PeerTeam(std::unique_ptr<Mailbox> mailbox, const Topology& topology, Lane lane);
  ~PeerTeam() override;

  std::vector<Bytes> exchange(std::vector<Bytes> outgoing) override;
  std::vector<Bytes> scatter(std::vector<Bytes> outgoing, std::span<const size_t> senders) override;
  std::vector<Hop> hops() const override;
  std::vector<Bytes> exchange_with(std::span<const size_t> receivers, std::vector<Bytes> parts,
                                   std::span<const size_t> senders) override;
  Bytes reduce(Bytes mine, Merge merge) override;
  Bytes broadcast(Bytes value) override;

  // All members make the next two calls at the same point. A team that is direct ignores them.

  // From now on sums and broadcasts go by these hubs, and a merge's `earlier` need not be this
  // member's own. While the team `is_light`, so do its exchanges and hops.
  void use_hubs(std::vector<size_t> seats = {});
  void set_light(bool is_light) { is_light_ = is_light && has_hubs_; }
  bool has_hubs() const { return has_hubs_; }
  const Hubs& hubs() const { return hubs_; }

  // How many calls of one hop, or of the tree, it has made. All members count alike.
  uint64_t calls() const;
  uint64_t calls_in_a_sum() const { return has_hubs_ ? 4 : 2; }

  // Any task may use the rest, under the lock.

  // Makes the current call and all later ones throw kUnavailable.
  void abandon();
  bool abandoned() const;

  // The member that ended the team by being silent or out of reach. None if a member gave up.
  std::optional<NodeId> suspect() const;

  // The time that calls have spent waiting for other members. The slowest member waits least.
  Duration waited() const;
  void note_wait(Duration waited);  // That was for them too, but outside any call.

  void dial(std::vector<size_t> hubs);  // So that they can be used without a wait.
  Duration take_waking();               // See Mailbox.

  // Keeps the time since the last call out of Teams::worked().
  void note_idle();
  void count_work_apart();  // All of its time goes to Teams::worked_apart() instead.

  // Its exchanges then go no faster than Rpc::throttle() lets them.
  void allow_throttling();

 private:
  std::vector<Bytes> exchange_on_lattice(std::vector<Bytes> outgoing);

  std::unique_ptr<Mailbox> mailbox_;
  const Topology& topology_;
  const Lane lane_;
  const TreePlace tree_;
  const std::vector<Hop> hops_;
  Hubs hubs_{size()};
  std::vector<Hop> hops_by_hubs_;
  bool has_hubs_ = false;
  bool is_light_ = false;
};

// A node has one, which outlives its teams. Use it under the lock.
class Teams {
 public:
  explicit Teams(Rpc& rpc, TeamOptions options = {});
  ~Teams();

  // Every member gives the same arguments, and joins each (attempt, job) at most once. `members`
  // ascend and include this node. A team of a dropped attempt starts out abandoned. With detours,
  // an attempt's first team waits here until it has a way to each neighbour, and must outlast the
  // attempt's other teams.
  std::unique_ptr<PeerTeam> join(uint64_t attempt, uint32_t job, std::vector<NodeId> members,
                                 Lane lane);

  // Abandons the teams of earlier attempts, and frees their messages.
  void drop_before(uint64_t attempt);

  // Whether a call of any team of this attempt has thrown here, and who was silent, if anyone.
  std::optional<Failure> failure(uint64_t attempt) const;

  // The time that this node has spent between waits in all its teams. A long stretch counts only
  // for its start, since it may be idleness or one large task.
  Duration worked() const;
  Duration worked_apart() const;

  uint64_t resent_chunks() const;

 private:
  const TeamOptions options_;
  std::unique_ptr<PostOffice> office_;
  uint64_t newest_attempt_ = 0;
};

}  // namespace tidecp::net
