#pragma once

#include "tools/ingest/send/cursor.h"
#include "tools/ingest/send/plan.h"

namespace tidecp::ingest {

// Begins the producers of one kind of cursors with no rows, for the logs with that header.
std::string feed_prefix(const Plan& plan, std::string_view header, std::string_view kind);

// What such a cursor holds. Throws kCorrupt.
Bytes bytes_of(const Slot& slot);

// Keeps in the cluster what the last logs of each feed have handed over, for a later log that is
// sent without them. A roster is a few cursors with no rows: a head, and pages for what does not
// fit there. Later ones take the place of earlier ones. One that is lost, torn or overwritten only
// makes some rows unsure. See journal/unsure-rows.md. Borrows what it is given. Thread-safe.
class Roster {
 public:
  Roster(Destination& destination, const Plan& plan) : destination_(destination), plan_(plan) {}

  // The log's flows must be stored. `mark` is that of its file's first record, or 0.
  void store(const parsers::Handover& handover, const Extent& log, uint32_t mark,
             std::string_view header);

  // What bears on a log that begins so. It goes on only from the logs whose marks `may_follow`.
  std::vector<parsers::Handover> recall(const parsers::Span& start, std::string_view header,
                                        absl::FunctionRef<bool(uint32_t mark)> may_follow);

 private:
  struct Head;
  struct Heads;

  // Of the heads if `place` is unset, and otherwise of the pages of that head.
  std::string prefix_of(std::string_view header, std::optional<size_t> place) const;
  Heads list_heads(std::string_view header);
  static std::vector<size_t> candidates(const Heads& heads, const parsers::Span& start);
  static bool is_other_devices(const Head& head, const Heads& heads, const parsers::Span& start);
  std::optional<parsers::Handover> recall_one(const Heads& heads, size_t place,
                                              const parsers::Span& start, std::string_view header,
                                              bool may_follow);
  static size_t place_for(const Head& own, const Heads& heads, int attempt);
  void write(Head head, BytesView bytes, const Heads& heads, size_t place, const Extent& log,
             std::string_view header);
  std::optional<parsers::Handover> read(const Head& head, size_t place, std::string_view header);

  Destination& destination_;
  const Plan& plan_;
};

}  // namespace tidecp::ingest
