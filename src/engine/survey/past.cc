#include "engine/survey/past.h"

#include <spdlog/spdlog.h>

#include "findings/rules/report.h"

namespace tidecp::engine {
namespace {

using findings::KnownTimes;

struct BinSizes {
  std::map<Key, int64_t> cells;

  void add(const BinSizes& other) {
    for (const auto& [bin, count] : other.cells) cells[bin] += count;
  }
};

}  // namespace

void Past::learn(const Attempt& attempt, Team& team, const tensor::CellStore& store,
                 const findings::Surveyed& surveyed) {
  BinSizes window = findings::sum(team, BinSizes{store.nonzeros_by_time()});
  if (window.cells.empty() || surveyed.findings.empty()) return;
  if (surveyed.scope.is_full()) precedents_.keep_only(surveyed.findings);
  if (!times_) times_ = KnownTimes::of(window.cells);
  try {
    read_history(attempt, std::move(window.cells), surveyed.findings);
  } catch (const Error& error) {
    // Findings do not wait for the history. They keep their weights until the next survey.
    spdlog::debug("could not look up the findings in the history: {}", error.what());
  }
}

// Late stripes are left out, since they are costly to read and soon become packs.
void Past::read_history(const Attempt& attempt, std::map<Key, int64_t> cells_by_bin,
                        std::span<const findings::Packed> found) {
  history::Archive& archive = attempt.site.archive;
  const auto held = locked(attempt.env(), [&]() LOCKED {
    const ledger::Published* latest = attempt.state().latest();
    return latest != nullptr ? archive.hold(*latest)
                             : std::make_shared<const ledger::HistoryView>();
  });
  const uint64_t last = KnownTimes::of(cells_by_bin).last;
  const tensor::Times recent{
      .first = {0, last - std::min(last, findings::kPolicy.look_back_seconds)}};
  const ledger::HistoryView packs = ledger::HistoryView{held->packs}.within(recent);
  for (const tensor::Times period : packs.periods()) {
    for (const ledger::Pack& pack : packs.within(period).packs) {
      const auto contents = archive.contents(pack);
      for (const auto& [bin, cells] : contents->cells) {
        if (pack.times.contains(bin)) cells_by_bin[bin] += cells;
      }
    }
    if (KnownTimes::of(cells_by_bin).first <= period.last.low) break;
  }
  times_ = KnownTimes::of(cells_by_bin);
  const auto now = [&] {
    return locked(attempt.env(), [&]() LOCKED { return attempt.env().now(); });
  };
  const auto count = [&](tensor::Times period) { return packs.within(period).cells(); };
  const auto search = [&](tensor::Times period, const sealed::Filter& filter, auto visitor) {
    const Time end = now() + findings::kPolicy.most_look_up_time;
    archive.search(packs.within(period), filter, [&](const tensor::Entries& cells) {
      visitor(cells);
      return now() < end;
    });
  };
  precedents_.look_up(found, *times_, count, search);
}

}  // namespace tidecp::engine
