#pragma once

#include <atomic>

#include "findings/beacons.h"
#include "findings/fibres.h"
#include "tensor/cell_store.h"
#include "tensor/label_set.h"

namespace tidecp::findings {

// Counts the callers of every destination that one worker's cells name. It borrows its arguments.
class CallerCounter {
 public:
  CallerCounter(const tensor::CellStore& store, std::span<const tensor::Labels> labels,
                uint64_t bin_seconds);

  // Takes the fibres of one thread. They are counted once it is destroyed.
  class Intake {
   public:
    explicit Intake(CallerCounter& counter) : counter_(counter) {}
    Intake(const Intake&) = delete;
    Intake& operator=(const Intake&) = delete;
    ~Intake();

    void add(const Fibre& fibre);

   private:
    // Threads would contend for the counts of the destinations that most fibres name.
    struct Pending {
      tensor::Index destination = 0;
      uint32_t strangers = 0;
      uint32_t hopeless = 0;
    };

    void flush(const Pending& pending);

    CallerCounter& counter_;
    std::vector<Pending> pending_ = std::vector<Pending>(4096);
    std::array<Pending, 16> evicted_{};  // These wait while their counts are fetched.
    size_t evictions_ = 0;
    std::optional<tensor::Index> source_;  // Of the last fibre.
    bool source_is_sited_ = false;
  };

  // The destinations that might have a beacon, as far as this worker can tell. If one has, then at
  // least one worker names it.
  std::vector<Key> suspects() const;

  // The fibres to a destination. Those of sources at a site are only told apart by reading them
  // again, since a count for each site and destination could take as much memory as the cells.
  Calls calls(tensor::Index destination) const;
  bool has_sited_callers(tensor::Index destination) const { return counts_[destination].is_shared; }

  // Adds the destinations that are unlikely to become rare until their callers have expired.
  void mark_popular(tensor::LabelSet& popular) const;

 private:
  struct Counts {
    std::atomic<uint32_t> strangers;
    std::atomic<uint32_t> steady;
    // Strangers that will hardly become steady. They are only a hint, so a race may lose some.
    std::atomic<uint32_t> hopeless;
    std::atomic<bool> has_lasting;  // A caller that is steady enough for a popular destination.
    std::atomic<bool> is_shared;    // It is public, and has a caller at a site.
  };

  bool is_hopeless(const Fibre& fibre) const;

  std::span<const tensor::Labels> labels_;
  uint64_t bin_seconds_;
  uint64_t newest_bin_ = 0;
  std::vector<Counts> counts_;  // By destination.
};

}  // namespace tidecp::findings
