#pragma once

#include "findings/novelty/counts.h"
#include "findings/novelty/rates.h"

namespace tidecp::patterns {

// The best candidates of one period, each kind by itself.
struct Candidates {
  static constexpr size_t kMostOfKind = 1024;

  std::vector<Candidate> bursts;
  std::vector<Candidate> fibres;

  // The hosts and ports that have the most settled callers, and few new ones.
  static constexpr size_t kMostServices = 8192;
  std::vector<std::pair<uint32_t, Target>> services;

  void add(const Candidates& other);
  void keep_best();
};

// Judges the counts of one part: each anchor's births against its usual ones, and each young or
// heavy fibre against the others to its host and port.
Candidates judge(const Counts::Part& part, const PortShares& ports, Rates::Turn turn, Rates& rates);

// Counts by port, at a cost that follows the ports that have any.
class PortCounter {
 public:
  void prefetch(uint32_t port) const { __builtin_prefetch(&counts_[port], 1); }
  void add(uint32_t port, uint32_t count) {
    if (counts_[port] == 0) used_.push_back(port);
    counts_[port] += count;
  }

  // Calls visit(port, count) for each, and forgets them.
  void drain(auto visit) {
    for (const uint32_t port : used_) visit(port, std::exchange(counts_[port], 0));
    used_.clear();
  }

 private:
  std::vector<uint32_t> counts_ = std::vector<uint32_t>(1 << 16);
  std::vector<uint32_t> used_;
};

}  // namespace tidecp::patterns
