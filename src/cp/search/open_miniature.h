#pragma once

#include "cp/search/miniature.h"
#include "cp/search/seeds.h"

namespace tidecp::cp {

// The changes to some time bins, with the same labels.
tensor::Cells changes_in(absl::FunctionRef<bool(Key bin)> wanted, const tensor::Cells& changes);

// One member's part of a miniature of the open time bins, which probes keep up to date by reading
// each change once. A copy is cheap. Methods that take a context are collective.
class OpenMiniature {
 public:
  // It takes its labels from a miniature of all cells, and has no cells until it is opened.
  explicit OpenMiniature(const Miniature& whole)
      : choice_(whole.choice()),
        earlier_slices_(whole.slices()),
        whole_pieces_(whole.layout().cells().pieces()) {}

  // Its first bin, once it has been opened.
  const std::optional<Key>& first() const { return first_; }

  // `all` are this member's cells, and `recent` their changes since the whole miniature was made.
  // Returns false if the bins from `first` on are too much of the tensor for it to be of use.
  bool open(Context context, Key first, const tensor::Cells& all, const tensor::Cells& recent,
            uint64_t seed);

  // Takes in the changes since the last call. It reads the open bins of `all` only if some label
  // has become heavy.
  void add(Context context, const tensor::Cells& all, const tensor::Cells& recent, uint64_t seed);

  // Unless it has `all_labels`, it lacks those that no cell of the open bins names.
  Miniature miniature(Context context, bool all_labels) const;

  // How many runs of that miniature precede the last changes. Absent if it has just read the bins.
  std::optional<size_t> older_runs() const { return older_runs_; }

  SliceEnergies slices() const;  // Of the cells of all bins, as of the last change that it took in.

  std::vector<Seed> leads;  // The seeds of the last probe's best finds.

 private:
  tensor::Cells sift(const tensor::Cells& cells);

  std::shared_ptr<const LabelChoice> choice_;
  std::shared_ptr<const SliceEnergies> earlier_slices_;  // Of the cells of the whole miniature,
  std::shared_ptr<const SliceEnergies> later_slices_;    // and of the changes since.
  size_t whole_pieces_;
  std::optional<Key> first_;
  std::vector<tensor::Labels> seen_;  // For each mode, the store's labels that have been judged,
  std::vector<tensor::LabelSet> chosen_;  // and those of them that are kept.
  tensor::Cells cells_;
  std::optional<size_t> older_runs_;
};

}  // namespace tidecp::cp
