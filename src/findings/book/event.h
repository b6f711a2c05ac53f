#pragma once

#include "findings/book/stored_finding.h"

namespace tidecp::findings {

// Why a finding left the list. Records store the numbers.
enum class Cause : uint8_t {
  kUnknown,    // It has not ended, or ended before protocol level 6.
  kExpired,    // Its last bin has left the window.
  kKnownGood,  // Its source or its server has become known good.
  kUnmatched,  // A beacon's cells no longer meet the rule. Before 0.8.0, a scan's too.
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

// As the book's snapshot has it.
void write_event(wire::Writer& writer, const Event& event, WrittenBlobs* earlier = nullptr);
Event read_event(wire::Reader& reader, ReadBlobs* earlier = nullptr);

}  // namespace tidecp::findings
