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

// All that a cluster below protocol level 7 tells of itself.
Identify::Reply guess_identity(const Manifest& next, const ledger::Milestone& earlier) {
  return {.lineage = {next.cluster}, .has_passed = next.version >= earlier.version};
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

// Format 1 has them only in its ledger. None are known if that is damaged.
std::vector<std::string> addresses_in(const Folder& folder, const Manifest& manifest) try {
  if (manifest.objects.empty()) return {};
  const ledger::State state = ledger_in(folder, manifest);
  std::vector<std::string> addresses;
  for (const ledger::Member& member : std::views::values(state.roster.members)) {
    if (!member.address.empty()) addresses.push_back(member.address);
  }
  return addresses;
} catch (const Error&) {
  return {};
}

// Two clusters cannot run at one address. But the owner may have given up a machine since its last
// backup, and a trial may run there, so a restore needs most of the addresses.
bool is_in_place_of(const Owner& owner, const Identify::Reply& cluster, const Manifest& next) {
  const auto shared = std::ranges::count_if(owner.addresses, [&](const std::string& address) {
    return std::ranges::count(cluster.addresses, address) > 0;
  });
  const bool was_resumed = std::ranges::count(owner.lineage, next.cluster) > 0;
  if (was_resumed) return shared > 0 || owner.addresses.empty();
  return 2 * shared > std::ssize(owner.addresses);
}

bool keeps_as_much(const Manifest& next, const Manifest& earlier) {
  return next.stored_bins == 0 ||
         (earlier.stored_bins != 0 && next.stored_bins >= earlier.stored_bins);
}

// Whether a backup has all that users have told a cluster apart from flows. A restore suspends each
// token, so only a revocation counts as a change.
bool has_decisions(const ledger::State& backup, const ledger::State& cluster) {
  const auto has_token = [&](const access::Tokens::value_type& named) {
    const auto found = backup.tokens.named->find(named.first);
    return found != backup.tokens.named->end() && found->second.hash == named.second.hash &&
           (named.second.standing != access::Standing::kRevoked ||
            found->second.standing == access::Standing::kRevoked);
  };
  return wire::encode(backup.triage) == wire::encode(cluster.triage) &&
         wire::encode(backup.findings.known_good()) ==
             wire::encode(cluster.findings.known_good()) &&
         std::ranges::all_of(*cluster.tokens.named, has_token);
}

}  // namespace

Claim claim(Link& link, const Folder& folder, const Manifest& next, bool takes_over) {
  const std::optional<Manifest> earlier = earlier_in(folder);
  Owner owner = earlier ? folder.owner() : Owner();
  const std::optional<Identify::Reply> told = link.call_if_known(Identify{owner.milestone});
  const Identify::Reply cluster = told.value_or(guess_identity(next, owner.milestone));
  const Owner itself{
      cluster.lineage, cluster.addresses, {next.version, cluster.least, next.batches}};
  Claim granted{.owner = told ? std::optional(itself) : std::nullopt};
  const auto refusal = [&](std::string_view whose) {
    return Error(Code::kConflict,
                 "{} has a backup {}: name another folder, or replace that backup with --take-over",
                 folder.path().native(), whose);
  };
  if (!earlier || takes_over) return granted;

  const Kinship kin = kinship(owner.lineage, cluster.lineage);
  if (kin != Kinship::kSame && kin != Kinship::kDescendant && next.restored_from != earlier->id) {
    throw refusal("of another cluster");
  }
  if (!cluster.has_passed || next.batches < owner.milestone.batches) {
    throw refusal(
        "of another cluster, or from after the state that this one was copied or restored from");
  }
  if (kin == Kinship::kSame || !told) return granted;
  if (owner.addresses.empty()) owner.addresses = addresses_in(folder, *earlier);
  if (is_in_place_of(owner, cluster, next)) return granted;
  if (next.batches == owner.milestone.batches && keeps_as_much(next, *earlier) &&
      has_decisions(ledger_in(folder, *earlier), ledger_at(link, next))) {
    return {.may_write = false};
  }
  throw refusal("of another cluster, which this one descends from, and which may still be running");
}

}  // namespace tidecp::backup
