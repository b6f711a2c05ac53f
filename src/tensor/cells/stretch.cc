#include "tensor/cells/stretch.h"

#include <hwy/contrib/sort/vqsort.h>

#include <numeric>

#include "tensor/labels/label_set.h"

namespace tidecp::tensor {

size_t Stretch::pieces() const {
  if (run != nullptr) return std::min(last * kBlockCells, run->size()) - first * kBlockCells;
  size_t cells = 0;
  for (size_t page = first; page < last; ++page)
    cells += extent->file()->page_totals(page).nonzeros;
  return cells;
}

void Stretch::read(absl::FunctionRef<void(const Run&, size_t, size_t)> visitor) const {
  if (run != nullptr) return visitor(*run, first, last);
  std::vector<uint32_t> pages(last - first);
  // A full stretch is most likely part of a scan. What follows should be on its way from the disk.
  constexpr size_t kPagesAhead = 256;
  if (pages.size() == kMostPages && last + kPagesAhead <= extent->file()->page_count()) {
    std::iota(pages.begin(), pages.end(), first + kPagesAhead);
    extent->file()->read_ahead(pages);
  }
  std::iota(pages.begin(), pages.end(), first);
  const auto visit = [&](const Run& page) { visitor(page, 0, page.blocks()); };
  is_numbered ? extent->read_numbered(pages, visit) : extent->read(pages, visit);
}

PageFinder::PageFinder(const Extents& extents, const Labels& keys, const LabelSet* sources) {
  // Placing a source costs as much as passing over this many cells.
  constexpr size_t kCellsForSource = 32;
  const size_t sealed = count_cells(extents);
  if (sources == nullptr || sealed == 0 || sources->size() * kCellsForSource > sealed) return;
  Buffer<Position>& slices = slices_.emplace();
  for (const Index source : sources->indexes()) {
    if (source < keys.size()) slices.push_back(row_position(0, keys[source]));
  }
  thread_local const hwy::Sorter sorter;
  sorter(slices.data(), slices.size(), hwy::SortAscending());
}

std::vector<uint32_t> PageFinder::pages_of(const Extent& extent) const {
  std::vector<uint32_t> pages = extent.pages();
  if (!slices_) return pages;
  std::erase_if(pages, [&](uint32_t page) {
    const Range range = extent.file()->page_range(page);
    const auto next = std::ranges::lower_bound(*slices_, range.first & kSliceMask);
    return next == slices_->end() || *next > range.last;
  });
  return pages;
}

std::vector<Stretch> stretches_of(std::span<const RunPointer> runs) {
  std::vector<Stretch> stretches;
  for (const RunPointer& run : runs) {
    for (size_t first = 0; first < run->blocks(); first += Stretch::kMostBlocks) {
      stretches.push_back(
          {run.get(), first, std::min(first + Stretch::kMostBlocks, run->blocks())});
    }
  }
  return stretches;
}

std::vector<Stretch> stretches_of(const Extents& extents, const PageFinder& finder) {
  std::vector<Stretch> stretches;
  for (const ExtentPointer& extent : extents) {
    Stretch* open = nullptr;
    for (const uint32_t page : finder.pages_of(*extent)) {
      if (open == nullptr || open->last != page || page - open->first == Stretch::kMostPages) {
        open = &stretches.emplace_back(Stretch{nullptr, page, page, extent.get()});
      }
      ++open->last;
    }
  }
  return stretches;
}

std::vector<Stretch> stretches_of(const Cells& cells) {
  std::vector<Stretch> stretches = stretches_of(cells.unsealed_runs());
  for (const Extents& of_file : by_binding(cells.extents())) {
    std::ranges::copy(stretches_of(of_file), std::back_inserter(stretches));
  }
  return stretches;
}

size_t count_pieces(std::span<const Stretch> stretches) {
  size_t pieces = 0;
  for (const Stretch& stretch : stretches) pieces += stretch.pieces();
  return pieces;
}

void for_each_sampled(const Cells& cells, size_t step,
                      absl::FunctionRef<void(const Run&, size_t)> visitor) {
  size_t i = step / 2;
  const auto take = [&](const Run& run) {
    for (; i < run.size(); i += step) visitor(run, i);
    i -= run.size();
  };
  for (const RunPointer& run : cells.unsealed_runs()) take(*run);
  for (const ExtentPointer& extent : cells.extents()) {
    for (const uint32_t page : extent->pages()) {
      const size_t size = extent->file()->page_totals(page).nonzeros;
      i < size ? extent->read({&page, 1}, take) : void(i -= size);
    }
  }
}

}  // namespace tidecp::tensor
