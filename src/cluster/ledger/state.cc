#include "cluster/ledger/state.h"

#include <algorithm>

#include "cluster/ledger/producers.h"
#include "cluster/ledger/safety.h"

namespace tidecp::ledger {
namespace {

template <class T, class Kind>
concept Applies =
    requires(T& book, const Entry& entry, const Kind& record) { book.apply(entry, record); };

// Hands a record to the one book that takes its kind.
template <class Kind, Book... Books>
void apply_to_owner(const Entry& entry, const Kind& record, Books&... books) {
  static_assert((Applies<Books, Kind> + ...) == 1, "one book, or else the State, takes a record");
  const auto offer = [&]<class T>(T& book) {
    if constexpr (Applies<T, Kind>) book.apply(entry, record);
  };
  (offer(books), ...);
}

}  // namespace

void State::apply(uint64_t index, const Record& record) {
  const Entry entry{*this, index};
  const uint32_t level = roster.protocol();
  std::visit(
      [&](const auto& chosen) {
        if constexpr (requires { this->on(entry, chosen); }) {
          on(entry, chosen);
        } else {
          std::apply([&](auto&... books) { apply_to_owner(entry, chosen, books...); },
                     boost::pfr::structure_tie(*this));
        }
      },
      record);
  note_level(level);
}

void State::on(const Entry& entry, const PackedSurvey& survey) {
  const uint64_t first_id = std::max(findings.book->next_id(), versions.least);
  const Shared<findings::Book> before = findings.book;
  findings.apply(entry, survey);
  if (roster.protocol() < kLevel7 || survey.attempt != work.attempt) return;
  triage.reopen(*this, *before, survey.update);
  triage.hand_on(*findings.book, first_id, roster.protocol());
}

void State::set_members(const std::vector<consensus::Member>& members) {
  const uint32_t level = roster.protocol();
  lone.note_change(roster, members);
  lineage.note_change(roster, members);
  for (const NodeId gone : roster.update(members)) {
    catalog.remove_holder(gone);
    kept.remove_holder(gone);
    history.remove_holder(gone);
    objects.remove_holder(gone);
  }
  review_catalog();
  note_level(level);
}

void State::note_level(uint32_t before) {
  if (before < kLevel9 && roster.protocol() >= kLevel9) mend_for_level9();
  if (before >= kLevel6 || roster.protocol() < kLevel6) return;
  boost::pfr::for_each_field(*this, [this](auto& book) {
    if constexpr (requires { book.reach_level6(*this); }) book.reach_level6(*this);
  });
}

// What earlier releases may have stored wrongly.
void State::mend_for_level9() {
  arrivals.forget_traffic();
  triage.gather_strays(*findings.book);
}

Flaw State::flaw() const {
  Flaw first;
  boost::pfr::for_each_field(*this, [&](const Book auto& book) {
    if (first.empty()) first = book.flaw(*this);
  });
  return first;
}

void State::on(const Entry& entry, const Charter& charter) {
  if (founding.settings) return;
  founding.settings = charter.settings;
  for (Member& member : std::views::values(roster.members)) {
    if (member.protocol == 0) member.protocol = charter.protocol;
  }
  founding.apply(entry, charter.birth);
}

void State::on(const Entry& /*entry*/, const Audit& audit) {
  const auto found = roster.members.find(audit.node);
  if (found == roster.members.end() || found->second.boot != audit.boot) return;
  found->second.audited = true;
  std::vector<fragments::ObjectId> lost = audit.emptied ? inherited(audit.node) : audit.missing;
  std::ranges::sort(lost);
  kept.mark_lost(audit.node, found->second.booted_at, lost);
  history.mark_lost(audit.node, lost);
  if (catalog.mark_lost(audit.node, lost)) {
    found->second.repairing = true;
    review_catalog();
  }
}

void State::on(const Entry& /*entry*/, const Refuse& refuse) {
  backlog.refusing = refuse.text;
  refusals.cause.reset();
}

void State::on(const Entry& /*entry*/, const RefuseFor& refuse) {
  backlog.refusing = refuse.text;
  refusals.cause = refuse.cause;
}

void State::on(const Entry& /*entry*/, const Prepare& prepare) {
  if (prepare.node && roster.find(*prepare.node) == nullptr) return;
  roster.changing = prepare.node;
  review_catalog();
}

void State::on(const Entry& entry, const Attempt& next) { on(entry, SparingAttempt{next}); }

void State::on(const Entry& entry, const SparingAttempt& next) {
  if (!work.begin(entry, next)) return;
  catalog.apply(entry, Discard{});  // An abandoned checkpoint would otherwise fill the disks.
  founding.choose_atom(*this);
  history.filing.reset();
}

void State::on(const Entry& entry, const Advance& advance) {
  if (advance.publish && accepts(*advance.publish)) publish(entry, *advance.publish);
  for (const Offer& offer : advance.admit) {
    if (accepts(offer)) admit(offer);
  }
  for (auto pin = versions.pins.begin(); pin != versions.pins.end() && !advance.run_out.empty();) {
    const auto& [name, pinned] = *pin++;
    if (std::ranges::binary_search(advance.run_out, pinned.index)) on(entry, Unpin{name});
  }
  for (const Version version : advance.expire) {
    if (versions.expire(version)) kept.versions.erase(version);
  }
  if (advance.expire.empty()) return;
  findings.forget_expired(*this);
  patterns.forget_expired(*this);
}

void State::on(const Entry& /*entry*/, const Checkpoint& checkpoint) {
  if (catalog.save(*this, checkpoint)) review_catalog();
}

void State::on(const Entry& entry, const BeginFiling& begin) {
  if (roster.protocol() < kLevel7 || Safety(*this).may_save_window()) history.apply(entry, begin);
}

void State::on(const Entry& entry, const Pin& pin) { on(entry, PinVersion{latest_version(), pin}); }

void State::on(const Entry& entry, const PinVersion& chosen) {
  release(versions.pin(entry, chosen));
}

void State::on(const Entry& /*entry*/, const Unpin& unpin) { release(versions.unpin(unpin.name)); }

void State::on(const Entry& entry, const Retain& retain) {
  const uint64_t start = history.wanted_start(*this);
  expiry = {};
  if (roster.protocol() >= kLevel9 && retention.bins == 0 && !arrivals.bins.empty()) {
    // As after a restore, a wait at a gap begins only now.
    arrivals.note_restore(seconds_in(std::max(retain.bins, retain.history_bins)));
  }
  const bool keeps_what_may_drop = retention.change(*this, retain);
  if (keeps_what_may_drop) history.note_longer_retention(entry);
  if (roster.protocol() >= kLevel8) history.keep_start(*this, start);
  if (keeps_what_may_drop) restart_attempt(entry);
}

// The workers may have staged rows under the number that is now skipped, so they start again.
void State::on(const Entry& entry, const Skip& skip) {
  versions.least = number_after(skip, next_version());
  restart_attempt(entry);
}

void State::on(const Entry& entry, const Renumber& renumber) {
  versions.least = number_after(renumber, next_version());
  restart_attempt(entry);
  findings.give_ids_from(versions.least);
  tokens.suspend_all();
  lineage.note_fork(*this);
}

void State::publish(const Entry& entry, const Publication& publication) {
  const Version before = latest_version();
  const std::optional<Key> start = latest() ? latest()->stored_start() : std::nullopt;
  history.note_version(entry, publication.figures.window_start);
  versions.publish(entry, publication);
  if (versions.jumps.contains(publication.version)) {
    batches.renumber(before, publication.version);
    findings.renumber(before, publication.version);
  }
  backlog.pending_entries = 0;
  retention.note_version(*this, start);
  cursors.forget(versions, latest()->stored_start().value_or(Key()).low);
}

void State::admit(const Offer& offer) {
  Stripe stripe{.receipt = roster.vetted(offer.receipt),
                .writer = offer.writer,
                .degraded = is_degraded(),
                .times = offer.times.value};
  const bool has_sensors = roster.protocol() >= kLevel8;
  for (uint32_t place = 0; place < offer.batches.size(); ++place) {
    const BatchStub& batch = offer.batches[place];
    if (admit(batch, offer.move_at(place))) {
      batches.counts.add(batch.counts);
      if (has_sensors) sensors.note_batch(batch.id.producer, batch.entries);
      stripe.entries += batch.entries;
    } else {
      stripe.repeats.push_back(place);
    }
  }
  if (stripe.repeats.size() == offer.batches.size()) return;
  backlog.pending_entries += stripe.entries;
  history.note_stripe(catalog.last() + 1, stripe);
  catalog.append(std::move(stripe));
}

bool State::admit(const BatchStub& batch, const std::optional<CursorMove>& move) {
  if (Producers(*this).objection(batch.id, move)) return false;
  if (move) {
    cursors.admit(versions, batch, *move);
    return true;
  }
  const Version oldest = latest() == nullptr ? 0 : versions.retained.begin()->first;
  return batches.admit(batch, next_version(), oldest);
}

// The workers hold the latest version's rows. It does not expire while a full disk refuses all
// batches, and its copy may be what fills that disk.
void State::release(std::optional<Version> unpinned) {
  if (unpinned == latest_version() && latest()->attempt == work.attempt) kept.free(*unpinned);
}

void State::restart_attempt(const Entry& entry) {
  if (work.attempt != 0) on(entry, SparingAttempt{{*work.workers}, work.spared});
}

void State::review_catalog() {
  const bool damaged = catalog.is_damaged();
  catalog.needs_repair = damaged || !catalog.is_safe(roster.configurations());
  if (damaged) return;
  for (Member& member : std::views::values(roster.members)) member.repairing = false;
}

}  // namespace tidecp::ledger
