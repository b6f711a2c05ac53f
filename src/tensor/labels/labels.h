#pragma once

#include <memory>
#include <span>

#include "base/key.h"
#include "tensor/columns/buffer.h"

namespace tidecp::tensor {

// The keys of one mode by index. Immutable and cheap to copy.
//
// In a large cluster every node names most hosts, so their keys weigh on it. Those that fit in 48
// bits, as IPv4 hosts do, take just that. For any other, those bits give its place in a second
// list.
class Labels {
 public:
  Labels() = default;
  explicit Labels(std::span<const Key> keys);

  size_t size() const { return codes_.size; }
  size_t bytes() const { return size() * sizeof(Code) + long_keys_.size * sizeof(Key); }

  Key operator[](size_t index) const {
    const auto [low, high] = codes_.data[index];
    return high == kLong ? long_keys_.data[low] : Key{0, uint64_t{high} << 32 | low};
  }

  // The two steps of that, for overlapping the cache misses of many.
  void prefetch(size_t index) const { __builtin_prefetch(codes_.data + index); }
  void prefetch_rest(size_t index) const {
    const auto [low, high] = codes_.data[index];
    __builtin_prefetch(long_keys_.data + (high == kLong ? low : 0));
  }

  // Sets keys[i] to the key of indexes[i].
  void gather(std::span<const uint32_t> indexes, Key* keys) const;

  std::vector<Key> to_vector() const;

  // Whether one list is known to be a prefix of the other, so that indexes mean the same in both.
  bool agrees_with(const Labels& other) const { return lineage_ == other.lineage_; }

  // How long a list once was. It keeps no keys in memory.
  struct Mark {
    size_t size = 0;
    std::shared_ptr<const void> lineage;
  };
  Mark mark() const { return {size(), lineage_}; }
  bool extends(const Mark& mark) const { return lineage_ == mark.lineage && size() >= mark.size; }

 private:
  friend class Dictionary;

  static constexpr uint16_t kLong = 0xfffe;

  struct [[gnu::packed]] Code {
    uint32_t low;
    uint16_t high;
  };

  // The first items of a buffer, which is replaced when it is full, so that copies keep the old
  // one.
  template <class T>
  struct Prefix {
    const T* data = nullptr;
    size_t size = 0;
    std::shared_ptr<Buffer<T>> storage;

    void reserve(size_t items);
    void push_back(T item);
  };

  // Only for the original of all copies.
  void push_back(Key key);

  Prefix<Code> codes_;
  Prefix<Key> long_keys_;
  std::shared_ptr<const void> lineage_;
};

}  // namespace tidecp::tensor
