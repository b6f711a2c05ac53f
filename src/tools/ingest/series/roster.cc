#include "tools/ingest/series/roster.h"

#include <absl/strings/escaping.h>

#include <deque>
#include <future>

#include "base/bytes.h"
#include "tools/ingest/series/chains.h"

namespace tidecp::ingest {

using parsers::Handover;

// A stored format.
struct Roster::Head {
  uint32_t name = 0;  // This and the next five are as in the log's Extent.
  uint32_t follows = 0;
  int64_t first = 0;
  int64_t last = 0;
  int64_t last_end = 0;
  uint64_t groups = 0;
  uint32_t mark = 0;
  bool has_ended = false;   // The handover lists ended sessions.
  int64_t first_start = 0;  // That of the first flow that it lists, or 0.
  uint64_t checksum = 0;    // Of the handover's bytes.
  uint64_t pages = 0;
  Bytes text;  // The first of those bytes.
};

struct Roster::Heads {
  Slots slots;
  std::map<size_t, Head> by_place;
};

namespace {

constexpr uint32_t kFormat = 1;
constexpr size_t kPlaces = 64;      // For the rosters of one sensor, site and reading.
constexpr size_t kPageBytes = 768;  // The cluster takes 1,024 characters.
constexpr size_t kHeadBytes = 640;
constexpr size_t kMaxFlights = 128;

Bytes decoded(const Slot& slot) {
  Bytes bytes;
  if (!absl::WebSafeBase64Unescape(slot.cursor, &bytes)) {
    throw Error(Code::kCorrupt, "another program has stored a cursor under this sensor's name");
  }
  return bytes;
}

size_t number_of(const Slot& slot) {
  return std::strtoull(&slot.producer[slot.producer.rfind('~') + 1], nullptr, 10);
}

// The cursors under one prefix, by their numbers.
class Pages {
 public:
  Pages(std::string prefix, const Slots& found) : prefix_(std::move(prefix)), found_(found) {
    for (const Slot& slot : found.slots) by_number_[number_of(slot)] = &slot;
  }

  Slot operator[](size_t number) const {
    const auto known = by_number_.find(number);
    if (known != by_number_.end()) return *known->second;
    return {fmt::format("{}{}", prefix_, number), "", found_.first_seq};
  }

