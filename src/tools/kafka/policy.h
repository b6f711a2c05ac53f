#pragma once

#include "base/types.h"

namespace tidecp::kafka {

struct Policy {
  // A stretch of a partition ends after this many rows, or this much of its messages' time. The
  // time is the longest silence of an open connection. See Stream.
  uint64_t stretch_rows = 4'000'000;
  Duration stretch_time = 24h;

  size_t piece_entries = 4096;  // A batch that is too large can be split down to this.
  size_t batch_entries = 500'000;
  Duration batch_interval = 200ms;  // A batch that is not full waits this long after the last.
  Duration request_patience = 20s;  // A request is then reported, and made again.
  Duration cursor_check = 3s;       // A quiet partition looks this often for a restore.

  // At a partition's end, flows stop waiting for their opposites after this silence.
  Duration quiet = 2s;

  // After this long without a message, the topic may have been made anew.
  Duration doubtful_pause = 1s;

  // A batch that cannot be read in this many fetches is damaged on the broker, and not on its way.
  int damaged_fetches = 3;

  // So many of each partition's messages show whether a topic is keyed. One that has fewer is asked
  // again, until another has had more than a producer would send it in one turn.
  int64_t sample_messages = 64;
  int64_t longest_turn = 20'000;

  size_t first_records = 6'000'000;  // That a Lookout keeps, in up to 250 MB.

  // So many of a partition's broken rows are each reported, and then one in each interval.
  uint64_t listed_faults = 100;
  Duration fault_interval = 10s;

  size_t clients = 8;  // Each has a thread for each broker, which unpacks what it fetches.
  Duration commit_interval = 5s;
};

}  // namespace tidecp::kafka
