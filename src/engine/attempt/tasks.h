#pragma once

// Work that one task shares out among others, so that waiting overlaps with computing.

#include <span>

#include "base/team.h"
#include "env/env.h"

namespace tidecp::engine {

// Collective. Of the members' bytes, the first that are not empty.
Bytes from_any(Team& team, Bytes mine);

// Runs each in a task of its own, without the lock, and throws an error of one when all have ended.
void run_together(Env& env, size_t count, absl::FunctionRef<void(size_t)> body, Priority priority);

// Runs the two together, without the lock. The second runs in this task. It gets a function that
// waits for the first, and throws if that did.
void run_beside(Env& env, absl::FunctionRef<void()> first,
                absl::FunctionRef<void(absl::FunctionRef<void()> await_first)> second);

// A pipeline takes each item through the stages. A stage takes the items in order.
using Stage = std::function<void(size_t item)>;
using Pipeline = absl::FunctionRef<void(size_t items, std::span<const Stage> stages)>;

void run_in_turn(size_t items, std::span<const Stage> stages);

// The stages run together, and none gets further ahead of the next than `most_ahead` items.
void run_pipeline(Env& env, size_t items, std::span<const Stage> stages, Priority priority,
                  size_t most_ahead = 3);

}  // namespace tidecp::engine
