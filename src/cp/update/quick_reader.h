#pragma once

#include "cp/update/reader.h"
#include "cp/update/sift.h"

namespace tidecp::cp {

// Reads sifted changes once for all modes, and sends all their sums in one exchange. Time gets the
// sums of all those cells, and each other mode those of the cells that are not settled in it.
class QuickReader final : public Reader {
 public:
  QuickReader(Context context, Sifted sifted);

  bool is_exact() const override { return false; }
  ModeSums sum(int mode, Shards& rows, std::span<const OpenBin> bins,
               const PerMode& grams) override;

 private:
  void sum_all(const Shards& rows, std::span<const OpenBin> bins);

  std::vector<Sifted::Cell> cells_;
  std::vector<ModeSums> sums_;
};

}  // namespace tidecp::cp
