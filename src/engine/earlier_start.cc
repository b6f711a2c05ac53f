#include "engine/earlier_start.h"

#include <spdlog/spdlog.h>

#include <ranges>

namespace tidecp::engine {
namespace {

using ledger::Published;

// Whether rounds alone lead from one to the other, by stripes that no checkpoint holds yet.
bool leads_to(const Published& earlier, const Published& latest, const ledger::Catalog& catalog) {
  const auto id = &ledger::Column::id;
  return earlier.version < latest.version && earlier.through >= catalog.newest().through &&
         earlier.figures.window_start == latest.figures.window_start &&
         earlier.figures.next_component_id == latest.figures.next_component_id &&
         std::ranges::equal(earlier.figures.columns, latest.figures.columns, {}, id, id);
}

std::optional<Published> choose(const ledger::State& state, const Team& team,
                                const Published& latest,
                                std::span<const std::vector<ModelLog::Name>> logged) {
  if (state.is_saved_ahead()) return std::nullopt;
  for (const auto& [version, retained] : state.versions.retained | std::views::reverse) {
    const Published& earlier = *retained.published;
    const auto has_it = [&](NodeId worker) {
      return std::ranges::binary_search(team.members(), worker) &&
             std::ranges::count(logged[team.seat_of(worker)], ModelLog::Name::of(earlier)) > 0;
    };
    if (leads_to(earlier, latest, state.catalog) && std::ranges::all_of(*earlier.workers, has_it))
      return earlier;
  }
  return std::nullopt;
}

}  // namespace

std::optional<EarlierStart> find_earlier_start(const Attempt& attempt, Team& team,
                                               const Published& latest, bool has_share) {
  const Site& site = attempt.site;
  const bool has_rows = std::ranges::binary_search(*latest.workers, attempt.self()) &&
                        site.holder.holds(latest.location().share_of(attempt.self()));
  std::array<double, 2> counts{has_share ? 1.0 : 0, has_rows ? 1.0 : 0};
  team.sum(counts);
  if (counts[0] > 0 || counts[1] == latest.workers->size()) return std::nullopt;

  const auto logged =
      team.gather(site.model_log.names_from(attempt.state().versions.retained.begin()->first));
  attempt.insist_on_current();
  auto chosen =
      team.agree(team.is_root() ? choose(attempt.state(), team, latest, logged) : std::nullopt);
  if (!chosen) return std::nullopt;
  if (team.is_root())
    spdlog::info("the latest rows are lost, so rounds go on from version {}", chosen->version);
  EarlierStart start{*std::move(chosen)};
  if (auto entry = site.model_log.find(ModelLog::Name::of(start.version))) {
    site.holder.recall(entry->name.version, entry->name.attempt, std::exchange(entry->rows, {}));
    start.logged = *std::move(entry);
  }
  return start;
}

}  // namespace tidecp::engine
