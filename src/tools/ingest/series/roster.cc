#include "tools/ingest/series/roster.h"

#include <absl/strings/escaping.h>

#include <deque>
#include <future>
#include <ranges>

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

  // A few of its feed's devices, each with the time at which the log ended by its own clock.
  // Release 0.8.0 wrote none.
  wire::Added<std::map<uint32_t, int64_t>> devices;
  wire::Added<int64_t> lasted;  // As in the handover.

  // That release cannot read a handover with devices, and so must take it for a torn one.
  uint64_t checksum_of(BytesView bytes) const {
    return tidecp::checksum(bytes) + !devices.value.empty();
  }

  // How far it ended before another log of its feed began. Nothing if that is of another feed.
  std::optional<int64_t> lead_on(const Head& later) const {
    for (const auto& [id, end] : later.devices.value) {
      const auto own = devices.value.find(id);
      if (own == devices.value.end()) continue;
      return id == 0 ? std::min(later.first, later.last) - last_end
                     : end - later.lasted.value - own->second;
    }
    return {};
  }
};

struct Roster::Heads {
  Slots slots;
  std::map<size_t, Head> by_place;
};

namespace {

constexpr uint32_t kFormat = 1;
constexpr size_t kPlaces = 1 << 14;  // For the rosters of one sensor, site and reading.
constexpr size_t kMostOfFeed = 64;   // So many are kept for one feed.
constexpr size_t kNamedDevices = 8;
constexpr int kAttempts = 3;
constexpr size_t kPageBytes = 768;  // The cluster takes 1,024 characters.
constexpr size_t kHeadBytes = 540;
constexpr size_t kMaxFlights = 128;

size_t number_of(const Slot& slot) {
  return std::strtoull(&slot.producer[slot.producer.rfind('~') + 1], nullptr, 10);
}

// When the last log ended, by the clocks of up to so many of its devices.
std::map<uint32_t, int64_t> ends_of(const Handover& handover, size_t most) {
  std::map<uint32_t, int64_t> ends;
  for (const parsers::Coverage::Device& it : handover.devices.value) {
    if (ends.size() < most) ends[it.id] = it.stretches.back().reached;
  }
  return ends;
}

// From the end of one log to the start of another, by the clocks of the named devices of both.
std::optional<int64_t> pause_after(const std::map<uint32_t, int64_t>& ends,
                                   const parsers::Span& start) {
  std::optional<int64_t> longest;  // A record may have waited in its exporter.
  for (const auto& [device, end] : ends) {
    const std::optional<int64_t> first = device != 0 ? start.first_of(device) : std::nullopt;
    if (first) longest = std::max(longest, std::optional(*first - end));
  }
  return longest;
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

std::string feed_prefix(const Plan& plan, std::string_view header, std::string_view kind) {
  const uint64_t feed = checksum(plan.site, reading_of(plan.flags, header));
  return fmt::format("{}~{:014x}{}~", plan.sensor, feed >> 8, kind);
}

Bytes bytes_of(const Slot& slot) {
  Bytes bytes;
  if (!absl::WebSafeBase64Unescape(slot.cursor, &bytes)) {
    throw Error(Code::kCorrupt, "another program has stored a cursor under this sensor's name");
  }
  return bytes;
}

std::string Roster::prefix_of(std::string_view header, std::optional<size_t> place) const {
  return feed_prefix(plan_, header, place ? fmt::format("-{}", *place) : "");
}

Roster::Heads Roster::list_heads(std::string_view header) {
  Heads heads{destination_.cursors(prefix_of(header, {}))};
  for (const Slot& slot : heads.slots.slots) {
    const Bytes bytes = bytes_of(slot);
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
      bytes += bytes_of(pages[page]);
    }
  }
  if (head.checksum_of(bytes) != head.checksum) return {};
  return wire::decode<Handover>(bytes);
}

// The places of the log's own devices come first, and then the nearest in time.
std::vector<size_t> Roster::candidates(const Heads& heads, const parsers::Span& start) {
  std::vector<std::tuple<bool, bool, int64_t, size_t>> ranks;
  const int64_t first = start.first();
  for (const auto& [place, head] : heads.by_place) {
    if (head.name == start.name()) continue;
    ranks.emplace_back(!pause_after(head.devices.value, start),
                       (head.groups >> parsers::group_of(start.first_record()) & 1) == 0,
                       std::abs(head.last_end - first), place);
  }
  std::ranges::sort(ranks);
  const auto places = ranks | std::views::take(2 * kMostOfFeed) | std::views::elements<3>;
  return {places.begin(), places.end()};
}

// A log that goes on from another has taken over its connections. If that one is of this log's
// time, it is some other device's, and so is the log that it follows.
bool Roster::is_other_devices(const Head& head, const Heads& heads, const parsers::Span& start) {
  const int64_t first = start.first();
  return !start.first_record().names_observer &&
         std::ranges::any_of(heads.by_place, [&](const auto& it) {
           const Head& next = it.second;
           return next.follows == head.name && next.name != start.name() &&
                  next.first <= first + kMaxDisorder;
         });
}

std::optional<Handover> Roster::recall_one(const Heads& heads, size_t place,
                                           const parsers::Span& start, std::string_view header,
                                           bool may_follow) {
  const Head& head = heads.by_place.at(place);
  const int64_t first = start.first();
  std::optional<Handover> handover;
  std::optional<int64_t> pause = pause_after(head.devices.value, start);
  if (!pause && head.devices.value.size() == kNamedDevices) {
    handover = read(head, place, header);
    if (handover) pause = pause_after(ends_of(*handover, SIZE_MAX), start);
  }
  // The other log's times, by the clock of `first`.
  const int64_t last_end = pause ? first - *pause : head.last_end;
  const Times times =
      pause ? Times{last_end - head.lasted.value, last_end} : Times{head.first, head.last};
  // A device writes no two logs side by side, but its first records may have waited.
  const bool is_before = pause ? *pause >= -parsers::kFlowAfterlife
                               : times.first <= first + kMaxDisorder &&
                                     !are_concurrent(times, {first, first + parsers::kMaxSilence});
  const bool follows = may_follow && is_before && first <= last_end + parsers::kMaxSilence;
  const bool may_end_own =
      head.has_ended && std::abs(times.first - first) <= 2 * parsers::kMaxSilence;
  const bool may_share_flows = may_follow && head.first_start != 0 &&
                               times.first <= first + parsers::kMaxSilence &&
                               first <= last_end + parsers::kMaxReportGap;
  if (!follows && !may_end_own && !may_share_flows) return {};
  if (!handover) handover = read(head, place, header);
  if (!handover) return {};
  if (!may_share_flows) handover->starts = {};
  if (!follows)
    return Handover{.starts = std::move(handover->starts), .ended = std::move(handover->ended)};
  if (pause) return handover;
  if (is_other_devices(head, heads, start)) {
    handover->devices = {};
    handover->last_log = 0;
  }
  // After a late log, some may be of the very log that asks.
  std::erase_if(handover->open.all,
                [&](const auto& it) { return it.second.start > first + kMaxDisorder; });
  return handover;
}

std::vector<Handover> Roster::recall(const parsers::Span& start, std::string_view header,
                                     absl::FunctionRef<bool(uint32_t)> may_follow) {
  const Heads heads = list_heads(header);
  std::vector<Handover> handovers;
  for (const size_t place : candidates(heads, start)) {
    const bool is_allowed = may_follow(heads.by_place.at(place).mark);
    if (std::optional<Handover> it = recall_one(heads, place, start, header, is_allowed))
      handovers.push_back(*std::move(it));
  }
  std::ranges::reverse(handovers);  // The last one names the log that this one follows.
  return handovers;
}

// The roster of the log before stays, since this one may grow and be read again. Runs of different
// routers may go side by side, so each looks for a free place from a start of its own.
size_t Roster::place_for(const Head& own, const Heads& heads, int attempt) {
  enum Fitness : uint8_t { kSameLog, kSpent, kOfFeed, kOther };
  std::tuple<Fitness, int64_t, size_t> best(kOther, INT64_MAX, 0);
  size_t of_feed = 0;
  for (const auto& [place, it] : heads.by_place) {
    const bool is_old = it.devices.value.empty() && it.last_end + parsers::kMaxSilence < own.first;
    const std::optional<int64_t> lead = it.lead_on(own);
    const bool is_of_feed = is_old || lead;
    const bool is_spent = is_old || (it.name != own.follows && lead > kMaxDisorder);
    of_feed += is_of_feed;
    best = std::min(best, {it.name == own.name ? kSameLog
                           : is_spent          ? kSpent
                           : is_of_feed        ? kOfFeed
                                               : kOther,
                           it.last_end, place});
  }
  const auto [fitness, time, taken] = best;
  if ((fitness <= kSpent && attempt == 0) || fitness == kSameLog || of_feed >= kMostOfFeed ||
      heads.by_place.size() >= kPlaces) {
    return taken;
  }
  size_t place = hash(Key{own.name, static_cast<uint64_t>(attempt)}) % kPlaces;
  while (heads.by_place.contains(place)) place = (place + 1) % kPlaces;
  return place;
}

void Roster::store(const Handover& handover, const Extent& log, uint32_t mark,
                   std::string_view header) {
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
            0,
            0,
            bytes.substr(0, kHeadBytes)};
  head.devices = {ends_of(handover, kNamedDevices)};
  head.lasted = handover.lasted;
  head.checksum = head.checksum_of(bytes);
  for (int attempt = 0; attempt < kAttempts; ++attempt) {
    try {
      const Heads heads = list_heads(header);
      return write(head, bytes, heads, place_for(head, heads, attempt), log, header);
    } catch (const Error& error) {
      if (error.code() != Code::kConflict) throw;  // Otherwise another run has taken the place.
    }
  }
}

void Roster::write(Head head, BytesView bytes, const Heads& heads, size_t place, const Extent& log,
                   std::string_view header) {
  if (bytes.size() > kHeadBytes) {
    const std::string prefix = prefix_of(header, place);
    const Slots found = destination_.cursors(prefix);
    const Pages pages(prefix, found);
    std::deque<std::future<void>> flights;
    for (size_t at = kHeadBytes; at < bytes.size(); at += kPageBytes) {
      flights.push_back(std::async(std::launch::async, [&, at, slot = pages[head.pages++]] {
        put(destination_, slot, bytes.substr(at, kPageBytes), log);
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
}

}  // namespace tidecp::ingest
