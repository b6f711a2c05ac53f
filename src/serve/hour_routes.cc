#include <algorithm>
#include <cmath>

#include "base/error.h"
#include "factors/cancellation.h"
#include "flows/timestamp.h"
#include "serve/documents.h"
#include "serve/routes.h"

namespace tidecp::serve {
namespace {

using history::KeptModel;

// What would be kept of the version's model, if that bin left the window now.
std::optional<KeptModel> present_model(const View& view, Key bin, size_t top) {
  const std::optional<std::vector<float>> row = view.row(flows::kHour, bin);
  if (!row) return std::nullopt;
  KeptModel model{.fit = view.info().fit, .bins = {{bin, *row}}};
  const std::vector<Profile> profiles = view.top_of_all(top);
  for (size_t column = 0; column < profiles.size(); ++column) {
    const Component& component = view.info().components[column];
    auto& lists = model.components.emplace_back(component.id, component.weight).top;
    lists.resize(flows::kHour);
    for (int mode = 0; mode < flows::kHour; ++mode) {
      for (const auto& [key, value] : profiles[column][mode]) lists[mode].push_back({key, value});
    }
  }
  return model;
}

// A kept model has only each component's strongest labels, which those that cancel have in common.
std::vector<float> kept_row(const KeptModel& model, int mode, Key key) {
  if (mode == flows::kHour) return model.bins.at(key);
  std::vector<float> row(model.components.size());
  for (size_t column = 0; column < row.size(); ++column) {
    for (const auto& [label, value] : model.components[column].top.at(mode)) {
      if (label == key) row[column] = value;
    }
  }
  return row;
}

// For each component, whether others take back most of it at its strongest cell of that bin.
std::vector<bool> cancelled_in(const KeptModel& model, Key bin,
                               factors::Cancellation::ReadRow read_row) {
  std::vector<double> weights(model.components.size());
  std::ranges::transform(model.components, weights.begin(), &KeptModel::Component::weight);
  factors::Cancellation cancellation(weights, std::move(read_row));
  std::vector<bool> cancelled(weights.size());
  for (size_t column = 0; column < weights.size(); ++column) {
    std::vector<Key> cell;
    for (const auto& strongest : model.components[column].top) {
      for (const auto& [key, value] : strongest | std::views::take(1)) cell.push_back(key);
    }
    cell.push_back(bin);
    cancelled[column] = cell.size() == flows::kFlowModes && cancellation.is_cancelled(column, cell);
  }
  return cancelled;
}

// The components that have a part in the bin, the largest part first.
json::array components_json(const flows::Notation& notation, const KeptModel& model, Key bin,
                            size_t top, const std::vector<bool>& cancelled) {
  std::vector<std::pair<double, const KeptModel::Component*>> parts;
  for (size_t column = 0; column < model.components.size(); ++column) {
    const double part = model.components[column].weight * model.bins.at(bin).at(column);
    if (part != 0) parts.emplace_back(part, &model.components[column]);
  }
  std::ranges::stable_sort(parts, std::greater(),
                           [](const auto& it) { return std::abs(it.first); });
  json::array list;
  for (const auto& [part, component] : parts) {
    json::object strongest;
    for (int mode = 0; mode < flows::kHour; ++mode) {
      json::array& labels = strongest[notation.schema().mode_name(mode)].emplace_array();
      for (const auto& [key, value] : component->top.at(mode) | std::views::take(top)) {
        labels.push_back(
            json::object{{"label", label_json(notation, mode, key)}, {"value", float_json(value)}});
      }
    }
    list.push_back(json::object{{"id", component->id},
                                {"weight", component->weight},
                                {"weight_in_hour", float_json(static_cast<float>(part))},
                                {"cancelled", cancelled[component - model.components.data()]},
                                {"top", std::move(strongest)}});
  }
  return list;
}

void get_components_of_hour(const Services& services, Call& call) {
  const size_t top = call.integer("top", 1, KeptModel::kLabels).value_or(3);
  if (!services.cluster.settings().schema.is_flows()) {
    throw Error(Code::kNotFound, "this tensor is not of flows");
  }
  const auto view = services.versions.view(call.query());
  const VersionInfo& info = view->info();
  const Key bin = view->notation().parse(flows::kHour, *call.text("hour"));
  const std::string hour = flows::format_timestamp(bin.low);
  call.stamp(*view);
  if (bin < info.history_start) {
    throw Error(Code::kGone, "{} has expired: the stored hours start at {}", hour,
                flows::format_timestamp(info.history_start->low));
  }
  const bool in_window = bin >= info.window_start;
  const std::optional<KeptModel> model =
      in_window ? present_model(*view, bin, top) : services.versions.kept_model(bin);
  if (!model && bin < info.complete_from) {
    throw Error(Code::kGone, "{} has expired: retention was shorter then", hour);
  }
  if (!model) {
    throw Error(Code::kNotFound, "{} has no components, since {}", hour,
                in_window ? "it has no cells" : "the model lacked it as it left the window");
  }
  const auto read_row = [&](int mode, Key key) {
    return in_window ? view->row(mode, key) : kept_row(*model, mode, key);
  };
  const bool may_cancel = services.cluster.settings().factors == factors::Kind::kSigned;
  const std::vector<bool> cancelled = may_cancel ? cancelled_in(*model, bin, read_row)
                                                 : std::vector<bool>(model->components.size());
  call.reply(*view, json::object{{"version", info.version},
                                 {"hour", bin.low},
                                 {"in_window", in_window},
                                 {"fit", model->fit},
                                 {"components",
                                  components_json(view->notation(), *model, bin, top, cancelled)}});
}

}  // namespace

Routes hour_routes(const Services& services) {
  return {{"GET", "/v1/hours/{hour}/components", of_a_read({{"top"}}), Audience::kReader,
           std::bind_front(get_components_of_hour, services), Work::kList}};
}

}  // namespace tidecp::serve
