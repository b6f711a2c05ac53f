#include "consensus/quorum.h"

#include <fmt/format.h>

namespace tidecp::consensus {

Agreed count(const Members& members, const std::optional<Mandate>& mandate,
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
  if (sound.empty()) return {};
  const size_t minority = largest_minority(sound.size());
  std::nth_element(sound.begin(), sound.begin() + minority, sound.end());
  return {sound[minority], mandate || damaged <= minority ? least : 0};
}

Shortfall sort_voters(const Members& members, absl::FunctionRef<const Voice*(NodeId)> voice_of) {
  Shortfall sorted;
  for (const Member& member : members) {
    if (!member.voter) continue;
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

bool is_quorum(const Members& members, const Shortfall& answered) {
  const auto say_of = [&](const Member& member) -> Say {
    if (std::ranges::binary_search(answered.absent, member.id)) return {};
    if (std::ranges::binary_search(answered.damaged, member.id)) return {1, Soundness::kDamaged};
    const bool unproven = std::ranges::binary_search(answered.unproven, member.id);
    return {1, unproven ? Soundness::kUnproven : Soundness::kSound};
  };
  return count(members, std::nullopt, say_of).any();
}

std::string name_nodes(const Members& members, const std::vector<NodeId>& nodes) {
  constexpr size_t kMostNamed = 20;
  std::string names = nodes.size() == 1 ? "node " : "nodes ";
  for (size_t i = 0; i < nodes.size(); ++i) {
    if (i == kMostNamed) return fmt::format("{} and {} more", names, nodes.size() - i);
    if (i > 0) names += i + 1 == nodes.size() ? " and " : ", ";
    names += std::to_string(nodes[i]);
    if (const Member* member = find_member(members, nodes[i]))
      names += " (" + member->address + ")";
  }
  return names;
}

std::string explain(const Members& members, const Shortfall& shortfall) {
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
