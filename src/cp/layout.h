#pragma once

#include <functional>
#include <span>
#include <vector>

#include "cp/junction.h"
#include "cp/model.h"
#include "cp/settled.h"
#include "tensor/kernels.h"

namespace tidecp::cp {

// One member's part of a matrix for each mode, over the labels that the team's cells name.
struct Spread {
  std::vector<tensor::Matrix> own;  // A row for each of Layout::keys(mode).
  Copies copies;
};

// Who owns and who needs each row that a team's cells name. This is all that tells one node from a
// thousand: partial rows go to their owner, and a solved row goes back only to those who name it.
// Keys travel once, on construction. A team of one keeps no copies and sends nothing.
// Methods are collective unless they say otherwise. One thread per member.
class Layout {
 public:
  // Mode 1 is worked on in *slabs* of labels, whose rows may take `slab_bytes` or one byte a cell.
  Layout(Context context, tensor::Cells cells, size_t slab_bytes = size_t{64} << 20);

  // Local: whether to give it only the labels that the cells name, which takes a copy of them.
  static bool pays_to_narrow(const Team& team, const tensor::Cells& cells);

  // Local.
  Team& team() const { return team_; }
  int modes() const { return cells_.modes(); }
  const tensor::Cells& cells() const { return cells_; }
  std::span<const Key> keys(int mode) const { return keys_[mode]; }
  Settled::Pointer settled() const;  // Once all rows were solved from cells().

  // Local: the rows for kernels on cells(), or on only `some` of them, which may take less memory.
  tensor::Factors for_cells(const Spread& rows) const {
    return alone() ? rows.own : rows.copies.factors();
  }
  tensor::Factors for_cells(const Spread& rows, const tensor::Cells& some) const;
  const tensor::Matrix& for_cells(const Spread& rows, int mode) const {  // Any mode but 1.
    return alone() ? rows.own[mode] : rows.copies.dense()[mode];
  }

  // Local. The new cells have the same labels, and name none that the first ones did not.
  void replace_cells(tensor::Cells cells) { cells_ = std::move(cells); }

  // Local: this member's own rows of a mode, from and to their stored form.
  tensor::Matrix read(const factors::Rows& stored, int mode) const;
  factors::Rows written(const factors::Rows& stored, int mode, const tensor::Matrix& own) const;

  // Local: a model's rows with their scales applied, for one mode or, with no copies yet, for all.
  tensor::Matrix read(const Model& model, int mode) const;
  Spread read(const Model& model) const;

  // Updates the copies of one mode, or of all, from their owners.
  void share(Spread& rows, int mode) const;
  void share(Spread& rows) const;

  // The MTTKRP of all the team's cells, for this member's own rows. It reads the other modes'
  // copies, and spoils those of `mode`. Calls that share a `sweep` follow its rules, and may share
  // work. `trim` may zero some of the `rows` rows of this member's part before they are sent.
  using Trim = std::function<void(tensor::Matrix& some, size_t rows)>;
  void mttkrp(Spread& rows, int mode, tensor::Matrix& out, tensor::Sweep* sweep = nullptr,
              const Trim& trim = {}) const;

 private:
  bool alone() const { return team_.size() == 1; }
  bool wants_subset() const;
  void share(Spread& rows, int first_mode, int end_mode) const;
  std::vector<tensor::LabelSet> slabs_of(const tensor::LabelSet& labels, const Spread& rows) const;
  Junction::Terms terms_in_mode_1(Spread& rows, tensor::Sweep* sweep, const Trim& trim) const;
  void local_mttkrp(const Spread& rows, int mode, tensor::Matrix& out, tensor::Sweep* sweep) const;

  Team& team_;
  tensor::Cells cells_;
  size_t slab_bytes_;
  std::vector<std::vector<Key>> keys_;
  std::vector<tensor::LabelSet> named_;
  std::vector<Junction> junctions_;  // One for each hop, from the cells to the owners.
};

}  // namespace tidecp::cp
