#pragma once

#include "base/team.h"
#include "findings/novelty/target.h"

namespace tidecp::patterns {

void sort_targets(std::span<Target> targets);

// The births of one source: all of them, or those to one host or on one port.
struct SourceCount {
  uint64_t source = 0;
  uint64_t target = 0;  // As in its anchor. The low bits say of which kind that is.
  uint64_t births = 0;

  static SourceCount of(const Anchor& anchor, uint64_t births);
  Anchor anchor() const;

  friend auto operator<=>(const SourceCount&, const SourceCount&) = default;
};

// What the fibres of one period are judged by, divided into parts by source or by network. Each
// worker judges some of the parts. One thread may use it.
class Counts {
 public:
  struct Part {
    std::vector<Target> targets;
    std::vector<SourceCount> sources;
  };

  explicit Counts(size_t parts) : parts_(parts) {}

  // So many parts for each member of a team let a few threads share the work.
  static size_t parts_of_member(size_t members) { return std::max<size_t>(1, 64 / members); }

  void add(Target target) {
    waiting_.push_back(target);
    if (waiting_.size() == kMostWaiting) flush();
  }
  void add(const SourceCount& count) {
    parts_[part_of(count.source, parts_.size())].sources.push_back(count);
  }

  // Collective. Takes what this member's threads have counted, and returns the pieces of each of
  // its own parts.
  static std::vector<std::vector<Part>> deal(Team& team, std::vector<Counts> by_thread);

 private:
  static constexpr size_t kMostWaiting = 1 << 15;

  void flush();

  std::vector<Part> parts_;
  std::vector<Target> waiting_;
};

// The pieces as one part, sorted.
Counts::Part joined(std::vector<Counts::Part> pieces);

}  // namespace tidecp::patterns
