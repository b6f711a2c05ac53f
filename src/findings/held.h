#pragma once

// The rules are ratios, which further traffic can spoil. So a listed scan that no longer meets its
// rule is *held*: its targets are counted again, and only their number matters. That lasts until
// the bins in which it met the rule have expired, it is known to be good, or it has turned out to
// be polling or a nightly job.
//
// A client's first calls can meet a rule too, before it has returned or its servers have other
// callers. So a scan with a client's counts is provisional, and only its dense networks are held.
// So is one that an earlier release listed by its own rules, until it meets today's.

#include "findings/clues.h"
#include "findings/source_counter.h"

namespace tidecp::findings {

// Collective. Adds to the root's `scans` those of its book that are in scope, missing, and held.
// One that was found in part gets its other sources and targets back, and its hold begins anew.
void hold_scans(Team& team, const SourceCounter& counter, const Book& book, const Scope& scope,
                Scans& scans);

// Collective. This worker's candidates for the moving beacons in the root's book. Their addresses
// remain theirs, even once each has become a timer by itself.
ByHost<Tracks> held_addresses(Team& team, const FibreReader& reader, const BusyHosts& busy,
                              const Book& book);

}  // namespace tidecp::findings
