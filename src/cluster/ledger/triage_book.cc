#include "cluster/ledger/triage_book.h"

#include <absl/container/flat_hash_set.h>

#include "cluster/ledger/state.h"
#include "findings/policy.h"
#include "findings/reach.h"
#include "findings/rules/routine.h"

namespace tidecp::ledger {
namespace {

using findings::Case, findings::Finding, findings::Packed, findings::Subject, findings::Triage;

constexpr std::array kModes{findings::all_sources_of, findings::all_destinations_of,
                            findings::all_ports_of};

constexpr uint64_t kTimeOfCopy = 1;  // A case has it until an analyst changes it.

bool meet(const Finding& before, const Finding& now) {
  return std::ranges::all_of(kModes, [&](auto labels_of) {
    const findings::Networks old = labels_of(before);
    return std::ranges::any_of(labels_of(now).ranges(), [&](auto it) { return old.meets(it); });
  });
}

bool has_nothing_new(const Finding& before, const Finding& now) {
  return before.detail.hosts.is_exact && before.detail.ports.is_exact && before.scanners.is_exact &&
         before.expired.hosts.is_exact && before.expired.ports.is_exact &&
         before.expired.sources.is_exact && std::ranges::all_of(kModes, [&](auto labels_of) {
           return labels_of(before).left_of(labels_of(now).ranges()).empty();
         });
}

// Up to `most`.
size_t count_new(auto labels_of, const Finding& before, const Finding& now, size_t most) {
  return findings::keys_of(labels_of(before).left_of(labels_of(now).ranges()), most).size();
}

bool is_another_attack(const Finding& before, const Finding& now) {
  constexpr size_t kScan = findings::kPolicy.labels_of_precedent;
  const auto swept = scans_ports(now) ? findings::all_ports_of : findings::all_destinations_of;
  return now.kind != findings::Kind::kBeacon && !has_nothing_new(before, now) &&
         (!keeps_to_targets(before, now) || count_new(swept, before, now, kScan) == kScan);
}

// Whether a listed scan begins a new bin with other hosts and other ports at once.
bool turns_elsewhere(const Finding& before, const Finding& now) {
  return now.kind != findings::Kind::kBeacon && now.hours.back() > before.hours.back() &&
         count_new(findings::all_destinations_of, before, now, 1) == 1 &&
         count_new(findings::all_ports_of, before, now, 1) == 1;
}

// A finding that still holds the other's cells meets it whatever it does besides.
bool is_return(const Finding& before, const Finding& now) {
  const bool holds_its_cells = now.first_seen <= before.hours.back();
  return meet(before, now) && !(holds_its_cells && is_another_attack(before, now));
}

// Whether it has gained a host, unless all of one end are still of one @SITE.
bool may_reach_others(const Finding& before, const Finding& now) {
  const auto is_of_one_site = [](const findings::Networks& hosts) {
    const uint64_t site = flows::site_of(hosts.ranges().front().first);
    return site != 0 && std::ranges::all_of(hosts.ranges(), [&](auto it) {
             return flows::site_of(it.first) == site && flows::site_of(it.last) == site;
           });
  };
  return !is_of_one_site(sources_of(now)) && !is_of_one_site(destinations_of(now)) &&
         count_new(findings::all_sources_of, before, now, 1) +
                 count_new(findings::all_destinations_of, before, now, 1) >
             0;
}

bool has_bound_analysts(const State& state) {
  return state.roster.protocol() >= kLevel9 &&
         std::ranges::any_of(std::views::values(*state.tokens.named), [](const access::Token& it) {
           return it.role == access::Role::kAnalyst && !it.sites.empty();
         });
}

Case reopened(Case it) {
  if (it.status == findings::Status::kFalse) it.status = findings::Status::kNew;
  return it;
}

// The case that the last of a subject's remembered findings begins with.
Case first_case(const Triage& triage, std::span<const Packed* const> findings) {
  const Finding now = findings.back()->unpack();
  const std::optional<Subject> last = triage.last_key_of(now.subject());
  bool is_remembered = false;
  for (const Packed* it : findings | std::views::reverse | std::views::drop(1)) {
    is_remembered |= last == case_key(*it) || last == now.subject();
    const Case& old = triage.of(case_key(*it));
    if (old.changed == 0) continue;
    if (const Finding before = it->unpack(); is_return(before, now))
      return has_nothing_new(before, now) ? old : reopened(old);
  }
  // Nothing tells whether it is the return of a finding that has been forgotten.
  return last && !is_remembered ? reopened(triage.of(*last)) : Case();
}

// Gives each of these subjects its remembered findings, the oldest first.
void gather(const findings::Book& book, std::map<Subject, std::vector<const Packed*>>& wanted) {
  if (wanted.empty()) return;
  for (const findings::Revision& it : book.history().all()) {
    if (const auto found = wanted.find(it.finding.subject()); found != wanted.end())
      found->second.push_back(&it.finding);
  }
}

// The findings that a case is about, but for the one whose key it has. They are among those of its
// subject, and none if it cannot be told of which site.
std::vector<const Packed*> heirs_of(const Subject& key, const findings::Book& book,
                                    std::vector<const Packed*> findings) {
  const findings::Revision* holder = book.history().find(id_in(key));
  if (holder == nullptr || findings.empty()) return {};
  const Subject subject = subject_of(key);
  if (holder->finding.subject() == subject) {
    std::erase_if(findings, [&](const Packed* it) {
      return !subject.is_moving() || it->site != holder->finding.site || it->id >= holder->id() ||
             book.history().find(it->id)->until <= holder->finding.born;
    });
    return findings;
  }
  const auto is_elsewhere = [&](const Packed* it) { return it->site != findings[0]->site; };
  if (subject.is_moving() && std::ranges::any_of(findings, is_elsewhere)) return {};
  const auto listed = std::ranges::find_if(
      findings, [&](const Packed* it) { return book.history().find(it->id)->is_current(); });
  return {listed != findings.end() ? *listed : findings.back()};
}

// It has all notes, and the later status and owner of those that are set.
Case joined(Case one, Case other) {
  if (other.changed > one.changed) std::swap(one, other);
  if (one.status == findings::Status::kNew) one.status = other.status;
  if (one.owner.empty()) one.owner = other.owner;
  for (const findings::Note& note : other.notes) {
    if (!one.shows({.note = note})) one.notes.push_back(note);
  }
  std::ranges::stable_sort(one.notes, {}, &findings::Note::time);
  return one;
}

void make_room(Triage& triage, const findings::Book& book, const findings::SiteNames& sites = {}) {
  absl::flat_hash_set<Subject> remembered;
  for (const findings::Revision& it : book.history().all())
    remembered.insert({it.finding.subject(), case_key(it.finding)});
  triage.make_room([&](const Subject& it) { return remembered.contains(it); }, {}, sites);
}

}  // namespace

void TriageBook::apply(const Entry& entry, const Judge& judge) {
  Triage next = *cases;
  if (!next.record(judge.subject, judge.decision, {})) {
    make_room(next, *entry.state.findings.book, judge.decision.bound.names);
    next.record(judge.subject, judge.decision, {});
  }
  cases = Shared(std::move(next));
}

void TriageBook::reopen(const State& state, const findings::Book& book,
                        const findings::Update& update) {
  std::vector<const Packed*> doubted;
  std::map<Subject, std::vector<const Packed*>> earlier;  // Of those that grow under a copy.
  std::vector<const Packed*> grown;
  for (const auto& [finding, growth] : update.put) {
    const findings::Revision* last = book.history().find(finding.id);
    const Case& old = cases->of(case_key(finding));
    if (last == nullptr || old.status != findings::Status::kFalse) continue;
    const bool is_running = last->is_current() && !last->finding.unpack().standing.matched_bin;
    const auto differs = is_running ? turns_elsewhere : is_another_attack;
    const Finding before = last->finding.unpack();
    const Finding now = finding.unpack();
    if (differs(before, now) ||
        (!old.sites.knows_status && may_reach_others(before, now) && has_bound_analysts(state))) {
      doubted.push_back(&finding);
    } else if (old.changed == kTimeOfCopy && !growth.empty()) {
      earlier[finding.subject()];
      grown.push_back(&finding);
    }
  }
  gather(book, earlier);
  for (const Packed* it : grown) {
    std::vector<const Packed*> findings = earlier.at(it->subject());
    std::erase_if(findings, [&](const Packed* other) { return other->id >= it->id; });
    findings.push_back(it);
    if (first_case(*cases, findings).status != findings::Status::kFalse) doubted.push_back(it);
  }
  if (doubted.empty()) return;
  Triage next = *cases;
  for (const Packed* it : doubted)
    next.put(case_key(*it), reopened(cases->of(case_key(*it))), SIZE_MAX);
  cases = Shared(std::move(next));
}

void TriageBook::hand_on(const findings::Book& book, uint64_t first_id, uint32_t level) {
  std::map<Subject, std::vector<const Packed*>> returns;
  for (uint64_t id = first_id; id < book.next_id(); ++id) {
    const findings::Revision* it = book.history().find(id);
    if (it != nullptr && cases->last_key_of(it->finding.subject())) returns[it->finding.subject()];
  }
  if (returns.empty()) return;
  gather(book, returns);
  constexpr size_t kRoom = Triage::Limits().bytes;
  Triage next = *cases;
  bool has_made_room = false;
  for (const auto& [subject, findings] : returns) {
    for (std::span rest(findings); !rest.empty() && rest.back()->id >= first_id;
         rest = rest.first(level < kLevel9 ? 0 : rest.size() - 1)) {
      const Subject key = case_key(*rest.back());
      Case first = first_case(*cases, rest);
      first.changed = std::min(first.changed, kTimeOfCopy);
      if (first.changed == 0 && next.of(key).changed == 0) continue;
      if (next.put(key, first, kRoom) || std::exchange(has_made_room, true)) continue;
      make_room(next, book);
      next.put(key, first, kRoom);
    }
  }
  cases = Shared(std::move(next));
}

void TriageBook::gather_strays(const findings::Book& book) {
  std::map<Subject, std::vector<const Packed*>> remembered;
  cases->for_each([&](const Subject& key, const Case&) { remembered[subject_of(key)]; });
  gather(book, remembered);
  Triage next = *cases;
  cases->for_each([&](const Subject& key, const Case& stray) {
    for (const Packed* heir : heirs_of(key, book, remembered.at(subject_of(key))))
      next.put(case_key(*heir), joined(next.of(case_key(*heir)), stray), SIZE_MAX);
  });
  cases = Shared(std::move(next));
}

}  // namespace tidecp::ledger
