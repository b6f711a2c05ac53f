#pragma once

// A probe is the cheap kind of audit. It sends scouts over the time bins that are filling, or else
// over the recent changes, to tell diffuse noise, which no refit could explain, from what might
// deserve a component.

#include <vector>

#include "cp/model.h"
#include "cp/search/holes.h"
#include "cp/search/inventory.h"
#include "cp/watch.h"
#include "tensor/cells.h"

namespace tidecp::cp {

// What the members must know of each other to choose the kind of refresh.
struct Census {
  double pieces;
  bool watching;   // Every member has the last refresh's watch,
  bool can_probe;  // and no changes that it has seen.
};

Census take_census(Team& team, const Model& frozen, const tensor::Cells& all,
                   const tensor::Cells& recent);

// The most that swapping the rivals and suspects for the model's weakest components could gain.
double owed(const Summary& summary, const Watch& watch, const Suspects& suspects);

// The energy of the best pattern that audits have seen since the last full refresh.
double best_unsearched(const Watch& watch);

// The watch's `unlisted` with its last probes. It is absent once that could be a pattern which an
// inventory would list, or if many changes were not probed.
std::optional<double> unlisted(Settings settings, const Summary& summary, const Watch& watch);

// The accounts once a search has shown that a refit gains no more than `debt` now.
Accounts cleared(Settings settings, const Summary& summary, const Watch& watch,
                 const Suspects& suspects, double debt);

// The energies of the finds as a model of this kind could use them, strongest first. A fold is
// among them as a find that would gain as much in the place of the weakest component. The scouts
// were sent into `residual`. If that has all bins, `unlisted` is the watch's, which can save an
// inventory and is kept up. Collective.
std::vector<double> gauge(Context context, const Summary& summary, const Watch& watch,
                          const Residual& residual, Scouts& scouts,
                          std::optional<double>* unlisted = nullptr);

// Scouts of the model's residual in a miniature. Collective.
struct Scouting {
  Scouting(const Miniature& miniature, const Model& model, uint64_t seed);  // Those of a look.

  // Their seeds are the `leads`, and cells of the `sample`.
  Scouting(const Miniature& miniature, const Model& model, const tensor::Cells& sample,
           size_t count, uint64_t seed, std::span<const Seed> leads);

  Shards explained;
  std::vector<Seed> seeds;
  Scouts scouts;
};

// Adds `recent`, the changes that the watch lacks, to it, and searches all that it then has. Taken
// apart, the slices of a block that comes slowly would each pass for noise. Changes that are
// missing stay booked until the next look. It reads `all` only if the watch has a miniature of the
// open bins. A `thorough` probe searches that as a look would. Collective.
Suspects probe(Context context, const Model& frozen, const tensor::Cells& all,
               const tensor::Cells& recent, uint64_t seed, Watch& watch, bool thorough = false);

}  // namespace tidecp::cp
