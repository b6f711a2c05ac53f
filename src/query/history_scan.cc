#include "query/history_scan.h"

#include "base/parallel.h"
#include "tensor/columns/loops.h"

namespace tidecp::query {
namespace {

constexpr int kModes = flows::kFlowModes;  // Only flows have a history.

// Such a query reads so little of each file that it mostly waits for other nodes.
bool names_few_hosts(const Query& query) {
  constexpr size_t kFew = 256;
  return std::ranges::any_of(std::span(query.keys).first(flows::kPort),
                             [](const auto& keys) { return keys && keys->listed(kFew); });
}

}  // namespace

std::vector<std::vector<HistoryPart>> deal(const ledger::HistoryView& history, const Query& query,
                                           Range positions, size_t nodes, const Policy& policy) {
  const flows::KeyRanges times = query.times_within(kModes);
  std::vector<tensor::Times> periods = history.periods();
  std::erase_if(periods, [&](auto it) { return times.meeting(it.first, it.last).empty(); });
  std::vector<std::vector<HistoryPart>> by_node(nodes);
  size_t turn = 0;
  for (const tensor::Times period : periods) {
    // Each part of a period looks at the same indexes, so there are only enough to go round.
    const ledger::HistoryView view = history.within(period);
    const size_t parts =
        std::min<size_t>(view.cells() / policy.history_part_cells + 1,
                         tensor::divide_up(2 * nodes * thread_count(), periods.size()));
    for (const Range range : history::divide(positions, parts))
      by_node[turn++ % nodes].push_back({view, range});
  }
  return by_node;
}

void scan(history::Archive& archive, std::span<const HistoryPart> parts, const Query& query,
          Tally& tally, Effort& effort) {
  const Sink sink(query, flows::Schema(), tally);
  const flows::KeyRanges times = query.times_within(kModes);
  const auto read = [&](size_t part, int slot, Effort::Pause pause) {
    sealed::Filter filter{parts[part].range, sink.keys};
    filter.keys[flows::kHour] = times;
    archive.search(parts[part].view, filter, [&](const tensor::Entries& cells) {
      std::array<Key, kMaxModes> cell;
      for (size_t i = 0; i < cells.size(); ++i) {
        for (const uint8_t mode : sink.needed) cell[mode] = cells.keys[mode][i];
        Total* const total = sink.total_of(cell, slot);
        if (total == nullptr) continue;
        const bool is_unsure = flows::is_unsure(cells.keys[flows::kPort][i]);
        total->add_cell(cells.counts[i], is_unsure);
        total->cells += is_unsure && query.counts_unsure_cells && cells.counts[i] != 0;
      }
      pause();
      return true;
    });
  };
  const size_t tasks = names_few_hosts(query) ? effort.policy().slots() : thread_count();
  effort.for_each_in_tasks(parts.size(), tasks, read);
}

}  // namespace tidecp::query
