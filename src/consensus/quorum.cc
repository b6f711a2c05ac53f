#include "consensus/quorum.h"

#include <fmt/format.h>

namespace tidecp::consensus {
namespace {

// While the voters change, the cluster bears as many damaged disks as the larger membership does.
// That is half of the smaller one at most, so each of its majorities still has a disk that is not.
uint64_t agreed_in(const Members& members, size_t most_damaged,
                   const std::optional<Mandate>& mandate, uint64_t floor,
                   absl::FunctionRef<Say(const Member&)> say_of) {
  std::vector<uint64_t> sound;  // One for each voter, and zero for those that are not sound.
  sound.reserve(members.size());
  uint64_t least = UINT64_MAX;
  size_t damaged = 0;
  for (const Member& member : members) {
    if (!member.voter) continue;
    const Say say = say_of(member);
    sound.push_back(say.soundness == Soundness::kSound ? say.value : 0);
    if (mandate && std::ranges::binary_search(mandate->absent, member.id)) continue;
    least = std::min(least, say.value);
    damaged += say.soundness == Soundness::kDamaged;
  }
  if (sound.empty()) return 0;
  const size_t minority = largest_minority(sound.size());
  std::nth_element(sound.begin(), sound.begin() + minority, sound.end());
  const bool everyone_counts =
      least >= floor && (mandate || (damaged <= most_damaged && sound.size() > 1));
  return std::max(sound[minority], everyone_counts ? least : 0);
}

}  // namespace

uint64_t agreed(const Electorate& electorate, const std::optional<Mandate>& mandate, uint64_t floor,
                absl::FunctionRef<Say(const Member&)> say_of) {
  const size_t most_damaged = largest_minority(count_voters(electorate.widest()));
  const uint64_t after = agreed_in(electorate.members, most_damaged, mandate, floor, say_of);
  if (electorate.before == nullptr || mandate) return after;
  const auto say_as_newest = [&](const Member& old) { return say_of(*electorate.find(old.id)); };
  return std::min(after,
                  agreed_in(*electorate.before, most_damaged, mandate, floor, say_as_newest));
}

Shortfall sort_voters(const Electorate& electorate,
                      absl::FunctionRef<const Voice*(NodeId)> voice_of) {
  Shortfall sorted;
  for (const Member& listed : electorate.widest()) {
    if (!listed.voter) continue;
    const Member& member = *electorate.find(listed.id);
    const Voice* voice = voice_of(member.id);
    if (voice == nullptr) {
      sorted.absent.push_back(member.id);
    } else if (voice->as(member) == Soundness::kUnproven) {
      sorted.unproven.push_back(member.id);
    } else if (voice->as(member) == Soundness::kDamaged) {
      sorted.damaged.push_back(member.id);
    }
  }
  return sorted;
}

bool is_quorum(const Electorate& electorate, const Shortfall& answered) {
  const auto say_of = [&](const Member& member) -> Say {
    if (std::ranges::binary_search(answered.absent, member.id)) return {};
    if (std::ranges::binary_search(answered.damaged, member.id)) return {1, Soundness::kDamaged};
    const bool unproven = std::ranges::binary_search(answered.unproven, member.id);
    return {1, unproven ? Soundness::kUnproven : Soundness::kSound};
  };
  return agreed(electorate, std::nullopt, 0, say_of) > 0;
}

std::string name_nodes(const Members& members, const std::vector<NodeId>& nodes) {
  constexpr size_t kMostNamed = 20;
  std::string names = nodes.size() == 1 ? "node " : "nodes ";
  for (size_t i = 0; i < nodes.size(); ++i) {
    if (i == kMostNamed) return fmt::format("{} and {} more", names, nodes.size() - i);
    if (i > 0) names += i + 1 == nodes.size() ? " and " : ", ";
    names += std::to_string(nodes[i]);
    const Member* member = find_member(members, nodes[i]);
    if (member != nullptr && !member->address.empty()) names += " (" + member->address + ")";
  }
  return names;
}

std::string explain(const Members& members, const Shortfall& shortfall) {
  if (shortfall.absent.empty() && shortfall.damaged.empty()) {
    return "the only voter has rebooted, and cannot tell its disk from a snapshot of before the "
           "cluster grew: if no snapshot was restored, run `tidecp resume`, and see "
           "--trust-rebooted-disks to do without that";
  }
  if (shortfall.absent.empty()) {
    return fmt::format(
        "the folders of {} are empty, copied or restored, so acknowledged batches may be missing: "
        "put the current folders back, or run `tidecp resume` to go on with what is there",
        name_nodes(members, shortfall.damaged));
  }
  const std::string awaits = "the cluster awaits " + name_nodes(members, shortfall.absent);
  if (shortfall.absent.size() > largest_minority(count_voters(members))) {
    return awaits + ", since this node reaches no majority";
  }
  return awaits +
         ", since too few of the others can prove that their disks are current after a reboot or a "
         "restore: if the wait cannot end, run `tidecp resume`";
}

}  // namespace tidecp::consensus
