#pragma once

#include <set>

#include "cluster/ledger/book.h"
#include "findings/book/format5.h"
#include "findings/book/known_good_list.h"

namespace tidecp::ledger {

// Changes the findings, from the next version on.
struct PackedSurvey {
  AttemptNumber attempt = 0;
  findings::Update update;
};

// The same in releases up to 0.4.0.
struct Survey {
  AttemptNumber attempt = 0;
  findings::format5::Update update;
};

// The same at protocol level 5, with the detail of each finding that it puts.
struct DetailedSurvey {
  Survey survey;
  findings::format5::Details details;
};

// Changes the known-good list, unless it would grow too long.
struct Excuse {
  findings::KnownGoodChange change;
};

// The same below protocol level 6, where an entry is only a host or a network.
struct Trust {
  std::vector<std::string> add;
  std::vector<std::string> remove;
};

// The findings of one version, as the fragment store keeps them for a pin.
struct FindingExcerpt {
  Shared<findings::Book> book;

  size_t bytes(Version version) const;

  // The encoding starts with its format.
  void write(wire::Writer& writer) const;
  static FindingExcerpt read(wire::Reader& reader);
};

// The book of findings and their events, and of the hosts that are known to be good.
struct FindingBook {
  static constexpr Section kSection{"findings"};

  Shared<findings::Book> book;

  // Below protocol level 6, records change this, and `book` is derived from it. Then it is empty.
  findings::format5::Book old;
  findings::format5::Details old_details;  // Those of its revisions, which share them.

  // The retained versions whose findings are only in the fragment store.
  std::set<Version> unlisted;

  // The first Excuse moves the bare hosts of Trust records into `excused`.
  std::set<std::string> trusted;
  Shared<findings::KnownGoodList> excused;
  uint64_t known_good_changes = 0;

  void apply(const Entry& entry, const PackedSurvey& survey);
  void apply(const Entry& entry, const Survey& survey);
  void apply(const Entry& entry, const DetailedSurvey& detailed);
  void apply(const Entry& entry, const Trust& trust);
  void apply(const Entry& entry, const Excuse& excuse);
  void reach_level6(const State& state);

  // The share of its limits in bytes that the book keeps to, since the smallest member holds it
  // too.
  static double share_of_limits(const State& state);

  Shared<findings::KnownGoodList> known_good() const;

  // A number that changes whenever the list does, or an entry ends.
  uint64_t known_good_stamp(uint64_t now) const;

  bool lists(Version version) const { return !unlisted.contains(version); }
  FindingExcerpt excerpt(Version version) const;

  // Lets go of what only versions that have expired listed.
  void forget_expired(const State& state);

  // Gives the changes that came after the version `last` to the version `next`.
  void renumber(Version last, Version next);

  // After a resume, since the lost history may have used lower ones.
  void give_ids_from(uint64_t least_id);

  // Derives `book` from `old` and `old_details`, as a snapshot of format 5 has them.
  void restore_old();

  Flaw flaw(const State& state) const;

 private:
  std::vector<Version> choose_listed_versions(const State& state);
  template <class Change>
  void change_book(Change change);
};

}  // namespace tidecp::ledger
