#include "tensor/files/binding.h"

#include <atomic>
#include <map>

#include "tensor/columns/loops.h"
#include "tensor/columns/table.h"
#include "tensor/labels/dictionary.h"

namespace tidecp::tensor {
namespace {

// A look-up without the finder of the second mode costs as much as so many of its labels do.
constexpr size_t kLabelsForLookUp = 1000;

LabelSet set_of(std::span<const Index> indexes, size_t labels) {
  LabelSet set(labels);
  for (const Index index : indexes) {
    if (index < labels) set.insert(index);
  }
  return set;
}

// For each mode but the last, the numbers that these pages name.
std::vector<LabelSet> numbers_in(const CellFile& file, std::span<const uint32_t> pages) {
  constexpr size_t kPagesAtOnce = 32;
  const Run::Kind kind{file.summary().modes, file.summary().values};
  std::vector<LabelSet> named;
  for (int mode = 0; mode + 1 < kind.modes; ++mode) named.emplace_back(file.label_count(mode));
  const auto mark = [&](size_t page, BytesView blocks) {
    const Run run(kind, blocks, file.page_totals(page), file.label_count(0));
    std::array<Index, kBlockCells> numbers;
    for (size_t block = 0; block < run.blocks(); ++block) {
      for (int mode = 0; mode + 1 < kind.modes; ++mode) {
        run.decode(block, mode, numbers);
        for (const Index number : slice(numbers, 0, run.block_size(block))) {
          const std::atomic_ref word(named[mode].words[number / 32]);
          const uint32_t bit = 1U << number % 32;
          if ((word.load(std::memory_order_relaxed) & bit) == 0) word |= bit;
        }
      }
    }
  };
  parallel_for(divide_up(pages.size(), kPagesAtOnce), [&](size_t i, int /*slot*/) {
    file.read_blocks(slice(pages, i * kPagesAtOnce, kPagesAtOnce), mark);
  });
  return named;
}

// Some of a file's labels.
struct Numbered {
  std::vector<uint32_t> numbers;
  std::vector<Key> keys;

  void add(uint32_t number, Key key) {
    numbers.push_back(number);
    keys.push_back(key);
  }
};

// The index of each wanted number. All threads find the known keys. The others are added in the
// order of their numbers, whatever the threads do.
Buffer<Index> bind_mode(const CellFile& file, int mode,
                        std::optional<std::span<const uint32_t>> wanted, Dictionary& dictionary) {
  Buffer<Index> indexes(file.label_count(mode), Dictionary::kAbsent);
  std::mutex mutex;
  std::map<size_t, Numbered> unknown;
  file.visit_keys(mode, wanted, [&](size_t first, std::span<const Key> keys) {
    Numbered some;
    if (wanted) {
      auto number = std::ranges::lower_bound(*wanted, first);
      for (; number != wanted->end() && *number < first + keys.size(); ++number) {
        some.add(*number, keys[*number - first]);
      }
      keys = some.keys;
    }
    std::vector<Index> found(keys.size());
    dictionary.find(keys, found);
    Numbered absent;
    for (size_t i = 0; i < keys.size(); ++i) {
      const uint32_t number = wanted ? some.numbers[i] : first + i;
      indexes[number] = found[i];
      if (found[i] == Dictionary::kAbsent) absent.add(number, keys[i]);
    }
    const std::scoped_lock lock(mutex);
    if (!absent.keys.empty()) unknown[first] = std::move(absent);
  });
  for (const auto& [first, absent] : unknown) {
    std::vector<Index> added(absent.keys.size(), Dictionary::kAbsent);
    dictionary.add_absent([&keys = absent.keys](size_t i) { return keys[i]; }, added);
    for (size_t i = 0; i < added.size(); ++i) indexes[absent.numbers[i]] = added[i];
  }
  return indexes;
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

// An extent needs to know all of its file's times.
BindingPointer Binding::of(std::shared_ptr<const CellFile> file, Stamp stamp,
                           std::span<const std::shared_ptr<Dictionary>> dictionaries,
                           std::optional<std::span<const uint32_t>> pages) {
  const int modes = file->summary().modes;
  const std::vector<LabelSet> named = pages ? numbers_in(*file, *pages) : std::vector<LabelSet>();
  std::vector<Labels> labels;
  Indexes indexes;
  for (int mode = 0; mode < modes; ++mode) {
    Dictionary& dictionary = *dictionaries[mode];
    indexes.push_back(pages && mode + 1 < modes
                          ? bind_mode(*file, mode, named[mode].indexes(), dictionary)
                          : bind_mode(*file, mode, std::nullopt, dictionary));
    labels.push_back(dictionary.labels());
  }
  return std::make_shared<Binding>(std::move(file), stamp, std::move(labels), std::move(indexes));
}

size_t Binding::bytes() const {
  constexpr size_t kDirectoryBytesPerPage = 80;
  size_t sum = sizeof *this + kDirectoryBytesPerPage * file_->page_count();
  for (const Buffer<Index>& indexes : indexes_) sum += indexes.size() * sizeof(Index);
  const std::scoped_lock lock(mutex_);
  for (size_t mode = 0; energies_.result && mode < energies_.result->size(); ++mode)
    sum += (*energies_.result)[mode].size() * sizeof(uint16_t);
  return sum + (inverse_.sources ? inverse_.sources->bytes() : 0) +
         (inverse_.seconds ? inverse_.seconds->bytes() : 0);
}

Binding::Inverse Binding::inverse(size_t cells) const {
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
  if (kLabelsForLookUp * std::exchange(looked_up_, 0) <= indexes_[1].size()) inverse_ = {};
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

template <class Result>
std::shared_ptr<const Result> Binding::recall(Memo<Result>& memo, Totals cells,
                                              absl::FunctionRef<Result()> find) const {
  if (const std::scoped_lock lock(mutex_);
      memo.result && memo.cells.nonzeros == cells.nonzeros && memo.cells.digest == cells.digest) {
    return memo.result;
  }
  auto found = std::make_shared<const Result>(find());
  const std::scoped_lock lock(mutex_);
  memo = {cells, found};
  return found;
}

std::shared_ptr<const Binding::Named> Binding::named_by(Totals cells,
                                                        absl::FunctionRef<Named()> find) const {
  return recall(named_, cells, find);
}

std::shared_ptr<const Binding::Energies> Binding::energies_of(
    Totals cells, absl::FunctionRef<Energies()> find) const {
  return recall(energies_, cells, find);
}

}  // namespace tidecp::tensor
