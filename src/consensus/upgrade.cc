#include "consensus/upgrade.h"

#include "base/wire.h"

namespace tidecp::consensus {
namespace {

struct OldMember {
  NodeId id = 0;
  std::string address;
  bool voter = true;
};
using OldMembers = std::vector<OldMember>;

struct OldSnapshot {
  EntryId last;
  OldMembers members;
  Bytes state;
};

struct OldEntry {
  Term term = 0;
  std::variant<Noop, Bytes, OldMembers> payload;
};

struct OldUpdate {
  Term term = 0;
  Index first = 1;
  std::vector<OldEntry> entries;
};

Members upgrade(const OldMembers& old) {
  Members members;
  for (const OldMember& member : old) members.push_back({member.id, member.address, member.voter});
  return members;
}

}  // namespace

Snapshot upgrade_snapshot(BytesView bytes) {
  auto old = wire::decode<OldSnapshot>(bytes);
  return {old.last, upgrade(old.members), std::move(old.state), /*cluster=*/0, {old.last}};
}

Update upgrade_update(BytesView bytes) {
  auto old = wire::decode<OldUpdate>(bytes);
  Update update{.term = old.term, .first = old.first, .soundness = Soundness::kUnproven};
  for (OldEntry& entry : old.entries) {
    Entry::Payload payload;
    if (auto* record = std::get_if<Bytes>(&entry.payload)) payload = std::move(*record);
    if (const auto* members = std::get_if<OldMembers>(&entry.payload)) payload = upgrade(*members);
    update.entries.push_back({entry.term, std::move(payload)});
  }
  return update;
}

}  // namespace tidecp::consensus
