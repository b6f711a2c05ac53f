#include "findings/report.h"

#include "findings/policy.h"
#include "findings/scans.h"
#include "findings/source_counter.h"

namespace tidecp::findings {

void Report::add_source(const tensor::Tile& tile, Key source, SourceCounts counts) {
  if (counts.abandoned || is_split(tile, source)) return sources[source].add(counts);
  std::ranges::move(find_scans(source, counts), std::back_inserter(scans));
}

void Report::add(Report other) {
  std::ranges::move(other.scans, std::back_inserter(scans));
  for (const auto& [source, counts] : other.sources) sources[source].add(counts);
  for (const auto& [destination, counts] : other.targets) targets[destination].add(counts);
  if (scans.size() <= kPolicy.most_current) return;
  std::ranges::stable_sort(scans, std::greater(), &Finding::score);
  scans.resize(kPolicy.most_current);
}

std::vector<Finding> Report::all_scans() const {
  std::vector<Finding> found = scans;
  for (const auto& [source, counts] : sources) {
    if (!counts.abandoned) std::ranges::move(find_scans(source, counts), std::back_inserter(found));
  }
  return found;
}

Report sum(Team& team, std::vector<Report> reports) {
  Report mine;
  for (Report& report : reports) mine.add(std::move(report));
  const Bytes all = team.reduce(wire::encode(mine), [](BytesView earlier, BytesView later) {
    auto report = wire::decode<Report>(earlier);
    report.add(wire::decode<Report>(later));
    return wire::encode(report);
  });
  return team.is_root() ? wire::decode<Report>(all) : Report();
}

Turn take_turn(Team& team, std::vector<Key>& waiting, size_t most, std::set<Key> listed) {
  const size_t share = std::min(waiting.size(), std::max<size_t>(most / team.size(), 16));
  const auto end = waiting.begin() + static_cast<ptrdiff_t>(share);
  const Turn mine{{waiting.begin(), end}, end == waiting.end()};
  waiting.erase(waiting.begin(), end);
  bool is_last = true;
  for (const Turn& turn : team.gather(mine)) {
    listed.insert(turn.hosts.begin(), turn.hosts.end());
    is_last &= turn.is_last;
  }
  return team.agree(Turn{{listed.begin(), listed.end()}, is_last});
}

std::set<Key> listed_hosts(const Book& book, bool beacons) {
  std::set<Key> hosts;
  for (const Book::Revision& it : book.revisions) {
    if (it.until == Book::kStill && (it.finding->kind == Kind::kBeacon) == beacons) {
      hosts.insert(std::get<1>(it.finding->subject()));
    }
  }
  return hosts;
}

}  // namespace tidecp::findings
