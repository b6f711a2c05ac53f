#pragma once

#include <span>

#include "base/types.h"
#include "findings/patterns/pattern.h"

namespace tidecp::patterns {

// From one list of patterns to the next. Control records store it.
struct Update {
  Patterns put;
  std::vector<uint64_t> removed;
  std::optional<Progress> progress;  // Only the last update of a search has it.
};

// Both lists ascend by id. Each update is small enough for one record, and there is at least one.
std::vector<Update> updates_between(const Patterns& before, const Patterns& after,
                                    const Progress& progress);

struct Listed {
  Shared<Pattern> pattern;
  Version born = 0;  // No earlier version lists it.
};

// The patterns of each version that can still be read. Snapshots store it.
struct List {
  static constexpr Version kCurrent = UINT64_MAX;

  struct Revision {
    Listed listed;
    Version from = 0;
    Version until = kCurrent;
  };

  std::vector<Revision> revisions;  // Ascending by id.
  Progress progress;
  Version changed_in = 0;
  Version oldest = 0;  // There was no room to keep the patterns of earlier versions.

  // The newest closed period from each version on, by which a pattern's silence is measured. It
  // takes no byte below protocol 9, where it is empty.
  struct Newest {
    std::map<Version, uint64_t> from;

    void write(wire::Writer& writer) const {
      if (!from.empty()) writer.put(from);
    }
    static Newest read(wire::Reader& reader) {
      return {reader.get<wire::Added<std::map<Version, uint64_t>>>().value};
    }
  };
  Newest newest;

  uint64_t newest_in(Version version) const;
  void note_newest(Version version);  // From the progress.

  std::vector<Listed> in(Version version) const;
  Patterns current() const;
  size_t bytes() const;

  // It takes effect from `version` on.
  void apply(const Update& update, Version version);

  // Lets go of what none of these versions lists. They ascend. While the earlier revisions take
  // more than `most_bytes`, it gives up the oldest version too, unless that is the last.
  void keep_for(std::span<const Version> versions, size_t most_bytes);
  bool has_unlisted(std::span<const Version> versions) const;
};

}  // namespace tidecp::patterns
