#pragma once

#include "objects/shelf.h"
#include "objects/site.h"

namespace tidecp::objects {

// On the steward, takes the objects that nobody needs out of the ledger. On every node, deletes the
// fragments that the ledger does not count on. It lives as long as the node.
class Sweeper {
 public:
  Sweeper(const Site& site, Shelf& shelf);
  void start();

 private:
  void delete_fragments();
  std::vector<ObjectId> find_unnamed();
  void free_objects();

  const Site& site_;
  Env& env_;
  Shelf& shelf_;
  std::map<ObjectId, Time> unnamed_since_;
  bool has_strays_ = false;  // Some node has said so since the oldest era was last raised.
};

}  // namespace tidecp::objects
