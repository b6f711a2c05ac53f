#pragma once

// What findings take in the ledger and in its records.

#include "findings/book.h"

namespace tidecp::findings {

// About what a finding takes in memory, and in a record. It is the same on every node.
size_t bytes_of(const Finding& finding);

// Of the revisions that any of `versions` lists. They ascend.
size_t bytes_listed_in(const Book& book, std::span<const Version> versions);

// Cuts an update into parts that each fit a control record, to be applied in order. Until the last
// is, the book accounts for `batches_before`.
std::vector<Update> split(Update update, uint64_t batches_before);

}  // namespace tidecp::findings
