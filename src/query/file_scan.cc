#include "query/file_scan.h"

#include "sealed/selection.h"
#include "tensor/columns/loops.h"

namespace tidecp::query {
namespace {

using tensor::Extent;

// The extents that share a file and its times, and so one look at its index.
class FileScan {
 public:
  FileScan(const Extent& extent, const Sink& sink)
      : extent_(extent), reader_(static_cast<const sealed::Reader&>(*extent.file())), sink_(sink) {}

  void add(Range range) { ranges_.push_back(range); }
  void select();
  std::span<const uint32_t> pages() const { return selection_->pages(); }
  void read(std::span<const uint32_t> pages, int slot) const;

 private:
  const Extent& extent_;  // The first.
  const sealed::Reader& reader_;
  const Sink& sink_;
  std::vector<Range> ranges_;
  std::optional<sealed::Selection> selection_;
  Collector::Unsure unsure_;
};

void FileScan::select() {
  sealed::Selection::KeySets keys{};
  for (int mode = 0; mode < sink_.modes; ++mode) {
    if (sink_.keys[mode]) keys[mode] = &*sink_.keys[mode];
  }
  const flows::KeyRanges times = sink_.query.times_within(sink_.modes, extent_.times());
  keys[sink_.modes - 1] = &times;
  selection_.emplace(reader_, ranges_, keys);
  if (!sink_.is_flows || pages().empty()) return;
  const size_t ports = reader_.directory().modes[flows::kPort].labels;
  const std::vector<uint32_t> unsure = sealed::numbers_in(reader_, flows::kPort, sink_.unsure);
  if (!unsure.empty()) unsure_.emplace(flows::kPort, tensor::LabelSet::of(ports, unsure), ports);
}

void FileScan::read(std::span<const uint32_t> pages, int slot) const {
  sealed::LazyKeys keys(reader_);
  Collector collector(sink_, slot, unsure_, extent_.binding());
  // A mode with one label, as time usually is, keeps the zeros that the block starts with.
  tensor::Block block{};
  std::vector<uint8_t> varying = sink_.decoded(unsure_.has_value());
  std::erase_if(varying, [&](uint8_t mode) { return reader_.directory().modes[mode].labels == 1; });
  sealed::BlockCounts checked;
  reader_.read_pages(pages, [&](const sealed::Page& page) {
    for (size_t number = 0; number < page.blocks(); ++number) {
      const tensor::Marks passed = selection_->choose(page, number, varying, keys, block);
      if (passed.empty()) continue;
      const tensor::Column& counts = page.counts(number);
      if (counts.coding.style == tensor::Style::kDoubles) page.decode_counts(number, checked);
      collector.add(block, passed, nullptr, counts);
    }
    return true;
  });
  collector.flush();
}

void read_all(std::span<FileScan> scans, Effort& effort) {
  effort.for_each(scans.size(), [&](size_t i, int /*slot*/) { scans[i].select(); });
  const size_t step_pages = effort.policy().step_pages;
  std::vector<std::pair<const FileScan*, std::span<const uint32_t>>> steps;
  for (const FileScan& scan : scans) {
    for (size_t first = 0; first < scan.pages().size(); first += step_pages) {
      steps.emplace_back(&scan, tensor::slice(scan.pages(), first, step_pages));
    }
  }
  effort.for_each(steps.size(),
                  [&](size_t i, int slot) { steps[i].first->read(steps[i].second, slot); });
}

}  // namespace

void scan_files(std::span<const tensor::ExtentPointer> extents, const Sink& sink, Effort& effort) {
  const flows::KeyRanges times = sink.query.times_within(sink.modes);
  std::vector<FileScan> scans;
  absl::flat_hash_map<std::tuple<const tensor::Binding*, Key, Key>, size_t> places;
  for (const tensor::ExtentPointer& extent : extents) {
    const auto [first, last] = extent->times();
    if (times.meeting(first, last).empty()) continue;
    const auto [place, is_new] =
        places.try_emplace({&extent->binding(), first, last}, scans.size());
    if (is_new) scans.emplace_back(*extent, sink);
    scans[place->second].add(extent->range());
  }
  // A selection has a bit for each of a file's labels, so only some are kept at once.
  while (!scans.empty()) {
    const size_t some = std::min(scans.size(), effort.policy().files_at_once);
    read_all(std::span(scans).last(some), effort);
    for (size_t i = 0; i < some; ++i) scans.pop_back();
  }
}

}  // namespace tidecp::query
