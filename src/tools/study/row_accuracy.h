#pragma once

#include "cp/model.h"
#include "tensor/cells/cells.h"

namespace tidecp::study {

// A mode's rows beside those that least squares gives, from all cells and the other modes' rows.
// A row's energy is what it puts into the model, and errors are measured in the same norm.
struct RowAccuracy {
  double strong = 0;  // The labels whose least-squares row has an energy of 0.01 or more,
  double right = 0;   // those of them whose row is within 10% of it,
  double near = 0;    // and those whose row is within that or within 2% of the label's cells.
};

RowAccuracy measure_rows(cp::Context context, const cp::Model& model, const tensor::Cells& all,
                         int mode);

}  // namespace tidecp::study
