#pragma once

#include <absl/functional/function_ref.h>

#include <optional>

#include "base/cold_view.h"
#include "findings/book/event.h"
#include "findings/book/pages.h"

namespace tidecp::findings {

// Events by ascending id. All but the newest lie encoded in cold blocks, which a node that is short
// of memory keeps on its disk (base/spill.h). Copies are cheap.
class EventList {
 public:
  // Reads on from the first event with that id or a later one. To start takes as long as to read a
  // block, so a caller that goes in steps keeps its cursor. The list must not change meanwhile.
  class Cursor {
   public:
    Cursor(const EventList& list, uint64_t id) : list_(list), id_(id) {}

    std::optional<Event> next();

   private:
    const EventList& list_;
    uint64_t id_;
    size_t next_block_ = 0;
    BytesView rest_;  // Of the block before that.
  };

  size_t size() const { return size_; }

  // Calls `visit` from the first with that id or a later one, for as long as it returns true.
  void visit_from(uint64_t id, absl::FunctionRef<bool(const Event&)> visit) const;
  std::optional<Event> find(uint64_t id) const;
  std::vector<Event> all() const;

  // Those that are in no block yet.
  const Pages<Event>& newest() const { return newest_; }

  void push_back(Event event);
  void drop_first(size_t count);

 private:
  struct Block {
    std::shared_ptr<const Bytes> bytes;
    ColdView all;
    size_t dropped_bytes = 0;
    uint64_t last = 0;

    BytesView kept() const { return all.checked().substr(dropped_bytes); }
  };

  void seal();

  std::vector<Block> blocks_;
  Pages<Event> newest_;
  size_t newest_bytes_ = 0;
  size_t size_ = 0;
};

}  // namespace tidecp::findings
