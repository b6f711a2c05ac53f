#include "cp/update/settled.h"

#include <algorithm>
#include <atomic>
#include <limits>

#include "tensor/block_kernels.h"
#include "tensor/loops.h"

namespace tidecp::cp {

using tensor::Index;
using tensor::Labels;

namespace {

// A source is settled if it has this many times the pieces that it may get before the next flush:
// those that it got before the last, and a few more.
constexpr uint32_t kLeastMultiple = 8;
constexpr uint32_t kFewMore = 8;

constexpr uint32_t kMostAbsorbed = std::numeric_limits<uint16_t>::max();

// A set has room for this share more labels than there are, so that it is seldom copied.
constexpr size_t kSpareOneIn = 16;

// The pieces of a source are adjacent, so they are counted together.
std::vector<uint32_t> pieces_by_source(const tensor::Cells& cells) {
  std::vector<uint32_t> counts(cells.labels(0).size());
  const auto count = [&](const tensor::Run& run) {
    std::array<Index, tensor::kBlockCells> sources;
    for (size_t block = 0; block < run.blocks(); ++block) {
      run.read_ahead(block);
      run.decode(block, 0, sources);
      tensor::for_each_streak(tensor::slice(sources, 0, run.block_size(block)), [&](size_t first,
                                                                                    size_t end) {
        std::atomic_ref(counts[sources[first]]).fetch_add(end - first, std::memory_order_relaxed);
      });
    }
  };
  tensor::parallel_if_large(cells.pieces(), cells.parts(),
                            [&](size_t part, int /*slot*/) { cells.read_part(part, count); });
  return counts;
}

// A large time bin has runs of its own, and a small one does not matter.
tensor::Cells of_newest_bin(const tensor::Cells& all, const Indexes& bins) {
  if (bins.empty()) return all;
  const int time = all.modes() - 1;
  const Index newest = std::ranges::max(bins, {}, [&](Index i) { return all.labels(time)[i]; });
  tensor::Runs runs = all.unsealed_runs();
  std::erase_if(runs, [&](const auto& run) {
    return run->first_cell()[time] != newest || run->last_cell()[time] != newest;
  });
  return {all.values(), all.labels(), std::move(runs)};
}

}  // namespace

Settled::Settled(const Settled* earlier, std::span<const Labels> labels)
    : labels_(labels.begin(), labels.end()), sets_(labels.size()) {
  for (size_t mode = 0; mode < labels.size(); ++mode) {
    const bool agree = earlier != nullptr && earlier->labels_[mode].agrees_with(labels[mode]);
    if (agree) {
      sets_[mode] = earlier->sets_[mode];
      if (mode == 0) absorbed_ = earlier->absorbed_;
      labels_[mode] = std::ranges::max(labels[mode], earlier->labels_[mode], {}, &Labels::size);
    }
    const size_t size = labels_[mode].size();
    sets_[mode].words.resize((size + size / kSpareOneIn) / 32 + 1);
    if (mode == 0) absorbed_.resize(size);
    if (earlier != nullptr && !agree) translate(*earlier, mode);
  }
}

void Settled::translate(const Settled& earlier, size_t mode) {
  tensor::Dictionary before;
  before.add(earlier.labels_[mode].to_vector());
  Indexes was(labels_[mode].size());
  before.find(labels_[mode].to_vector(), was);
  for (Index i = 0; i < was.size(); ++i) {
    if (was[i] == tensor::Dictionary::kAbsent) continue;
    if (earlier.sets_[mode].contains(was[i])) sets_[mode].insert(i);
    if (mode == 0) absorbed_[i] = earlier.absorbed_[was[i]];
  }
}

void Settled::add(const tensor::Cells& cells, std::span<const Indexes> named, bool recent) {
  const std::vector<uint32_t> pieces = pieces_by_source(cells);
  for (const Index i : named[0]) {
    auto& [all, late] = absorbed_[i];
    all = std::min(all + pieces[i], kMostAbsorbed);
    if (recent) late = std::min(late + pieces[i], kMostAbsorbed);
    const uint64_t awaited = uint64_t{recent ? pieces[i] : 0} + kFewMore;
    sets_[0].erase(i);
    if (all == kMostAbsorbed || all >= kLeastMultiple * awaited) sets_[0].insert(i);
  }
  for (size_t mode = 1; mode < sets_.size(); ++mode) {
    for (const Index i : named[mode]) sets_[mode].insert(i);
  }
}

Settled::Pointer Settled::after_sweep(const tensor::Cells& all,
                                      std::span<const tensor::LabelSet> named) {
  std::vector<Indexes> indexes(named.size());
  std::ranges::transform(named, indexes.begin(), &tensor::LabelSet::indexes);
  Settled settled(nullptr, all.labels());
  settled.add(all, indexes, /*recent=*/false);
  const std::vector<uint32_t> late = pieces_by_source(of_newest_bin(all, indexes.back()));
  for (const Index i : indexes[0]) settled.absorbed_[i].late = std::min(late[i], kMostAbsorbed);
  return std::make_shared<const Settled>(std::move(settled));
}

Settled::Pointer Settled::with(const Pointer& earlier, const tensor::Cells& cells, bool recent) {
  Settled settled(earlier.get(), cells.labels());
  settled.add(cells, cells.named(), recent);
  return std::make_shared<const Settled>(std::move(settled));
}

Settled::Pointer Settled::with_times(const Settled& earlier, const tensor::Cells& changes) {
  auto settled = std::make_shared<Settled>(earlier);
  for (const Index i : changes.named(changes.modes() - 1)) settled->sets_.back().insert(i);
  return settled;
}

Settled::Pointer Settled::fitted(const Pointer& settled, std::span<const Labels> labels) {
  bool fits = settled != nullptr;
  for (size_t mode = 0; fits && mode < labels.size(); ++mode) {
    fits = settled->labels_[mode].agrees_with(labels[mode]) &&
           labels[mode].size() <= 32 * settled->sets_[mode].words.size();
  }
  return fits ? settled : std::make_shared<const Settled>(Settled(settled.get(), labels));
}

double Settled::late_share() const {
  double all = 1;
  double late = 0;
  for (const Pieces pieces : absorbed_) {
    if (pieces.all == kMostAbsorbed) continue;
    all += pieces.all;
    late += pieces.late;
  }
  return late / all;
}

Indexes Settled::young(size_t labels, size_t most, double least) const {
  Indexes sources;
  for (size_t i = labels; i-- > 0 && sources.size() < most;) {
    const Pieces pieces = i < absorbed_.size() ? absorbed_[i] : Pieces();
    if (pieces.all < kMostAbsorbed && pieces.late >= least * pieces.all) sources.push_back(i);
  }
  return sources;
}

tensor::Marks Settled::cells_in(const tensor::Block& block, int mode) const {
  return tensor::cells_in(block, mode, sets_[mode].words.data());
}

}  // namespace tidecp::cp
