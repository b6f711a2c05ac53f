#pragma once

#include <memory>
#include <mutex>
#include <set>

#include "objects/layout.h"

namespace tidecp::objects {

// What this node is reading and writing, which must not be freed. Any thread may use it.
class Uses {
 public:
  // A use lasts until its last copy is destroyed, which may be after the node.
  using Use = std::shared_ptr<void>;

  Use read(ObjectId object) { return add(&Sets::objects, object); }
  Use write(Era era) { return add(&Sets::eras, era); }

  bool is_reading(ObjectId object) const {
    const std::lock_guard lock(sets_->mutex);
    return sets_->objects.contains(object);
  }

  Era oldest_era(Era now) const {
    const std::lock_guard lock(sets_->mutex);
    return sets_->eras.empty() ? now : std::min(now, *sets_->eras.begin());
  }

 private:
  struct Sets {
    std::mutex mutex;
    std::multiset<ObjectId> objects;
    std::multiset<Era> eras;
  };

  template <class T>
  Use add(std::multiset<T> Sets::* set, T value) {
    const std::lock_guard lock(sets_->mutex);
    return {nullptr, [sets = sets_, set, place = ((*sets_).*set).insert(value)](void*) {
              const std::lock_guard lock(sets->mutex);
              ((*sets).*set).erase(place);
            }};
  }

  const std::shared_ptr<Sets> sets_ = std::make_shared<Sets>();
};

}  // namespace tidecp::objects
