#include "tools/ingest/send/claims.h"

#include <algorithm>

#include "base/bytes.h"
#include "tools/ingest/send/cursor.h"

namespace tidecp::ingest {
namespace {

// No log's cursor has a dot.
constexpr std::string_view kClaim = "claim.";
constexpr std::string_view kVoid = "void.";

// Throws unless the family is as `free` knew it, but for some logs that have expired.
void require_same_logs(const Slots& found, const Slot& free) {
  bool has_log = false;
  bool is_same = found.epoch == free.epoch;
  for (const Slot& slot : found.slots) {
    if (is_vacant(slot)) continue;
    has_log = true;
    is_same &= std::ranges::binary_search(*free.siblings, sibling_of(slot));
  }
  if (!is_same || has_log == free.siblings->empty()) {
    throw Error(Code::kConflict, "the logs with its first row have changed");
  }
}

}  // namespace

bool is_claim(const Slot& slot) { return slot.cursor.starts_with(kClaim); }

bool is_vacant(const Slot& slot) { return is_claim(slot) || slot.cursor == kVoid; }

uint64_t sibling_of(const Slot& slot) {
  const Cursor cursor = Cursor::decode(slot.cursor);
  return checksum(wire::encode(cursor.opening), checksum(wire::encode(cursor.scope)));
}

Slot claim(Destination& destination, const Slot& free, uint64_t time) {
  const std::string text = fmt::format("{}{}", kClaim, time);
  std::optional<Slot> own;
  if (free.siblings->empty()) {
    own = free;
  } else {
    destination.put(free, text, time, {}, false);
  }
  const Slots found = destination.cursors(free.producer.substr(0, free.producer.rfind(':') + 1));
  require_same_logs(found, free);
  // Runs that claim for one time share the first such claim, so that one of them gets on.
  for (const Slot& slot : found.slots) {
    if (!own && slot.cursor == text) {
      own = slot;
    } else if (is_claim(slot)) {
      destination.put(slot, std::string(kVoid), {}, {}, false);
    }
  }
  if (!own) throw Error(Code::kConflict, "another run has voided its claim");
  return {own->producer, own->cursor, own->next_seq, free.epoch};
}

}  // namespace tidecp::ingest
