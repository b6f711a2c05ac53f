#include "tensor/cells/imprint.h"

#include <numeric>

#include "base/parallel.h"
#include "tensor/files/extent.h"
#include "tensor/runs/digest.h"

namespace tidecp::tensor {
namespace {

double imprint_of_part(const Cells& cells, size_t part) {
  double sum = 0;
  cells.read_part(part, [&](const Run& run) {
    run.for_each_table([&](const Table& table) {
      const Buffer<uint64_t> names = names_of(table, cells.labels());
      for (size_t i = 0; i < table.size(); ++i) {
        const double weight = 0x1p-63 * static_cast<double>(static_cast<int64_t>(mix(names[i])));
        sum += weight * (value_of(cells.values(), table.after[i]) -
                         value_of(cells.values(), table.before[i]));
      }
    });
  });
  return sum;
}

}  // namespace

double imprint_of(const Cells& cells) {
  std::vector<double> sums(cells.parts());
  parallel_for(sums.size(), [&](size_t i, int /*slot*/) { sums[i] = imprint_of_part(cells, i); });
  return std::reduce(sums.begin(), sums.end());
}

void ImprintKeeper::note(const Cells& changes) {
  if (!digest_) return;
  *digest_ += changes.digest();
  sum_ += imprint_of(changes);
}

double ImprintKeeper::of(const CellStore& store) {
  if (digest_ == store.digest()) return sum_;
  const Cells cells = store.cells();
  const Cells sealed = cells.sealed();
  std::vector<double> sums(sealed.parts());
  parallel_for(sums.size(), [&](size_t i, int /*slot*/) {
    const auto seen = extents_.find(sealed.extents()[i]->digest());
    sums[i] = seen != extents_.end() ? seen->second : imprint_of_part(sealed, i);
  });
  extents_.clear();
  for (size_t i = 0; i < sums.size(); ++i) extents_[sealed.extents()[i]->digest()] = sums[i];
  sum_ = std::reduce(sums.begin(), sums.end()) + imprint_of(cells.unsealed());
  digest_ = store.digest();
  return sum_;
}

}  // namespace tidecp::tensor
