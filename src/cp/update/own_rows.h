#pragma once

#include "cp/algebra.h"
#include "cp/solve/layout.h"

namespace tidecp::cp {

// A model's rows for one mode of a layout's own labels. They are looked up once and stay packed,
// since in a large tensor most are too faint to be worth a dense row. Local. It borrows the layout.
class OwnRows {
 public:
  OwnRows(const Layout& layout, const Model& model, int mode);

  // For a model that has the same scales, and other rows for only the `changed` labels.
  void update(const Model& model, const tensor::LabelSet& changed);

  std::span<const Key> keys() const { return keys_; }
  const tensor::LabelSet& named() const { return named_; }  // The labels that some cell names.

  // As it is stored. Null if the label is not named, or has no row.
  const factors::Word* packed(tensor::Index place) const { return packed_[place]; }

  float energy(size_t place) const { return sizes_[place].energy; }  // What it puts into the model.

  // The sum over the columns of the row's share of that column's squares.
  float loudness(size_t place) const { return sizes_[place].loudness; }

  // Makes them that mode of `rows`. If it is a mode that can have a core, only the named ones are
  // in it, and with a `least` energy only those above that.
  void read_into(Shards& rows, std::optional<double> least = {}) const;

 private:
  struct Sizes {
    float energy = 0;
    float loudness = 0;
  };

  int mode_;
  std::vector<factors::Rows> stored_;  // They hold the packed rows.
  std::span<const Key> keys_;
  tensor::LabelSet named_;
  Eigen::VectorXd scales_;
  std::vector<const factors::Word*> packed_;
  std::vector<Sizes> sizes_;
};

}  // namespace tidecp::cp
