#pragma once

#include <set>
#include <string>
#include <string_view>

namespace tidecp {

// Where a cluster runs, as a short hash of each member's address. A client carries these from
// reply to request, so that a snapshot of an earlier membership can see what it has missed.
using Machines = std::set<std::string>;

// A reply has the cluster's. A request has the last that the client was told.
inline constexpr const char* kMachinesHeader = "Tidecp-Machines";

// The same for a number that rises when the machines change, or a trial is promoted.
inline constexpr const char* kGenerationHeader = "Tidecp-Generation";

// A header has only the first so many.
inline constexpr size_t kMachinesInHeader = 64;

std::string machine_at(std::string_view address);
std::string machines_text(const Machines& machines);
Machines parse_machines(std::string_view text);

}  // namespace tidecp
