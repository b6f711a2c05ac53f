#pragma once

#include "findings/event_list.h"

namespace tidecp::findings {

// The newest events, by ascending id.
class Events {
 public:
  const EventList& kept() const { return kept_; }

  // The id of the newest event that is no longer kept, and of the newest of all. 0 for none.
  uint64_t forgotten() const { return forgotten_; }
  uint64_t last() const { return last_; }

  void add(Event event);

  // Forgets the oldest, down to Policy's limits.
  void trim();

  // Gives the changes that came after the version `last` to the version `next`.
  void renumber(Version last, Version next);

  // For the events that follow such a one.
  static Events after(uint64_t forgotten);

 private:
  EventList kept_;
  size_t bytes_ = 0;
  uint64_t forgotten_ = 0;
  uint64_t last_ = 0;
};

}  // namespace tidecp::findings
