#pragma once

#include <map>
#include <span>

#include "base/protocol.h"
#include "findings/book/events.h"

namespace tidecp::findings {

// How complete a list of findings is.
struct Extent {
  uint64_t batches = 0;             // Those that the last full survey counted.
  ByKind unlisted;                  // The findings that there was no room for.
  bool is_of_format5 = false;       // The list had far less room, and counted none of those.
  std::optional<Key> window_start;  // Of that survey. It is known from level 9 on.

  // The batches of a version that a full survey has accounted for. It never has for all of them
  // while the findings count bins that the version's window has lost.
  uint64_t surveyed_of(uint64_t all, std::optional<Key> window) const;

  void write(wire::Writer& writer) const;
  static Extent read(wire::Reader& reader);
  bool operator==(const Extent&) const = default;
};

// How one survey changes the book. Control records store it.
struct Update {
  struct Put {
    Packed finding;  // With an id it revises that finding, and without it is a new one.
    Blob growth;     // An encoded Growth, if the revision has new labels.
  };
  struct End {
    uint64_t id = 0;
    Cause cause = Cause::kUnknown;
  };

  Extent extent;
  std::vector<End> ended;
  std::vector<Put> put;
};

// Cuts an update into parts that each make a small control record, to be applied in order. Until
// the last is, the list has the extent `before`.
std::vector<Update> split(Update update, const Extent& before);

// A finding as the versions from `from` to before `until` list it.
struct Revision {
  static constexpr Version kStill = ~Version{0};

  Version from = 0;
  Version until = kStill;
  uint64_t news = 0;  // The id of the event that first opened it, or by which it last grew.
  Cause cause = Cause::kUnknown;
  Packed finding;

  uint64_t id() const { return finding.id; }
  bool is_current() const { return until == kStill; }
  bool is_in(Version version) const { return from <= version && version < until; }
};

// The findings of every readable version, a bounded history of those that have ended, and the
// events. It is part of the ledger, so it is durable and the same on every node. Copies are cheap.
//
// Events and findings take their ids from one counter: a finding has that of its first event.
class Book {
 public:
  // The last revision of each finding that is remembered, by id.
  const Pages<Revision>& history() const { return last_; }
  const Events& events() const { return events_; }
  uint64_t next_id() const { return next_id_; }

  // How often a finding of each kind has been new, or has grown.
  const ByKind& news() const { return news_; }

  // Calls visit(finding) for those that a readable version lists, in no order.
  template <class Visit>
  void for_each_in(Version version, Visit visit) const {
    for (const Revision& it : last_.all()) {
      if (it.is_current() && it.from <= version) visit(it.finding);
    }
    for (const Revision& it : older_.all()) {
      if (it.is_in(version)) visit(it.finding);
    }
  }

  // The findings that the next version will list.
  auto current() const {
    return last_.all() | std::views::filter(&Revision::is_current) |
           std::views::transform(&Revision::finding);
  }
  size_t current_count() const { return current_count_; }

  // Of a version's list, or by default of the next one's.
  Extent extent(Version version = Revision::kStill) const;

  // Whether an update still waits for a version after `latest` to show it.
  bool awaits_version(Version latest) const {
    return !extents_.empty() && extents_.rbegin()->first > latest;
  }

  // About what it takes in memory, but for the cold events. It looks at every finding.
  size_t bytes() const;

  // What the book holds only because one of these versions lists it. They ascend.
  size_t bytes_kept_for(std::span<const Version> versions) const;

  // A book that has only the list of one version.
  Book excerpt(Version version) const;

  // Makes the changes for the versions from `from` on. Ended findings, and the whole ones of
  // events, keep to that share of Policy's limits on their bytes. Events keep none below level 7 of
  // the protocol, and none of one source's scans below level 9.
  void apply(const Update& update, Version from, double share = 1, uint32_t level = kLevel9);

  // Lets go of what none of these versions lists, nor the next. They ascend.
  bool has_lists_beyond(std::span<const Version> readable) const;
  void keep_lists_of(std::span<const Version> readable);

  // No id below this one is given from now on.
  void skip_to(uint64_t least_id) { next_id_ = std::max(next_id_, least_id); }

  // Gives the changes that came after the version `last` to the version `next`.
  void renumber(Version last, Version next);

  // A book of the findings that an earlier format has. `last` ascend by id.
  static Book inherit(std::vector<Revision> last, std::span<const Revision> older,
                      std::map<Version, Extent> extents, ByKind news, uint64_t next_id);

  // Gives each current finding of such a book its first event.
  void open_inherited();

  void write(wire::Writer& writer) const;
  static Book read(wire::Reader& reader);

 private:
  void end(const Update::End& end, Version from);
  void put(const Update::Put& put, Version from);
  uint64_t announce(Event event);
  void trim_history(double share);

  Pages<Revision> last_;
  Pages<Revision> older_;  // Those that are no longer current, while a version lists them.
  std::map<Version, Extent> extents_;  // From each version on.
  Events events_;
  ByKind news_;
  uint64_t next_id_ = 1;
  size_t current_count_ = 0;
};

}  // namespace tidecp::findings
