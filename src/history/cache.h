#pragma once

#include <algorithm>
#include <map>

#include "env/env.h"

namespace tidecp::history {

// Immutable values that were used lately, within a budget. Its methods take the node's lock.
template <class Name, class Value>
class Cache {
 public:
  using Pointer = std::shared_ptr<const Value>;

  Cache(Env& env, size_t most_bytes) : env_(env), most_bytes_(most_bytes) {}

  // `make` runs with the lock as the caller has it, and returns the value and its bytes.
  Pointer get(const Name& name, absl::FunctionRef<std::pair<Pointer, size_t>()> make) {
    Pointer value = locked(env_, [&]() LOCKED -> Pointer {
      const auto found = items_.find(name);
      if (found == items_.end()) return nullptr;
      found->second.used_at = env_.now();
      return found->second.value;
    });
    if (value) return value;
    size_t bytes = 0;
    std::tie(value, bytes) = make();
    // A search of a long history would otherwise push out all before it is used again.
    env_.locked([&]() LOCKED {
      if (bytes_ + bytes <= most_bytes_ &&
          items_.emplace(name, Item{value, bytes, env_.now()}).second) {
        bytes_ += bytes;
      }
    });
    return value;
  }

  void drop_unused_since(Time time) {
    env_.locked([&]() LOCKED {
      std::erase_if(items_, [&](const auto& item) { return item.second.used_at < time; });
      bytes_ = 0;
      for (const auto& [name, item] : items_) bytes_ += item.bytes;
    });
  }

 private:
  struct Item {
    Pointer value;
    size_t bytes = 0;
    Time used_at;
  };

  Env& env_;
  const size_t most_bytes_;
  std::map<Name, Item> items_ GUARDED;
  size_t bytes_ GUARDED = 0;
};

}  // namespace tidecp::history
