#include "tensor/digest.h"

#include "tensor/entries.h"

namespace tidecp::tensor {

uint64_t digest_of(std::span<const Piece> pieces, std::span<const Labels> labels) {
  constexpr size_t kAhead = 32;
  uint64_t sum = 0;
  for (size_t i = 0; i < pieces.size(); ++i) {
    const Tuple& later = pieces[std::min(i + kAhead, pieces.size() - 1)].cell;
    const Tuple& sooner = pieces[std::min(i + kAhead / 2, pieces.size() - 1)].cell;
    uint64_t name = 0;
    for (size_t mode = 0; mode < labels.size(); ++mode) {
      labels[mode].prefetch(later[mode]);
      labels[mode].prefetch_rest(sooner[mode]);
      name += digest_term(mode, labels[mode][pieces[i].cell[mode]]);
    }
    sum += cell_digest(name, pieces[i].after) - cell_digest(name, pieces[i].before);
  }
  return sum;
}

uint64_t digest_of(const Run& run, std::span<const Labels> labels) {
  uint64_t sum = 0;
  Run::Pieces pieces;
  for (size_t block = 0; block < run.blocks(); ++block)
    sum += digest_of(run.decode(block, pieces), labels);
  return sum;
}

}  // namespace tidecp::tensor
