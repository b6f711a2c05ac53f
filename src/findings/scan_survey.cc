#include "findings/scan_survey.h"

#include <ranges>

#include "base/bytes.h"
#include "base/parallel.h"
#include "findings/scans.h"

namespace tidecp::findings {
namespace {

using Keep = SourceCounter::Keep;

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

// Collective. The sums of count(part, question) for each source that the root has a question of.
template <class Question, class Answer, class Count>
ByHost<Answer> ScanSurvey::ask(Team& team, const std::map<Key, Question>& of_root,
                               Memo<Answer> Shared::* memo, Count count) {
  const std::map<Key, Question> questions = team.agree(of_root);
  ByHost<Answer> mine;
  if (questions.empty()) return mine;
  for (const auto& [source, question] : questions) {
    const auto shared = shared_.find(source);
    if (shared == shared_.end()) continue;
    Memo<Answer>& last = shared->second.*memo;
    if (const uint64_t asked = checksum(wire::encode(question)); last.question != asked)
      last = {asked, count(shared->second.part, question)};
    mine.values[source] = last.answer;
  }
  return sum(team, mine);
}

ByHost<Nomination> ScanSurvey::nominate(Team& team, const SourceCounter& counter) {
  ByHost<Nomination> mine;
  for (auto& [source, it] : shared_) {
    if (!it.nomination)
      it.nomination = it.part.abandoned ? Nomination{.abandoned = true} : counter.nominate(it.part);
    mine.values[source] = *it.nomination;
  }
  fit(mine, std::max(kPolicy.most_nominees_of_all / team.size(), kPolicy.least_nominees));
  return sum(team, mine);
}

std::map<Key, Targets> ScanSurvey::sift(Team& team, const SourceCounter& counter,
                                        ByHost<Nomination> named) {
  std::map<Key, std::vector<Aim>> aims;
  for (const auto& [source, it] : named.values) {
    if (!it.aims.empty()) aims[source] = it.aims;
  }
  for (const auto& [source, widths] :
       ask(team, aims, &Shared::widths, std::bind_front(&SourceCounter::measure, &counter))
           .values) {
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
  const auto keeping = [&](Keep keep) {
    return [&counter, keep](const Part& part, const Targets& it) {
      return counter.count(part, it, keep);
    };
  };
  Result result{sum(team, scans_)};
  ByHost<Nomination> named = nominate(team, counter);
  for (const auto& [source, it] : named.values) {
    if (it.abandoned) result.abandoned.push_back(source);
  }
  for (const Key source : result.abandoned) named.values.erase(source);
  const std::map<Key, Targets> wide = sift(team, counter, std::move(named));
  std::map<Key, Targets> scanned;
  for (const auto& [source, tally] :
       ask(team, wide, &Shared::counts, keeping(Keep::kNone)).values) {
    if (Targets targets = judge(source, tally); !targets.empty())
      scanned[source] = std::move(targets);
  }
  for (const auto& [source, tally] :
       ask(team, scanned, &Shared::labels, keeping(Keep::kAll)).values)
    result.scans.add({describe_scans(source, scanned.at(source), tally)});
  return result;
}

}  // namespace tidecp::findings