 private:
  const std::string prefix_;
  const Slots& found_;
  std::map<size_t, const Slot*> by_number_;
};

void put(Destination& destination, const Slot& slot, BytesView bytes, const Extent& log) {
  const std::string cursor = absl::WebSafeBase64Escape(Bytes(bytes));
  const uint64_t time = (log.last_end + parsers::kMaxSilence) / parsers::kSecond;
  if (cursor != slot.cursor) destination.put(slot, cursor, time, {}, false);
}

}  // namespace

std::string Roster::prefix_of(std::string_view header, std::optional<size_t> place) const {
  const uint64_t feed = checksum(plan_.site, reading_of(plan_.flags, header));
  return fmt::format("{}~{:014x}{}~", plan_.sensor, feed >> 8,
                     place ? fmt::format("-{}", *place) : "");
}

Roster::Heads Roster::list_heads(std::string_view header) {
  Heads heads{destination_.cursors(prefix_of(header, {}))};
  for (const Slot& slot : heads.slots.slots) {
    const Bytes bytes = decoded(slot);
    wire::Reader reader(bytes);
    reader.format("a roster of open connections", kFormat, kFormat);
    heads.by_place[number_of(slot)] = reader.get<Head>();
  }
  return heads;
}

std::optional<Handover> Roster::read(const Head& head, size_t place, std::string_view header) {
  Bytes bytes = head.text;
  if (head.pages > 0) {
    const std::string prefix = prefix_of(header, place);
    const Slots found = destination_.cursors(prefix);
    const Pages pages(prefix, found);
    for (size_t page = 0; page < std::min<size_t>(head.pages, found.slots.size()); ++page) {
      bytes += decoded(pages[page]);
    }
  }
  if (checksum(bytes) != head.checksum) return {};
  return wire::decode<Handover>(bytes);
}

std::vector<Handover> Roster::recall(const parsers::Span& start, std::string_view header,
                                     absl::FunctionRef<bool(uint32_t)> may_follow) {
  const int64_t first = start.first_record().end;
  const Heads heads = list_heads(header);
  const auto is_before = [&](const Head& it) {
    return it.name != start.name() && it.first <= first + kMaxDisorder &&
           first <= it.last_end + parsers::kMaxSilence && may_follow(it.mark) &&
           !are_concurrent({it.first, it.last}, {first, first + parsers::kMaxSilence});
  };
  // A log that goes on from another has taken over its connections. If that one is of this log's
  // time, it is some other device's, and so is the log that it follows.
  const auto was_followed = [&](const Head& head) {
    return std::ranges::any_of(heads.by_place, [&](const auto& it) {
      const Head& next = it.second;
      return next.follows == head.name && next.name != start.name() &&
             next.first <= first + kMaxDisorder;
    });
  };
  std::vector<Handover> handovers;
  for (const auto& [place, head] : heads.by_place) {
    const bool follows = is_before(head);
    const bool may_end_own = head.has_ended && head.name != start.name() &&
                             std::abs(head.first - first) <= 2 * parsers::kMaxSilence;
    const bool may_share_flows = head.first_start != 0 && head.name != start.name() &&
                                 head.first_start <= first + parsers::kMaxSilence &&
                                 first <= head.last_end + parsers::kMaxReportGap &&
                                 may_follow(head.mark);
    std::optional<Handover> handover =
        follows || may_end_own || may_share_flows ? read(head, place, header) : std::nullopt;
    if (!handover) continue;
    if (!may_share_flows) handover->starts = {};
    if (!follows) {
      *handover = {.starts = std::move(handover->starts), .ended = std::move(handover->ended)};
    }
    if (was_followed(head) && !start.first_record().names_observer) {
      handover->stretches.clear();
      handover->last_log = 0;
    }
    // After a late log, some may be of the very log that asks.
    std::erase_if(handover->open.all,
                  [&](const auto& it) { return it.second.start > first + kMaxDisorder; });
    handovers.push_back(std::move(*handover));
  }
  return handovers;
}

// The roster of the log before stays, since this one may grow and be read again.
void Roster::store(const Handover& handover, const Extent& log, uint32_t mark,
                   std::string_view header) try {
  const Heads heads = list_heads(header);
  const auto rank = [&](size_t place) {
    const auto taken = heads.by_place.find(place);
    if (taken == heads.by_place.end()) return std::pair(2, int64_t{0});
    const Head& it = taken->second;
    const bool is_spent = it.name != log.follows && (it.groups & log.prelude.groups) != 0 &&
                          it.last_end + kMaxDisorder < std::min(log.first, log.last);
    return std::pair(it.name == log.name ? 0 : is_spent ? 1 : 3, it.last_end);
  };
  const size_t place = std::ranges::min(std::views::iota(size_t{0}, kPlaces), {}, rank);

  const Bytes bytes = wire::encode(handover);
  Head head{log.name,
            log.follows,
            log.first,
            log.last,
            log.last_end,
            log.prelude.groups,
            mark,
            !handover.ended.empty(),
            handover.starts.first.empty() ? 0 : handover.starts.first.front().time,
            checksum(bytes),
            0,
            bytes.substr(0, kHeadBytes)};
  if (bytes.size() > kHeadBytes) {
    const std::string prefix = prefix_of(header, place);
    const Slots found = destination_.cursors(prefix);
    const Pages pages(prefix, found);
    std::deque<std::future<void>> flights;
    for (size_t at = kHeadBytes; at < bytes.size(); at += kPageBytes) {
      flights.push_back(std::async(std::launch::async, [&, at, slot = pages[head.pages++]] {
        put(destination_, slot, BytesView(bytes).substr(at, kPageBytes), log);
      }));
      if (flights.size() < kMaxFlights) continue;
      flights.front().get();
      flights.pop_front();
    }
    for (std::future<void>& flight : flights) flight.get();
  }
  wire::Writer writer;
  writer.put(kFormat);
  writer.put(head);
  put(destination_, Pages(prefix_of(header, {}), heads.slots)[place], writer.take(), log);
} catch (const Error& error) {
  if (error.code() != Code::kConflict) throw;  // Otherwise another run has taken the place.
}

}  // namespace tidecp::ingest
