#pragma once

#include <set>

#include "cluster/ledger/book.h"
#include "findings/book.h"

namespace tidecp::ledger {

// Changes the findings, from the next version on.
struct Survey {
  AttemptNumber attempt = 0;
  findings::Update update;
};

// The same with the detail of each finding that it puts. Releases up to 0.4.0 had none.
struct DetailedSurvey {
  Survey survey;
  findings::Details details;
};

// Changes the list of known-good hosts and networks, unless it would grow too long.
struct Trust {
  std::vector<std::string> add;
  std::vector<std::string> remove;
};

// The book of findings, and of the hosts that are known to be good.
struct FindingBook {
  static constexpr Section kSection{"findings"};

  Shared<findings::Book> book;
  Shared<findings::Details> details;  // Those of the book's revisions, which share them.

  // The retained versions whose findings are only in the fragment store.
  std::set<Version> unlisted;

  std::set<std::string> known_good;
  uint64_t known_good_changes = 0;

  void apply(const Entry& entry, const Survey& survey);
  void apply(const Entry& entry, const DetailedSurvey& detailed);
  void apply(const Entry& entry, const Trust& trust);

  bool lists(Version version) const { return !unlisted.contains(version); }

  // Gives the changes that came after the version `last` to the version `next`.
  void renumber(Version last, Version next);

  // After a resume, since the lost history may have used lower ones.
  void give_ids_from(uint64_t least_id);

  // Gives the revisions their details, which their encoding lacks.
  void attach_details();
  static FindingBook read(wire::Reader& reader);

  Flaw flaw(const State& state) const;

 private:
  std::vector<Version> choose_listed_versions(const State& state);
};

}  // namespace tidecp::ledger
