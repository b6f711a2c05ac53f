#pragma once

#include <deque>
#include <optional>

#include "cluster/ledger/batch_page.h"
#include "cluster/ledger/book.h"
#include "cluster/ledger/coverage.h"
#include "cluster/ledger/policy.h"

namespace tidecp::ledger {

// How far the sums of some counts can depend on the order in which they are added.
struct CountKinds {
  bool inexact = false;         // Some are fractions, or so large that their sums may be rounded.
  double negative_squares = 0;  // The sum of the squares of those that could cancel others.
  bool unknown = false;         // Some were admitted by a release that noted neither.
};

struct BatchStub {
  BatchId id;
  uint64_t digest = 0;  // This and `entries` are of the batch as it was sent.
  uint64_t entries = 0;
  SentRows rows;
  CountKinds counts;
};

// What consecutive batches of one producer held, so that it can tell how far it has got.
struct Account {
  uint64_t first = 0;
  uint64_t last = 0;
  uint64_t entries = 0;
  uint64_t digest = 0;  // The sum of theirs.

  bool operator==(const Account&) const = default;
};

// Every batch that was ever admitted. Its id is kept for ever. Its digest and its version are
// remembered for as long as the policy allows, and are then summed into an account.
struct BatchBook {
  static constexpr Section kSection{"batches"};

  struct Producer {
    std::vector<Account> forgotten;  // Ascending.
    std::vector<BatchPage> pages;    // Oldest first.
  };

  Coverage admitted;
  uint64_t count = 0;
  uint64_t ranges = 0;  // In `admitted`.
  std::map<std::string, Producer> producers;
  // Who sent into each version after `senders_after`, so that coverage can be brought up to date.
  std::deque<std::pair<Version, std::string>> senders;
  Version senders_after = 0;
  CountKinds counts;  // Of all admitted batches.

  // Nothing for a batch that was never admitted, or whose content is forgotten.
  std::optional<Admission> find(const BatchId& id) const;

  // Ascending: one for each remembered batch, and one for each stretch of forgotten ones.
  std::vector<Account> accounts(const std::string& producer) const;

  // What `version` covers. If an earlier version is `known`, the producers that are the same in
  // both may be left out. `version` must not be before any `oldest` that admit() was given.
  Coverage coverage(Version version, Version known = 0) const;

  // Why a new batch would take the book past its limits, or empty.
  std::string objection(const BatchId& id, const Policy& policy = kPolicy) const;

  // Returns false, and changes nothing, if the id is taken. Batches that came after the version
  // `oldest` are never forgotten, because its coverage is worked out from them.
  bool admit(const BatchStub& batch, Version version, Version oldest,
             const Policy& policy = kPolicy);

  // Gives the batches that came after the version `last` to the version `next`.
  void renumber(Version last, Version next);

  Flaw flaw(const State& state) const;

 private:
  SeqRanges ranges_in(Version version, const std::string& producer) const;
  void note_sender(Version version, const std::string& producer);
  void forget_old(Version oldest, const Policy& policy);
};

}  // namespace tidecp::ledger
