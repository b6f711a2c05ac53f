#include "cp/update/settled.h"

#include <algorithm>

namespace tidecp::cp {

using tensor::Index;
using tensor::Labels;
using tensor::LabelSet;

// There is room for this share more labels than there are, so that the lists are seldom copied.
constexpr size_t kSpareOneIn = 16;

// They travel as rows of one column. Most are zeros, which cost nothing.
std::vector<Verdicts> share_verdicts(const Layout& layout, std::vector<Verdicts> own) {
  if (layout.team().size() == 1) return own;
  Shards marks;
  own.emplace_back(layout.keys(layout.modes() - 1).size());
  for (int mode = 0; Verdicts & some : own) {
    marks.core.set(mode++, LabelSet::where(some.size(), [&](size_t i) { return some[i] != 0; }));
    std::erase(some, 0);
    tensor::Matrix& rows = marks.own.emplace_back(some.size() + 1, 1);
    for (size_t i = 0; i < some.size(); ++i) rows(i, 0) = some[i];
  }
  layout.share(marks);

  const tensor::Factors copies = marks.copies.factors();
  std::vector<Verdicts> named;
  for (int mode = 0; mode + 1 < layout.modes(); ++mode) {
    Verdicts& some = named.emplace_back(layout.cells().labels(mode).size());
    for (size_t i = 0; const Index label : copies.subsets[mode]->labels().indexes()) {
      const float sent = copies[mode](i++, 0);
      some[label] = sent > 0 && sent <= UINT8_MAX ? static_cast<Verdict>(sent) : kUnjudged;
    }
  }
  return named;
}

Settled::Settled(const Settled* earlier, std::span<const Labels> labels)
    : labels_(labels.begin(), labels.end() - 1), modes_(labels_.size()) {
  for (size_t mode = 0; mode < labels_.size(); ++mode) {
    const bool agree = earlier != nullptr && earlier->labels_[mode].agrees_with(labels[mode]);
    if (agree) {
      modes_[mode] = earlier->modes_[mode];
      labels_[mode] = std::ranges::max(labels[mode], earlier->labels_[mode], {}, &Labels::size);
    }
    const size_t size = labels_[mode].size();
    modes_[mode].resize(size + size / kSpareOneIn, kUnjudged);
    if (earlier != nullptr && !agree) translate(*earlier, mode);
  }
}

void Settled::translate(const Settled& earlier, size_t mode) {
  tensor::Dictionary before;
  before.add(earlier.labels_[mode].to_vector());
  Indexes was(labels_[mode].size());
  before.find(labels_[mode].to_vector(), was);
  for (Index i = 0; i < was.size(); ++i) {
    if (was[i] != tensor::Dictionary::kAbsent) modes_[mode][i] = earlier.modes_[mode][was[i]];
  }
}

Settled::Pointer Settled::with(const Pointer& earlier, const News& news) {
  Settled settled(earlier.get(), news.labels);
  const Verdict kept = news.settles ? 0 : kRestless;
  for (size_t mode = 0; mode < settled.modes_.size(); ++mode) {
    for (size_t place = 0; place < news.named[mode].size(); ++place) {
      const Index i = news.named[mode][place];
      Verdict& verdict = settled.modes_[mode][i];
      verdict = (verdict & kept) | news.verdicts[mode][news.is_narrowed ? place : i];
    }
  }
  return std::make_shared<const Settled>(std::move(settled));
}

Settled::Pointer Settled::within(const Pointer& earlier, const Layout& layout,
                                 std::span<const Verdicts> by_size) {
  if (!earlier || layout.cells().empty()) return nullptr;
  Settled settled(earlier.get(), layout.cells().labels());
  for (size_t mode = 0; mode < settled.modes_.size(); ++mode) {
    Verdicts kept(settled.modes_[mode].size(), kUnjudged);
    for (const Index i : layout.named()[mode].indexes()) {
      const Verdict before = settled.modes_[mode][i];
      const Verdict lasting = kRestless | kAudible | (mode == 1 ? kNoBurst << kBurstShift : 0);
      if (before != kUnjudged) kept[i] = (before & lasting) | by_size[mode][i];
    }
    settled.modes_[mode] = std::move(kept);
  }
  return std::make_shared<const Settled>(std::move(settled));
}

Settled::Pointer Settled::fitted(const Pointer& settled, std::span<const Labels> labels) {
  bool fits = settled != nullptr;
  for (size_t mode = 0; fits && mode + 1 < labels.size(); ++mode) {
    fits = settled->labels_[mode].agrees_with(labels[mode]) &&
           labels[mode].size() <= settled->modes_[mode].size();
  }
  return fits ? settled : std::make_shared<const Settled>(Settled(settled.get(), labels));
}

void Settled::look_up(const tensor::Block& block, int mode, Verdict* out) const {
  std::transform(block.index[mode].begin(), block.index[mode].begin() + block.size, out,
                 [verdicts = modes_[mode].data()](Index i) { return verdicts[i]; });
}

}  // namespace tidecp::cp
