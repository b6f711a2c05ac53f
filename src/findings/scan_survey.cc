#include "findings/scan_survey.h"

#include <ranges>

#include "findings/scans.h"

namespace tidecp::findings {
namespace {

using Keep = SourceCounter::Keep;

struct Nomination {
  Targets targets;
  bool abandoned = false;

  void add(const Nomination& other) {
    targets.add(other.targets);
    abandoned |= other.abandoned;
  }
};

}  // namespace

ScanSurvey::ScanSurvey(const tensor::CellStore& store, std::span<const tensor::Labels> labels,
                       const BusyHosts& busy, const Terms& terms)
    : store_(store),
      labels_(labels),
      counter_(labels, busy, terms),
      scans_(store.tiles().size()),
      parts_(store.tiles().size()) {}

void ScanSurvey::add(size_t tile, tensor::Index source, Screen::Result screened, bool abandoned) {
  const Key key = labels_[flows::kSrc][source];
  const Range held = store_.tiles()[tile].range;
  const bool is_whole = !abandoned && overlap(held, slice_of(key)) == slice_of(key);
  if (is_whole && !screened.is_suspect) return;
  Part part{key, source, {&store_.tiles()[tile]}, screened.fibres, abandoned};
  if (!is_whole) return parts_[tile].push_back(std::move(part));

  Targets targets = counter_.nominate(part, 1);
  if (!targets.empty()) targets = judge(key, counter_.count(part, targets, Keep::kNone));
  if (targets.empty()) return;
  scans_[tile].add({describe_scans(key, targets, counter_.count(part, targets, Keep::kAll))});
}

std::map<Key, Part> ScanSurvey::split_parts() const {
  std::map<Key, Part> parts;
  for (const Part& piece : std::views::join(parts_)) {
    const auto [place, is_new] = parts.emplace(piece.source, piece);
    if (is_new) continue;
    place->second.tiles.push_back(piece.tiles.front());
    place->second.fibres += piece.fibres;
    place->second.abandoned |= piece.abandoned;
  }
  return parts;
}

ScanSurvey::Result ScanSurvey::count_together(Team& team, const std::map<Key, Part>& parts) const {
  const auto count = [&](const std::map<Key, Targets>& of_root, Keep keep) {
    const std::map<Key, Targets> wanted = team.agree(of_root);
    ByHost<Tally> mine;
    if (wanted.empty()) return mine;
    for (const auto& [source, targets] : wanted) {
      if (parts.contains(source))
        mine.values[source] = counter_.count(parts.at(source), targets, keep);
    }
    return sum(team, mine);
  };

  ByHost<Nomination> mine;
  for (const auto& [source, part] : parts) {
    mine.values[source] = {part.abandoned ? Targets() : counter_.nominate(part, part.share()),
                           part.abandoned};
  }
  Result result;
  std::map<Key, Targets> named;
  for (auto& [source, nomination] : sum(team, mine).values) {
    if (nomination.abandoned) {
      result.abandoned.push_back(source);
    } else if (!nomination.targets.empty()) {
      named[source] = std::move(nomination.targets);
    }
  }
  std::map<Key, Targets> scanned;
  for (const auto& [source, tally] : count(named, Keep::kNone).values) {
    if (Targets targets = judge(source, tally); !targets.empty())
      scanned[source] = std::move(targets);
  }
  for (const auto& [source, tally] : count(scanned, Keep::kAll).values) {
    result.scans.add({describe_scans(source, scanned.at(source), tally)});
  }
  return result;
}

ScanSurvey::Result ScanSurvey::finish(Team& team) {
  Scans mine;
  for (Scans& of_tile : scans_) mine.add(std::move(of_tile));
  Result result = count_together(team, split_parts());
  result.scans.add(sum(team, mine));
  return result;
}

}  // namespace tidecp::findings
