#pragma once

#include "versions/asker.h"
#include "versions/reader.h"

namespace tidecp::versions {

// Each step asks every share for its next rows, and hands out those up to where the shortest page
// ends. The only state is the last key, so either holder can serve any page.
class PagedFactor final : public Factor {
 public:
  // Waits for the first page.
  PagedFactor(Asker& asker, Location location, int mode);

  size_t size() const override { return size_; }
  model::Table next() override;

 private:
  model::Table read_page();

  Asker& asker_;
  const Location location_;
  const uint32_t mode_;
  size_t size_ = 0;
  size_t read_ = 0;
  std::optional<Key> after_;
  std::optional<model::Table> first_page_;
};

}  // namespace tidecp::versions
