#include "cluster/ledger/versions.h"

#include <algorithm>

#include "cluster/ledger/producers.h"

namespace tidecp::ledger {
namespace {

constexpr size_t kRememberedRetirements = 256;
constexpr size_t kColumnBytes = 64;
constexpr size_t kTileBytes = 12;

// Carries each component's birth over from `before`, and notes the components that are gone.
void trace_components(const Published& before, Published& next) {
  std::map<uint64_t, Version> births;
  for (size_t column = 0; column < before.born.size(); ++column) {
    births[before.figures.columns[column].id] = before.born[column];
  }
  for (const Column& column : next.figures.columns) {
    const auto known = births.extract(column.id);
    next.born.push_back(known ? known.mapped() : next.version);
  }
  next.retired = before.retired;
  if (births.empty()) return;
  std::vector<Retired> retired = *before.retired;
  for (const auto& [id, born] : births) retired.push_back({id, born, next.version});
  if (retired.size() > kRememberedRetirements) {
    retired.erase(retired.begin(), retired.end() - kRememberedRetirements);
  }
  next.retired = Shared(std::move(retired));
}

}  // namespace

const Published* VersionBook::latest() const {
  return retained.empty() ? nullptr : &*retained.rbegin()->second.published;
}

// Some of the numbers that this history has surely published.
std::vector<Version> VersionBook::known_versions() const {
  std::vector<Version> known{jumps_noted_from.value_or(0)};
  for (const auto& [after, before] : jumps) known.push_back(before);
  for (const Version version : std::views::keys(retained)) known.push_back(version);
  if (const Published* last = latest()) {
    known.insert(known.end(), last->born.begin(), last->born.end());
    for (const auto& [id, born, retired] : *last->retired) {
      known.insert(known.end(), {born, retired});
    }
  }
  return known;
}

bool VersionBook::may_be_skipped(Version version) const {
  const auto jump = jumps.upper_bound(version);
  if (jump != jumps.end() && jump->second < version) return true;
  if (version == 0 || version >= std::min(least, jumps_noted_from.value_or(least))) return false;
  // Earlier jumps were not noted. None lies below a number that is too small to follow one.
  return std::ranges::none_of(known_versions(), [&](Version known) {
    return version == known || (version < known && known < kLeastGap);
  });
}

// About what the components and placements of the pinned versions would take with a pin of this
// name on `chosen`. It is 0 if that is pinned already, or would be the only one.
size_t VersionBook::pinned_bytes_with(Version chosen, const std::string& name) const {
  if (retained.at(chosen).pins > 0) return 0;
  const auto replaced = pins.find(name);
  size_t pinned = 0;
  size_t bytes = 0;
  Shared<partition::Placement> placement;
  for (const auto& [version, one] : retained) {
    const bool loses_pin = replaced != pins.end() && replaced->second.version == version;
    if (one.pins == (loses_pin ? 1 : 0) && version != chosen) continue;
    ++pinned;
    const Published& published = *one.published;
    bytes += kColumnBytes * published.figures.columns.size();
    if (std::exchange(placement, published.placement) != published.placement) {
      bytes += kTileBytes * placement->size();
    }
  }
  return pinned == 1 ? 0 : bytes;
}

bool VersionBook::has_room_for_pin(const State& state, Version version,
                                   const std::string& name) const {
  const auto is_pinned = [](const auto& one) { return one.second.pins > 0; };
  if (!retained.contains(version)) return false;
  if (pins.size() >= kPolicy.most_pins && !pins.contains(name)) return false;
  if (!state.roster.is_of_first_releases() &&
      pinned_bytes_with(version, name) > kPolicy.most_pinned_bytes) {
    return false;
  }
  return retained.at(version).pins > 0 ||
         std::cmp_less(std::ranges::count_if(retained, is_pinned), kPolicy.most_pinned_versions);
}

void VersionBook::publish(const Entry& entry, const Publication& publication) {
  const State& state = entry.state;
  const Published before = retained.empty() ? Published() : *latest();
  Published next{.version = publication.version,
                 .attempt = state.work.attempt,
                 .index = entry.index,
                 .through = publication.through,
                 .batches = Producers(state).batches(),
                 .placement = publication.edits.empty()
                                  ? before.placement
                                  : Shared(before.placement->edited(publication.edits)),
                 .workers = state.work.heirs(),
                 .figures = publication.figures};
  next.backups = state.work.backups;
  trace_components(before, next);
  if (state.history.span && next.figures.window_start) {
    next.history_start = Key{0, state.history.span->start};
  }
  next.complete_from = std::max(state.retention.complete_from(before), next.stored_start());
  retained[publication.version] = {.published = Shared(std::move(next))};
  if (state.roster.is_of_first_releases()) return;
  if (publication.version > before.version + 1) jumps[publication.version] = before.version;
  if (!jumps_noted_from) jumps_noted_from = publication.version;
}

std::optional<Version> VersionBook::pin(const Entry& entry, const PinVersion& chosen) {
  const auto& [version, wanted] = chosen;
  if (!has_room_for_pin(entry.state, version, wanted.name)) return std::nullopt;
  // A request that was delayed must not take a newer version from the one that overtook it.
  if (pins.contains(wanted.name) && pins.at(wanted.name).version > version) return std::nullopt;
  ++retained.at(version).pins;
  const std::optional<Version> released = unpin(wanted.name);
  pins[wanted.name] = {version, wanted.duration, entry.index};
  return released;
}

std::optional<Version> VersionBook::unpin(const std::string& name) {
  const auto ended = pins.extract(name);
  if (!ended || --retained.at(ended.mapped().version).pins > 0) return std::nullopt;
  return ended.mapped().version;
}

bool VersionBook::expire(Version version) {
  const auto found = retained.find(version);
  if (found == retained.end() || version == latest_version() || found->second.pins > 0) {
    return false;
  }
  retained.erase(found);
  return true;
}

Flaw VersionBook::flaw(const State& /*state*/) const {
  size_t counted = 0;
  for (const Retained& one : std::views::values(retained)) counted += one.pins;
  return counted == pins.size() ? "" : "each pin counts for one retained version";
}

}  // namespace tidecp::ledger
