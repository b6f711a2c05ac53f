#pragma once

#include <map>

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
// ends. A page needs only the key before it, so either holder can serve any. Where a site's subnets
// are numbered out of order, the reading jumps from one to the next, and keeps that site's pages.
class PagedFactor final : public Factor {
 public:
  PagedFactor(Asker& asker, Location location, int mode, flows::Sites sites, Page first);

  size_t size() const override { return size_; }
  factors::Table next() override;

 private:
  struct Held {
    Key first;  // It has every row from this key on.
    factors::Table table;
  };
  using Pages = std::map<Key, Held>;  // By the last key that each covers.

  Pages::iterator hold(Key first, factors::Table table);
  Pages::iterator page_with(Key key);
  void move_past(Key last_covered);

  Asker& asker_;
  const Location location_;
  const uint32_t mode_;
  const flows::Sites sites_;
  const size_t size_;
  size_t read_ = 0;
  flows::KeyRange unread_;  // Of the stretch that is being read.
  Pages pages_;
  uint64_t large_site_ = 0;  // Its pages were too many to keep.
};

}  // namespace tidecp::versions
