#include "engine/files/saved_files.h"

#include <spdlog/spdlog.h>

#include "base/ranges.h"

namespace tidecp::engine {
namespace {

using ledger::Region;
using ledger::Saved;
using tensor::CellStore;

std::vector<Range> ranges_of(const CellStore& store) {
  std::vector<Range> ranges(store.tiles().size());
  std::ranges::transform(store.tiles(), ranges.begin(), &tensor::Tile::range);
  return ranges;
}

// What is current of each file of a checkpoint, within a region.
std::vector<FilePart> current_parts(const Saved& saved, const Region& within) {
  const ledger::Checkpoint& checkpoint = saved.checkpoint;
  std::vector<FilePart> parts;
  for (const auto& [times, ranges] : saved.current) {
    if (!checkpoint.is_sealed() || !times.meets(within.times)) continue;
    std::map<const ledger::SealedFile*, std::vector<Range>> by_file;
    for (const Range range : intersection(ranges, within.ranges)) {
      auto tile = std::ranges::partition_point(
          checkpoint.tiles, [&](const auto& one) { return one.range.last < range.first; });
      for (; tile != checkpoint.tiles.end() && tile->range.first <= range.last; ++tile) {
        by_file[checkpoint.file_of(*tile)].push_back(overlap(range, tile->range));
      }
    }
    by_file.erase(nullptr);
    for (auto& [file, its] : by_file) {
      parts.push_back({*file, checkpoint.through, {overlap(times, within.times), std::move(its)}});
    }
  }
  return parts;
}

// It counts a page at the end of a range by the share of its positions that lie within.
uint64_t estimate_cells(const sealed::Reader& reader, std::span<const Range> ranges) {
  const auto width = [](Range range) { return static_cast<double>(range.last - range.first) + 1; };
  double cells = 0;
  for (const Range range : ranges) {
    for (const uint32_t number : reader.pages_meeting(range)) {
      const sealed::PageEntry& page = reader.directory().pages[number];
      cells += page.totals.nonzeros * width(overlap(range, page.range)) / width(page.range);
    }
  }
  return cells;
}

}  // namespace

void SavedFiles::attach(const Saved& saved, const Region& region, CellStore& store) const {
  std::vector<FilePart> kept;
  std::vector<std::shared_ptr<const sealed::Reader>> readers;
  for (FilePart& part : current_parts(saved, region)) {
    const auto& reader = readers.emplace_back(source_.open(part.file));
    if (pays(part.file, self_, estimate_cells(*reader, part.region.ranges))) {
      kept.push_back(std::move(part));
      continue;
    }
    store.read_in(reader, part.region.ranges, part.region.times, part.through);
  }
  spdlog::debug("of {} files of a period, {} are worth keeping", readers.size(), kept.size());
  attach(std::move(kept), store);
}

// Each call of the store's binds all of a file's labels, so the parts of one file go together.
void SavedFiles::attach(std::vector<FilePart> parts, CellStore& store) const {
  while (!parts.empty()) {
    const FilePart first = parts.front();
    std::vector<Range> ranges;
    std::erase_if(parts, [&](const FilePart& part) {
      const bool is_alike = part.file.identity == first.file.identity &&
                            part.through == first.through &&
                            part.region.times == first.region.times;
      if (is_alike) std::ranges::copy(part.region.ranges, std::back_inserter(ranges));
      return is_alike;
    });
    std::ranges::sort(ranges);
    store.attach(source_.open_to_keep(first.file), ranges, first.region.times, first.through);
  }
}

bool SavedFiles::are_worth_naming(std::span<const tensor::Tile* const> tiles, NodeId heir) const {
  std::map<const sealed::Reader*, std::pair<ledger::SealedFile, uint64_t>> by_file;
  for (const tensor::Tile* tile : tiles) {
    for (const auto& extent : tile->extents) {
      auto& [file, cells] = by_file[&reader_of(*extent)];
      if (cells == 0) file = source_.name_of(*extent);
      cells += extent->nonzeros();
    }
  }
  uint64_t paying = 0;
  uint64_t others = 0;
  for (const auto& [file, cells] : std::views::values(by_file)) {
    (pays(file, heir, cells) ? paying : others) += cells;
  }
  return paying > others;
}

std::vector<FilePart> SavedFiles::parts_of(const tensor::Tile& tile) const {
  std::vector<FilePart> parts(tile.extents.size());
  std::ranges::transform(tile.extents, parts.begin(), [this](const auto& extent) {
    return FilePart{
        source_.name_of(*extent), extent->stamp(), {extent->times(), {extent->range()}}};
  });
  return parts;
}

bool SavedFiles::should_swap_in(const FilePart& part, const CellStore& store) const {
  uint64_t used = 0;      // The cells that the store has in this file,
  uint64_t replaced = 0;  // and about how many more it could have there.
  for (const tensor::Tile& tile : store.tiles()) {
    std::vector<Range> lacking = intersection(part.region.ranges, {&tile.range, 1});
    uint64_t in_file = 0;
    uint64_t elsewhere = 0;
    for (const auto& extent : tile.extents_meeting(part.region.times)) {
      const std::array range{extent->range()};
      // Changes that came to nothing give the same file again, and leave memory only by a swap.
      if (reader_of(*extent).identity() == part.file.identity && extent->stamp() >= part.through) {
        in_file += extent->nonzeros();
        lacking = difference(lacking, range);
      } else if (!intersection(lacking, range).empty()) {
        elsewhere += extent->nonzeros();
      }
    }
    for (const tensor::SlabPointer& slab : tile.slabs_meeting(part.region.times)) {
      const bool has_older_runs = slab->since(part.through).size() < slab->runs().size();
      if (in_file == 0 || has_older_runs) elsewhere += slab->pieces();
    }
    used += in_file;
    if (!lacking.empty()) replaced += elsewhere;
  }
  return replaced > 0 && pays(part.file, self_, used + replaced);
}

bool SavedFiles::swap_in(std::span<const Saved> checkpoints, tensor::Times window,
                         CellStore& store) const {
  const size_t pieces_before = store.unsealed();
  const auto files_before = store.files();
  const Region owned{window, ranges_of(store)};
  std::vector<sealed::Identity> current;
  for (const Saved& saved : checkpoints) {
    for (const FilePart& part : current_parts(saved, owned)) {
      current.push_back(part.file.identity);
      try {
        if (!should_swap_in(part, store)) continue;
        store.seal(source_.open_to_keep(part.file), part.through, part.region.times);
      } catch (const Error& error) {
        // A cell that has cancelled since the save may have left no trace. The next save sees that.
        // A later save may also have freed the file.
        if (error.code() != Code::kConflict && error.code() != Code::kGone) throw;
        spdlog::debug("could not use a sealed file: {}", error.what());
      }
    }
  }
  // Files that have been replaced would otherwise keep their objects on the cluster's disks.
  store.load_if([&](const tensor::Extent& extent) {
    return std::ranges::count(current, reader_of(extent).identity()) == 0;
  });
  return store.unsealed() < pieces_before ||
         !std::ranges::is_permutation(store.files(), files_before);
}

std::pair<uint64_t, uint64_t> scatter_of(const CellStore& store, tensor::Times times) {
  std::set<const sealed::Reader*> readers;
  for (const tensor::Tile& tile : store.tiles()) {
    for (const auto& extent : tile.extents_meeting(times)) readers.insert(&reader_of(*extent));
  }
  uint64_t labels = 0;
  uint64_t most_labels = 0;
  for (const sealed::Reader* reader : readers) {
    labels += count_labels(*reader);
    most_labels = std::max(most_labels, count_labels(*reader));
  }
  uint64_t pieces = 0;
  for (const tensor::Tile& tile : store.tiles()) {
    for (const tensor::SlabPointer& slab : tile.slabs_meeting(times)) {
      if (times.contains(slab->times)) pieces += slab->pieces();
    }
  }
  return {pieces, labels - most_labels};
}

}  // namespace tidecp::engine
