#include "query/run_scan.h"

namespace tidecp::query {

using tensor::Condition;
using tensor::Index;
using tensor::LabelSet;
using tensor::Marks;
using tensor::Run;

void RunScan::add(const tensor::Slab& slab) {
  if (times_.meeting(slab.times.first, slab.times.last).empty()) return;
  for (const tensor::RunPointer& run : slab.runs()) runs_.push_back(run.get());
}

// Looks up the wanted keys, or tests every label, whichever are fewer.
LabelSet RunScan::labels_in(int mode, const flows::KeyRanges& wanted) const {
  const tensor::Labels& labels = labels_[mode];
  const std::optional<std::vector<Key>> keys = wanted.listed(labels.size() / 4);
  if (!keys) {
    return LabelSet::where(labels.size(), [&](size_t i) { return wanted.contains(labels[i]); });
  }
  std::vector<Index> indexes = store_.indexes_of(mode, *keys);
  // The dictionary is shared with the live store, so it may have grown.
  std::erase_if(indexes, [&](Index index) { return index >= labels.size(); });
  return LabelSet::of(labels.size(), indexes);
}

std::vector<RunScan::Step> RunScan::plan(size_t step_blocks) {
  for (int mode = 0; mode < store_.modes(); ++mode) {
    const bool is_time = mode + 1 == store_.modes();
    if (!is_time && !sink_.keys[mode]) continue;
    Condition condition(mode, labels_in(mode, is_time ? times_ : *sink_.keys[mode]),
                        labels_[mode].size());
    if (condition.share() == 0) return {};
    if (condition.share() < 1) conditions_.push_back(std::move(condition));
  }
  if (sink_.is_flows) {
    Condition unsure(flows::kPort, labels_in(flows::kPort, sink_.unsure),
                     labels_[flows::kPort].size());
    if (unsure.share() > 0) unsure_ = std::move(unsure);
  }
  std::ranges::sort(conditions_, {}, &Condition::share);
  const auto sources = std::ranges::find(conditions_, 0, &Condition::mode);
  if (sources != conditions_.end()) sources_ = &*sources;

  std::vector<Step> steps;
  for (const Run* run : runs_) {
    const size_t first = sources_ != nullptr ? run->block_of({sources_->first()}) : 0;
    const size_t end = sources_ != nullptr ? run->block_of({sources_->end()}) + 1 : run->blocks();
    for (size_t block = first; block < end; block += step_blocks) {
      steps.push_back({run, block, std::min(block + step_blocks, end)});
    }
  }
  return steps;
}

void RunScan::read(Effort& effort) {
  if (runs_.empty()) return;
  const std::vector<Step> steps = plan(effort.policy().step_blocks);
  effort.for_each(steps.size(), [&](size_t i, int slot) { read(steps[i], slot); });
}

void RunScan::read(const Step& step, int slot) const {
  const Run& run = *step.run;
  Collector collector(sink_, slot, unsure_, labels_);
  const std::vector<uint8_t> decoded = sink_.decoded(unsure_.has_value());
  tensor::Block block{};
  for (size_t number = step.first_block; number < step.end_block; ++number) {
    const auto [least, greatest] = run.span_of(number);
    if (sources_ != nullptr && !sources_->may_allow(least, greatest)) continue;
    run.read_ahead(number);
    block.size = run.block_size(number);
    const Marks passed = tensor::choose(conditions_, decoded, block, [&](int mode) {
      run.decode(number, mode, block.index[mode]);
    });
    if (passed.empty()) continue;
    const auto [before, after] = run.counts(number);
    collector.add(block, passed, &before, after);
  }
  collector.flush();
}

}  // namespace tidecp::query
