#pragma once

#include <cstring>

#include "base/key.h"
#include "factors/packing.h"

namespace tidecp::factors {

inline constexpr size_t kKeyWords = sizeof(Key) / sizeof(Word);

// A key followed by its packed row, so that one fetch from memory brings both. Borrows its words.
struct Record {
  const Word* words = nullptr;

  explicit operator bool() const { return words != nullptr; }

  Key key() const {
    Key key;
    std::memcpy(static_cast<void*>(&key), words, sizeof key);
    return key;
  }
  const Word* row() const { return words + kKeyWords; }
  size_t size(size_t width) const { return kKeyWords + packed_words(row(), width); }
};

// A row's place in the order of a layer. The hash's upper half is the row's position.
struct Place {
  uint64_t hash = 0;
  Key key;

  friend auto operator<=>(const Place&, const Place&) = default;
};

// Hashes from `first` to `last`, both included.
struct HashRange {
  uint64_t first = 0;
  uint64_t last = ~uint64_t{0};
};

}  // namespace tidecp::factors
