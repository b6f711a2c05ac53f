#pragma once

#include <memory>
#include <mutex>

#include "tensor/columns/block.h"
#include "tensor/files/cell_file.h"
#include "tensor/labels/label_set.h"
#include "tensor/labels/labels.h"

namespace tidecp::tensor {

class Dictionary;

// Gives a file's number for an index of one mode, or as many of its low bits as `Number` has.
template <class Number>
class NumberFinder {
 public:
  // `indexes` go by number. Those that are not below `labels` are absent.
  NumberFinder(std::span<const Index> indexes, size_t labels);

  std::optional<Number> find(Index index) const {
    if (index >= labels_ || !named_.labels().contains(index)) return std::nullopt;
    return numbers_[named_.before(index)];
  }

  size_t bytes() const { return labels_ * 3 / 8 + numbers_.size() * sizeof(Number); }

 private:
  size_t labels_;
  Subset named_;
  Buffer<Number> numbers_;
};

// Ties a file's numbers to the indexes of some labels, in four bytes a label. A number that none of
// the binding's extents names may have Dictionary::kAbsent. Any thread may use it.
class Binding {
 public:
  using Indexes = std::vector<Buffer<Index>>;        // By mode and number.
  using Named = std::vector<std::vector<uint64_t>>;  // By mode, a bit for each index.

  // The file holds the changes up to `stamp`.
  Binding(std::shared_ptr<const CellFile> file, Stamp stamp, std::vector<Labels> labels,
          Indexes indexes);

  // Reads the file's keys, and adds them to the dictionaries. Given some ascending pages, it reads
  // those too, and serves only them: the labels that they do not name stay absent.
  static std::shared_ptr<const Binding> of(
      std::shared_ptr<const CellFile> file, Stamp stamp,
      std::span<const std::shared_ptr<Dictionary>> dictionaries,
      std::optional<std::span<const uint32_t>> pages = {});

  const std::shared_ptr<const CellFile>& file() const { return file_; }
  Stamp stamp() const { return stamp_; }
  uint64_t nonzeros() const { return nonzeros_; }  // Of the whole file.
  const std::vector<Labels>& labels() const { return labels_; }
  std::span<const Index> indexes(int mode) const { return indexes_[mode]; }
  bool has_absent(int mode) const { return has_absent_[mode]; }
  bool has_absent() const { return std::ranges::count(has_absent_, true) > 0; }
  size_t bytes() const;  // Of memory.

  // The keys of the last mode, in no order, less those that have no index.
  std::vector<Key> times() const;

  // Replaces each number by its index.
  void translate(int mode, std::span<uint32_t> numbers) const;

  // What it takes to look for so many more cells in the file. The second mode has far more labels,
  // so its finder is null until look-ups have cost as much as making it would.
  struct Inverse {
    std::shared_ptr<const NumberFinder<uint32_t>> sources;
    std::shared_ptr<const NumberFinder<uint16_t>> seconds;
  };
  Inverse inverse(size_t cells) const;

  // Frees those unless they have paid since the last call, for a bin stops getting late rows.
  void forget_inverse() const;

  // The labels that some of the file's cells name, which `find` works out unless the last call was
  // for cells with the same totals.
  std::shared_ptr<const Named> named_by(Totals cells, absl::FunctionRef<Named()> find) const;

  // The same for the energies of their slices, in the caller's own code.
  using Energies = std::vector<Buffer<uint16_t>>;
  std::shared_ptr<const Energies> energies_of(Totals cells,
                                              absl::FunctionRef<Energies()> find) const;

 private:
  // What was last worked out from some of the file's cells.
  template <class Result>
  struct Memo {
    Totals cells;
    std::shared_ptr<const Result> result;
  };
  template <class Result>
  std::shared_ptr<const Result> recall(Memo<Result>& memo, Totals cells,
                                       absl::FunctionRef<Result()> find) const;

  const std::shared_ptr<const CellFile> file_;
  const Stamp stamp_;
  const std::vector<Labels> labels_;
  const Indexes indexes_;
  uint64_t nonzeros_ = 0;
  std::array<bool, kMaxModes> has_absent_{};

  mutable std::mutex mutex_;  // Guards the rest. It is not held during a read.
  mutable Inverse inverse_;
  mutable size_t looked_up_ = 0;
  mutable Memo<Named> named_;
  mutable Memo<Energies> energies_;
};

using BindingPointer = std::shared_ptr<const Binding>;

}  // namespace tidecp::tensor
