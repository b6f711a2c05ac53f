#pragma once

#include <absl/functional/function_ref.h>

#include "cluster/ledger/history_view.h"
#include "sealed/search.h"

namespace tidecp::history {

// It returns whether to go on.
using Visitor = absl::FunctionRef<bool(const tensor::Entries&)>;

// Visits the cells of each part of a view in turn, so a cell may come several times. It returns
// false if the visitor did.
using Scan = absl::FunctionRef<bool(const ledger::HistoryView&, const sealed::Filter&, Visitor)>;

// Visits each nonzero once, with the sum of its counts. For each time the largest pack streams
// past, and the other parts are held in memory, about `most_held` cells at a time.
bool visit_sums(Scan scan, const ledger::HistoryView& view, const sealed::Filter& filter,
                size_t most_held, Visitor visitor);

}  // namespace tidecp::history
