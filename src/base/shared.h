#pragma once

#include <memory>

#include "base/wire.h"

namespace tidecp {

// An immutable value that many owners may share. It is encoded as the value itself.
template <class T>
class Shared {
 public:
  Shared() : Shared(T()) {}
  explicit Shared(T value) : value_(std::make_shared<const T>(std::move(value))) {}

  const T& operator*() const { return *value_; }
  const T* operator->() const { return value_.get(); }
  const std::shared_ptr<const T>& pointer() const { return value_; }

  friend bool operator==(const Shared& one, const Shared& other)
    requires std::equality_comparable<T>
  {
    return one.value_ == other.value_ || *one == *other;
  }

  void write(wire::Writer& writer) const { writer.put(*value_); }
  static Shared read(wire::Reader& reader) { return Shared(reader.get<T>()); }

 private:
  std::shared_ptr<const T> value_;
};

}  // namespace tidecp
