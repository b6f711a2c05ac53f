#pragma once

#include <span>
#include <vector>

#include "cp/algebra.h"
#include "cp/model.h"
#include "cp/solve/junction.h"
#include "tensor/cells/cells.h"
#include "tensor/kernels/kernels.h"

namespace tidecp::cp {

// One member's part of a matrix for each mode, over the labels that the team's cells name.
struct Shards {
  std::vector<tensor::Matrix> own;  // A row for each of Layout::keys(mode),
  Core core;                        // or only for these of them. The other rows are zeros.
  Copies copies;

  tensor::Factors owned() const { return {own, core.subsets()}; }
};

// How faint a label's sums may be before they are left out. Entry r of a row in mode k counts
// scales[k][r] times, and a row of sums has the product of the other modes' scales.
struct Floor {
  std::vector<Eigen::VectorXd> scales;
  double energy = 0;
  double unit = 0;  // Of energy, as in sparsify(). If given, slight entries are not sent.

  static Floor of(const PerMode& grams, double energy, double unit = 0);
};

// An MTTKRP of one mode. With no rows it is all zeros.
struct Sums {
  tensor::Matrix rows;
  std::optional<tensor::Subset> labels;  // If given, only these have a row, as in tensor::Factors.

  const tensor::Subset* subset() const { return labels ? &*labels : nullptr; }
};

// Who owns and who needs each row that a team's cells name. This is all that tells one node from a
// thousand: partial rows go to their owner, and a solved row goes back only to those who name it.
// Keys travel once, on construction. A team of one keeps no copies and sends nothing.
// Methods are collective unless they say otherwise. One thread per member.
class Layout {
 public:
  // A mode with many labels is worked on in *slabs* of them, whose rows may take `slab_bytes`. Each
  // slab of a mode after the first costs a pass over the cells, so it may also take two bytes a
  // cell. A rider travels with the keys.
  static constexpr size_t kSlabBytes = size_t{64} << 20;
  Layout(Context context, tensor::Cells cells, size_t slab_bytes = kSlabBytes,
         Rider* rider = nullptr);

  // Local: whether to give it only the labels that the cells name, which takes a copy of them.
  static bool pays_to_narrow(const tensor::Cells& cells);

  // Local.
  Team& team() const { return team_; }
  int modes() const { return cells_.modes(); }
  const tensor::Cells& cells() const { return cells_; }
  std::span<const Key> keys(int mode) const { return keys_[mode]; }
  std::span<const tensor::LabelSet> named() const { return named_; }  // By cells(), in each mode.

  // Local: the rows for kernels on cells(), or on only `some` of them, which may take less memory.
  tensor::Factors for_cells(const Shards& rows) const {
    return alone() ? rows.owned() : rows.copies.factors();
  }
  tensor::Factors for_cells(const Shards& rows, const tensor::Cells& some) const;
  const tensor::Matrix& for_cells(const Shards& rows, int mode) const {  // Unless it is packed.
    return alone() ? rows.own[mode] : rows.copies.dense()[mode];
  }

  // Local: this member's own rows of a mode, from and to their stored form.
  tensor::Matrix read(const factors::Rows& stored, int mode) const;
  factors::Rows written(const factors::Rows& stored, int mode, const PackedRows& own) const;

  // Local: a model's rows with their scales applied, for one mode or, with no copies yet, for all.
  tensor::Matrix read(const Model& model, int mode) const;
  Shards read(const Model& model) const;

  // The same for one slab after another. The visitor may change the rows.
  using SlabVisitor = absl::FunctionRef<void(tensor::Matrix& rows, const tensor::Subset* slab)>;
  void read(const Model& model, int mode, SlabVisitor visitor) const;

  // Updates the copies of one mode, or of all, from their owners.
  void share(Shards& rows, int mode) const;
  void share(Shards& rows) const;

  // The MTTKRP of all the team's cells, for this member's own rows. It reads the other modes'
  // copies, and spoils those of `mode`. Calls that share a `sweep` follow its rules, and may share
  // work.
  void mttkrp(Shards& rows, int mode, tensor::Matrix& out, tensor::Sweep* sweep = nullptr) const;

  // The same for all of this member's own labels, in the core or not, of a mode before the last
  // two, or only for the `wanted` ones. The sums of those in no slab are zeros, and so are those
  // that would be faint.
  void mttkrp(Shards& rows, int mode, const Floor& floor, std::optional<tensor::LabelSet> wanted,
              SlabVisitor visitor) const;

  // Local: the MTTKRP of only `some` of this member's cells, which have the labels of cells().
  Sums own_mttkrp(const Shards& rows, const tensor::Cells& some, int mode) const;

  // One member's part of a sum, ready to be sent. Making one is local.
  struct Addend {
    int mode;
    Junction::Terms terms;
    std::vector<Sums> slabs;  // In place of those, on a team of one.
  };
  Addend addend(int mode, Sums sums) const;  // Only the labels that the cells name count.

  // From own_mttkrp(), for a mode before the last two, without the rows that would be faint. It
  // spoils the copies of that mode.
  Addend addend_above(const Floor& floor, Shards& rows, const tensor::Cells& some, int mode) const;

  // Adds up each over the team, all in one exchange, for keys(mode). Every label of time gets a
  // row. All members give the same modes in the same order, and a mode may come more than once.
  std::vector<Sums> sum(std::vector<Addend> addends, Rider* rider = nullptr) const;

 private:
  bool alone() const { return team_.size() == 1; }
  bool wants_subset() const;
  void share(Shards& rows, int first_mode, int end_mode) const;
  void keep_named(int mode, size_t first, tensor::Matrix& own) const;
  size_t slab_rows(int mode, size_t cols) const;
  void for_each_slab(const PackedRows& rows, SlabVisitor visitor) const;
  tensor::LabelSet named_by(const tensor::Cells& some, int mode) const;  // Or a few more.
  tensor::LabelSet reached(const Shards& rows, const tensor::Cells& some, int mode,
                           const Floor& floor) const;
  void local_mttkrp(const Shards& rows, const tensor::Cells& some, int mode,
                    const tensor::Subset* slab, tensor::Matrix& out, tensor::Sweep* sweep) const;
  void local_slabs(const Shards& rows, const tensor::Cells& some, int mode,
                   const tensor::LabelSet& labels, SlabVisitor visitor) const;
  tensor::LabelSet from_owners(tensor::LabelSet own, int mode) const;
  void add(Sums sums, Addend& addend) const;
  PackedRows sum(Junction::Terms terms, int mode) const;

  Team& team_;
  tensor::Cells cells_;
  size_t slab_bytes_;
  double spare_bytes_;
  std::vector<std::vector<Key>> keys_;
  std::vector<tensor::LabelSet> named_;
  std::vector<Junction> junctions_;  // One for each hop, from the cells to the owners.
};

}  // namespace tidecp::cp
