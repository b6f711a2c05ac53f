#pragma once

#include "engine/conductor/conductor.h"

namespace tidecp::engine {

// One worker's part in one kind of work that runs beside the rounds. Every worker takes each step
// through the same kinds in the same order, so their methods may be collective.
class JobKind {
 public:
  virtual ~JobKind() = default;

  virtual std::string_view name() const = 0;  // For the log.

  virtual void collect() LOCKED {}                     // Takes in a job that ends without a step.
  virtual void describe(Situation& /*now*/) LOCKED {}  // For the root, before it chooses a step.

  // These do this kind's part of a step, and return whether the share may have changed.
  virtual bool before_round(const Step& step) = 0;
  virtual bool after_round(const Step& /*step*/) { return false; }

  // A round has stored these entries, which one kind may take, and they made these changes.
  virtual void note_entries(std::vector<tensor::Entries>& /*entries*/) {}
  virtual void note_changes(const tensor::Cells& /*changes*/) {}
};

}  // namespace tidecp::engine
