#include "findings/report.h"

#include "findings/policy.h"

namespace tidecp::findings {
namespace {

// A report whose encoding has the fields that level 4 lacks.
struct WholeReport {
  Report report;

  template <class Targets, class Visit>
  static void for_each_trace(Targets& targets, Visit visit) {
    for (auto& [destination, counts] : targets) {
      for (auto& [port, flock] : counts.by_port) {
        for (auto& caller : flock.callers) visit(caller.trace.value);
      }
    }
  }

  void write(wire::Writer& writer) const {
    writer.put(report);
    writer.put(details_of(report.scans));
    for_each_trace(report.targets, [&](const Caller::Trace& it) { writer.put(it); });
  }

  static WholeReport read(wire::Reader& reader) {
    auto report = reader.get<Report>();
    attach(reader.get<Details>(), report.scans);
    for_each_trace(report.targets, [&](Caller::Trace& it) { it = reader.get<Caller::Trace>(); });
    return {std::move(report)};
  }

  void add(WholeReport other) { report.add(std::move(other.report)); }
};

}  // namespace

void Report::add(Report other) {
  std::ranges::move(other.scans, std::back_inserter(scans));
  for (const auto& [source, counts] : other.sources) sources[source].add(counts);
  for (const auto& [destination, counts] : other.targets) targets[destination].add(counts);
  if (scans.size() <= kPolicy.most_current) return;
  std::ranges::stable_sort(scans, std::greater(), &Finding::score);
  scans.resize(kPolicy.most_current);
}

Report sum_reports(Team& team, Report mine, const Terms& terms) {
  return terms.is_mixed ? sum(team, mine) : sum(team, WholeReport{std::move(mine)}).report;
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
