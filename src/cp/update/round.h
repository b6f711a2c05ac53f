#pragma once

#include "cp/model.h"
#include "cp/update/cache.h"
#include "tensor/cells.h"

namespace tidecp::cp {

// Folds a batch's changes into the model, and reads no other cells. Only the rows that they name
// change, and each of those exists afterwards. A member may hold any part of the changes, or none.
// The model's rows lie as the context's placement says.
Model round(Context context, const Model& model, const tensor::Cells& changes);

// The same, made for many batches' changes. Interim rounds on them had left that residual.
Model large_round(Context context, const Model& model, const tensor::Cells& changes,
                  double interim_residual);

// Totals over the team's changes.
struct News {
  double energy = 0;    // What they add to |X|^2,
  double nonzeros = 0;  // and to the number of nonzeros.
  double turnover = 0;  // Their size. See tensor::Cells.
  double usual = 0;     // Their inner product with a usual time bin.

  static News of(const tensor::Cells& changes);  // One member's part, with no `usual`.

  // The turnover, even if a member of an older release has counted its part too low.
  double size() const { return std::max(turnover, std::abs(energy)); }
};

// Local. Brings the summary and the gate's totals up to date with a round that has led to `cache`.
// `inner` is <changes, the new model>.
void book(Summary& summary, const Cache& cache, News news, double inner);

}  // namespace tidecp::cp
