#pragma once

#include "versions/asker.h"
#include "versions/flights.h"
#include "versions/reader.h"

namespace tidecp::versions {

// The next rows of a factor.
struct Page {
  size_t rows_in_all = 0;  // Counted for the first page only.
  factors::Table table;
};

// Reads first pages. A short factor is just that page, and many nodes may want it, so on a large
// cluster one worker reads it for all, once. Under the node's lock.
class FirstPages {
 public:
  FirstPages(net::Rpc& rpc, Asker& asker);
  FirstPages(const FirstPages&) = delete;

  Page get(const Location& location, uint32_t mode, Length length);

 private:
  Asker& asker_;
  Flights<std::tuple<Version, uint64_t, uint32_t>, ReadPage::Reply> flights_;
};

// Each step asks every share for its next rows, and hands out those up to where the shortest page
// ends. The only state is the last key, so either holder can serve any page.
class PagedFactor final : public Factor {
 public:
  PagedFactor(Asker& asker, Location location, int mode, Page first);

  size_t size() const override { return size_; }
  factors::Table next() override;

 private:
  Asker& asker_;
  const Location location_;
  const uint32_t mode_;
  const size_t size_;
  size_t read_ = 0;
  std::optional<Key> after_;
  std::optional<factors::Table> first_page_;
};

}  // namespace tidecp::versions
