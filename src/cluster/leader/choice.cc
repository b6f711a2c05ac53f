#include "cluster/leader/choice.h"

#include "cluster/leader/links.h"

namespace tidecp::leader {
namespace {

// No number of nodes displaces one of a higher class, so the choice is stable. A worker makes way
// only for two newcomers or more. Of two barred nodes the later goes, so that if attempts fail with
// one end of a link, the other is tried.
int64_t worth_of(const Candidate& one, std::span<const Candidate> all) {
  constexpr int64_t kBarred = kMaxNodes;
  constexpr int64_t kNewcomer = kBarred * kMaxNodes * kMaxNodes;
  if (one.standing == Standing::kLossy) return 1;
  if (one.standing == Standing::kSound) return one.works ? kNewcomer * 3 / 2 : kNewcomer;
  return kBarred * std::ranges::count_if(all, [&](const Candidate& other) {
           return other.barred_until >= one.barred_until;
         });
}

Choice take(std::vector<Candidate> candidates, size_t majority, HasMemory has_memory) {
  std::ranges::stable_sort(candidates, {}, [](const Candidate& one) {
    return std::pair(one.standing, one.barred_until);
  });
  Choice choice;
  size_t voters = 0;
  for (const Candidate& one : candidates) {
    const bool sound = one.standing == Standing::kSound;
    if (!sound && !(one.votes && voters < majority) && has_memory(choice.workers)) continue;
    choice.workers.push_back(one.node);
    choice.needs_unsound |= !sound;
    voters += one.votes ? 1 : 0;
  }
  if (voters < majority) return {};
  std::ranges::sort(choice.workers);
  choice.lacks_memory = !has_memory(choice.workers);
  return choice;
}

}  // namespace

Choice choose_workers(std::span<const Candidate> candidates, const Reports& reports,
                      size_t majority, HasMemory has_memory) {
  // A majority of better standing is worth any change of workers.
  for (const Standing worst : {Standing::kSound, Standing::kBarred, Standing::kLossy}) {
    std::vector<Candidate> pool;
    std::vector<Linked> nodes;
    for (const Candidate& one : candidates) {
      if (one.standing > worst) continue;
      pool.push_back(one);
      nodes.push_back({one.node, one.votes, worth_of(one, candidates)});
    }
    auto cover = cover_bad_links(nodes, reports, majority);
    if (!cover) continue;
    std::erase_if(
        pool, [&](const Candidate& one) { return std::ranges::binary_search(*cover, one.node); });
    Choice choice = take(std::move(pool), majority, has_memory);
    if (choice.lacks_memory && worst != Standing::kLossy) continue;
    choice.badly_linked = *std::move(cover);
    choice.linked_majority = true;
    return choice;
  }
  return take({candidates.begin(), candidates.end()}, majority, has_memory);
}

}  // namespace tidecp::leader
