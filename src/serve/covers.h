#pragma once

#include <absl/functional/function_ref.h>

#include <list>
#include <mutex>

#include "serve/view.h"

namespace tidecp::serve {

// A version's coverage as the members of a JSON object. The next version's is made by copying this
// text and writing only the producers that changed. An immutable value.
class Covers {
 public:
  // These producers' ranges replace any that they had. One with no ranges is left out.
  [[nodiscard]] Covers with(const Coverage& changed) const;

  [[nodiscard]] Covers only(absl::FunctionRef<bool(std::string_view producer)> is_wanted) const;

  // Without the braces.
  std::string_view all() const { return members(0, size()); }

 private:
  size_t size() const { return starts_.size() - 1; }
  std::string_view members(size_t first, size_t end) const;
  std::pair<size_t, size_t> place_of(std::string_view key) const;
  void append(const Covers& from, size_t first, size_t end);

  std::string text_;                  // Each member ends in a separator. They ascend by their text.
  std::vector<size_t> starts_ = {0};  // Of each member, and then the end.
};

// Keeps the covers of the last few versions that were asked for. Thread-safe.
class CoversCache {
 public:
  std::shared_ptr<const Covers> of(const View& view);

 private:
  std::mutex mutex_;
  std::list<std::pair<Version, std::shared_ptr<const Covers>>> kept_;  // Last used first.
};

}  // namespace tidecp::serve
