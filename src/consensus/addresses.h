#pragma once

#include <map>

#include "consensus/options.h"
#include "consensus/raft.h"

namespace tidecp::consensus {

// Tells the network where the members are. That is where the log says, unless this node's folder
// has been moved: then the operator's list of peers stands in, until the log has the new addresses.
//
// The addresses in a copied folder lead to the cluster that it was copied from, which would take
// this node for its own. So a copy at another address calls nobody that the list leaves out.
//
// A list stays in a node's flags while machines are replaced. So the folder notes the list with
// which it has caught up where its log says. That list is *spent*: it tells of no further move.
class Addresses {
 public:
  // `stored` are the members that the disk names, with any that is being removed. Throws kInvalid
  // if the list cannot be theirs. With `has_run_here`, the cluster has had this node as a member in
  // its present place, whatever address `stored` has for it. The disk's log is committed up
  // to `commit`.
  Addresses(Env& env, NodeId self, const Options& options, const Members& stored, Index commit,
            Soundness soundness, bool has_run_here);

  // Whether the folder is not where its log says, and may have left an original behind.
  bool is_copy() const { return is_copy_; }

  // With the addresses that are in use. A member that must not be called has an empty one.
  Members locate(Members members) const;

  // Call it whenever the log may have changed.
  void update(const Raft& raft);

  // Whether the list is spent, and the folder does not say so yet. save() waits for the disk.
  bool has_unsaved() const { return spent_at_ && !is_saved_; }
  void save();

 private:
  // It holds for as long as the log has the address that it corrects.
  struct Correction {
    std::string stored;
    std::string actual;
  };

  void set_addresses(const Raft& raft);
  void set_expectations(const Raft& raft);

  Network& network_;
  Disk& disk_;
  const NodeId self_;
  const std::string own_;
  bool is_copy_ = false;
  std::map<NodeId, Correction> corrections_;

  const std::string note_;  // How the name of the note on this list begins.
  std::optional<Index> spent_at_;
  bool is_saved_ = false;

  Members addressed_;
  std::optional<EntryId> addressed_from_;
  std::optional<std::pair<EntryId, bool>> expected_from_;  // And whether that was committed.
};

}  // namespace tidecp::consensus
