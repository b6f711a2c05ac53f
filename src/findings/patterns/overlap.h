#pragma once

#include "findings/book/book.h"
#include "findings/networks.h"
#include "findings/patterns/pattern.h"

namespace tidecp::patterns {

// Whether a factor has any of these labels. Beyond a sample it knows only those of a sweep, which
// fill most of their span.
bool names_any(const Block& block, int mode, const findings::Networks& labels);

// For each block, the findings of a version that meet it in all four modes, ascending by id. They
// point into the book.
std::vector<std::vector<const findings::Packed*>> findings_meeting(
    std::span<const Block* const> blocks, uint64_t period_seconds, const findings::Book& book,
    Version version);

}  // namespace tidecp::patterns
