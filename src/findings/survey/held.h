#pragma once

// The rules are ratios, which further traffic can spoil. So a listed scan that no longer meets its
// rule is *held*: its fibres are counted again, however heavy they have become. That lasts until
// the bins in which it met the rule have expired, or too little is left beside what has expired or
// is known to be good. What it has come to look like changes only its score: see likeness.h.
//
// A client's first calls can meet a rule too, before it has returned or its servers have other
// callers. So a scan with a client's counts is *provisional*, as is one that an earlier release
// listed by its own rules. It gains scattered hosts only by meeting a rule, or it would take in all
// that the client ever calls.

#include "findings/revise/compare.h"
#include "findings/survey/source_counter.h"

namespace tidecp::findings {

// What the last full survey made of the held scans of one source, on the root. A client's may stay
// for as long as its cells, so it is not read again until something changes, if there is room.
struct Recounts {
  struct Recount {
    Packed listed;
    std::optional<Packed> found;
    uint64_t oldest_bin = 0;
    std::optional<Packed> result;
  };

  // Collective. Forgets those whose sources have changed, or all if any member has no `changes`.
  void forget(Team& team, const tensor::Cells* changes);

  // Forgets those that do not fit in so many bytes.
  void fit(size_t room);

  std::map<Subject, Recount> by_subject;
};

// Collective. Adds to the root's `scans` those of its book that are in scope, missing, and held.
// So are the lapsed ones, as if they were listed. One that was found in part gets its other sources
// and targets back, and its hold begins anew.
void hold_scans(Team& team, const SourceCounter& counter, const Book& book, const Scope& scope,
                Scans& scans, Recounts& recounts);

// Collective. This worker's candidates for the moving beacons in the root's book. Their addresses
// remain theirs, even once each has become a timer by itself.
ByHost<Addresses> held_addresses(Team& team, const FibreReader& reader, const BusyHosts& busy,
                                 const Book& book);

}  // namespace tidecp::findings
