#include "tools/ingest/series/old_shelf.h"

#include <absl/strings/escaping.h>

#include "base/bytes.h"
#include "tools/ingest/send/cursor.h"

namespace tidecp::ingest {
namespace {

using parsers::CountedLate;
using parsers::kSecond;

constexpr uint32_t kFormat = 1;
constexpr uint64_t kKind = 1;  // The other pages have what later logs needed.

// A stored format.
struct Packed {
  uint64_t key_and_way = 0;
  uint32_t until = 0;  // In seconds, from the start of the page's day.
  uint32_t seconds = 0;
};

}  // namespace

// A connection is listed under the last day on which it may have begun.
std::shared_ptr<const CountedLate> OldShelf::look_up(int64_t day, std::string_view header) {
  const uint32_t reading = reading_of(plan_.flags, header);
  const std::lock_guard lock(mutex_);
  std::shared_ptr<const CountedLate>& known = days_[{reading, day}];
  if (known) return known;
  CountedLate counted;
  read(reading, day, counted);
  read(reading, day + 1, counted);
  return known = std::make_shared<const CountedLate>(std::move(counted));
}

void OldShelf::read(uint32_t reading, int64_t day, CountedLate& counted) {
  const uint64_t name = hash(Key{checksum(plan_.site, reading), static_cast<uint64_t>(day)}, kKind);
  for (const Slot& page :
       destination_.cursors(fmt::format("{}~{:014x}~", plan_.sensor, name >> 8)).slots) {
    Bytes bytes;
    if (!absl::WebSafeBase64Unescape(page.cursor, &bytes)) {
      throw Error(Code::kCorrupt, "another program has stored a cursor under this sensor's name");
    }
    wire::Reader reader(bytes);
    reader.format("a page of counted connections", kFormat, kFormat);
    for (const Packed& it : reader.get<std::vector<Packed>>()) {
      const int64_t until = day * CountedLate::kDay + it.until * kSecond;
      counted.add(it.key_and_way >> 1, until - it.seconds * kSecond, until);
    }
  }
}

}  // namespace tidecp::ingest
