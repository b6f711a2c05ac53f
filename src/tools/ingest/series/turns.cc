#include "tools/ingest/series/turns.h"

#include <absl/strings/escaping.h>

#include <ranges>
#include <thread>

#include "base/bytes.h"
#include "tools/ingest/series/roster.h"

namespace tidecp::ingest {
namespace {

constexpr uint32_t kFormat = 1;
constexpr std::string_view kSuffix = "-turn";
constexpr uint64_t kPlaces = 128;
constexpr size_t kListedStarts = 56;  // The cluster takes 1,024 characters.
constexpr int kAttempts = 16;
constexpr Duration kPoll = 100ms;

// A run that was killed never ends its turn.
constexpr Duration kLongestTurn = 5min;

int64_t wall_seconds() { return std::chrono::system_clock::now().time_since_epoch() / 1s; }

}  // namespace

// A stored format.
struct Turns::Turn {
  struct Flow {
    uint32_t ends = 0;  // With its direction.
    uint16_t observer = 0;
    uint16_t second = 0;  // The low bits of its start.

    static Flow of(const parsers::Start& it) {
      return {static_cast<uint32_t>(it.ends) ^ uint32_t{it.client_is_first}, it.observer,
              static_cast<uint16_t>(it.time / parsers::kSecond)};
    }

    bool is_copy_of(const Flow& other) const {
      return ends == other.ends && observer != other.observer &&
             std::abs(static_cast<int16_t>(second - other.second)) <=
                 parsers::kWindow / parsers::kSecond;
    }
  };

  uint32_t format = kFormat;
  uint64_t number = 0;
  uint32_t name = 0;
  uint64_t log_seconds = 0;
  int64_t began = 0;        // By its run's clock.
  std::vector<Flow> flows;  // None once it has ended.

  static Turn of(const Slot& slot) { return wire::decode_message<Turn>(bytes_of(slot)); }

  bool holds_up(Starts starts) const {
    return wall_seconds() < began + kLongestTurn / 1s &&
           std::ranges::any_of(
               flows,
               [&](const Flow& flow) {
                 return std::ranges::any_of(
                     starts, [&](const auto& it) { return Flow::of(it).is_copy_of(flow); });
               });
  }
};

struct Turns::Ring {
  Slots found;
  std::map<uint64_t, Turn> turns;  // By number.
};

Turns::Ring Turns::list(std::string_view header) {
  Ring ring{destination_.cursors(feed_prefix(plan_, header, kSuffix))};
  for (const Slot& slot : ring.found.slots) {
    const Turn turn = Turn::of(slot);
    ring.turns[turn.number] = turn;
  }
  return ring;
}

// Returns the slot as it is then.
Slot Turns::put(const Slot& slot, const Turn& turn) {
  const std::string cursor = absl::WebSafeBase64Escape(wire::encode(turn));
  destination_.put(slot, cursor, turn.log_seconds + parsers::kMaxSilence / parsers::kSecond, {},
                   false);
  return {slot.producer, cursor, slot.next_seq + 1};
}

// Returns the turn's number, and leaves in `ring` all that are before it. A log that is sent again
// keeps its place.
std::optional<uint64_t> Turns::take(uint32_t name, Starts starts, std::string_view header,
                                    Ring& ring) {
  for (int attempt = 0; attempt < kAttempts; ++attempt) {
    ring = list(header);
    const auto numbered = std::views::values(ring.turns);
    const auto earlier = std::ranges::find(numbered, name, &Turn::name);
    const bool is_new = earlier == numbered.end() || (*earlier).flows.empty();
    Turn own{.number = !is_new              ? (*earlier).number
                       : ring.turns.empty() ? 0
                                            : ring.turns.rbegin()->first + 1,
             .name = name,
             .log_seconds = static_cast<uint64_t>(starts.front().time / parsers::kSecond),
             .began = wall_seconds()};
    std::ranges::transform(starts | std::views::take(kListedStarts), std::back_inserter(own.flows),
                           Turn::Flow::of);
    Slot slot{fmt::format("{}{}", feed_prefix(plan_, header, kSuffix), own.number % kPlaces), "",
              ring.found.first_seq};
    const auto taken = std::ranges::find(ring.found.slots, slot.producer, &Slot::producer);
    try {
      slot = taken == ring.found.slots.end() ? put(slot, own) : is_new ? put(*taken, own) : *taken;
    } catch (const Error& error) {
      if (error.code() != Code::kConflict) throw;
      continue;  // Another run has taken it.
    }
    const std::lock_guard lock(mutex_);
    own_[std::string(header)].push_back(std::move(slot));
    return own.number;
  }
  return {};
}

void Turns::await(uint32_t name, Starts starts, std::string_view header) {
  if (plan_.follow || starts.empty()) return;
  {
    const std::lock_guard lock(mutex_);
    own_names_.insert(name);
  }
  Ring ring;
  const uint64_t number = take(name, starts, header, ring).value_or(UINT64_MAX);
  const auto holds_up = [&](const auto& it) {
    const std::lock_guard lock(mutex_);
    return it.first < number && !own_names_.contains(it.second.name) && it.second.holds_up(starts);
  };
  if (std::ranges::none_of(ring.turns, holds_up)) return;
  report_.say("waiting for a run that is sending another router's log of the same flows");
  const Time deadline = std::chrono::steady_clock::now() + kLongestTurn;
  while (std::ranges::any_of(list(header).turns, holds_up) &&
         std::chrono::steady_clock::now() < deadline) {
    std::this_thread::sleep_for(kPoll);
  }
}

void Turns::end(std::optional<std::string_view> header) {
  std::vector<Slot> slots;
  {
    const std::lock_guard lock(mutex_);
    for (auto& [its_header, own] : own_) {
      if (!header || header == its_header)
        std::ranges::move(std::exchange(own, {}), std::back_inserter(slots));
    }
  }
  for (const Slot& slot : slots) {
    Turn turn = Turn::of(slot);
    turn.flows.clear();
    try {
      put(slot, turn);
    } catch (const Error& error) {
      if (error.code() != Code::kConflict) throw;  // Otherwise the ring has come round.
    }
  }
}

}  // namespace tidecp::ingest
