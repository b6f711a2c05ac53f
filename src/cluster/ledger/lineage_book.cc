#include "cluster/ledger/lineage_book.h"

#include "base/bytes.h"
#include "cluster/ledger/producers.h"

namespace tidecp::ledger {
namespace {

uint32_t next_branch(uint32_t branch, const std::vector<consensus::Member>& members) {
  std::string text = std::to_string(branch);
  for (const consensus::Member& member : members) text += " " + member.address;
  return static_cast<uint32_t>(checksum(text));
}

}  // namespace

// The first id stays, since alerts are known by it.
void LineageBook::apply(const Entry& entry, const Inherit& inherit) {
  if (!entry.state.backups.is_uploading(inherit.backup)) return;
  inherited = inherit;
  if (Lineage& ids = inherited.ancestors; ids.size() > kLongestLineage) {
    ids.erase(ids.begin() + 1, ids.end() - (kLongestLineage - 1));
  }
}

void LineageBook::note_change(const Roster& roster, const std::vector<consensus::Member>& next) {
  const size_t moved = std::ranges::count_if(next, [&](const consensus::Member& member) {
    const auto before = roster.members.find(member.id);
    return before != roster.members.end() && !before->second.address.empty() &&
           before->second.address != member.address;
  });
  if (roster.protocol() < kLevel7) return;
  const auto address = &consensus::Member::address;
  generation += !std::ranges::equal(roster.control_members(), next, {}, address, address);
  if (2 * moved <= roster.members.size()) return;
  branch = next_branch(branch, next);
  note_original(roster);
}

void LineageBook::note_original(const Roster& roster) {
  for (const Member& member : std::views::values(roster.members)) {
    if (!member.url.empty() && std::ranges::count(originals_urls, member.url) == 0)
      originals_urls.push_back(member.url);
  }
  if (originals_urls.size() > kMaxNodes)
    originals_urls.erase(originals_urls.begin(), originals_urls.end() - kMaxNodes);
}

void LineageBook::note_restore(const Roster& backup, const Roster& own) {
  const std::vector<consensus::Member> members = own.control_members();
  const size_t kept = std::ranges::count_if(backup.members, [&](const auto& it) {
    return std::ranges::count(members, it.second.address, &consensus::Member::address) > 0;
  });
  if (own.protocol() < kLevel7) return;
  if (2 * kept <= backup.members.size()) branch = next_branch(branch, members);
  note_original(backup);
}

// The original went on changing after its backup, and earlier trials may have been promoted. Only
// the clock puts this cluster after them all, so a second outweighs any number of changes.
void LineageBook::note_promotion(int64_t wall_seconds) {
  generation = std::max(generation + 1, uint64_t{static_cast<uint32_t>(wall_seconds)} << 20);
  originals_urls.clear();
}

void LineageBook::note_fork(const State& state) {
  if (state.roster.protocol() < kLevel7) return;
  forks.try_emplace(state.versions.least, Producers(state).batches());
}

Lineage LineageBook::whole(const State& state, const Lineage& own) const {
  Lineage ids = inherited.backup == state.backups.restored_from ? inherited.ancestors : Lineage();
  ids.insert(ids.end(), own.begin(), own.end());
  return ids;
}

// Forks below level 7 were not noted, so for those only the versions can tell.
bool LineageBook::has_passed(const State& state, const Milestone& milestone) const {
  const auto fork = forks.upper_bound(std::max(milestone.version, milestone.least));
  return milestone.batches <= (fork != forks.end() ? fork->second : Producers(state).batches()) &&
         milestone.version <= state.latest_version() &&
         !state.versions.may_be_skipped(milestone.version);
}

Flaw LineageBook::flaw(const State& /*state*/) const {
  return inherited.ancestors.size() <= kLongestLineage ? "" : "a lineage is short";
}

}  // namespace tidecp::ledger
