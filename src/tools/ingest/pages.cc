#include "tools/ingest/pages.h"

#include <absl/strings/escaping.h>

#include "base/bytes.h"
#include "tools/parsers/counted.h"

namespace tidecp::ingest {
namespace {

constexpr size_t kMaxFlights = 128;

}  // namespace

std::string Pages::prefix_of(const Plan& plan, uint32_t reading, int64_t day, uint64_t kind) {
  const uint64_t feed = checksum(plan.site, reading);
  return fmt::format("{}~{:014x}~", plan.sensor,
                     hash(Key{feed, static_cast<uint64_t>(day)}, kind) >> 8);
}

Pages::Pages(Destination& destination, std::string prefix, int64_t day)
    : destination_(destination),
      prefix_(std::move(prefix)),
      day_(day),
      found_(destination.cursors(prefix_)) {
  for (const Slot& slot : found_.slots) {
    const uint64_t number = std::strtoull(&slot.producer[prefix_.size()], nullptr, 10);
    free_ = std::max(free_, number + 1);
  }
  std::ranges::sort(found_.slots, {}, [](const Slot& it) {
    return std::pair(it.producer.size(), std::string_view(it.producer));
  });
}

Bytes Pages::bytes_of(size_t page) const {
  Bytes bytes;
  if (!absl::WebSafeBase64Unescape(found_.slots[page].cursor, &bytes)) {
    throw Error(Code::kCorrupt, "another program has stored a cursor under this sensor's name");
  }
  return bytes;
}

void Pages::put(size_t page, const Bytes& bytes) {
  if (page == size()) {
    found_.slots.push_back({fmt::format("{}{}", prefix_, free_++), "", found_.first_seq});
  }
  std::string cursor = absl::WebSafeBase64Escape(bytes);
  if (cursor == found_.slots[page].cursor) return;
  if (flights_.size() == kMaxFlights) await_oldest();
  flights_.push_back(
      std::async(std::launch::async, [this, slot = found_.slots[page], cursor = std::move(cursor)] {
        const uint64_t end = (day_ + 1) * parsers::Counted::kDay / parsers::kSecond;
        destination_.put(slot, cursor, end, {}, false);
      }));
}

void Pages::await_oldest() try {
  std::future<void> flight = std::move(flights_.front());
  flights_.pop_front();
  flight.get();
} catch (const Error& error) {
  if (error.code() != Code::kConflict) throw;
  has_conflict_ = true;
}

bool Pages::flush() {
  while (!flights_.empty()) await_oldest();
  return !has_conflict_;
}

}  // namespace tidecp::ingest
