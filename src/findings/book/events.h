#pragma once

#include "findings/book/event_list.h"

namespace tidecp::findings {

// The newest events, by ascending id.
class Events {
 public:
  const EventList& kept() const { return kept_; }

  // The id of the newest event that is no longer kept, and of the newest of all. 0 for none.
  uint64_t forgotten() const { return forgotten_; }
  uint64_t last() const { return last_; }

  void add(Event event);

  // An event's finding, with its `whole` if that was added and is still kept. To hide hosts takes
  // it.
  Packed whole_finding_of(const Event& event) const;
  size_t whole_bytes() const { return whole_bytes_; }

  // Lets go of the whole findings of one source's scans.
  void shorten_scans();

  // Forgets the oldest, down to Policy's limits. Whole findings have a room of their own, so they
  // push out no event.
  void trim(size_t most_whole_bytes);

  // Gives the changes that came after the version `last` to the version `next`.
  void renumber(Version last, Version next);

  // For the events that follow such a one.
  static Events after(uint64_t forgotten);

 private:
  void trim_whole(size_t most_bytes);

  EventList kept_;
  Pages<Event> whole_;
  size_t whole_bytes_ = 0;
  size_t bytes_ = 0;
  uint64_t forgotten_ = 0;
  uint64_t last_ = 0;
};

}  // namespace tidecp::findings
