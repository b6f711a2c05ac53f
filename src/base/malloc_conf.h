#pragma once

// The settings of jemalloc. A program that links it includes this once, beside its main().
//
// A page fault costs more than filling the page, so large pages speed up every bulk path. Few
// arenas keep them from inflating a small node, and freed memory goes back even while the node is
// idle.
extern "C" const char* const malloc_conf;
const char* const malloc_conf =  // NOLINT(misc-definitions-in-headers)
    "thp:always,narenas:4,oversize_threshold:0,background_thread:true,max_background_threads:1,"
    "dirty_decay_ms:1000";
