#pragma once

#include "base/team.h"
#include "findings/novelty/target.h"

namespace tidecp::patterns {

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
    arrived_[arrived_size_++] = target;
    if (arrived_size_ == arrived_.size()) merge_arrived();
  }
  void add(const SourceCount& count) {
    append(part_of(count.source, parts_.size()), &Part::sources, count);
  }

  // Collective. Takes what this member's threads have counted, and returns the pieces of each of
  // its own parts.
  static std::vector<std::vector<Part>> deal(Team& team, std::vector<Counts> by_thread);

 private:
  // Equal words meet in a table, and become one for each bit of their number. So a destination with
  // half of all cells sends its judge next to nothing. Few young fibres are alike but in a flood,
  // and they must not evict the words of services.
  static constexpr int kSettledBits = 15;
  static constexpr size_t kSettledSlots = 1 << kSettledBits;
  static constexpr size_t kYoungSlots = 1 << 11;
  static constexpr uint32_t kMostFibres = 1 << kRepeatBits;

  struct Waiting {
    Target target;
    uint32_t fibres;
  };

  // A list that grew for ever would have room for up to twice its items.
  static constexpr size_t kPieceItems = 4096;

  template <class Item>
  void append(size_t part, std::vector<Item> Part::* list, Item item) {
    std::vector<Item>& items = parts_[part].*list;
    if (items.size() == kPieceItems) [[unlikely]] {
      full_.emplace_back(part, Part()).second.*list = std::exchange(items, {});
      items.reserve(kPieceItems);
    }
    items.push_back(item);
    __builtin_prefetch(items.data() + std::min(items.size() + 64 / sizeof item, items.capacity()),
                       1);
  }
  void merge_arrived();
  void flush(Waiting words);

  std::vector<Part> parts_;
  std::vector<std::pair<size_t, Part>> full_;  // Earlier pieces of those.
  std::array<Target, 256> arrived_{};
  size_t arrived_size_ = 0;
  std::vector<Waiting> waiting_ = std::vector<Waiting>(kSettledSlots + kYoungSlots);
};

// The pieces as one part, sorted.
Counts::Part joined(std::vector<Counts::Part> pieces);

}  // namespace tidecp::patterns
