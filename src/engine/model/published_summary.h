#pragma once

#include "cluster/ledger/records.h"
#include "cp/model.h"

namespace tidecp::engine {

// The summary of a version's model, as far as its figures tell it. They lack the angles between the
// components, so it is good only for a distrusted model. The rest is that of an `earlier` summary.
cp::Summary published_summary(const ledger::Figures& figures, cp::Summary earlier);

}  // namespace tidecp::engine
