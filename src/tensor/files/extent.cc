#include "tensor/files/extent.h"

#include <absl/container/flat_hash_map.h>

#include <numeric>

#include "tensor/columns/loops.h"
#include "tensor/files/page_check.h"
#include "tensor/files/page_search.h"
#include "tensor/labels/dictionary.h"
#include "tensor/runs/digest.h"
#include "tensor/runs/run_builder.h"

namespace tidecp::tensor {
namespace {

bool covers(Range outer, Range inner) {
  return outer.first <= inner.first && inner.last <= outer.last;
}

bool meet(Range a, Range b) { return a.first <= b.last && b.first <= a.last; }

// A file numbers its sources in the order of their keys. The search steps over those that have no
// index, since their keys are not in memory.
std::optional<Index> number_of_source(const Binding& binding, Key source) {
  const std::span<const Index> indexes = binding.indexes(0);
  const Labels& keys = binding.labels()[0];
  for (size_t first = 0, end = indexes.size(); first < end;) {
    const size_t middle = std::midpoint(first, end);
    size_t number = middle;
    while (number < end && indexes[number] == Dictionary::kAbsent) ++number;
    if (number == end || source < keys[indexes[number]]) {
      end = middle;
    } else if (source == keys[indexes[number]]) {
      return number;
    } else {
      first = number + 1;
    }
  }
  return std::nullopt;
}

}  // namespace

Extent::Extent(BindingPointer binding, Range range, Times times, bool has_all_times)
    : binding_(std::move(binding)), range_(range), times_(times), has_all_times_(has_all_times) {
  const std::vector<uint32_t> all = pages();
  first_page_ = all.empty() ? 0 : all.front();
  is_checked_ = std::vector<std::atomic<bool>>(all.size());
}

ExtentPointer Extent::of(const BindingPointer& binding, Range range, Times times) {
  const CellFile& file = *binding->file();
  std::vector<Key> bins = binding->times();
  std::erase_if(bins, [&](Key bin) { return !times.contains(bin); });
  if (bins.empty()) return nullptr;
  const auto [first, last] = std::ranges::minmax(bins);
  const bool has_all_times = bins.size() == binding->indexes(file.summary().modes - 1).size();
  const std::shared_ptr<Extent> extent(new Extent(binding, range, {first, last}, has_all_times));
  extent->read_edges();
  std::vector<uint32_t> partial;
  for (const uint32_t page : extent->pages()) {
    if (extent->has_all_of(page)) {
      extent->totals_ += file.page_totals(page);
    } else {
      partial.push_back(page);
    }
  }
  extent->read(partial, [&](const Run& run) {
    extent->totals_ += {run.size(), digest_of(run, binding->labels()), run.energy()};
  });
  return extent->nonzeros() > 0 ? extent : nullptr;
}

ExtentPointer Extent::part_of(const ExtentPointer& extent, Range range, Times times) {
  if (!meet(range, extent->range_) || !times.meets(extent->times_)) return nullptr;
  if (covers(range, extent->range_) && times.contains(extent->times_)) return extent;
  return of(extent->binding_, overlap(range, extent->range_), overlap(times, extent->times_));
}

ExtentPointer Extent::rebound(BindingPointer binding) const {
  const std::shared_ptr<Extent> same(
      new Extent(std::move(binding), range_, times_, has_all_times_));
  same->totals_ = totals_;
  same->edges_ = edges_;
  const std::scoped_lock lock(mutex_);
  same->nonzeros_by_time_ = nonzeros_by_time_;
  return same;
}

void Extent::read_edges() {
  std::vector<uint32_t> cut = pages();
  std::erase_if(cut, [&](uint32_t page) { return covers(range_, file()->page_range(page)); });
  read_pages(cut, [&](size_t number, const Run& page) { edges_[number] = trimmed(page); });
}

Run::Kind Extent::kind() const {
  return {file()->summary().modes, file()->summary().values, Run::Role::kPassing, stamp()};
}

size_t Extent::bytes() const {
  size_t sum = sizeof *this + is_checked_.size();
  for (const auto& [page, run] : edges_) sum += run ? run->bytes() : 0;
  return sum;
}

std::map<Key, int64_t> Extent::nonzeros_by_time() const {
  if (times_.first == times_.last) return {{times_.first, nonzeros()}};
  if (const std::scoped_lock lock(mutex_); !nonzeros_by_time_.empty()) return nonzeros_by_time_;
  std::map<Key, int64_t> sums;
  read(pages(), [&](const Run& run) {
    for (const auto& [time, cells] : run.nonzeros_by_time()) {
      sums[binding_->labels().back()[time]] += cells;
    }
  });
  const std::scoped_lock lock(mutex_);
  return nonzeros_by_time_ = sums;
}

std::vector<uint32_t> Extent::pages(Range within) const {
  if (!meet(within, range_)) return {};
  return file()->pages_meeting(overlap(within, range_));
}

void Extent::read_pages(std::span<const uint32_t> pages,
                        absl::FunctionRef<void(size_t, const Run&)> visitor) const {
  const Run::Kind of_pages = kind();
  file()->read_blocks(pages, [&](size_t number, BytesView blocks) {
    const Run page(of_pages, blocks, file()->page_totals(number), binding_->indexes(0).size());
    if (std::atomic<bool>& is_checked = is_checked_.at(number - first_page_); !is_checked) {
      const Range claimed = file()->page_range(number);
      check_page(page, claimed, *binding_, has_all_times_ && covers(range_, claimed));
      is_checked = true;
    }
    visitor(number, page);
  });
}

void Extent::read(std::span<const uint32_t> pages, RunVisitor visitor) const {
  read_numbered(pages, [&](const Run& numbered) { visitor(Run(numbered, *binding_)); });
}

void Extent::read_numbered(std::span<const uint32_t> pages, RunVisitor visitor) const {
  std::vector<uint32_t> inner;
  for (const uint32_t page : pages) {
    const auto edge = edges_.find(page);
    if (edge == edges_.end()) {
      inner.push_back(page);
    } else if (edge->second) {
      visitor(*edge->second);
    }
  }
  read_pages(inner, [&](size_t, const Run& page) {
    if (has_all_times_) return visitor(page);
    if (const RunPointer some = trimmed(page)) visitor(*some);
  });
}

// The source decides unless the range cuts its slice, so most blocks are left after one column.
// The file's other cells may have labels with no index.
Marks Extent::cells_within(const Run& page, size_t block, Range range) const {
  const Run indexed(page, *binding_);
  const std::vector<Labels>& labels = binding_->labels();
  Run::Pieces pieces;
  bool has_pieces = false;
  const bool lacks_labels = binding_->has_absent();
  const auto is_inside = [&](size_t i, bool is_whole) {
    const bool is_sure = is_whole && has_all_times_;
    if (is_sure && !lacks_labels) return true;
    if (!std::exchange(has_pieces, true)) indexed.decode(block, pieces);
    const Tuple& cell = pieces[i].cell;
    if (is_sure) {
      expect_bound(slice(cell, 0, labels.size()));
      return true;
    }
    return std::ranges::count(cell, Dictionary::kAbsent) == 0 &&
           times_.contains(labels.back()[cell[labels.size() - 1]]) &&
           (is_whole || range.contains(position_of(cell, labels, file()->summary().atom)));
  };
  std::array<Index, kBlockCells> sources;
  indexed.decode(block, 0, sources);
  Marks kept;
  for_each_streak(slice(sources, 0, page.block_size(block)), [&](size_t first, size_t end) {
    if (sources[first] == Dictionary::kAbsent) return;
    const Range slice = slice_of(labels[0][sources[first]]);
    for (size_t i = first; i < end && meet(slice, range); ++i) {
      kept.words[i / 64] |= uint64_t{is_inside(i, covers(range, slice))} << i % 64;
    }
  });
  return kept;
}

RunPointer Extent::trimmed(const Run& page) const {
  Table table(kind().modes);
  for (size_t block = 0; block < page.blocks(); ++block) {
    page.append_marked(block, cells_within(page, block, range_), table);
  }
  return build_run(kind(), table);
}

Runs Extent::load(Range within) const {
  const Range range = overlap(within, range_);
  RunSorter sorter(kind());
  read_pages(pages(within), [&](size_t number, const Run& page) {
    const Run indexed(page, *binding_);
    if (has_all_times_ && covers(range, file()->page_range(number))) {
      return indexed.append_blocks(0, page.blocks(), sorter.table());
    }
    for (size_t block = 0; block < page.blocks(); ++block) {
      indexed.append_marked(block, cells_within(page, block, range), sorter.table());
    }
  });
  return sorter.finish();
}

void Extent::load_source(Key source, RunSorter& sorter) const {
  const std::optional<Index> wanted = number_of_source(*binding_, source);
  if (!wanted) return;
  read_pages(pages(slice_of(source)), [&](size_t number, const Run& page) {
    Table& table = sorter.table();
    const size_t held = table.size();
    for (size_t block = 0; block < page.blocks(); ++block) {
      if (const auto [least, most] = page.span_of(block); *wanted < least || most < *wanted)
        continue;
      std::array<Index, kBlockCells> sources{};
      page.decode(block, 0, sources);
      Marks cells = numbers_like(sources, UINT32_MAX, *wanted);
      cells &= has_all_of(number) ? Marks::first(page.block_size(block))
                                  : cells_within(page, block, range_);
      page.append_marked(block, cells, table);
    }
    for (int mode = 0; mode < table.modes; ++mode)
      translate(binding_->indexes(mode).data(), std::span(table.index[mode]).subspan(held));
  });
}

void Extent::look_up(std::span<const uint32_t> rows, Table& table) const {
  const std::vector<Labels>& labels = binding_->labels();
  if (rows.empty()) return;
  PageSearch search(*binding_, rows.size());
  std::vector<std::pair<uint32_t, uint32_t>> wanted;  // Pages, each with a row.
  for (const uint32_t row : rows) {
    const Tuple cell = table.cell(row);
    bool is_known = search.may_have(cell);
    for (int mode = 0; mode < table.modes; ++mode) is_known &= cell[mode] < labels[mode].size();
    if (!is_known || !times_.contains(labels.back()[cell[table.modes - 1]])) continue;
    const Position position = position_of(cell, labels, file()->summary().atom);
    for (const uint32_t page : pages({position, position})) wanted.emplace_back(page, row);
  }
  std::ranges::sort(wanted);
  std::vector<uint32_t> numbers;
  for (const auto& [page, row] : wanted) {
    if (numbers.empty() || numbers.back() != page) numbers.push_back(page);
  }
  auto next = wanted.begin();
  std::vector<uint32_t> of_page;
  read_pages(numbers, [&](size_t number, const Run& page) {
    of_page.clear();
    for (; next != wanted.end() && next->first == number; ++next) of_page.push_back(next->second);
    search.look_up(page, of_page, table);
  });
}

size_t count_cells(std::span<const ExtentPointer> extents) {
  size_t cells = 0;
  for (const ExtentPointer& extent : extents) cells += extent->nonzeros();
  return cells;
}

std::vector<Extents> by_binding(std::span<const ExtentPointer> extents) {
  std::vector<Extents> groups;
  absl::flat_hash_map<const Binding*, size_t> places;
  for (const ExtentPointer& extent : extents) {
    const auto [place, is_new] = places.try_emplace(&extent->binding(), groups.size());
    (is_new ? groups.emplace_back() : groups[place->second]).push_back(extent);
  }
  return groups;
}

Extents rebind(std::span<const ExtentPointer> extents, const std::vector<Labels>& labels,
               absl::FunctionRef<void(int, std::span<Index>)> renumber) {
  const std::vector<Extents> groups = by_binding(extents);
  absl::flat_hash_map<const Binding*, BindingPointer> successors;
  for (const Extents& group : groups) successors[&group[0]->binding()];
  parallel_for(groups.size(), [&](size_t i, int /*slot*/) {
    const Binding& old = groups[i][0]->binding();
    Binding::Indexes indexes(labels.size());
    for (int mode = 0; std::cmp_less(mode, labels.size()); ++mode) {
      indexes[mode].resize(old.indexes(mode).size());
      std::ranges::copy(old.indexes(mode), indexes[mode].begin());
      renumber(mode, indexes[mode]);
    }
    successors.at(&old) =
        std::make_shared<Binding>(old.file(), old.stamp(), labels, std::move(indexes));
  });
  Extents rebound(extents.size());
  parallel_for(extents.size(), [&](size_t i, int /*slot*/) {
    rebound[i] = extents[i]->rebound(successors.at(&extents[i]->binding()));
  });
  return rebound;
}

}  // namespace tidecp::tensor
