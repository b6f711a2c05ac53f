#include "history/merge_plan.h"

#include <algorithm>

namespace tidecp::history {

using ledger::Pack;

std::vector<Pack> choose_merge(std::vector<Pack> packs, ledger::Serial settled,
                               const Policy& policy) {
  std::ranges::stable_sort(packs, std::greater(), &Pack::cells);
  for (auto largest = packs.begin(); largest != packs.end(); ++largest) {
    std::vector<Pack> chosen{*largest};
    uint64_t others = 0;
    for (const Pack& pack : std::ranges::subrange(largest + 1, packs.end())) {
      const bool belongs = largest->cells < policy.pack_cells || pack.times.meets(largest->times);
      if (!belongs || largest->cells + others + pack.cells > policy.most_merged_cells) continue;
      chosen.push_back(pack);
      others += pack.cells;
    }
    if (chosen.size() == 1) continue;
    // While packs keep coming, a merge waits until it makes one that is several times as large.
    const bool is_quiet = std::ranges::max(chosen, {}, &Pack::serial).serial <= settled;
    const bool is_tiny = largest->cells <= policy.tiny_cells;
    if (is_quiet
            ? is_tiny || 2 * others >= largest->cells
            : chosen.size() >= policy.many_packs && (is_tiny || others >= 3 * largest->cells)) {
      return chosen;
    }
  }
  // Each file has its own list of labels, which is much of a small one.
  const auto is_thin = [&](const Pack& pack) {
    return pack.serial <= settled && pack.files > 1 && pack.cells <= policy.most_merged_cells &&
           pack.cells / pack.files < policy.file_cells / 8;
  };
  const auto thin = std::ranges::find_if(packs, is_thin);
  return thin == packs.end() ? std::vector<Pack>() : std::vector{*thin};
}

}  // namespace tidecp::history
