#pragma once

#include <optional>

#include "cluster/ledger/batch_page.h"
#include "cluster/ledger/book.h"
#include "cluster/ledger/coverage.h"
#include "cluster/ledger/policy.h"
#include "cluster/ledger/senders.h"

namespace tidecp::ledger {

// How far the sums of some counts can depend on the order in which they are added.
struct CountKinds {
  bool inexact = false;         // Some are fractions, or so large that their sums may be rounded.
  double negative_squares = 0;  // The sum of the squares of those that could cancel others.
  bool unknown = false;         // Some were admitted by a release that noted neither.

  bool may_be_fractions() const { return inexact || unknown; }
  void add(const CountKinds& more) {
    inexact |= more.inexact;
    negative_squares += more.negative_squares;
    unknown |= more.unknown;
  }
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

// The book of the batches that came with no cursor. Each id is kept for ever. The digest and the
// version are remembered for as long as the policy allows, and are then summed into an account.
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
  Senders senders;
  CountKinds counts;  // Of all admitted batches, with a cursor or without.

  // Nothing for a batch that was never admitted, or whose content is forgotten.
  std::optional<Admission> find(const BatchId& id) const;

  // Ascending: one for each remembered batch, and one for each stretch of forgotten ones.
  std::vector<Account> accounts(const std::string& producer) const;

  // What `version` covers of one producer. It must not be before any `oldest` that admit() was
  // given.
  SeqRanges ranges_in(Version version, const std::string& producer) const;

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
  void forget_old(Version oldest, const Policy& policy);
};

}  // namespace tidecp::ledger
