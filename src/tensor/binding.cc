#include "tensor/binding.h"

#include <numeric>

#include "base/parallel.h"
#include "tensor/dictionary.h"
#include "tensor/table.h"

namespace tidecp::tensor {
namespace {

LabelSet set_of(std::span<const Index> indexes, size_t labels) {
  LabelSet set(labels);
  for (const Index index : indexes) {
    if (index < labels) set.insert(index);
  }
  return set;
}

}  // namespace

template <class Number>
NumberFinder<Number>::NumberFinder(std::span<const Index> indexes, size_t labels)
    : labels_(labels), named_(set_of(indexes, labels)), numbers_(named_.size()) {
  for (size_t number = 0; number < indexes.size(); ++number) {
    if (indexes[number] < labels) numbers_[named_.before(indexes[number])] = number;
  }
}

Binding::Binding(std::shared_ptr<const CellFile> file, Stamp stamp, std::vector<Labels> labels,
                 Indexes indexes)
    : file_(std::move(file)),
      stamp_(stamp),
      labels_(std::move(labels)),
      indexes_(std::move(indexes)) {
  for (size_t mode = 0; mode < indexes_.size(); ++mode) {
    has_absent_[mode] = std::ranges::count(indexes_[mode], Dictionary::kAbsent) > 0;
  }
  for (size_t page = 0; page < file_->page_count(); ++page) {
    nonzeros_ += file_->page_totals(page).nonzeros;
  }
}

BindingPointer Binding::to_own_keys(std::shared_ptr<const CellFile> file, Stamp stamp) {
  std::vector<Labels> labels(file->summary().modes);
  Indexes indexes(labels.size());
  parallel_for(labels.size(), [&](size_t mode, int /*slot*/) {
    labels[mode] = Labels(file->read_keys(static_cast<int>(mode)));
    indexes[mode].resize(labels[mode].size());
    std::iota(indexes[mode].begin(), indexes[mode].end(), 0);
  });
  return std::make_shared<Binding>(std::move(file), stamp, std::move(labels), std::move(indexes));
}

size_t Binding::bytes() const {
  constexpr size_t kDirectoryBytesPerPage = 80;
  size_t sum = sizeof *this + kDirectoryBytesPerPage * file_->page_count();
  for (const Buffer<Index>& indexes : indexes_) sum += indexes.size() * sizeof(Index);
  const std::scoped_lock lock(mutex_);
  return sum + (inverse_.sources ? inverse_.sources->bytes() : 0) +
         (inverse_.seconds ? inverse_.seconds->bytes() : 0);
}

Binding::Inverse Binding::inverse(size_t cells) const {
  constexpr size_t kLabelsForLookUp = 1000;
  const std::scoped_lock lock(mutex_);
  looked_up_ += cells;
  if (!inverse_.sources) {
    inverse_.sources = std::make_shared<NumberFinder<uint32_t>>(indexes_[0], labels_[0].size());
  }
  if (!inverse_.seconds && kLabelsForLookUp * looked_up_ > indexes_[1].size()) {
    inverse_.seconds = std::make_shared<NumberFinder<uint16_t>>(indexes_[1], labels_[1].size());
  }
  return inverse_;
}

void Binding::forget_inverse() const {
  const std::scoped_lock lock(mutex_);
  inverse_ = {};
  looked_up_ = 0;
}

std::vector<Key> Binding::times() const {
  std::vector<Key> keys;
  for (const Index index : indexes_.back()) {
    if (index != Dictionary::kAbsent) keys.push_back(labels_.back()[index]);
  }
  return keys;
}

void Binding::translate(int mode, std::span<uint32_t> numbers) const {
  const Index* const indexes = indexes_[mode].data();
  // A page is sorted by its numbers in mode 0.
  if (indexes_[mode].size() == 1 || (mode == 0 && numbers.front() == numbers.back())) {
    return void(std::ranges::fill(numbers, Index{indexes[numbers.front()]}));
  }
  mode == 1 ? translate_cold(indexes, numbers) : tensor::translate(indexes, numbers);
}

std::shared_ptr<const Binding::Named> Binding::named_by(Totals cells,
                                                        absl::FunctionRef<Named()> find) const {
  if (const std::scoped_lock lock(mutex_);
      named_ && naming_.nonzeros == cells.nonzeros && naming_.digest == cells.digest) {
    return named_;
  }
  auto found = std::make_shared<const Named>(find());
  const std::scoped_lock lock(mutex_);
  naming_ = cells;
  return named_ = std::move(found);
}

}  // namespace tidecp::tensor
