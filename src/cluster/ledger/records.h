#pragma once

// What the control log holds. Each record is defined with the book that it changes most. They are a
// stored format: see formats/formats.h.

#include <variant>

#include "cluster/ledger/arrival_book.h"
#include "cluster/ledger/backlog.h"
#include "cluster/ledger/backup_book.h"
#include "cluster/ledger/batch_book.h"
#include "cluster/ledger/catalog.h"
#include "cluster/ledger/cursor_book.h"
#include "cluster/ledger/expiry_book.h"
#include "cluster/ledger/finding_book.h"
#include "cluster/ledger/founding.h"
#include "cluster/ledger/history_book.h"
#include "cluster/ledger/imprint_book.h"
#include "cluster/ledger/kept.h"
#include "cluster/ledger/lineage_book.h"
#include "cluster/ledger/lone_book.h"
#include "cluster/ledger/network_book.h"
#include "cluster/ledger/object_book.h"
#include "cluster/ledger/overload.h"
#include "cluster/ledger/pattern_book.h"
#include "cluster/ledger/refusals.h"
#include "cluster/ledger/retention.h"
#include "cluster/ledger/roster.h"
#include "cluster/ledger/sensor_book.h"
#include "cluster/ledger/site_book.h"
#include "cluster/ledger/skip.h"
#include "cluster/ledger/token_book.h"
#include "cluster/ledger/triage_book.h"
#include "cluster/ledger/trial_book.h"
#include "cluster/ledger/versions.h"
#include "cluster/ledger/weight_book.h"
#include "cluster/ledger/work.h"

namespace tidecp::ledger {

// A durable stripe that asks to be admitted.
struct Offer {
  fragments::Receipt receipt;
  NodeId writer = 0;
  std::vector<BatchStub> batches;                     // In the stripe's order.
  wire::Added<std::map<uint32_t, CursorMove>> moves;  // By place in the stripe.
  wire::Added<tensor::Times> times;                   // No row lies outside them.

  uint64_t entries() const {
    uint64_t sum = 0;
    for (const BatchStub& batch : batches) sum += batch.entries;
    return sum;
  }

  std::optional<CursorMove> move_at(uint32_t place) const {
    const auto found = moves.value.find(place);
    return found == moves.value.end() ? std::nullopt : std::optional(found->second);
  }
};

// Publishes a version, then admits stripes into the next. Acknowledgements follow this record.
struct Advance {
  std::optional<Publication> publish;
  std::vector<Offer> admit;
  std::vector<Version> expire;    // A pinned version stays all the same.
  std::vector<uint64_t> run_out;  // Pins, by the indexes of their records, ascending.
};

// A record is stored by its place in this list, so a new kind goes at the end.
using Record =
    std::variant<Found, Boot, Audit, Attempt, Advance, Checkpoint, Discard, Pin, Refuse, Leave,
                 Prepare, Retain, Unpin, Skip, Survey, Trust, Relieve, PinVersion, Keep,
                 DetailedSurvey, Renumber, SparingAttempt, Sizing, Birth, Charter, Raise, Enrol,
                 PackedSurvey, AddObject, RepairObjects, LoseFragments, FreeObjects, Grant, Revoke,
                 Reinstate, Judge, BeginBackup, BeginRestore, BeginUpload, StageLedger, Restore,
                 RenewTransfer, EndTransfer, BeginFiling, EndFiling, Repack, HoldFolded, FreeFolded,
                 Locate, Excuse, StopWidening, Inherit, EndHistory, ModelAll, TurnAway, Imprint,
                 RefuseFor, NoteBins, Expire, Promote, ReplaceNetworks, ClaimSensor, StampSensors,
                 Convert, RevisePatterns, BeginSession, EndSession, ConvertTo, PlanExpiry, Reweigh>;

}  // namespace tidecp::ledger
