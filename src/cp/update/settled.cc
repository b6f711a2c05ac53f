#include "cp/update/settled.h"

#include <algorithm>

#include "cp/solve/row_ops.h"
#include "cp/update/policy.h"
#include "tensor/block_kernels.h"

namespace tidecp::cp {

using tensor::Index;
using tensor::Labels;
using tensor::LabelSet;
using tensor::Marks;
using tensor::Matrix;

namespace {

// A set has room for this share more labels than there are, so that it is seldom copied.
constexpr size_t kSpareOneIn = 16;

void set_to(bool is_in, Index index, LabelSet& set) {
  is_in ? set.insert(index) : set.erase(index);
}

Verdicts judge(const Matrix& rows, const PerMode& grams, int mode, double unit, LabelSet restless) {
  const UpdatePolicy& policy = kUpdatePolicy;
  return {std::move(restless),
          strong_rows(rows, hadamard(grams, mode).diagonal(), policy.least_strong * unit),
          strong_rows(rows, inverse_diagonal(grams[mode]), policy.least_loud)};
}

// They travel as rows with a column for each set. Most are zeros, which cost nothing.
Verdicts shared(const Layout& layout, int mode, const Verdicts& own, Shards& marks) {
  LabelSet any(layout.keys(mode).size());
  for (const auto set : Verdicts::kSets)
    std::ranges::transform(any.words, (own.*set).words, any.words.begin(), std::bit_or());
  marks.own[mode] = Matrix(any.size() + 1, Verdicts::kSets.size());
  marks.core.set(mode, std::move(any));
  for (size_t s = 0; s < Verdicts::kSets.size(); ++s) {
    for (const Index i : (own.*Verdicts::kSets[s]).indexes())
      marks.own[mode]((*marks.core[mode])[i], s) = 1;
  }
  layout.share(marks, mode);

  const tensor::Factors copies = marks.copies.factors();
  const Indexes marked = copies.subsets[mode]->labels().indexes();
  Verdicts named;
  for (size_t s = 0; s < Verdicts::kSets.size(); ++s) {
    LabelSet& set = named.*Verdicts::kSets[s] = LabelSet(layout.cells().labels(mode).size());
    for (size_t i = 0; i < marked.size(); ++i) set_to(copies[mode](i, s) != 0, marked[i], set);
  }
  return named;
}

}  // namespace

std::vector<Verdicts> share_verdicts(const Layout& layout, const Shards& rows, const PerMode& grams,
                                     double unit, std::span<const LabelSet> restless) {
  std::vector<Verdicts> all;
  Shards marks{std::vector<Matrix>(layout.modes())};
  for (int mode = 0; mode + 1 < layout.modes(); ++mode) {
    all.push_back(judge(rows.own[mode], grams, mode, unit, restless[mode]));
    if (layout.team().size() > 1) all.back() = shared(layout, mode, all.back(), marks);
  }
  return all;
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
    for (const auto set : Verdicts::kSets) {
      (modes_[mode].*set)
          .words.resize((size + size / kSpareOneIn) / 32 + 1, set == &Verdicts::restless ? ~0U : 0);
    }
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
    for (const auto set : Verdicts::kSets)
      set_to((earlier.modes_[mode].*set).contains(was[i]), i, modes_[mode].*set);
  }
}

Settled::Pointer Settled::with(const Pointer& earlier, const News& news) {
  Settled settled(earlier.get(), news.labels);
  for (size_t mode = 0; mode < settled.modes_.size(); ++mode) {
    for (const auto set : Verdicts::kSets) {
      const bool only_adds = set == &Verdicts::restless && !news.settles;
      for (size_t place = 0; place < news.named[mode].size(); ++place) {
        const Index i = news.named[mode][place];
        const bool is_in = (news.verdicts[mode].*set).contains(news.is_narrowed ? place : i);
        if (is_in || !only_adds) set_to(is_in, i, settled.modes_[mode].*set);
      }
    }
  }
  return std::make_shared<const Settled>(std::move(settled));
}

Settled::Pointer Settled::within(const Pointer& earlier, const tensor::Cells& all) {
  if (!earlier || all.empty()) return nullptr;
  Settled settled(earlier.get(), all.labels());
  const std::vector<Indexes> named = all.named();
  for (size_t mode = 0; mode < settled.modes_.size(); ++mode) {
    std::vector<uint32_t>& words = settled.modes_[mode].restless.words;
    std::ranges::transform(
        words, LabelSet::of(32 * words.size(), named[mode]).words, words.begin(),
        [](uint32_t restless, uint32_t is_named) { return restless | ~is_named; });
  }
  return std::make_shared<const Settled>(std::move(settled));
}

Settled::Pointer Settled::fitted(const Pointer& settled, std::span<const Labels> labels) {
  bool fits = settled != nullptr;
  for (size_t mode = 0; fits && mode + 1 < labels.size(); ++mode) {
    fits = settled->labels_[mode].agrees_with(labels[mode]) &&
           labels[mode].size() <= 32 * settled->modes_[mode].restless.words.size();
  }
  return fits ? settled : std::make_shared<const Settled>(Settled(settled.get(), labels));
}

std::array<Marks, kMaxModes> Settled::unsettled_in(const tensor::Block& block) const {
  const auto cells_in = [&](size_t mode, LabelSet Verdicts::*set) {
    return tensor::cells_in(block, static_cast<int>(mode), (modes_[mode].*set).words.data());
  };
  std::array<Marks, kMaxModes> loud;
  for (size_t mode = 0; mode < modes_.size(); ++mode) loud[mode] = cells_in(mode, &Verdicts::loud);
  std::array<Marks, kMaxModes> unsettled;
  for (size_t mode = 0; mode < modes_.size(); ++mode) {
    unsettled[mode] = cells_in(mode, &Verdicts::restless);
    Marks pulling = Marks::first(block.size);
    for (size_t other = 0; other < modes_.size(); ++other) {
      if (other != mode) pulling &= loud[other];
    }
    if (pulling.empty()) continue;
    const Marks strong = cells_in(mode, &Verdicts::strong);
    for (size_t word = 0; word < pulling.words.size(); ++word)
      unsettled[mode].words[word] |= pulling.words[word] & ~strong.words[word];
  }
  return unsettled;
}

}  // namespace tidecp::cp
