#pragma once

#include <algorithm>

#include "base/parallel.h"
#include "base/types.h"

namespace tidecp::query {

// The limits of queries on one node. docs/queries.md states those that users meet.
struct Policy {
  // The same, within a node's memory limit.
  Policy within(uint64_t memory_limit) const {
    Policy policy = *this;
    policy.memory_bytes = std::min(memory_bytes, memory_limit / 10);
    policy.most_rows = std::min(most_rows, policy.memory_bytes / 400);
    policy.most_decomposed_cells = std::min(most_decomposed_cells, policy.most_rows);
    policy.thread_rows = std::min(thread_rows, policy.most_rows / (2 * slots()));
    return policy;
  }

  uint64_t memory_bytes = uint64_t{2} << 30;  // Of all rows that are being summed or paged.
  uint64_t least_memory_bytes = 2 << 20;      // What they may take however full the node is.
  uint64_t most_rows = 4'000'000;             // Of one result.
  Duration longest = 25s;                     // That one query may take.
  Duration patience = 15s;                    // For the cells to have owners that answer.
  Duration result_life = 60s;                 // After a page of it was last read.

  // A larger result is kept for paging only while half of the memory stays free.
  uint64_t small_result_rows = 100'000;

  // A node asks one query at a time whose sets have more ranges, and works on one at a time. Its
  // copies of them take about 130 bytes a range.
  static constexpr size_t kLargeQueryRanges = 16'384;
  static constexpr size_t kEncodedRangeBytes = 15;

  // Of decompositions. Every owner is sent the findings' ranges of keys.
  uint64_t most_decomposed_cells = 2'000'000;
  int most_decompositions = 8;  // At once, so that they leave threads for queries.
  size_t most_findings = 10'000;
  size_t most_finding_ranges = 500'000;

  uint64_t similar_cells = 250'000;  // On the targets of a host whose likes are sought.

  // Over time, queries take at most this share of a node's threads. After a rest they may take all
  // threads for a burst. They stop to check after each slice.
  double core_share = 0.5;
  Duration burst = 10s;
  Duration slice = 25ms;
  Duration short_query = 200ms;  // Until a query has run this long, it goes before the others.

  // A query that mostly waits has so many tasks on a node, or one for each thread.
  size_t waiting_tasks = 16;
  size_t slots() const { return std::max<size_t>(waiting_tasks, thread_count()); }

  uint64_t history_part_cells = 1'000'000;  // A smaller period is not divided.
  size_t files_at_once = 128;
  size_t step_blocks = 1024;        // A thread takes so many blocks of a run at once,
  size_t step_pages = 32;           // or so many pages of a file.
  size_t thread_rows = 1 << 17;     // It sums so many rows before it adds them to the result.
  size_t chunk_rows = 2048;         // Rows are encoded together,
  size_t rows_in_flight = 1 << 18;  // and a node asks its peers for so many at once.
};

}  // namespace tidecp::query
