#pragma once

#include <algorithm>
#include <string>
#include <vector>

#include "base/types.h"

namespace tidecp {

// The ids that a cluster has had, oldest first: one from its founding, and one from each resume.
// For its clients, the ids of the cluster whose backup it was restored from come before those.
using Lineage = std::vector<ClusterId>;

// Older ids are forgotten, so that a lineage fits in the greeting of a connection.
inline constexpr size_t kLongestLineage = 48;

// Whether `lineage` has both ids, and `heir` is the later.
inline bool descends_from(const Lineage& lineage, ClusterId heir, ClusterId ancestor) {
  const auto earlier = std::ranges::find(lineage, ancestor);
  return earlier != lineage.end() && std::find(earlier + 1, lineage.end(), heir) != lineage.end();
}

// A resume at other addresses draws an even id, and all other ids are odd. The folders may be of
// any release, so this is the only mark that each of them can keep. See journal/trials.md.
inline bool marks_a_copy(ClusterId id) { return id % 2 == 0; }

// What a cluster is to one that was known before.
enum class Kinship : uint8_t {
  kSame,
  kDescendant,  // It was resumed, copied or restored from the known one, as that was at some time.
  kAncestor,    // The known one is its descendant.
  kForked,      // Both descend from a third.
  kForeign,
};

Kinship kinship(const Lineage& known, const Lineage& met);

// In a request it names the cluster that is meant, and in a reply the one that answered.
inline constexpr const char* kLineageHeader = "Tidecp-Cluster";

// Each reply of a trial has its newest id under this name.
inline constexpr const char* kTrialHeader = "Tidecp-Trial";

// A request that names no cluster has this if it wants the reply to name one.
inline constexpr const char* kWantLineageHeader = "Tidecp-Want-Cluster";

// A lineage as HTTP carries it: hexadecimal ids, in a list or between commas. A malformed id is
// read as 0, which no cluster has.
std::vector<std::string> lineage_names(const Lineage& lineage);
std::string lineage_text(const Lineage& lineage);
Lineage parse_lineage(std::string_view text);

}  // namespace tidecp
