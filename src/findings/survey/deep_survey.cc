#include "findings/survey/deep_survey.h"

#include "findings/rules/sweeps.h"

namespace tidecp::findings {
namespace {

// Drops the callers that are monitors, scanners or known to be good.
void drop_harmless(std::vector<Beacon>& beacons, auto&& findings, const Terms& terms) {
  std::vector<const Packed*> scans;
  for (const Packed& it : findings) {
    if (is_of_one_source(it.kind)) scans.push_back(&it);
  }
  drop_sweeps(beacons, scans);
  // Only now, since a monitor's polls of a known-good host show that it is one.
  for (Beacon& beacon : beacons) {
    std::erase_if(beacon.members, [&](const Beacon::Member& it) {
      return terms.known_good.excuses_call(it.caller.source, beacon.destination, beacon.port);
    });
  }
}

void add_beacons(std::vector<Beacon> beacons, const Terms& terms, Surveyed& surveyed) {
  weigh_crowds(beacons);
  for (Beacon& it : beacons)
    surveyed.findings.push_back(Packed::of(describe(std::move(it), terms.bin_seconds)));
}

std::set<Key> moving_addresses(const Book& book) {
  std::set<Key> addresses;
  for (const Packed& it : book.current()) {
    if (it.kind != Kind::kBeacon) continue;
    if (const std::vector<Key> own = it.shortened().unpack().dst; own.size() > 1)
      addresses.insert(own.begin(), own.end());
  }
  return addresses;
}

}  // namespace

Surveyed DeepSurveyor::survey_all(Team& team, const tensor::CellStore& store, const Book& book,
                                  const Terms& terms, const tensor::Cells* changes,
                                  const std::atomic<bool>* stop) {
  const FibreReader reader(store, terms);
  census_.stop_on(stop);
  const bool knows_changes = census_.update(reader, changes);
  if (knows_changes) {
    beacons_.forget(keys_named(*changes, flows::kDst));
  } else {
    beacons_ = {};
  }
  const std::vector stopped = team.gather(census_.is_complete() ? 0U : 1U);
  if (team.agree(std::ranges::count(stopped, 1U) > 0)) {
    recounts_ = {};
    return {.scope = {std::vector<Key>()}};
  }
  // A member also remembers the messages of up to ten others.
  const size_t room = terms.bytes_of_one_use() / 4;
  DeltaTeam for_sources(team, messages_[0], room);
  DeltaTeam for_beacons(team, messages_[1], room);
  DeltaTeam for_held(team, messages_[2], room);
  auto [scans, moving] = census_.judge(for_sources, reader);
  moving.add(held_addresses(for_held, reader, census_.busy(), book));
  recounts_.forget(for_held, knows_changes ? changes : nullptr);
  hold_scans(for_held, {reader, census_.busy()}, book, {}, scans, recounts_);
  BeaconSurvey::Result judged =
      beacons_.judge(for_beacons, reader, census_.callers(),
                     {census_.callers().suspects(), listed_hosts(book, true), std::move(moving)});
  scans.add({.crowded_out = std::move(judged.crowded_out)});

  Surveyed surveyed{.findings = std::move(scans.found),
                    .crowded_out = std::move(scans.crowded_out)};
  drop_harmless(judged.beacons, surveyed.findings, terms);
  add_beacons(std::move(judged.beacons), terms, surveyed);
  return surveyed;
}

Surveyed DeepSurveyor::survey_beacons(Team& team, const tensor::CellStore& store, const Book& book,
                                      std::vector<Key> destinations, const Terms& terms) {
  const FibreReader reader(store, terms);
  census_.callers().prepare(reader);
  const auto waiting = std::views::keys(undecided_);
  auto [beacons, read, crowded_out] =
      BeaconSurvey().judge(team, reader, census_.callers(),
                           {std::move(destinations), {waiting.begin(), waiting.end()}, {}, false});
  const uint64_t now = census_.callers().newest_bin();
  std::map<Key, uint64_t> undecided;
  for (const Key it : read) {
    const uint64_t since = undecided_.try_emplace(it, now).first->second;
    if (now < since + kPolicy.undecided_bins * terms.bin_seconds) undecided[it] = since;
  }
  for (const Beacon& it : beacons) undecided.erase(it.destination);
  undecided_ = std::move(undecided);

  drop_harmless(beacons, book.current(), terms);
  std::set<Key> put_off = put_off_doubtful(team, reader, beacons);
  put_off.merge(moving_addresses(book));
  for (const Subject& it : crowded_out) put_off.insert(it.host);
  std::erase_if(beacons, [&](const Beacon& it) { return put_off.contains(it.destination); });
  std::erase_if(read, [&](Key it) { return put_off.contains(it); });
  Surveyed surveyed{.scope = {std::vector<Key>(), std::move(read)}};
  add_beacons(std::move(beacons), terms, surveyed);
  return surveyed;
}

}  // namespace tidecp::findings
