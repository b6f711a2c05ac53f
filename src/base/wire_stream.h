#pragma once

#include <functional>

#include "base/wire.h"

namespace tidecp::wire {

// Bytes that come in parts, and are too many to be held at once.
class Stream {
 public:
  // `next` returns the following part, or nothing at the end.
  explicit Stream(std::function<Bytes()> next) : next_(std::move(next)) {}
  Stream(const Stream&) = delete;

  // A reader of at least the next `bytes`, or of all that is left. What it takes is gone.
  Reader& reader(size_t bytes) {
    if (reader_.rest().size() >= bytes) return reader_;
    held_.erase(0, held_.size() - reader_.rest().size());
    while (held_.size() < bytes) {
      const Bytes part = next_();
      if (part.empty()) break;
      held_ += part;
    }
    return reader_ = Reader(held_);
  }

  // For a value that is as short as a key.
  template <class T>
  T get() {
    return reader(kMostKeyBytes).get<T>();
  }

  static constexpr size_t kMostKeyBytes = 20;

 private:
  const std::function<Bytes()> next_;
  Bytes held_;
  Reader reader_{held_};
};

}  // namespace tidecp::wire
