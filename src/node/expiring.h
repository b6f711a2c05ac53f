#pragma once

#include <map>

#include "env/env.h"

namespace tidecp::node {

// Values by number, each of which is dropped once it has gone unused for a while. Use it under the
// node's lock. It lives as long as the node.
template <class Value>
class Expiring {
 public:
  Expiring(Env& env, Duration life) : env_(env), life_(life) {}

  void put(uint64_t id, Value value) {
    items_.emplace(id, Item{std::move(value), env_.now() + life_});
    if (!std::exchange(is_watched_, true)) env_.spawn([this] { watch(); });
  }

  // Null if it is gone. The pointer lasts until the lock is released.
  const Value* use(uint64_t id) {
    const auto found = items_.find(id);
    if (found == items_.end()) return nullptr;
    found->second.end = env_.now() + life_;
    return &found->second.value;
  }

  void erase(uint64_t id) { items_.erase(id); }

 private:
  struct Item {
    Value value;
    Time end;
  };

  void watch() {
    while (!items_.empty()) {
      env_.sleep(1s);
      std::erase_if(items_, [now = env_.now()](const auto& it) { return it.second.end < now; });
    }
    is_watched_ = false;
  }

  Env& env_;
  const Duration life_;
  std::map<uint64_t, Item> items_;
  bool is_watched_ = false;
};

}  // namespace tidecp::node
