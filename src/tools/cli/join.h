#pragma once

// What `tidecp node --join` does.

#include "consensus/consensus.h"
#include "env/os/real_env.h"
#include "tools/client/connection.h"

namespace tidecp::cli {

struct Join {
  std::vector<std::string> contacts;
  client::Credentials as_admin;
  std::optional<NodeId> replaces;
  os::Options machine;  // Its `self` is not used.
  bool trusts_rebooted_disks = false;
};

// What the folder's node-id file says.
struct StoredId {
  NodeId id = 0;
  std::string asked_for;  // The address that a cluster gave this id to, if it came by --join.
};

struct Seat {
  NodeId id = 0;
  bool is_new = false;      // It was asked for at this start.
  bool is_hearsay = false;  // A caller named it, while no contact could.
};

// A folder with a history keeps its id. Any other asks the contacts at each start, for a minute.
// They cannot answer without a leader, and the election may be awaiting this very node. So if none
// does, it takes the id that a member calls it by.
Seat find_seat(const Join& join, const std::optional<StoredId>& stored);

// Records that the folder's history is that of these contacts, or with none, a founder's own.
void note_confirmed(const Join& join);

// Call it once the node has been made. Throws kConflict if the folder's history is not that of the
// contacts' cluster, and has a copied folder take its member's place there. While no contact
// answers it asks again in the background, and may then stop the node. Only a founder that would be
// a cluster by itself has to wait for an answer.
void confirm_cluster(const Join& join, Seat seat, consensus::Consensus& consensus, Env& env);

}  // namespace tidecp::cli
