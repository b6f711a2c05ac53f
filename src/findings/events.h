#pragma once

#include <optional>

#include "findings/packed.h"
#include "findings/pages.h"

namespace tidecp::findings {

// Why a finding left the list. Records store the numbers.
enum class Cause : uint8_t {
  kUnknown,    // It has not ended, or ended before protocol level 6.
  kExpired,    // Its last bin has left the window.
  kKnownGood,  // Its source or its server has become known good.
  kUnmatched,  // Its cells no longer meet the rule.
  kNoRoom,     // It may well go on.
};
inline constexpr std::array<std::string_view, 5> kCauseNames = {
    "unknown", "expired", "known_good", "no_longer_matches", "dropped_for_room"};

inline std::string_view name_of(Cause cause) { return kCauseNames.at(static_cast<size_t>(cause)); }

// One change of the list of findings.
struct Event {
  enum class Type : uint8_t { kOpened, kGrew, kEnded };
  static constexpr std::array<std::string_view, 3> kTypeNames = {"opened", "grew", "ended"};

  uint64_t number = 0;
  Type type = Type::kOpened;
  Cause cause = Cause::kUnknown;
  Version version = 0;  // The first that shows the change.
  Packed finding;       // Shortened, and as it was then.
  Blob growth;          // An encoded Growth, if it grew.

  uint64_t id() const { return number; }
  size_t bytes() const { return finding.bytes() + growth.size(); }
};

// The newest events, by ascending id.
class Events {
 public:
  const Pages<Event>& kept() const { return kept_; }

  // The id of the newest event that is no longer kept, and of the newest of all. 0 for none.
  uint64_t forgotten() const { return forgotten_; }
  uint64_t last() const { return last_; }

  void add(Event event);

  // Forgets the oldest, down to that share of Policy's limits. The newest `wanted` need only keep
  // to the whole limits.
  void trim(double share, size_t wanted);
  bool need_trim(double share, size_t wanted) const;

  // Gives the changes that came after the version `last` to the version `next`.
  void renumber(Version last, Version next);

  // For the events that follow such a one.
  static Events after(uint64_t forgotten);

 private:
  Pages<Event> kept_;
  size_t bytes_ = 0;
  uint64_t forgotten_ = 0;
  uint64_t last_ = 0;
};

}  // namespace tidecp::findings
