#pragma once

#include <array>
#include <memory>
#include <optional>

#include "base/key.h"
#include "base/types.h"
#include "tools/ingest/parsing.h"

namespace tidecp::ingest {

struct Excerpt;

// A row that is to be counted, and what tells it from others.
struct Entry {
  std::array<Key, kMaxModes> cell;
  double count = 1;
  uint64_t digest = 0;  // Its part of a receipt's digest.
  uint64_t name = 0;    // That of a log which begins with it.
  uint64_t line = 0;
  uint64_t seconds = 0;

  // Its reply, if that came first and it took its place. The reply is the entry there in a log that
  // ends between the two.
  std::shared_ptr<const Entry> reply;
  std::optional<uint64_t> own_name;  // It then has the name of the reply, instead of this.

  // If it begins a JSON array, the name that the array had while no comma followed it. Else 0.
  uint64_t name_alone = 0;
  uint64_t name_grown = 0;  // If none follows, the name that it has with one.

  // Lines to read in other ways. They stay with the entry, however far the log is read ahead.
  std::shared_ptr<const Excerpt> above;  // From its header on, if it begins a later part of a log.
  std::shared_ptr<const Excerpt> below;  // From it on, if it has the name of a known log.

  bool may_be_reply = false;  // Its log ended while it waited for its opposite.
  bool follows_header = false;
  bool is_whole = true;  // Its line has an ending, and so was not cut short.

  // The line by which it has its place among the entries.
  uint64_t place() const { return reply ? reply->line : line; }
};

// Fills in what follows from the row and its line alone.
Entry entry_of(const Row& row, std::string_view line, int modes);

}  // namespace tidecp::ingest
