#include "tools/backup/owner.h"

#include "cluster/ledger/formats/formats.h"

namespace tidecp::backup {
namespace {

std::optional<Manifest> earlier_in(const Folder& folder) try {
  return folder.manifest();
} catch (const Error& error) {
  throw Error(Code::kConflict, "{}: delete it to replace that backup, or name another folder",
              error.what());
}

ledger::State ledger_in(const Folder& folder, const Manifest& manifest) {
  Bytes snapshot;
  folder.read(object_name(manifest.objects.back().id), [&](BytesView more) { snapshot += more; });
  return ledger::decode_snapshot(snapshot);
}

ledger::State ledger_at(Link& link, const Manifest& manifest) {
  Bytes snapshot;
  link.read(manifest.id, manifest.objects.back(), [&](BytesView more) { snapshot += more; });
  return ledger::decode_snapshot(snapshot);
}

std::vector<std::string> addresses_of(const ledger::State& state) {
  std::vector<std::string> addresses;
  for (const ledger::Member& member : std::views::values(state.roster.members)) {
    if (!member.address.empty()) addresses.push_back(member.address);
  }
  return addresses;
}

// Format 1 has them only in its ledger. None are known if that is damaged.
std::vector<std::string> addresses_in(const Folder& folder, const Manifest& manifest) try {
  if (manifest.objects.empty()) return {};
  return addresses_of(ledger_in(folder, manifest));
} catch (const Error&) {
  return {};
}

// A trial keeps a folder that it has written itself, also through a resume.
bool is_trials_own(const Owner& owner, const Manifest& next, const Lineage& lineage,
                   const ledger::TrialBook& trial) {
  const Lineage since_founding(std::ranges::find(lineage, next.cluster), lineage.end());
  return kinship(owner.lineage, trial.own_among(since_founding)) != Kinship::kForeign;
}

// Whether it is the owner, resumed in place. The ids cannot tell that from a copy that a release
// before 0.8.0 has resumed elsewhere, but two clusters cannot run at one address.
bool is_owner_itself(const Owner& owner, const Manifest& next, const ledger::State& cluster) {
  const std::vector<std::string> addresses = addresses_of(cluster);
  return std::ranges::count(owner.lineage, next.cluster) > 0 &&
         (owner.addresses.empty() ||
          std::ranges::find_first_of(addresses, owner.addresses) != addresses.end());
}

}  // namespace

Owner claim(Link& link, const Folder& folder, const Manifest& next, bool takes_over) {
  using Stage = ledger::TrialBook::Stage;
  const std::optional<Manifest> earlier = earlier_in(folder);
  Owner owner = earlier ? folder.owner() : Owner();
  const Identify::Reply cluster = link.call(Identify{owner.milestone});
  Owner granted{cluster.lineage, cluster.addresses, {next.version, cluster.least, next.batches}};
  if (!earlier) return granted;

  const Kinship kin = kinship(owner.lineage, cluster.lineage);
  const bool is_same = kin == Kinship::kSame;
  const ledger::State state = is_same ? ledger::State() : ledger_at(link, next);
  if (state.trial.is_trial() && !is_trials_own(owner, next, cluster.lineage, state.trial)) {
    throw Error(Code::kConflict,
                "{} has a backup of another cluster, which may still be running, and this one is a "
                "trial: name another folder, or run `tidecp promote` first",
                folder.path().native());
  }
  if (takes_over) return granted;

  const auto refusal = [&](std::string_view whose) {
    return Error(Code::kConflict,
                 "{} has a backup {}: name another folder, or replace that backup with --take-over",
                 folder.path().native(), whose);
  };
  if (kin != Kinship::kSame && kin != Kinship::kDescendant && next.restored_from != earlier->id) {
    throw refusal("of another cluster");
  }
  if (!cluster.has_passed || next.batches < owner.milestone.batches) {
    throw refusal(
        "of another cluster, or from after the state that this one was copied or restored from");
  }
  if (is_same || state.trial.stage != Stage::kNeverTrial) return granted;
  if (owner.addresses.empty()) owner.addresses = addresses_in(folder, *earlier);
  if (is_owner_itself(owner, next, state)) return granted;
  throw refusal("of another cluster, which this one descends from, and which may still be running");
}

}  // namespace tidecp::backup
