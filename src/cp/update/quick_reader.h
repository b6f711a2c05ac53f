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
  std::optional<Preview> preview(const Shards& shared, std::span<const OpenBin> bins,
                                 const Small& rows, const Eigen::VectorXd& limits) override;
  ModeSums sum(int mode, Shards& rows, std::span<const OpenBin> bins,
               const PerMode& grams) override;

 private:
  struct Parts;

  Parts own_parts(const Shards& rows, std::span<const OpenBin> bins) const;
  Small own_time_sums(const Parts& parts, int mode, const Shards& rows,
                      std::span<const OpenBin> bins) const;
  void sum_all(Parts parts, size_t open_bins, Rider* rider);

  tensor::Buffer<Sifted::Cell> cells_;
  std::vector<ModeSums> sums_;
};

}  // namespace tidecp::cp
