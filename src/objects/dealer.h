#pragma once

#include "objects/messages.h"
#include "objects/site.h"

namespace tidecp::objects {

// The writing of one object's fragments to some nodes.
struct Job {
  Receipt receipt;  // Its holders are at first the targets, and in the end those that succeeded.
  // The whole object, as offered files end to end, or as a receipt that it has now.
  std::variant<std::vector<Source>, Receipt> from;
  Failures failures;
  std::optional<Error> error;  // Set if the bytes could not be read or coded.

  // Whether it adds holders to the receipt that the object has.
  bool is_refill() const {
    return std::holds_alternative<Receipt>(from) && std::get<Receipt>(from).id == receipt.id;
  }

  // Whether the ledger would have no use for its receipt.
  bool is_hopeless(std::span<const NodeSet> configurations) const {
    return error ||
           (is_refill() ? receipt.holders.size() == 0 : !ledger::is_safe(receipt, configurations));
  }

  void leave_out(const Failures& more) {
    receipt.holders = receipt.holders - more.nodes;
    failures.add(more);
  }
};

// The code that a large object would get on the targets that are up, with no id or size yet.
Receipt widest_code(const fragments::Targets& targets);

// That code for an object of so many bytes.
Receipt fitted(Receipt code, uint64_t bytes, const Policy& policy);

// How many segments one node codes at a time.
uint32_t span_segments(const Receipt& receipt, const Policy& policy);

// Cuts jobs into spans, has many nodes code those, and then has the targets finish their fragments.
// No bulk data passes through it. Use it once, under the node's lock.
class Dealer {
 public:
  // A span of offered files goes to the node that has most of it. Any other goes to one of the
  // `repairers`, which rest between spans.
  Dealer(const Site& site, fragments::Targets targets, std::vector<NodeId> repairers);

  // It polls `insist`, which throws to give up.
  void run(std::span<Job> jobs, const std::function<void()>& insist);

  // The last step of run(), for jobs whose spans were coded in another way.
  void finish(std::span<Job> jobs);

 private:
  struct Task {
    Job* job;
    Span span;
    std::vector<Source> sources;
  };
  struct Dealt {
    Job* job;
    NodeId coder;
    Time at;
  };

  void cut(Job& job);
  bool is_hopeless(const Job& job) const { return job.is_hopeless(targets_.configurations); }
  void deal_to(NodeId coder);
  void take(net::Calls<CodeSpan>::Answer answer);
  void give_up_on_silent_coders();

  net::Rpc& rpc_;
  Env& env_;
  const Policy& policy_;
  const fragments::Targets targets_;
  const std::vector<NodeId> repairers_;
  const IsAway is_away_;
  std::map<NodeId, std::deque<Task>> own_tasks_;
  std::deque<Task> shared_tasks_;
  std::multimap<Time, NodeId> turns_;  // When each coder may next be dealt a span.
  net::Calls<CodeSpan> calls_;
  size_t calls_made_ = 0;
  Time answered_at_ = Time::min();
  std::map<size_t, Dealt> dealt_;  // By call, until it is answered or given up.
};

}  // namespace tidecp::objects
