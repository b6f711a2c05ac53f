#pragma once

#include <optional>
#include <span>
#include <vector>

#include "base/team.h"
#include "cp/solve/copies.h"
#include "cp/solve/rider.h"
#include "partition/placement.h"

namespace tidecp::cp {

// One hop on the way from the members that name rows to their owners. A member has the rows that it
// asks for, its near side, and those that it is asked for, its far side. The far side has each row
// once, so a relay sums a popular row for all who name it, and is sent it once.
// Two members exchange a mode's rows only if they have some in common. Methods are collective.
class Junction {
 public:
  // The near side of one mode: a row for each key, of which only some may be in use.
  struct Wanted {
    tensor::Labels keys;
    std::optional<std::span<const tensor::Index>> used;
  };

  Junction(Team& team, const Hop& hop, const partition::Placement& placement,
           std::span<const Wanted> by_mode, Rider* rider = nullptr);

  // Local: the far side's keys.
  const tensor::Labels& keys(int mode) const { return keys_[mode]; }

  // Copies the far side's rows of some modes to the near side, which may hold those very rows. A
  // mode is kept whole if whole(mode), and otherwise takes memory only for its nonzero rows.
  void share(tensor::Factors far, Copies& near, int first_mode, int end_mode,
             absl::FunctionRef<bool(int mode)> whole) const;

  // What this member adds to a sum, ready to send.
  struct Terms {
    size_t cols = 0;
    std::vector<wire::Writer> by_link;
  };

  // Local: adds the rows of the near side to `terms`. A subset is as in tensor::Factors.
  void pack(const tensor::Matrix& near, int mode, Terms& terms,
            const tensor::Subset* subset = nullptr) const;

  // Sends the terms, and returns those for the far side.
  PackedRows sum(Terms terms, int mode) const;

  // The same for several sums, each of its own mode, in one message for each link.
  std::vector<PackedRows> sum(std::vector<Terms> terms, std::span<const int> modes,
                              Rider* rider) const;

 private:
  // The rows that this member has in common with another, by mode, in an order that both know.
  struct Link {
    size_t seat;
    std::vector<Indexes> rows;
  };

  // The links that have rows in some modes.
  struct Busy {
    Busy(const std::vector<Link>& all, int first_mode, int end_mode);

    std::vector<const Link*> links;
    std::vector<size_t> seats;
    size_t rows = 0;
  };

  void take_requests(std::span<const Bytes> requests);
  PackedRows read_terms(std::span<const BytesView> incoming, int mode, size_t cols) const;

  Team& team_;
  std::vector<size_t> receivers_;
  std::vector<size_t> senders_;
  std::vector<size_t> near_rows_;
  std::vector<tensor::Labels> keys_;
  std::vector<Link> asked_;   // Into the near side.
  std::vector<Link> askers_;  // Into the far side.
};

}  // namespace tidecp::cp
