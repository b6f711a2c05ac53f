#pragma once

#include <deque>
#include <map>
#include <set>

#include "cluster/leader/gathering.h"
#include "cluster/leader/pace.h"
#include "cluster/leader/report.h"
#include "cluster/ledger/ledger.h"
#include "cluster/ledger/messages.h"

namespace tidecp::leader {

// The leader's main job: it writes the Advance records, each of which publishes one version and
// admits durable stripes into the next. It runs on every node, and acts while that node leads.
class Admitter {
 public:
  // A version should bring each worker at most `round_entries`. Borrows the rest.
  Admitter(net::Rpc& rpc, ledger::Ledger& ledger, const Reports& reports, uint64_t round_entries,
           std::optional<Duration> freshness);
  void start();

 private:
  struct Waiting {
    ledger::Offer offer;
    uint64_t entries = 0;
    Time since;
  };

  // In entries: what a writer may have admitted beyond the running step, and what each has.
  struct Quotas {
    uint64_t each = UINT64_MAX;
    std::map<NodeId, uint64_t> ahead;
  };

  void advance_forever();
  void propose(const ledger::Record& record);
  ledger::Advance compose();
  std::vector<ledger::Offer> take_offers(uint64_t most_entries);
  std::optional<uint64_t> room_beside_refresh() const;
  std::optional<ledger::TurnAway> next_turn_away();
  bool is_invited() const;  // To admit more before the next version.
  bool admits_ahead() const { return more_.most_ahead.value > 0 && is_invited(); }
  Quotas quotas();
  bool may_admit(bool publishing) const;
  Time next_admission() const;  // If it is not full.
  void gather_after(std::span<const ledger::Offer> admitted);
  uint64_t version_entries() const { return round_entries_ * ledger_.state().work.workers->size(); }
  Duration freshness() const {
    return freshness_.value_or(Pace::usual_freshness(ledger_.state().work.workers->size()));
  }

  Env& env_;
  ledger::Ledger& ledger_;
  const Reports& reports_;
  const uint64_t round_entries_;
  const std::optional<Duration> freshness_;
  std::unique_ptr<Signal> wake_;

  std::optional<ledger::Publication> publication_;
  ledger::PleaseAdmitMore more_;
  ledger::VersionIsHeld held_;
  Time held_since_;
  std::deque<Waiting> offers_;
  std::set<fragments::ObjectId> offered_;
  uint64_t offered_entries_ = 0;
  std::map<NodeId, Time> offered_at_;  // By writer.
  Pace pace_;
  Gathering gathering_;
  bool resting_ = false;  // Offers wait only for the pace.
  Time next_expiry_;
};

}  // namespace tidecp::leader
