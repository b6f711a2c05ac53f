#include "engine/loop/publishing.h"

#include <spdlog/spdlog.h>

#include "cluster/ledger/messages.h"
#include "cp/gate.h"

FILE_RUNS_LOCKED

namespace tidecp::engine {
namespace {

ledger::Figures figures_of(const Share& share, std::span<const Tally> tallies) {
  const cp::Description description = cp::describe(share.model.summary);
  ledger::Figures figures{.next_component_id = share.model.summary.next_id,
                          .fit = description.fit,
                          .fit_is_exact = description.exact,
                          .window_start = share.window_start};
  for (uint32_t place = 0; place < description.components.size(); ++place) {
    const cp::Component& component = description.components[place];
    if (component.id == cp::kNoComponent) continue;
    figures.columns.push_back({place, component.id, component.weight, component.scales});
  }
  for (const Tally& tally : tallies) {
    figures.nonzeros += tally.cells.nonzeros;
    figures.cell_digest += tally.cells.digest;
    figures.energy += tally.cells.energy;
  }
  return figures;
}

// Records the imprint of the next version's cells, if the workers keep one. Returns false on
// failure.
bool record_imprint(const Attempt& attempt, uint64_t cell_digest,
                    std::span<const Tally> tallies) LOCKED {
  const ledger::State& state = attempt.state();
  if (state.imprints.find(cell_digest)) return true;
  ledger::Imprint imprint{attempt.number, cell_digest};
  for (const Tally& tally : tallies) {
    if (!tally.imprint) return true;
    imprint.sum += *tally.imprint;
  }
  try {
    attempt.site.ledger.propose(imprint);
  } catch (const Error&) {
    return false;
  }
  return true;
}

}  // namespace

bool publish(const Attempt& attempt, const Share& share, std::span<const Tally> tallies,
             bool was_staged_early) {
  const ledger::State& state = attempt.state();
  if (cp::need(share.model.summary) == cp::Need::kRefreshNow) return false;
  const partition::Placement before =
      state.latest() != nullptr ? *state.latest()->placement : partition::Placement();
  ledger::PleasePublish request{{attempt.number, state.next_version(), share.through,
                                 before.edits_to(*share.placement), figures_of(share, tallies)}};
  request.publication.figures.was_staged_early = {was_staged_early};
  if (!record_imprint(attempt, request.publication.figures.cell_digest, tallies)) return false;
  const bool is_first = state.latest() != nullptr && state.latest()->attempt != attempt.number;
  attempt.site.ledger.petition(request, [&] { return !state.accepts(request.publication); });
  attempt.insist_on_current();
  const bool is_published = state.latest_version() == request.publication.version;
  if (is_first && is_published)
    spdlog::info("publishing again from version {}", state.latest_version());
  return is_published;
}

}  // namespace tidecp::engine
