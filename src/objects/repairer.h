#pragma once

#include "objects/dealer.h"

namespace tidecp::objects {

// What an object needs, in order of urgency.
enum class Need : uint8_t {
  kRescue,  // It is unsafe, and nodes that are up lack their fragments.
  kRecode,  // Only another code can make it safe under the next voters.
  kShrink,  // It was coded for fewer nodes, and takes more room than it need.
  kTopUp,   // It is safe, but nodes that are up lack their fragments.
  kNothing,
};

// `ideal` is the receipt that the object would get now.
Need need_of(const Receipt& receipt, const Receipt& ideal, std::span<const NodeSet> configurations,
             const Policy& policy);

// On the steward, gives every node that is up its fragment of every object, and codes objects again
// when their k no longer suits the cluster. It lives as long as the node.
class Repairer {
 public:
  explicit Repairer(Site& site) : site_(site), env_(site.env()) {}
  void start();

 private:
  struct Due {
    Need need;
    int64_t spare_holders;
    ObjectId object;

    friend auto operator<=>(const Due&, const Due&) = default;
  };
  struct Setback {
    int count = 0;
    Time until;
    NodeSet failed;  // The nodes that did not take their fragments at the last try.
  };

  fragments::Targets look_at_cluster();
  std::vector<Due> find_due(const fragments::Targets& targets);
  Job make_job(const Due& due, const fragments::Targets& targets);
  void repair(std::span<const Due> due, const fragments::Targets& targets);
  void put_off(ObjectId object, const Job& job);

  Site& site_;
  Env& env_;
  std::vector<BootId> boots_;  // Of the nodes that are up.
  std::vector<NodeSet> configurations_;
  Time changed_at_;  // When either of those last changed.
  std::map<ObjectId, Setback> setbacks_;
};

}  // namespace tidecp::objects
