#pragma once

#include <fmt/format.h>

#include <map>
#include <stdexcept>
#include <string>

namespace tidecp::simulation {

// How often each rare thing happened, by name. They show that a run which passed tested something.
using Marks = std::map<std::string, uint64_t>;

// A broken promise. It ends the trial.
struct Violation : std::runtime_error {
  using std::runtime_error::runtime_error;
};

template <class... Args>
void require(bool holds, fmt::format_string<Args...> otherwise, Args&&... args) {
  if (!holds) throw Violation(fmt::format(otherwise, std::forward<Args>(args)...));
}

}  // namespace tidecp::simulation
