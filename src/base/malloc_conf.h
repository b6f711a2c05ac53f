#pragma once

// The settings of jemalloc. A program that links it includes this once, beside its main().

#include <jemalloc/jemalloc.h>

// A page fault costs more than filling the page, so large pages speed up every bulk path. With one
// arena, each job reuses the pages of the one before.
const char* malloc_conf =  // NOLINT(misc-definitions-in-headers)
    "thp:always,narenas:1,oversize_threshold:0,max_background_threads:1,dirty_decay_ms:1000";

// A thread gives freed memory back even while the node is idle. jemalloc's manual warns that asking
// for it in the settings may deadlock the first allocation.
inline const bool kPurgesWhileIdle = [] {
  bool enabled = true;
  return mallctl("background_thread", nullptr, nullptr, &enabled, sizeof enabled) == 0;
}();

// jemalloc 5.3 makes its first arena before it applies oversize_threshold, so that arena would
// still unmap every block of 8 MiB or more as it is freed, and fault it in again on the next use.
inline const bool kReusesLargeBlocks = [] {
  size_t never = ~size_t{0};
  return mallctl("arena.0.oversize_threshold", nullptr, nullptr, &never, sizeof never) == 0;
}();
