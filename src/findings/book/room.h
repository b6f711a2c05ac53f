#pragma once

// How findings share a limited room. The kinds get equal parts of it, and within a kind so do the
// sites. What one does not need goes to the others.

#include <span>
#include <vector>

#include "findings/packed.h"

namespace tidecp::findings {

// Which of these findings, given the worthiest first, are among the `most` that get a place.
std::vector<bool> share_places(std::span<const Packed* const> findings, size_t most);

// Which of them may keep their `whole`, if those may take so many bytes together.
std::vector<bool> share_bytes(std::span<const Packed* const> findings, size_t most_bytes);

}  // namespace tidecp::findings
