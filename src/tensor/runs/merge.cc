#include "tensor/runs/merge.h"

#include <queue>

#include "tensor/runs/run_builder.h"

namespace tidecp::tensor {
namespace {

// Their pieces stay in the processor's own cache.
constexpr size_t kMostBlocksAtOnce = 32;

int modes_of(std::span<const RunPointer> runs) { return runs.empty() ? 0 : runs[0]->kind().modes; }

}  // namespace

Merger::Merger(std::span<const RunPointer> runs, const Tuple& from, const Tuple& end)
    : from_(from), end_(end), gathered_(modes_of(runs)), merged_(modes_of(runs)) {
  for (const RunPointer& run : runs) {
    if (!run->overlaps(from, end)) continue;
    cursors_.push_back({run.get(), run->block_of(from), std::max(from, run->first_cell())});
  }
}

Tuple Merger::choose_blocks() {
  using Next = std::pair<Tuple, Cursor*>;
  const auto is_later = [](const Next& a, const Next& b) { return precedes(b.first, a.first); };
  std::priority_queue<Next, std::vector<Next>, decltype(is_later)> queue(is_later);
  for (Cursor& cursor : cursors_) {
    cursor.end_block = cursor.block;
    queue.emplace(cursor.least, &cursor);
  }
  // The last block that it takes of each run is decoded again next time, so it takes more.
  for (size_t left = 2 * cursors_.size() + blocks_at_once_; !queue.empty(); --left) {
    const auto [first, cursor] = queue.top();
    if (left == 0 || !precedes(first, end_)) return std::min(first, end_);
    queue.pop();
    if (++cursor->end_block < cursor->run->blocks()) {
      queue.emplace(cursor->run->first_cell(cursor->end_block), cursor);
    }
  }
  return end_;
}

Table* Merger::next_table() {
  row_ = 0;
  merged_.resize(0);
  while (merged_.size() == 0 && !cursors_.empty()) {
    const Tuple bound = choose_blocks();
    blocks_at_once_ = std::min(2 * blocks_at_once_, kMostBlocksAtOnce);
    gathered_.resize(0);
    size_t sources = 0;
    for (Cursor& cursor : cursors_) {
      if (cursor.end_block == cursor.block) continue;
      const size_t first = gathered_.size();
      cursor.run->append_blocks(cursor.block, cursor.block + 1, gathered_);
      gathered_.erase(first, gathered_.lower_bound(from_, first, gathered_.size()));
      cursor.run->append_blocks(cursor.block + 1, cursor.end_block, gathered_);
      const size_t end = gathered_.lower_bound(bound, first, gathered_.size());
      const bool has_more = end < gathered_.size();
      cursor.block = cursor.end_block - has_more;
      cursor.least = has_more                              ? gathered_.cell(end)
                     : cursor.block < cursor.run->blocks() ? cursor.run->first_cell(cursor.block)
                                                           : kAfterAllCells;
      gathered_.resize(end);
      sources += end > first;
    }
    from_ = bound;
    std::erase_if(cursors_, [&](const Cursor& cursor) { return !precedes(cursor.least, end_); });
    sources > 1 ? void(sort_and_join(gathered_, merged_)) : std::swap(gathered_, merged_);
  }
  return merged_.size() == 0 ? nullptr : &merged_;
}

size_t count_pieces(std::span<const RunPointer> runs) {
  size_t pieces = 0;
  for (const RunPointer& run : runs) pieces += run->size();
  return pieces;
}

std::vector<Piece> sample_evenly(std::span<const RunPointer> runs, size_t step) {
  std::vector<Piece> sample;
  size_t i = step / 2;
  for (const RunPointer& run : runs) {
    for (; i < run->size(); i += step) sample.push_back(run->at(i));
    i -= run->size();
  }
  return sample;
}

RunPointer merge(std::span<const RunPointer> runs, Run::Kind kind, size_t pieces, const Tuple& from,
                 const Tuple& end) {
  RunBuilder builder(kind, pieces);
  Merger merger(runs, from, end);
  while (Table* table = merger.next_table()) {
    if (kind.role == Run::Role::kPassing) table->drop_unchanged();
    builder.add(*table);
  }
  return builder.finish();
}

}  // namespace tidecp::tensor
