#pragma once

#include "findings/known_good.h"
#include "findings/novelty/anchor_index.h"
#include "findings/novelty/claims.h"
#include "findings/novelty/fibres.h"
#include "findings/novelty/judge.h"
#include "findings/novelty/memories.h"

namespace tidecp::patterns {

// One worker's reading of its cells of one period. It reads them once, and keeps 8 bytes of
// each fibre that a candidate may yet claim. It borrows its terms.
class PeriodPass {
 public:
  struct Terms {
    const tensor::CellStore& store;
    const findings::KnownGood& known_good;
    Period period;
    std::span<const Period> learnt;  // The periods before it.
    bool learns = true;
    bool claims = true;

    // The bursts of earlier periods. Each claims its fibres again for as long as they are young.
    std::span<const std::pair<Anchor, Burst>> followed;

    // A new host calls these as all others do, so that is no burst of its own.
    const absl::flat_hash_set<Target>& services;

    // To save memory, only the sources whose hashes are at most this are counted.
    uint64_t last_source = UINT64_MAX;

    // The store has only a learnt period's late rows. The new fibres among them are learnt too.
    bool is_late = false;
  };

  // What a period's cell takes of memory during a pass, with its counts on their way.
  static constexpr double kCellBytes = 18;

  explicit PeriodPass(const Terms& terms);

  struct Counted {
    std::vector<Counts> by_thread;
    std::vector<double> births_by_port;  // By PortShares::bucket_of().
  };
  Counted count(std::span<Memories::Group> groups, size_t parts);

  // Gives each fibre to the first of the candidates that it has. Their anchors are numbered after
  // the followed ones.
  Claims claim(std::span<const Candidate> candidates);

 private:
  struct Kept {
    static constexpr uint8_t kOtherFlows = 0;

    tensor::Index host;
    uint16_t port;
    uint8_t sightings : 3;
    uint8_t age : 5;
    uint8_t flows;
  };
  struct KeptOfTile {
    tensor::Buffer<Kept> fibres;
    std::vector<float> other_flows;  // Of those whose flows are no small whole number.
    std::vector<std::pair<tensor::Index, uint32_t>> sources;  // With the end of their fibres.
  };
  class Counter;

  uint64_t start_at_age(uint32_t age) const;
  void claim(const KeptOfTile& kept, std::span<const Candidate> candidates,
             const AnchorIndex& index, int slot);

  const Terms& terms_;
  const std::vector<tensor::Labels> labels_;
  const AnchorIndex followed_;
  std::vector<KeptOfTile> kept_;
  Claimant claimant_;
};

}  // namespace tidecp::patterns
