#pragma once

#include "cluster/ledger/retained.h"
#include "cluster/ledger/version.h"

namespace tidecp::ledger {

// Rejected unless its attempt is the current one and it covers the last admission.
struct Publication {
  AttemptNumber attempt = 0;
  Version version = 0;
  StripeNumber through = 0;
  std::vector<partition::Placement::Edit> edits;  // From the version before.
  Figures figures;
};

// Keeps the version that is the latest when this is applied. It replaces a pin of the same name.
struct Pin {
  Duration duration;
  std::string name;
};

// As a Pin, for a version that may no longer be the latest.
struct PinVersion {
  Version version = 0;
  Pin pin;
};

struct Unpin {
  std::string name;
};

struct PinnedVersion {
  Version version = 0;
  Duration duration{};
  uint64_t index = 0;  // Of the Pin record.
};

using Retained = RetainedOf<Published>;
using Versions = VersionsOf<Published>;

// The book of the versions that can be read, their pins and their numbers.
struct VersionBook {
  static constexpr Section kSection{"versions"};

  Versions retained;
  std::map<std::string, PinnedVersion> pins;  // By name.
  Version least = 0;                          // Of those to come.

  // For each jump of the numbers at a resume, the version after it and the one before.
  std::map<Version, Version> jumps;
  std::optional<Version> jumps_noted_from;  // Releases up to 0.4.0 noted none.

  // Null before the first version.
  const Published* latest() const;
  Version latest_version() const { return retained.empty() ? 0 : retained.rbegin()->first; }
  Version next_version() const { return std::max(latest_version() + 1, least); }

  // Whether a resume jumped over that number, or one that was not noted may have.
  bool may_be_skipped(Version version) const;

  // Whether that version is retained, and can take a pin of this name.
  bool has_room_for_pin(const State& state, Version version, const std::string& name) const;

  void publish(const Entry& entry, const Publication& publication);

  // These two return the version that has lost its last pin, if any has.
  std::optional<Version> pin(const Entry& entry, const PinVersion& chosen);
  std::optional<Version> unpin(const std::string& name);

  // Returns whether the version is gone. The latest and the pinned ones stay.
  bool expire(Version version);

  Flaw flaw(const State& state) const;

 private:
  std::vector<Version> known_versions() const;
  size_t pinned_bytes_with(Version chosen, const std::string& name) const;
};

}  // namespace tidecp::ledger
