#pragma once

// A host is solved against its time bin as that was when its flows came. If its pattern had hardly
// begun that bin, its row is too small, or zero, and the rounds that fill the bin do not name it.
// So rounds note the hosts that are new to the model, which are solved again as their patterns
// grow.

#include "cp/algebra.h"
#include "cp/solve/layout.h"

namespace tidecp::cp {

struct EarlyHost {
  int mode;
  Key key;
  ComponentId component;  // The pattern that it joined,
  Key first_bin;          // in some of these time bins.
  Key last_bin;
};

inline constexpr std::array kHostModes{0, 1};

// Local: the cells that name a wanted label, with only their own labels.
tensor::Cells cells_of(const tensor::Cells& all, int mode, absl::FunctionRef<bool(Key)> wanted);

// Local: the model's early hosts, and those in these modes of the layout's changes, which it has
// yet to take in, or if they are `recalled` has taken in. `rows` are its shared rows.
std::shared_ptr<const std::vector<EarlyHost>> early_hosts(const Model& model, const Layout& layout,
                                                          const Shards& rows,
                                                          std::span<const int> modes = kHostModes,
                                                          bool recalled = false);

// Local: the components that have grown in the model's open bins, whose rows went from `before` to
// `now`. A round that sees any leaves the model *unmended*.
std::vector<Growth> growth(const Model& model, std::span<const Key> bins,
                           const tensor::Matrix& before, const tensor::Matrix& now);

// Solves the early hosts of what has grown again from their own cells. `all` are this member's
// cells as of the model, in which no changes wait. Returns whether there were any. Collective.
bool solve_early(Context context, Model& model, const tensor::Cells& all);

// The same after a round that has left the model unmended. It takes a pass over the cells, so in a
// tensor whose rows may lag it is left to the next flush, and only fans and sources are mended.
Model mend(Context context, Model model, const tensor::Cells& all);

}  // namespace tidecp::cp
