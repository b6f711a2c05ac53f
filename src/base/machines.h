#pragma once

#include <set>
#include <string>
#include <string_view>

namespace tidecp {

// Where a cluster runs, as a short hash of each member's address. Two clusters cannot run at one
// address, so this tells a cluster that has taken another's place from one that runs beside it.
using Machines = std::set<std::string>;

// A reply has the cluster's. A request has the last that the client was told.
inline constexpr const char* kMachinesHeader = "Tidecp-Machines";

// The same for the number of times that the machines had changed.
inline constexpr const char* kGenerationHeader = "Tidecp-Generation";

// The URLs that a client was given, until it knows a cluster.
inline constexpr const char* kUrlsHeader = "Tidecp-Urls";

// A refusal of those URLs has this if the cluster was restored on most of its original's machines.
inline constexpr const char* kInPlaceHeader = "Tidecp-In-Place";

// A header has only the first so many.
inline constexpr size_t kMachinesInHeader = 64;

std::string machine_at(std::string_view address);
std::string machines_text(const Machines& machines);
Machines parse_machines(std::string_view text);

// Whether `own` has more than half of `known`.
bool has_most_of(const Machines& own, const Machines& known);

}  // namespace tidecp
