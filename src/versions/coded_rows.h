#pragma once

#include <map>

#include "base/team.h"
#include "factors/rows.h"
#include "fragments/node_set.h"
#include "net/rpc.h"
#include "versions/location.h"

namespace tidecp::versions {

// How the workers of one attempt code their rows.
struct RowCode {
  // How many fragments rebuild the rows of one of so many workers, if any `tolerated` of them may
  // fail. It is 0 if the owner and its backup suffice. It is larger than that calls for where the
  // fragments would come to over twice the rows, which happens only near a bare majority.
  static uint32_t fragments_needed(size_t workers, size_t tolerated);

  uint64_t attempt = 0;
  uint32_t k = 0;
  std::vector<NodeId> holders;  // Of this worker's fragments: all but itself and its backup.
};

// Lets a version's rows outlive both their owner and its backup. Each worker erasure codes what has
// changed in its rows, and deals the fragments to the others, which keep them in memory. A share is
// a chain of such patches. One per node, for the node's life. Use it under the node's lock.
class CodedRows {
 public:
  struct Policy {
    // A new chain begins once the patches come to so many times the rows that the chain began with.
    // A job can afford that sooner than a round.
    double most_growth_in_job = 1;
    double most_growth_in_round = 4;
    uint64_t least_chain_bytes = 1 << 20;
  };

  CodedRows(net::Rpc& rpc, Policy policy);
  CodedRows(const CodedRows&) = delete;

  // These two are collective, and run without the lock. They mirror those of Holder.
  void stage(Team& team, const RowCode& code, Version version, const factors::Rows& rows);
  void send_ahead(Team& team, const RowCode& code, const factors::Rows& rows);

  // Lets a new attempt's first patch build on the rows of a version from before it, if the
  // survivors hold so many of their fragments that any minority of its `workers` may still fail.
  // Every survivor calls it before any worker stages. `rows` are this node's of that version, if
  // held.
  void resume(const RowCode& code, size_t workers, const Holding& own,
              const std::optional<factors::Rows>& rows, const fragments::NodeSet& survivors);

  // Asks the version's workers for their fragments. Returns nothing if too few have one. Throws
  // kUnavailable at the deadline, or as soon as those that are not away cannot have enough.
  std::optional<factors::Rows> rebuild(const Location& location, NodeId owner, Time deadline,
                                       absl::FunctionRef<bool(NodeId)> is_away);

  // Collective, and runs without the lock. Rebuilds several owners' rows of that version in one
  // exchange. `seats` says which member does that for each. Returns those that this member was to
  // rebuild, unless the team has too few of their fragments.
  std::map<NodeId, factors::Rows> rebuild_in_team(Team& team, const Location& location,
                                                  const std::map<NodeId, size_t>& seats);

  bool has_fragments(const Holding& share) const { return chains_.contains(share); }

  // Drops the other versions, and all else of the attempts before `current`. Never waits.
  void keep_only(uint64_t current, absl::FunctionRef<bool(Version, uint64_t attempt)> wanted);

 private:
  struct Link;
  using Chain = std::shared_ptr<const Link>;

  // Rows of this node whose fragments the others have, so that a patch may build on them.
  struct Base {
    uint64_t serial = 0;
    factors::Rows rows;
    uint64_t first_bytes = 0;  // Of the rows that began the chain,
    uint64_t patch_bytes = 0;  // and of the patches since.
    Time sent_at;
    std::shared_ptr<const std::vector<RowCode>> codes;  // Of the chain's patches, oldest first.
  };
  using SharedBase = std::shared_ptr<const Base>;

  // What the next patches of one attempt build on.
  struct Stream {
    SharedBase staged;
    std::vector<SharedBase> ahead;
    // By serial, those that the others still keep. A job may be building on one that is not above.
    std::map<uint64_t, std::weak_ptr<const Base>> sent;
    std::map<std::pair<NodeId, uint64_t>, Chain> received;  // By owner and serial.
  };

  SharedBase nearest_base(uint64_t attempt, const factors::Rows& rows);
  SharedBase deal(Team& team, const RowCode& code, std::optional<Version> version,
                  const factors::Rows& rows, const Base* base, std::vector<uint64_t> retired);
  void receive(const Team& team, uint64_t attempt, std::optional<Version> version,
               std::vector<Bytes> incoming);

  net::Rpc& rpc_;
  Env& env_;
  const Policy policy_;
  const std::unique_ptr<Signal> has_staged_ = env_.make_signal();
  int stagings_ = 0;  // That are under way.
  uint64_t last_serial_ = 0;
  uint64_t current_attempt_ = 0;
  std::map<uint64_t, Stream> streams_;  // By attempt.
  std::map<Holding, Chain> chains_;
  std::map<Holding, Base> staged_;  // Of this node's versions, without their rows.
};

}  // namespace tidecp::versions
