#pragma once

#include "base/types.h"

namespace tidecp::intake {

struct Policy {
  // A sensor that takes local time for UTC is up to 14 hours ahead, and its rows are still wanted.
  uint64_t most_seconds_ahead = 24 * 3600;

  // A refused batch is sent and decoded again, so it first waits this long for a place in the
  // queue.
  Duration wait_for_queue = 5s;
  // It is refused at once if both so many queues' worth and so many batches are waiting.
  uint64_t queues_in_line = 4;
  size_t least_batches_in_line = 16;

  // By how much of its cells a full cluster may grow in order to move its window.
  double reserve_share = 0.05;

  // What one node may write for that to full disks, which keep 32 MiB beyond a checkpoint's room.
  uint64_t reserve_bytes = uint64_t{8} << 20;
  double reserve_share_of_saved = 0.01;

  // The share of its usable memory that a node may take on for that, beyond what it plans with.
  double reserve_memory = 0.025;

  // This share of a node's memory limit is never planned with. It takes the reserve above, the page
  // cache, the kernel's buffers, and the error of the estimate.
  double spare_memory = 0.05;

  // Shares of the rest. The first two start and end a refusal. The third is what a node accepts
  // between its start and its first version, unless the cluster's record shows more room.
  double full_below_room = 0.01;
  double free_above_room = 0.03;
  double blind_room = 0.03;

  // What ends a refusal that began before the node started. A fresh process wastes a little less.
  double free_after_start_above_room = 0.07;

  // Old versions keep their rows for 10 s, so a node is at rest no sooner after a refresh.
  Duration rest_window = 12s;

  // A refresh's rise is remembered until this share of the cells has arrived, twice over. A rise of
  // more than `most_rise` times the node's share had some other cause, which may never return.
  double epoch_share = 0.25;
  double most_rise = 16;

  // What a node held at rest beyond its share is remembered over a restart, up to these. More than
  // that is waste which the restart has cured, and must not keep it refusing.
  double most_overhead_by_share = 2;
  double most_overhead_of_usable = 0.2;

  // The next refresh may search harder than those that were seen, above all after a restart.
  double rise_margin = 1.25;

  // A refresh that nobody has measured is taken to hold so many copies of the rows, as in a flood.
  double guessed_row_copies = 4;

  // One is run only if this much fits for each label: so many copies of its row, and at least what
  // the scouts take at any rank (journal/bugs/refresh_after_upgrade_passes_limit.md).
  double most_row_copies = 6;
  double most_label_bytes = 1400;
  double share_if_alone = 0.5;  // Of those, since a lone node has no copies of its peers' rows.

  // Much of a small share's rise is fixed, so it is not scaled further as the node is filled.
  double most_scaling = 2;
  double most_marginal_rise =
      6;  // For each byte that a load adds. A flood of labels comes near it.

  // A node whose peak has reached this share of its usable memory scales rises whatever it has
  // seen.
  double near_limit_peak = 0.9;

  // An entry on its way takes this much, and a new label a row on its owner and on the backup.
  double least_entry_bytes = 128;
  double row_copies = 2;

  // What a node holds is divided among at least this many cells, since most of it is fixed at
  // first.
  double least_cells = 250'000;

  // Entries that would enlarge a share by more than `epoch_share` get only this part of the room.
  double unmeasured_room = 0.4;

  // A peer with less than this share of a node's room is of a smaller kind.
  double smaller_below_room = 0.9;

  // About what a node holds when it starts.
  double empty_node_bytes = 20e6;

  // How long freed pages are kept while a node needs less than this share of its memory, and more.
  double roomy_below = 0.85;
  Duration roomy_page_life = 60s;
  Duration crowded_page_life = 1s;

  // About what a node can allocate between two samples. With less room it keeps no freed pages.
  uint64_t thrifty_within_bytes = uint64_t{256} << 20;
  Duration thrifty_delay =
      12s;  // That lasts this long, and so does the idleness that also starts it.

  // A node uses no large pages while it holds so much that its allocator does not know of. That
  // includes its program.
  uint64_t most_stray_bytes = uint64_t{24} << 20;
  double most_stray_share = 0.125;

  // A batch is large if it would take more than this share of an empty node's allowance, and weighs
  // more than this. A limit that has no room for less is at fault, and not the batch.
  double large_batch_share = 0.25;
  uint64_t least_large_batch = 20'000;
  uint64_t least_large_reading_bytes = uint64_t{4} << 20;  // Likewise, to read and decode it.

  // A batch that does not fit by itself makes the cluster count as full for this long.
  Duration full_after_large_batch = 3s;
};

inline constexpr Policy kPolicy;

// Rows for the history are refused while its late stripes hold more entries than either of these.
struct LateLimits {
  uint64_t entries_per_worker = 16'000'000;
  uint64_t entries = 64'000'000;
};

}  // namespace tidecp::intake
