#include <algorithm>
#include <array>
#include <numeric>

#include "base/parallel.h"
#include "factors/rows.h"
#include "factors/scan.h"

namespace tidecp::factors {
namespace {

// Keys that are looked up together, each step for all of them, so that their cache misses overlap.
constexpr size_t kGroup = 64;
constexpr size_t kKeysPerItem = 32 * kGroup;

template <class Wanted, class Found>
void find_group(int mode, Layers layers, std::span<const Key> keys, size_t first, Wanted wanted,
                Found found) {
  std::array<uint64_t, kGroup> hashes;
  std::array<Record, kGroup> guesses{};
  std::array<uint8_t, kGroup> missing;
  size_t left = 0;
  const uint64_t seed = secret_seed();
  for (size_t i = 0; i < keys.size(); ++i) {
    hashes[i] = hash(keys[i], seed);
    missing[left] = i;
    left += wanted(first + i);
  }
  for (const auto& layer : layers) {
    const std::span asked(missing.data(), std::exchange(left, 0));
    for (const size_t i : asked) layer->prefetch(hashes[i]);
    for (const size_t i : asked) {
      guesses[i] = layer->guess(hashes[i]);
      if (guesses[i]) {
        __builtin_prefetch(guesses[i].words);
        __builtin_prefetch(guesses[i].words + 12);
      } else {
        missing[left++] = i;
      }
    }
  }
  for (size_t i = 0; i < keys.size(); ++i) {
    Record record = guesses[i];
    if (record && record.key() != keys[i])
      record = find_newest(layers, {hash(keys[i], mode), keys[i]});
    if (record) found(first + i, record.row());
  }
}

// Calls found(i, packed row) for each key that is wanted(i) and known, on all threads.
template <class Wanted, class Found>
void find_all(int mode, const Stack& stack, std::span<const Key> keys, Wanted wanted, Found found) {
  if (keys.empty() || stack.empty()) return;
  for (const auto& layer : stack) layer->make_index();
  parallel_for((keys.size() + kKeysPerItem - 1) / kKeysPerItem, [&](size_t item, int) {
    const size_t end = std::min(keys.size(), (item + 1) * kKeysPerItem);
    for (size_t first = item * kKeysPerItem; first < end; first += kGroup)
      find_group(mode, stack, keys.subspan(first, std::min(kGroup, end - first)), first, wanted,
                 found);
  });
}

size_t count_in(Layers layers, HashRange range) {
  size_t count = 0;
  for (Scan scan(layers, range); !scan.done(); scan.next()) ++count;
  return count;
}

// For each share, how many rows lie before it, and last how many there are in all.
std::vector<size_t> rows_before(Layers layers, std::span<const HashRange> shares) {
  std::vector<size_t> before(shares.size() + 1);
  parallel_for(shares.size(), [&](size_t i, int) { before[i + 1] = count_in(layers, shares[i]); });
  std::partial_sum(before.begin(), before.end(), before.begin());
  return before;
}

}  // namespace

bool Rows::empty() const { return std::ranges::all_of(stacks_, &Stack::empty); }

size_t Rows::count(int mode) const {
  const Stack& stack = stacks_.at(mode);
  return stack.size() == 1 ? stack[0]->size() : rows_before(stack, shares_of(stack)).back();
}

// Hashes are random, so the first blocks are a fair sample of how much the other layers add to the
// largest.
size_t Rows::rough_count(int mode) const {
  constexpr size_t kSampledBlocks = 4;
  const Stack& stack = stacks_.at(mode);
  if (stack.size() <= 1) return records(mode);
  const Layer& largest = **std::ranges::max_element(stack, {}, &Layer::size);
  size_t sampled = 0;
  for (const Block& block : largest.blocks()) {
    if (sampled >= kSampledBlocks * Block::kMaxRows)
      return largest.size() * count_in(stack, {.last = block.first_hash}) / (sampled + 1);
    sampled += block.rows;
  }
  return count(mode);
}

size_t Rows::bytes() const {
  size_t bytes = 0;
  for (const Stack& stack : stacks_) {
    for (const auto& layer : stack) bytes += layer->bytes();
  }
  return bytes;
}

void Rows::gather(int mode, std::span<const Key> keys, tensor::Matrix& out) const {
  out.reset(keys.size(), width_);
  find_all(
      mode, stacks_.at(mode), keys, [](size_t) { return true; },
      [&](size_t i, const Word* row) { unpack_row(row, width_, out.row(i).data()); });
}

void Rows::locate(int mode, std::span<const Key> keys, absl::FunctionRef<bool(size_t)> wanted,
                  absl::FunctionRef<void(size_t, const Word*)> found) const {
  find_all(mode, stacks_.at(mode), keys, wanted, found);
}

void Rows::make_index(int mode) const {
  for (const auto& layer : stacks_.at(mode)) layer->make_index();
}

size_t Rows::records(int mode) const {
  size_t records = 0;
  for (const auto& layer : stacks_.at(mode)) records += layer->size();
  return records;
}

std::optional<std::vector<float>> Rows::find(int mode, Key key) const {
  const Record record = find_newest(stacks_.at(mode), {hash(key, mode), key});
  if (!record) return std::nullopt;
  std::vector<float> row(width_);
  unpack_row(record.row(), width_, row.data());
  return row;
}

bool Rows::contains(int mode, Key key) const {
  return static_cast<bool>(find_newest(stacks_.at(mode), {hash(key, mode), key}));
}

Table Rows::all(int mode) const {
  const Stack& stack = stacks_.at(mode);
  const std::vector<HashRange> shares = shares_of(stack);
  const std::vector<size_t> before = rows_before(stack, shares);
  Table table{std::vector<Key>(before.back()), tensor::Matrix(before.back(), width_)};
  parallel_for(shares.size(), [&](size_t share, int) {
    size_t row = before[share];
    for (Scan scan(stack, shares[share]); !scan.done(); scan.next(), ++row) {
      table.keys[row] = scan.place().key;
      unpack_row(scan.record().row(), width_, table.values.row(row).data());
    }
  });
  return table;
}

std::vector<Key> Rows::keys(int mode) const {
  std::vector<Key> keys;
  for (Scan scan(stacks_.at(mode)); !scan.done(); scan.next()) keys.push_back(scan.place().key);
  return keys;
}

Table Rows::page(int mode, std::optional<Key> after, size_t limit) const {
  return wire::decode<Table>(encoded_page(mode, after, limit));
}

Bytes Rows::encoded_page(int mode, std::optional<Key> after, size_t limit) const {
  std::vector<std::span<const Record>> rests;
  for (const auto& layer : stacks_.at(mode)) {
    const std::vector<Record>& sorted = layer->by_key();
    rests.emplace_back(
        after ? std::ranges::upper_bound(sorted, *after, {}, &Record::key) : sorted.begin(),
        sorted.end());
  }
  std::vector<Record> records;
  while (records.size() < limit) {
    Record least;
    for (const auto rest : rests) {
      if (!rest.empty() && (!least || rest[0].key() < least.key())) least = rest[0];
    }
    if (!least) break;
    records.push_back(least);
    for (auto& rest : rests) {
      if (rest.empty() || rest[0].key() != least.key()) continue;
      rest = rest.subspan(1);
      if (rest.size() > 16) __builtin_prefetch(rest[16].words);
    }
  }
  wire::Writer writer;
  writer.put<size_t>(width_);
  writer.put(records.size());
  for (const Record record : records) {
    writer.put(record.key());
    writer.raw(record.row(), packed_words(record.row(), width_) * sizeof(Word));
  }
  return writer.take();
}

}  // namespace tidecp::factors
