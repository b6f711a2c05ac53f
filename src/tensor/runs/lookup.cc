// Each step of a lookup would miss the cache, so all cells take a step before any takes the next.

#include "tensor/runs/lookup.h"

#include <numeric>

#include "tensor/columns/hashing.h"
#include "tensor/columns/loops.h"

namespace tidecp::tensor {

class Lookup {
 public:
  explicit Lookup(Table& table)
      : table_(table),
        hashes_(table.size()),
        bits_(table.size()),
        found_(table.size(), 0),
        likely_(table.size() + 16),
        heads_(table.size()),
        blocks_(table.size()) {
    std::array<const Index*, kMaxModes> columns{};
    for (int mode = 0; mode < table.modes; ++mode) columns[mode] = table.index[mode].data();
    hash_cells(slice(columns, 0, table.modes), hashes_, bits_.data());
  }

  // Runs must come newest first.
  void search(const Run& run) {
    const size_t count = sift(run);
    place(run, count);
    for (size_t i = 0; i < std::min(count, kGroup); ++i) run.prefetch(blocks_[i]);
    for (size_t first = 0; first < count; first += kGroup) search_group(run, first, count);
  }

  std::span<const uint8_t> found() const { return found_; }

 private:
  static constexpr size_t kGroup = 16;
  static constexpr size_t kWordsAhead = 128;

  // Lists in `likely_` the rows that the run may have, and returns how many.
  size_t sift(const Run& run) {
    size_t first = 0;
    size_t end = table_.size();
    if (run.kind().is_tight()) {  // It may be one segment of many.
      Tuple past = run.last_cell();
      ++past.back();
      first = table_.lower_bound(run.first_cell(), first, end);
      end = table_.lower_bound(past, first, end);
    }
    uint32_t* const likely = likely_.data();
    size_t count = end - first;
    if (run.filter_.empty()) {
      std::iota(likely, likely + count, first);
    } else {
      count = pass_filter(run.filter_, first, end);
    }
    size_t kept = 0;
    for (const uint32_t row : std::span(likely, count)) {
      likely[kept] = row;
      kept += found_[row] == 0;
    }
    return kept;
  }

  // The words are fetched first, in a loop in which nothing waits for them.
  size_t pass_filter(std::span<const uint64_t> filter, size_t first, size_t end) {
    std::array<uint64_t, 256> words;
    size_t count = 0;
    for (; first < end; first += words.size()) {
      const size_t size = std::min(words.size(), end - first);
      const uint32_t* const hashes = &hashes_[first];
      const size_t ahead = std::min(kWordsAhead, hashes_.size() - first - size);
      for (size_t i = 0; i < size; ++i) {
        __builtin_prefetch(&filter[Run::filter_word(hashes[i + ahead], filter.size())], 0, 2);
        words[i] = filter[Run::filter_word(hashes[i], filter.size())];
      }
      count += list_covered({words.data(), size}, &bits_[first], first, &likely_[count]);
    }
    return count;
  }

  // Finds the block of each likely row, by binary searches that all take each step together.
  void place(const Run& run, size_t count) {
    const Run::Start* const starts = run.starts_.data();
    uint32_t* const blocks = blocks_.data();
    uint64_t* const heads = heads_.data();
    for (size_t i = 0; i < count; ++i) {
      heads[i] = head({table_.index[0][likely_[i]], table_.index[1][likely_[i]]});
      blocks[i] = 0;
    }
    for (size_t left = run.blocks(); left > 1; left -= left / 2) {
      const uint32_t half = left / 2;
      for (size_t i = 0; i < count; ++i) {
        blocks[i] += __builtin_unpredictable(starts[blocks[i] + half].head <= heads[i]) ? half : 0;
        __builtin_prefetch(&starts[blocks[i] + (left - half) / 2]);
      }
    }
    for (size_t i = 0; i < count; ++i) {
      if (blocks[i] == 0 || starts[blocks[i]].head != heads[i]) continue;
      blocks[i] = run.block_of(table_.cell(likely_[i]), 0, blocks[i] + 1);
    }
  }

  // The second mode rules out most of a block's cells, and usually all but one. A step in one block
  // waits for the last, so the processor is given those of several blocks to overlap.
  void search_group(const Run& run, size_t first, size_t count) {
    const size_t size = std::min(kGroup, count - first);
    const uint32_t* const rows = &likely_[first];
    for (size_t i = 0; i < size; ++i) {
      if (first + kGroup + i < count) run.prefetch(blocks_[first + kGroup + i]);
      run.find_columns(blocks_[first + i], columns_[i]);
      marks_[i] = columns_[i].index[1].equal_to(run.number_of(1, table_.index[1][rows[i]]));
    }
    for (int mode = 0; mode < table_.modes; mode += mode == 0 ? 2 : 1) {
      for (size_t i = 0; i < size; ++i) {
        narrow(marks_[i], columns_[i].index[mode],
               run.number_of(mode, table_.index[mode][rows[i]]));
      }
    }
    for (size_t i = 0; i < size; ++i) {
      if (marks_[i].empty()) continue;
      table_.before[rows[i]] = columns_[i].after.count(marks_[i].lowest());
      found_[rows[i]] = 1;
    }
  }

  static void narrow(Marks& marks, const Column& column, Index wanted) {
    if (column.coding.width == 0) {
      marks.keep_if(column.coding.base == wanted);
    } else if (marks.is_single()) {
      marks.keep_if(column.number(marks.lowest()) == wanted);
    } else if (!marks.empty()) {
      marks &= column.equal_to(wanted);
    }
  }

  Table& table_;
  Buffer<uint32_t> hashes_;  // These three go by row.
  Buffer<uint64_t> bits_;
  Buffer<uint8_t> found_;
  Buffer<uint32_t> likely_;
  Buffer<uint64_t> heads_;  // These two go by likely row.
  Buffer<uint32_t> blocks_;
  std::array<Run::Columns, kGroup> columns_;
  std::array<Marks, kGroup> marks_;
};

namespace {

void look_up_rest(std::span<const uint8_t> found, std::span<const ExtentPointer> extents,
                  Table& table) {
  if (extents.empty()) return;
  std::vector<uint32_t> rows;
  for (uint32_t row = 0; row < table.size(); ++row) {
    if (found[row] == 0) rows.push_back(row);
  }
  for (const ExtentPointer& extent : extents) extent->look_up(rows, table);
}

}  // namespace

void look_up(std::span<const RunPointer> runs, std::span<const ExtentPointer> extents,
             Table& table) {
  if (runs.empty() && extents.empty()) return;
  Lookup lookup(table);
  for (size_t i = runs.size(); i-- > 0;) lookup.search(*runs[i]);
  look_up_rest(lookup.found(), extents, table);
}

void look_up(CountTable& counts, std::span<const ExtentPointer> extents, Table& table) {
  Buffer<uint8_t> found;
  counts.find(table, found);
  look_up_rest(found, extents, table);
}

}  // namespace tidecp::tensor
