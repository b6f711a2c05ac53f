#pragma once

#include <absl/functional/function_ref.h>

#include <cstddef>

namespace tidecp {

// Sets how many threads a parallel loop uses. Call it before the first loop; the default is 1.
void set_thread_count(int threads);
int thread_count();

// How many of them a loop would get here. Work that is divided for more only costs more.
int threads_at_hand();

// Makes the calling thread, and the loops that it starts, yield the processor to the rest of the
// process. It cannot be undone, so give such work a thread of its own.
void enter_background();

// Unless they are hurried, as they are at first, the threads that help with such loops take only
// time that no other thread wants. It applies from the next loop on.
void hurry_background(bool hurry);

// The processor time that all such threads have used.
double background_cpu_seconds();

// Calls body(item, slot) for every item below `items`, and returns when all are done. Calls that
// run at the same time have different slots, all below thread_count(). Which slot gets which item
// varies from run to run. An exception is rethrown here, and the items that no thread has taken
// by then are left out. A nested loop runs serially, in slot 0.
void parallel_for(size_t items, absl::FunctionRef<void(size_t item, int slot)> body);

// The same, for a body that holds a lock which the foreground needs. It counts as hurried.
void parallel_for_locking(size_t items, absl::FunctionRef<void(size_t item, int slot)> body);

}  // namespace tidecp
