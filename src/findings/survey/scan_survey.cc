#include "findings/survey/scan_survey.h"

#include <ranges>

#include "base/bytes.h"
#include "base/parallel.h"
#include "findings/rules/scans.h"
#include "findings/sites.h"

namespace tidecp::findings {
namespace {

using Keep = SourceCounter::Keep;
using Measured = std::pair<Aim, Widths::Width>;

// Cuts the longest lists of aims until all fit the room, and sorts each.
void fit(ByHost<Nomination>& named, size_t room) {
  std::vector<std::vector<Aim>*> lists;
  for (Nomination& it : std::views::values(named.values)) lists.push_back(&it.aims);
  std::ranges::stable_sort(lists, {}, [](const auto* it) { return it->size(); });
  for (size_t left = lists.size(); std::vector<Aim> * aims : lists) {
    aims->resize(std::min(aims->size(), room / left--));
    room -= aims->size();
    std::ranges::sort(*aims);
  }
}

}  // namespace

void ScanSurvey::Finds::add(const SourceCounter& counter, size_t tile, Range piece,
                            tensor::Index source, Screen::Result screened, bool abandoned) {
  const Key key = counter.reader().labels[flows::kSrc][source];
  const bool is_whole = !abandoned && share_of(key, piece) == 1;
  if (is_whole && !screened.is_suspect) return;
  const double share = share_of(key, counter.reader().store.tiles()[tile].range);
  Part part{key, source, {tile}, share, screened.fibres, screened.may_span_sites, abandoned};
  if (!is_whole) return parts.push_back(std::move(part));

  Nomination named = counter.nominate(part);
  if (named.aims.size() > kPolicy.least_nominees) counter.measure(part, named.aims).sift(named);
  Targets targets = targets_of(named);
  if (!targets.empty()) targets = judge(key, counter.count(part, targets, Keep::kNone));
  if (targets.empty()) return;
  scans.add({describe_scans(key, targets, counter.count(part, targets, Keep::kAll))});
}

void ScanSurvey::add(Finds finds) {
  scans_.add(std::move(finds.scans));
  for (const Part& more : finds.parts) {
    const auto [place, is_new] = shared_.try_emplace(more.source, Shared{more});
    if (is_new) continue;
    Part& part = place->second.part;
    part.fibres += more.fibres;
    part.abandoned |= more.abandoned;
    if (part.tiles.back() == more.tiles.front()) continue;
    part.tiles.push_back(more.tiles.front());
    part.share += more.share;
  }
}

void ScanSurvey::forget(const Networks& sources) {
  std::erase_if(scans_.found, [&](const Packed& it) { return it.has_source_among(sources); });
  std::erase_if(shared_, [&](const auto& it) { return sources.contains(it.first); });
}

bool ScanSurvey::amend(const SourceCounter& counter, Key source, std::span<const Endpoint> fibres) {
  Shared& known = shared_.at(source);
  const Part& part = known.part;
  if (part.fibres < counter.reader().terms.least_amended_fibres || !known.nomination ||
      fibres.size() >= std::min<double>(known.nomination->margin, kPolicy.most_amended_fibres)) {
    return false;
  }
  std::vector<Aim> aims;
  for (const auto& [host, port] : fibres) {
    const std::array keys{source, host, port};
    const Position position =
        cell_position(flows::kFlowModes, Atom::kFibre, [&](int mode) { return keys.at(mode); });
    const auto holds = [&](size_t tile) {
      return counter.reader().store.tiles()[tile].range.contains(position);
    };
    if (site_of(source, host) != site_of(source) || std::ranges::none_of(part.tiles, holds))
      return false;
    aims.insert(aims.end(), {{host}, {network_of(host), port.low}});
    known.nomination->add_port(source, site_of(source), port);
  }
  make_distinct(aims);
  std::erase_if(known.widths,
                [&](const auto& it) { return std::ranges::binary_search(aims, it.first); });
  const Widths widths = counter.measure_few(part, aims);
  std::vector<Aim>& named = known.nomination->aims;
  for (size_t i = 0; i < aims.size(); ++i) {
    known.widths.emplace_back(aims[i], widths.all[i]);
    if (widths.all[i].fibres >= (aims[i].port ? part.bar_of_block() : part.bar_of_host()) &&
        std::ranges::find(named, aims[i]) == named.end()) {
      named.push_back(aims[i]);
    }
  }
  std::ranges::inplace_merge(known.widths, known.widths.end() - std::ssize(aims), {},
                             &Measured::first);
  known.nomination->margin -= fibres.size();
  known.counts = known.labels = {};
  known.is_amended = true;
  return true;
}

// Collective. The sums of answer(source, question) for each source that the root has a question of.
template <class Answer, class Question>
ByHost<Answer> ScanSurvey::ask(Team& team, const std::map<Key, Question>& of_root, auto answer) {
  const std::map<Key, Question> questions = team.agree(of_root);
  ByHost<Answer> mine;
  if (questions.empty()) return mine;
  for (const auto& [source, question] : questions) {
    const auto shared = shared_.find(source);
    if (shared != shared_.end()) mine.values[source] = answer(shared->second, question);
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
                         source.part.fibres >= counter.reader().terms.least_amended_fibres;
    const Widths more =
        are_few ? counter.measure_few(source.part, unknown) : counter.measure(source.part, unknown);
    for (size_t i = 0; i < unknown.size(); ++i) known.emplace_back(unknown[i], more.all[i]);
    std::ranges::inplace_merge(known, known.end() - std::ssize(unknown), {}, &Measured::first);
  }
  const auto widths = std::views::values(known);
  return {{widths.begin(), widths.end()}};
}

ByHost<Nomination> ScanSurvey::nominate(Team& team, const SourceCounter& counter) {
  const size_t room = std::max(kPolicy.most_nominees_of_all / team.size(), kPolicy.least_nominees);
  ByHost<Nomination> mine;
  for (bool is_done = false; !is_done;) {
    for (auto& [source, it] : shared_) {
      if (!it.nomination)
        it.nomination =
            it.part.abandoned ? Nomination{.abandoned = true} : counter.nominate(it.part);
      mine.values[source] = *it.nomination;
    }
    fit(mine, room);
    // An amended list does not end with its weakest aims, so it is made anew if it has to be cut.
    is_done = true;
    for (auto& [source, it] : shared_) {
      if (!it.is_amended || mine.values[source].aims.size() == it.nomination->aims.size()) continue;
      it.nomination.reset();
      it.is_amended = is_done = false;
    }
  }
  return sum(team, mine);
}

std::map<Key, Targets> ScanSurvey::sift(Team& team, const SourceCounter& counter,
                                        ByHost<Nomination> named) {
  std::map<Key, std::vector<Aim>> aims;
  for (const auto& [source, it] : named.values) {
    if (!it.aims.empty()) aims[source] = it.aims;
  }
  for (const auto& [source, widths] :
       ask<Widths>(team, aims, std::bind_front(measure, std::cref(counter))).values) {
    widths.sift(named.values.at(source));
  }
  fit(named, kPolicy.most_nominees);
  std::map<Key, Targets> wide;
  for (const auto& [source, it] : named.values) {
    if (Targets targets = targets_of(it); !targets.empty()) wide[source] = std::move(targets);
  }
  return wide;
}

ScanSurvey::Result ScanSurvey::finish(Team& team, const SourceCounter& counter) {
  const auto count = [&](const std::map<Key, Targets>& of_root, Keep keep) {
    return ask<Tally>(team, of_root, [&](Shared& source, const Targets& targets) {
      Memo& last = keep == Keep::kAll ? source.labels : source.counts;
      if (const uint64_t asked = checksum(wire::encode(targets)); last.targets != asked)
        last = {asked, counter.count(source.part, targets, keep)};
      return last.tally;
    });
  };
  Result result{sum(team, scans_)};
  ByHost<Nomination> named = nominate(team, counter);
  for (const auto& [source, it] : named.values) {
    if (it.abandoned) result.abandoned.push_back(source);
  }
  for (const Key source : result.abandoned) named.values.erase(source);
  const std::map<Key, Targets> wide = sift(team, counter, std::move(named));
  std::map<Key, Targets> scanned;
  for (const auto& [source, tally] : count(wide, Keep::kNone).values) {
    if (Targets targets = judge(source, tally); !targets.empty())
      scanned[source] = std::move(targets);
  }
  for (const auto& [source, tally] : count(scanned, Keep::kAll).values)
    result.scans.add({describe_scans(source, scanned.at(source), tally)});
  return result;
}

}  // namespace tidecp::findings
