#include "findings/survey/scan_survey.h"

#include <variant>

#include "base/bytes.h"
#include "base/parallel.h"
#include "findings/rules/scans.h"
#include "findings/runs.h"
#include "findings/sites.h"
#include "findings/survey/other_callers.h"

namespace tidecp::findings {
namespace {

using Keep = SourceCounter::Keep;
using Measured = std::pair<Aim, Width>;

// The first message of each worker.
struct Opening {
  Scans scans;
  ByHost<Nomination> shared;
  size_t most_excusable = 0;  // Of any worker's own sources.

  void add(const Opening& other) {
    scans.add(other.scans);
    shared.add(other.shared);
    most_excusable = std::max(most_excusable, other.most_excusable);
  }
};

// Cuts the longest lists of aims until all fit the room.
void fit(std::map<Key, std::vector<Aim>>& by_source, size_t room) {
  std::vector<std::vector<Aim>*> lists;
  for (std::vector<Aim>& it : std::views::values(by_source)) lists.push_back(&it);
  std::ranges::stable_sort(lists, {}, [](const auto* it) { return it->size(); });
  for (size_t left = lists.size(); std::vector<Aim> * aims : lists) {
    aims->resize(std::min(aims->size(), std::max<size_t>(room / left--, 1)));
    room -= std::min(room, aims->size());
  }
}

Targets targets_of(Key source, const Outline& outline, std::span<const Aim> wide) {
  // A port scan may be what outvotes the scattered probes.
  const bool has_victim = std::ranges::any_of(wide, [](const Aim& it) { return !it.port; });
  Targets targets = has_victim || outline.may_scatter() ? outline.scattered(source) : Targets();
  for (const auto& [host, port] : wide) {
    if (port) {
      targets.ports[{0, *port}].networks.insert(host);
    } else {
      targets.destinations[host] = Targets::kAnyFlows;
    }
  }
  return targets;
}

void add_leading_hosts(const Outline& outline, std::vector<Aim>& aims) {
  for (const Key host : outline.leading_hosts()) aims.push_back({host});
  make_distinct(aims);
}

// What may be scanned by a source that is not shared.
Targets targets_of(const SourceCounter& counter, const Part& part) {
  Nomination named = counter.nominate(part);
  if (!named.is_complete()) {
    SoloTeam alone;
    const std::array dealt{Dealt{part.source, &part, &named}};
    named.aims =
        wide_aims(alone, counter.reader(), dealt, std::array{named.outline.fibres_by_site()})[0];
  }
  add_leading_hosts(named.outline, named.aims);
  if (named.aims.size() > kPolicy.least_nominees) {
    named.aims = counter.measure(part, named.aims)
                     .sift(part.source, named.aims, named.outline.fibres_by_site());
    named.aims.resize(std::min(named.aims.size(), kPolicy.most_aims));
  }
  return targets_of(part.source, named.outline, named.aims);
}

Scans scans_of(const SourceCounter& counter, const Part& part, const Tally& tally) {
  Scans scans;
  if (const Targets targets = judge(part.source, tally); !targets.empty())
    scans.found = describe_scans(part.source, targets, counter.count(part, targets, Keep::kAll));
  if (const Targets targets = judge_lapsed(part.source, tally); !targets.empty())
    scans.lapsed = {describe_lapsed(part.source, targets, counter.count_lapsed(part, targets))};
  return scans;
}

}  // namespace

// A few at a time, since only the best are kept.
void ScanSurvey::add_own(const SourceCounter& counter, std::span<const Part> parts) {
  constexpr size_t kAtOnce = 1 << 14;
  for (size_t first = 0; first < parts.size(); first += kAtOnce) {
    const std::span some = parts.subspan(first, std::min(kAtOnce, parts.size() - first));
    std::vector<std::variant<Scans, Targets>> found(some.size());
    parallel_for(some.size(), [&](size_t i, int /*slot*/) {
      Targets targets = targets_of(counter, some[i]);
      if (targets.empty()) return;
      const Tally tally = counter.count(some[i], targets, Keep::kNone);
      if (excusable(some[i].source, tally).empty()) {
        found[i] = scans_of(counter, some[i], tally);
      } else {
        found[i] = std::move(targets);
      }
    });
    for (size_t i = 0; i < some.size(); ++i) {
      if (Scans* const scans = std::get_if<Scans>(&found[i])) {
        scans_.add(std::move(*scans));
      } else {
        excusable_[some[i].source] = {some[i], std::get<Targets>(std::move(found[i]))};
      }
    }
  }
}

// Collective. The root gets the scans of all members' excusable sources, of which each has `most`
// at most. They take turns, so that no message is large.
Scans ScanSurvey::judge_excusable(Team& team, const SourceCounter& counter, size_t most) const {
  const size_t at_once =
      std::max<size_t>(kPolicy.most_estimated / kPolicy.sampled_hosts / team.size(), 1);
  Scans scans;
  auto next = excusable_.begin();
  for (size_t first = 0; first < most; first += at_once) {
    std::vector<const std::pair<Part, Targets>*> some;
    std::map<Key, Tally> tallies;
    for (; next != excusable_.end() && some.size() < at_once; ++next) {
      some.push_back(&next->second);
      tallies[next->first];
    }
    parallel_for(some.size(), [&](size_t i, int /*slot*/) {
      const auto& [part, targets] = *some[i];
      tallies.at(part.source) = counter.count(part, targets, Keep::kNone);
    });
    find_busy(team, counter.reader(), tallies);
    std::vector<Scans> found(some.size());
    parallel_for(some.size(), [&](size_t i, int /*slot*/) {
      found[i] = scans_of(counter, some[i]->first, tallies.at(some[i]->first.source));
    });
    for (Scans& it : found) scans.add(std::move(it));
  }
  return most > 0 ? sum(team, scans) : scans;
}

void ScanSurvey::add_shared(const SourceCounter& counter, const Part& part,
                            FibreReader::SlotVisitor visitor) {
  Shared source{part, counter.nominate(part, visitor)};
  if (source.nomination.outline.fibres_by_site().empty()) return;
  shared_[part.source] = std::move(source);
}

void ScanSurvey::abandon(const Part& part) {
  shared_[part.source] = {part, {.listings = Nomination::kAbandoned}};
}

void ScanSurvey::forget(const Networks& sources) {
  for (std::vector<Packed>* scans : {&scans_.found, &scans_.lapsed})
    std::erase_if(*scans, [&](const Packed& it) { return it.has_source_among(sources); });
  std::erase_if(excusable_, [&](const auto& it) { return sources.contains(it.first); });
  std::erase_if(shared_, [&](const auto& it) { return sources.contains(it.first); });
}

bool ScanSurvey::is_large(Key source, const Terms& terms) const {
  const auto known = shared_.find(source);
  return known != shared_.end() && !known->second.part.is_pruned(terms) &&
         known->second.part.cells >= terms.least_amended_cells;
}

bool ScanSurvey::amend(const SourceCounter& counter, Key source,
                       const std::map<Endpoint, double>& gains, FibreReader::SlotVisitor visitor) {
  const FibreReader& reader = counter.reader();
  Shared& known = shared_.at(source);
  if (known.amended + gains.size() > kPolicy.most_amended_fibres) return false;
  std::vector<Key> hosts;
  std::vector<Aim> aims;
  for (const auto& [host, port] : std::views::keys(gains)) {
    const std::array keys{source, host, port};
    const Position position =
        cell_position(flows::kFlowModes, Atom::kFibre, [&](int mode) { return keys.at(mode); });
    const auto holds = [&](size_t it) { return reader.store.tiles()[it].range.contains(position); };
    if (std::ranges::none_of(known.part.tiles, holds)) return false;
    hosts.push_back(host);
    aims.insert(aims.end(), {{host}, {network_of(host), port.low}});
  }
  make_distinct(hosts);
  make_distinct(aims);

  Nomination& named = known.nomination;
  std::erase_if(named.addresses.all,
                [&](const Track& it) { return std::ranges::binary_search(hosts, it.destination); });
  std::vector<Nomination> by_slot(thread_count());
  reader.read_destinations(hosts, source, [&](int slot, const Bundle& bundle) {
    visitor(slot, bundle);
    add_addresses(bundle, counter.busy(), reader.terms, by_slot[slot].addresses);
    for (const Fibre& it : bundle.fibres) {
      const Endpoint end{bundle.host_of(it), bundle.port_of(it)};
      const auto gain = gains.find(end);
      if (gain == gains.end() || reader.terms.known_good.covers(source, end.host, end.port))
        continue;
      // Sums of fractions depend a little on their order.
      by_slot[slot].outline.amend(source, end, it.flows <= gain->second * (1 + 1e-12));
    }
  });
  for (const Nomination& it : by_slot) named.add(it);
  named.addresses.keep_likeliest(source, reader.terms.bin_seconds);
  std::erase_if(known.widths,
                [&](const auto& it) { return std::ranges::binary_search(aims, it.first); });
  named.add({std::move(aims)});
  known.amended += gains.size();
  known.counts = known.labels = known.lapsed = {};
  return true;
}

// Collective. The sums of answer_of(source, question). All members have the questions.
template <class Answer, class Question>
ByHost<Answer> ScanSurvey::answer(Team& team, const std::map<Key, Question>& questions,
                                  auto answer_of) {
  ByHost<Answer> mine;
  if (questions.empty()) return mine;
  for (const auto& [source, question] : questions) {
    const auto shared = shared_.find(source);
    if (shared != shared_.end()) mine.values[source] = answer_of(shared->second, question);
  }
  return sum(team, mine);
}

// The aims ascend. It reads only for those whose widths are not known.
Widths ScanSurvey::measure(const SourceCounter& counter, Shared& source,
                           std::span<const Aim> aims) {
  std::vector<Measured>& known = source.widths;
  std::erase_if(known, [&](const auto& it) { return !std::ranges::binary_search(aims, it.first); });
  std::vector<Aim> unknown;
  std::ranges::set_difference(aims, std::views::keys(known), std::back_inserter(unknown));
  if (!unknown.empty()) {
    const bool are_few = unknown.size() <= kPolicy.most_amended_fibres &&
                         source.part.cells >= counter.reader().terms.least_amended_cells;
    const Widths more =
        are_few ? counter.measure_few(source.part, unknown) : counter.measure(source.part, unknown);
    for (size_t i = 0; i < unknown.size(); ++i) known.emplace_back(unknown[i], more.all[i]);
    std::ranges::inplace_merge(known, known.end() - std::ssize(unknown), {}, &Measured::first);
  }
  const auto widths = std::views::values(known);
  return {{widths.begin(), widths.end()}};
}

// The shortest lists get room first, both of aims and of ports.
ByHost<Nomination> ScanSurvey::nominations(size_t workers, const Terms& terms) {
  std::multimap<size_t, Nomination*> by_aims;
  std::multimap<size_t, const Shared*> by_ports;
  for (Shared& it : std::views::values(shared_)) {
    if (it.nomination.listings == Nomination::kListed)
      by_aims.emplace(it.nomination.aims.size(), &it.nomination);
    by_ports.emplace(it.nomination.outline.port_count() + it.nomination.addresses.all.size(), &it);
  }
  const size_t room = std::max(kPolicy.most_nominees_of_all / workers, kPolicy.least_nominees);
  for (size_t listed = 0; const auto [size, named] : by_aims) {
    listed += size;
    if (listed <= room) continue;
    named->aims = {};
    named->listings = Nomination::kOverflowing;
  }
  ByHost<Nomination> mine;
  for (size_t listed = 0; const auto [size, it] : by_ports) {
    const Nomination& own = it->nomination;
    Nomination& sent = mine.values[it->part.source] = {own.aims, own.listings};
    if (it->part.share == 1) {
      sent.outline = own.outline.notable();
      continue;
    }
    listed += size;
    sent.lacks_ports = listed > terms.most_ports_of_all / workers;
    sent.outline = sent.lacks_ports ? own.outline.without_ports() : own.outline;
    if (!sent.lacks_ports) sent.addresses = own.addresses;
  }
  return mine;
}

std::vector<Dealt> ScanSurvey::own_parts_of(std::span<const Key> sources) const {
  std::vector<Dealt> parts;
  for (const Key source : sources) {
    const auto own = shared_.find(source);
    parts.push_back(own == shared_.end()
                        ? Dealt{source}
                        : Dealt{source, &own->second.part, &own->second.nomination});
  }
  return parts;
}

// Collective. Completes the root's nominations, and gives every member their aims.
ScanSurvey::Aims ScanSurvey::settle(Team& team, const SourceCounter& counter, Result& result) {
  ByHost<Nomination>& named = result.shared;
  struct Asked {
    Aims aims;
    std::vector<Key> lacking_ports;
    std::vector<Key> overflowing;
    std::vector<FibresBySite> fibres;  // Of the last.
  } asked;
  for (auto& [source, it] : named.values) {
    if (it.lacks_ports) {
      asked.lacking_ports.push_back(source);
      it.outline = it.outline.without_ports();
    } else if (!it.addresses.all.empty()) {
      result.addresses.values[source].add(std::exchange(it.addresses, {}));
    }
    if (!it.is_complete()) {
      asked.overflowing.push_back(source);
      asked.fibres.push_back(it.outline.fibres_by_site());
    }
    std::vector<Aim> own = it.is_complete() ? it.aims : std::vector<Aim>();
    add_leading_hosts(it.outline, own);
    if (!own.empty()) asked.aims[source] = std::move(own);
  }
  auto [aims, lacking_ports, overflowing, fibres] = team.agree(asked);
  if (!lacking_ports.empty()) {
    const DealtPorts dealt = deal_ports(team, own_parts_of(lacking_ports));
    for (const auto& [source, ports] : dealt.notable) named.values.at(source).outline.add(ports);
    result.addresses.add(dealt.addresses);
  }
  if (overflowing.empty()) return aims;

  ByHost<Nomination> mine;
  std::vector own = wide_aims(team, counter.reader(), own_parts_of(overflowing), fibres);
  for (size_t i = 0; i < own.size(); ++i) mine.values[overflowing[i]].aims = std::move(own[i]);
  for (auto& [source, wide] : team.agree(sum(team, mine)).values) {
    for (const Aim& it : wide.aims) aims[source].push_back(it);
    if (!wide.aims.empty()) make_distinct(aims[source]);
    if (!shared_.contains(source)) continue;
    Nomination& settled = shared_.at(source).nomination;
    settled.aims = std::move(wide.aims);
    settled.listings = Nomination::kSettled;
  }
  return aims;
}

std::map<Key, Targets> ScanSurvey::sift(Team& team, const SourceCounter& counter, Result& result) {
  const Aims aims = settle(team, counter, result);
  const ByHost<Nomination>& named = result.shared;
  Aims wide;
  for (const auto& [source, widths] :
       answer<Widths>(team, aims, std::bind_front(measure, std::cref(counter))).values) {
    wide[source] =
        widths.sift(source, aims.at(source), named.values.at(source).outline.fibres_by_site());
  }
  fit(wide, kPolicy.most_aims);
  std::map<Key, Targets> by_source;
  for (const auto& [source, it] : named.values) {
    if (Targets targets = targets_of(source, it.outline, wide[source]); !targets.empty())
      by_source[source] = std::move(targets);
  }
  return by_source;
}

ScanSurvey::Result ScanSurvey::finish(Team& team, const SourceCounter& counter) {
  const auto count = [&](const std::map<Key, Targets>& questions, Keep keep) {
    return answer<Tally>(team, questions, [&](Shared& source, const Targets& targets) {
      Memo& last = keep == Keep::kAll ? source.labels : source.counts;
      if (const uint64_t asked = checksum(wire::encode(targets)); last.targets != asked)
        last = {asked, counter.count(source.part, targets, keep)};
      return last.tally;
    });
  };

  const Terms& terms = counter.reader().terms;
  Opening all = sum(team, Opening{scans_, nominations(team.size(), terms), excusable_.size()});
  Result result{.scans = std::move(all.scans), .shared = std::move(all.shared)};
  for (const auto& [source, it] : result.shared.values) {
    if ((it.listings & Nomination::kAbandoned) != 0) result.abandoned.push_back(source);
  }
  for (const Key source : result.abandoned) result.shared.values.erase(source);
  for (const auto& [source, it] : shared_) {
    if (it.part.share == 1) result.addresses.values[source] = it.nomination.addresses;
  }
  const auto [wide, most_excusable] =
      team.agree(std::pair(sift(team, counter, result), all.most_excusable));
  result.scans.add(judge_excusable(team, counter, most_excusable));
  if (wide.empty()) return result;

  std::map<Key, Targets> scanned;
  std::map<Key, Targets> lapsed;
  std::map<Key, Tally> tallies = count(wide, Keep::kNone).values;
  find_busy(team, counter.reader(), tallies);
  for (const auto& [source, tally] : tallies) {
    if (Targets targets = judge(source, tally); !targets.empty())
      scanned[source] = std::move(targets);
    if (Targets targets = judge_lapsed(source, tally); !targets.empty())
      lapsed[source] = std::move(targets);
  }
  std::tie(scanned, lapsed) = team.agree(std::pair(scanned, lapsed));
  for (const auto& [source, tally] : count(scanned, Keep::kAll).values)
    result.scans.add({describe_scans(source, scanned.at(source), tally)});
  const auto count_lapsed = [&](Shared& source, const Targets& targets) {
    if (const uint64_t asked = checksum(wire::encode(targets)); source.lapsed.targets != asked)
      source.lapsed = {asked, counter.count_lapsed(source.part, targets)};
    return source.lapsed.tally;
  };
  for (const auto& [source, tally] : answer<Tally>(team, lapsed, count_lapsed).values)
    result.scans.lapsed.push_back(describe_lapsed(source, lapsed.at(source), tally));
  return result;
}

}  // namespace tidecp::findings
