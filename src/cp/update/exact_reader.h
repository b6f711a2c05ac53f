#pragma once

#include "cp/update/reader.h"

namespace tidecp::cp {

// Open bins whose cells a round sums anew.
struct BinsToRead {
  std::vector<Key> bins;
  const tensor::Cells* all = nullptr;  // This member's cells, with the round's changes.
};

// Reads all the changes once for each mode but time, with the kernels of a sweep.
class ExactReader final : public Reader {
 public:
  // The sums of mode 1 may leave out those that would add less than `least` energy to a row.
  ExactReader(Context context, const tensor::Cells& changes, const BinsToRead& reading = {},
              double least = 0);

  bool is_exact() const override { return true; }
  ModeSums sum(int mode, Shards& rows, std::span<const OpenBin> bins,
               const PerMode& grams) override;

  // The labels of the cells that it was given, and by mode the indexes that those name. If it
  // `is_narrowed`, the layout has only the named ones.
  const std::vector<tensor::Labels>& given_labels() const { return given_.cells.labels(); }
  std::vector<Indexes> given_named() const;
  bool is_narrowed() const { return given_.is_narrowed; }

 private:
  struct Given {
    tensor::Cells cells;  // The runs of the changes, and then those of the bins that are read.
    bool is_narrowed;
  };

  ExactReader(Context context, const tensor::Cells& changes, Given given);

  static Given given(const tensor::Cells& changes, const BinsToRead& reading);
  void without_time(Shards& rows, absl::FunctionRef<void()> body) const;  // Its rows are ones.
  ModeSums sum_time(Shards& rows, std::span<const OpenBin> bins);

  Given given_;
  std::vector<Key> read_bins_;
  double least_ = 0;
  double leap_ = 0;  // The policy's.

  // These have the layout's labels. The lists have each open bin's part, and then the rest.
  tensor::Cells changes_;
  tensor::Cells read_;
  std::vector<tensor::Cells> changes_by_bin_;
  std::vector<tensor::Cells> read_by_bin_;
  std::vector<Sums> of_sources_;  // This member's, of each open bin's changes.
};

}  // namespace tidecp::cp
