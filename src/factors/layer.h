#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <memory>
#include <mutex>
#include <vector>

#include "base/secret_seed.h"
#include "factors/record.h"
#include "factors/strong.h"

namespace tidecp::factors {

// Consecutive records. Blocks are the unit of seeking and of parallel work.
struct Block {
  static constexpr size_t kMaxRows = 1024;

  uint64_t first_hash = 0;
  size_t rows = 0;
  std::vector<Word> words;
};

// Turns records, given in order of Place, into blocks.
class BlockWriter {
 public:
  explicit BlockWriter(size_t width) : width_(width) {}

  void add(uint64_t hash, std::span<const Word> record);
  void add(const Place& place, const float* row);
  void add(const Place& place, const Word* packed);

  std::vector<Block> finish();

 private:
  Word* next_record(uint64_t hash);
  void seal();

  size_t width_;
  std::vector<Block> blocks_;
  Block open_;
  size_t used_ = 0;
};

std::vector<Block> joined(std::vector<std::vector<Block>> parts);

// Multiplies each column of the rows by its factor, on all threads.
void scale_columns(std::span<Block> blocks, std::span<const float> factors);

// Rows of one mode with distinct keys, in order of Place, so that a range of positions is a slice.
// Immutable but for caches that fill on first use, and thread-safe.
class Layer {
 public:
  // That a layer is `added` merged over the layers `onto`, which need not exist any more.
  struct Origin {
    std::shared_ptr<const Layer> added;
    std::vector<std::weak_ptr<const Layer>> onto;
  };

  Layer(int mode, size_t width, std::vector<Block> blocks, Origin origin = {});

  // If a key repeats, its last row wins. Row i is left out unless wanted(i).
  static std::shared_ptr<const Layer> of(int mode, std::span<const Key> keys,
                                         const tensor::Matrix& values,
                                         absl::FunctionRef<bool(size_t)> wanted);

  // The same from packed rows. A null one is left out.
  static std::shared_ptr<const Layer> of(int mode, size_t width, std::span<const Key> keys,
                                         std::span<const Word* const> rows);

  int mode() const { return mode_; }
  size_t width() const { return width_; }
  size_t size() const { return size_; }
  size_t bytes() const;
  const std::vector<Block>& blocks() const { return blocks_; }

  const Origin& origin() const { return origin_; }

  // Most layers are merged away or only backed up, so the index is made when many lookups need it.
  // Until then find() walks a block, and prefetch() and guess() must not be called.
  void make_index() const;

  // A lookup touches the index and then one record. The steps are apart so that a caller with many
  // keys can overlap those fetches. A guess is rarely another key's record, and never a false miss.
  // These hashes are by secret_seed(), and not those of Place.
  void prefetch(uint64_t hash) const { __builtin_prefetch(&slots_[home(hash)]); }
  Record guess(uint64_t hash) const {
    return probe(hash, [](Record) { return true; });
  }
  Record find(const Place& place) const {
    if (!indexed_) return search(place);
    return probe(hash(place.key, secret_seed()),
                 [&](Record record) { return record.key() == place.key; });
  }

  template <class Visit>
  void for_each(const Block& block, Visit visit) const {
    const Word* const end = block.words.data() + block.words.size();
    for (Record record{block.words.data()}; record.words != end;) {
      visit(record);
      record.words += record.size(width_);
    }
  }

  // A prefix of one component's nonzeros, strongest first.
  struct Leaders {
    std::vector<Strong> list;
    bool complete = false;
  };
  // At least `depth` long, or complete.
  std::shared_ptr<const Leaders> leaders(size_t component, size_t depth) const;

  // Every record, in order of key.
  const std::vector<Record>& by_key() const;

 private:
  // The lower half of a hash picks the slot. A slot holds a tag, a block and an offset; 0 is free.
  using Slot = uint64_t;
  static constexpr int kOffsetBits = 19;
  static constexpr int kBlockBits = 24;
  static constexpr int kTagShift = kOffsetBits + kBlockBits;
  static_assert(Block::kMaxRows * (kKeyWords + kMaxRowWords) <= size_t{1} << kOffsetBits);

  static uint64_t tag(uint64_t hash) { return ((hash ^ (hash >> 32)) << 1 | 1) << kTagShift; }
  size_t home(uint64_t hash) const { return (hash & 0xffffffff) * slots_.size() >> 32; }
  size_t after(size_t slot) const { return slot + 1 == slots_.size() ? 0 : slot + 1; }

  template <class Matches>
  Record probe(uint64_t hash, Matches matches) const {
    for (size_t at = home(hash); slots_[at] != 0; at = after(at)) {
      const Slot slot = slots_[at] ^ tag(hash);
      if (slot >> kTagShift != 0) continue;
      const Record record{blocks_[slot >> kOffsetBits].words.data() +
                          (slot & ((Slot{1} << kOffsetBits) - 1))};
      if (matches(record)) return record;
    }
    return {};
  }

  Record search(const Place& place) const;
  void index(size_t block) const;

  const int mode_;
  const size_t width_;
  const Origin origin_;
  size_t size_ = 0;
  size_t words_ = 0;
  std::vector<Block> blocks_;

  mutable std::once_flag indexing_;
  mutable std::atomic<bool> indexed_ = false;
  mutable tensor::Buffer<Slot> slots_;
  mutable std::mutex leaders_mutex_;
  mutable std::vector<std::shared_ptr<const Leaders>> leaders_;
  mutable std::once_flag sorted_;
  mutable std::vector<Record> by_key_;
};

}  // namespace tidecp::factors
