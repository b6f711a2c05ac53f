#include "tensor/kernels/sieve.h"

#include "tensor/columns/loops.h"
#include "tensor/runs/run.h"

namespace tidecp::tensor {
namespace {

constexpr size_t kLeastPieces = 100'000;

// Sifting costs what this share of the cells would, and marking a row about what one cell does.
constexpr double kSiftingShare = 0.15;

// To sample a cell costs as much as to multiply a hundred, and a probe makes many small passes.
size_t sampled_cells(const Cells& cells) {
  return std::clamp<size_t>(cells.pieces() / 8192, 64, 512);
}

bool is_zero(const Operands& factors, int mode, Index row) {
  return nonzero_rows(factors.rows[mode] + row * factors.stride, factors.stride, 1) == 0;
}

bool is_among(const Subsets& subsets, const Piece& piece) {
  for (int mode = 0; mode < kMaxModes; ++mode) {
    if (subsets[mode] != nullptr && !subsets[mode]->labels().contains(piece.cell[mode]))
      return false;
  }
  return true;
}

LabelSet nonzero_labels(const Operands& factors, int mode) {
  return LabelSet::nonzero(factors.rows[mode], factors.stride, factors.sizes[mode]);
}

}  // namespace

Sieve::Sieve(const Cells& cells, const Operands& factors, int end_mode, int unread)
    : subsets_(factors.subsets) {
  if (cells.pieces() < kLeastPieces) return;
  std::vector<Piece> pieces = sample(cells);
  const double cells_each = static_cast<double>(cells.pieces()) / sampled_cells(cells);
  const auto saved = [&](int mode) {
    const auto useless = [&](const Piece& piece) {
      return is_zero(factors, mode, piece.cell[mode]) && is_among(subsets_, piece);
    };
    const double marking = mode == 0 && !sources_.words.empty() ? 0 : factors.sizes[mode];
    return std::ranges::count_if(pieces, useless) - marking / cells_each;
  };
  if (unread != 0 && subsets_[0] == nullptr && saved(0) > kSiftingShare * pieces.size()) {
    sources_ = nonzero_labels(factors, 0);
    pieces = sample(cells);
  }

  const double least = kSiftingShare * pieces.size();
  double best = least;
  for (int mode = 0; mode < end_mode; ++mode) {
    if (mode == unread || subsets_[mode] != nullptr) continue;
    if (saved(mode) > best) std::tie(best, mode_) = std::pair(saved(mode), mode);
  }
  if (best == least) return;
  nonzero_ = mode_ == 0 && !sources_.words.empty() ? sources_ : nonzero_labels(factors, mode_);
}

bool Sieve::is_worth_reading(const Run& run, size_t block) const {
  if (subsets_[0] != nullptr) return subsets_[0]->may_meet(run, block);
  return sources_.words.empty() || sources_.next_block(run, block, block + 1) == block;
}

Marks Sieve::sift(Block& block) const {
  Marks cells = renumber_block(block, subsets_);
  if (!nonzero_.words.empty()) cells &= cells_in(block, mode_, nonzero_.words.data());
  return cells;
}

// Evenly spaced pieces, less those of the blocks that go unread.
std::vector<Piece> Sieve::sample(const Cells& cells) const {
  std::vector<Piece> pieces;
  const size_t step = cells.pieces() / sampled_cells(cells);
  size_t i = step / 2;
  for (const RunPointer& run : cells.runs()) {
    for (; i < run->size(); i += step) {
      if (is_worth_reading(*run, i / kBlockCells)) pieces.push_back(run->at(i));
    }
    i -= run->size();
  }
  return pieces;
}

void keep_cells(const Marks& cells, const Operands& factors, Block& block) {
  if (cells.empty()) block.size = 0;
  if (cells != Marks::first(block.size)) sift_block(block, factors.modes, cells);
}

}  // namespace tidecp::tensor
