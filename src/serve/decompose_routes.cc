#include <boost/json/value_from.hpp>
#include <numeric>
#include <set>

#include "decompose/finding_cells.h"
#include "query/boxes.h"
#include "serve/cell_filter.h"
#include "serve/chosen_findings.h"
#include "serve/routes.h"

namespace tidecp::serve {
namespace {

constexpr uint64_t kMaxRank = 64;

json::object component_json(const decompose::Component& component, std::span<const uint64_t> ids,
                            const flows::Notation& notation) {
  json::object top;
  for (int mode = 0; mode < notation.schema().modes(); ++mode) {
    json::array& list = top[notation.schema().mode_name(mode)].emplace_array();
    for (const auto& [key, value] : component.top[mode]) {
      list.push_back(
          json::object{{"label", label_json(notation, mode, key)}, {"value", float_json(value)}});
    }
  }
  json::array findings;
  for (const uint32_t box : component.boxes) findings.push_back(ids[box]);
  return {{"weight", component.weight}, {"top", std::move(top)}, {"findings", std::move(findings)}};
}

// Each finding is either in a component or left out.
void add_findings(json::object& document, const decompose::Model& model,
                  const decompose::FindingCells& chosen) {
  std::set<uint64_t> placed;
  for (const decompose::Component& component : model.components) {
    for (const uint32_t box : component.boxes) placed.insert(chosen.ids[box]);
  }
  std::vector left_out = chosen.ids;
  std::erase_if(left_out, [&](uint64_t id) { return placed.contains(id); });
  std::ranges::copy(chosen.left_out, std::back_inserter(left_out));
  document["findings"] = placed.size();
  document["left_out"] = json::value_from(left_out);
}

void post_decompose(const Services& services, Call& call) {
  const Body& body = call.body();
  const Settings settings = services.cluster.settings();
  const CellFilter filter(body, call.caller(), settings.schema);
  const auto wanted = wanted_findings(body, settings.schema);
  decompose::FindingCells chosen;
  const decompose::Request request{
      .values = settings.values,
      .rank = static_cast<int>(body.integer("rank", 1, kMaxRank).value_or(wanted ? 32 : 16)),
      .top = body.integer("top", 1, kMaxTop).value_or(10),
      .counts = std::bind_front(&decompose::FindingCells::counts, &chosen)};
  std::vector<uint8_t> modes(settings.schema.modes());
  std::iota(modes.begin(), modes.end(), 0);

  const auto plan = [&](const View& view) {
    query::Query query = filter.at(view, call.caller(), services.networks, modes);
    if (!wanted) return query;
    const std::vector all = findings_of(services, call.caller(), view, *wanted, query.times);
    std::vector<const findings::Packed*> findings(all.size());
    std::ranges::transform(all, findings.begin(), [](const auto& it) { return &it; });
    chosen =
        decompose::cells_of(std::move(findings), query.times,
                            view.info().window_start.value_or(Key()), services.queries.policy());
    query::keep_to(std::move(chosen.boxes), settings.schema.modes(), query);
    return query;
  };
  const auto least = services.versions.view(call.query());
  Budget::Lease turn(services.networks.large_queries());
  filter.await_turn(turn, *least, call.caller(), services.networks);
  const auto [view, times, model] = services.queries.decompose(
      least, plan, request, [&call] { return call.exchange().is_abandoned(); });

  json::object document = filter.describe(view->info().version, times, view->info().complete_from,
                                          view->notation().sites());
  document["nonzeros"] = model.nonzeros;
  document["fit"] = model.fit;
  if (wanted) add_findings(document, model, chosen);
  json::array& components = document["components"].emplace_array();
  for (const decompose::Component& component : model.components) {
    components.push_back(component_json(component, chosen.ids, view->notation()));
  }
  call.reply(*view, document);
}

}  // namespace

Routes decompose_routes(const Services& services) {
  return {narrowed({"POST", "/v1/decompose", CellFilter::with({"findings", "rank", "top"}),
                    Audience::kReader, std::bind_front(post_decompose, services), Work::kQuery})};
}

}  // namespace tidecp::serve
