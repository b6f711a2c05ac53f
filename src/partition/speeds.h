#pragma once

// Finds the weights by which unequal machines finish their work together, and says when moving to
// them pays. It reads no clock. See journal/shares-by-speed.md.

#include <optional>

#include "partition/weights.h"

namespace tidecp::partition {

// What one worker did by itself, of work that grows with its share.
struct Effort {
  double work = 0;  // In any unit that all workers use. It is 0 for one that had none to do.
  Duration time{};
};

struct Holding {
  double cells = 0;
  double fullness = 0;  // Of its memory or its disk. At 1 it has room for no more.
  double sealed = 0;    // Of those cells.
};

// Workers are known by their place in the list.
class Speeds {
 public:
  // It starts from the belief that the `present` weights are right.
  Speeds(std::vector<NodeId> workers, const Weights& present);

  // Takes what all workers did in the same stretch of work. Returns the weights that should replace
  // the `present` ones, if any should.
  std::optional<Weights> note(std::span<const Effort> efforts, std::span<const Holding> holdings,
                              const Weights& present);

 private:
  // Puts the efforts on the scale of the beliefs. Returns the seconds that the median worker takes
  // for an even part of that work, or 0 if they tell nothing.
  double measure(std::span<const Effort> efforts, std::span<double> slowness) const;
  void learn(std::span<const double> slowness, double rate);
  Weights best_weights(std::span<const Holding> holdings) const;

  std::vector<NodeId> workers_;
  std::vector<double> slowness_;  // The time for a unit of work, over the median worker's.
  double saved_seconds_ = 0;      // Had the best weights been in use.
};

// Adds up short stretches of work, each of which would tell mostly of chance.
class EffortSum {
 public:
  // Returns the sums, and starts again, once they are long enough.
  std::optional<std::vector<Effort>> add(std::span<const Effort> efforts);

 private:
  std::vector<Effort> sums_;
  int stretches_ = 0;
};

}  // namespace tidecp::partition
