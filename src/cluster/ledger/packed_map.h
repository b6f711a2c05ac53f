#pragma once

#include <absl/functional/function_ref.h>

#include <map>
#include <memory>

#include "base/cold_view.h"
#include "base/wire.h"

namespace tidecp::ledger {

// An ordered map from strings to bytes, for millions of small items. They stay encoded, in pages of
// a few kilobytes, so an item costs two or three bytes more than it holds, and a copy of the map
// shares the pages. The views that it gives out last until its next change.
//
// New pages are gathered from time to time into *slabs*, which are cold blocks of base/spill.h. So
// a large map takes little memory where there is a disk for it.
class PackedMap {
 public:
  // Returns whether to go on.
  using Visit = absl::FunctionRef<bool(std::string_view key, BytesView value)>;

  size_t size() const { return size_; }
  size_t bytes() const { return bytes_; }  // Of the pages.
  size_t warm_bytes() const;               // What cannot spill, at most.
  std::optional<BytesView> find(std::string_view key) const;

  // Visits the items in order, from `least` on.
  void scan(std::string_view least, Visit visit) const;

  void put(std::string_view key, BytesView value) { replace(key, value); }
  void erase(std::string_view key) { replace(key, std::nullopt); }

  void write(wire::Writer& writer) const;
  static PackedMap read(wire::Reader& reader);

 private:
  struct Page {
    ColdView items;
    std::shared_ptr<const Bytes> block;  // They lie in it.

    bool is_loose() const { return items.size() == block->size(); }
  };

  // By their first keys. None is empty.
  using Pages = std::map<std::string, Page, std::less<>>;

  Pages::const_iterator page_for(std::string_view key) const;
  void replace(std::string_view key, std::optional<BytesView> value);
  void add_page(Pages::const_iterator before, Page page);
  void add_pages(Pages::const_iterator before, BytesView items);
  void gather_if_due();

  Pages pages_;
  size_t size_ = 0;
  size_t bytes_ = 0;
  size_t key_bytes_ = 0;  // Of the index.
  size_t loose_bytes_ = 0;
  size_t dropped_bytes_ = 0;  // From slabs, since the last gathering.
};

}  // namespace tidecp::ledger
