#include <algorithm>
#include <cmath>
#include <map>
#include <numeric>
#include <ranges>

#include "base/error.h"
#include "flows/unsure.h"
#include "serve/documents.h"
#include "serve/limits.h"
#include "serve/routes.h"
#include "serve/site_scope.h"

namespace tidecp::serve {
namespace {

// A drill-down reads the cells of this many sources, at labels above this share of a column's peak.
constexpr size_t kDrilledSources = 64;
constexpr float kDrilledShare = 0.05F;

// Only signed components can cancel.
std::vector<bool> cancelled_in(const Services& services, const View& view) {
  if (services.cluster.settings().factors == factors::Kind::kSigned) return view.cancelled();
  return std::vector<bool>(view.info().components.size());
}

json::object describe(const View& view, size_t column, const Profile& profile, bool is_cancelled) {
  const flows::Notation& notation = view.notation();
  json::object document = component_json(view.info().components[column]);
  document["cancelled"] = is_cancelled;
  json::object& top = document["top"].emplace_object();
  for (int mode = 0; mode < notation.schema().modes(); ++mode) {
    json::array& list = top[notation.schema().mode_name(mode)].emplace_array();
    for (const auto& [key, value] : profile[mode]) {
      list.push_back(
          json::object{{"label", label_json(notation, mode, key)}, {"value", float_json(value)}});
    }
  }
  return document;
}

void get_component(const Services& services, Call& call) {
  const uint64_t id = *call.integer("id");
  const size_t top = call.integer("top", 1, kMaxTop).value_or(10);
  const auto view = services.versions.view(call.query());
  const VersionInfo& info = view->info();
  const size_t column = column_of(info, id);
  const Profile profile = view->top(column, top);
  json::object document =
      describe(*view, column, profile, cancelled_in(services, *view).at(column));
  document["version"] = info.version;
  call.reply(*view, document);
}

void get_components(const Services& services, Call& call) {
  const size_t top = call.integer("top", 1, kMaxTop).value_or(3);
  const auto view = services.versions.view(call.query());
  const VersionInfo& info = view->info();
  const std::vector<Profile> profiles = view->top_of_all(top);
  const std::vector<bool> cancelled = cancelled_in(services, *view);
  json::array list;
  for (size_t column = 0; column < profiles.size(); ++column) {
    list.push_back(describe(*view, column, profiles[column], cancelled.at(column)));
  }
  call.reply(*view, json::object{{"version", info.version}, {"components", std::move(list)}});
}

// The kernels' limit on a raw count does not apply to the model, which is fitted at another scale.
double modelled_value(tensor::Values values, double count) {
  return values == tensor::Values::kCount || count == 0 ? count : tensor::value_of(values, count);
}

struct ModelledCell {
  Cell cell;
  double value;
  double modelled;  // By this component alone.

  double strength() const { return std::abs(value * modelled); }
};

struct ModelledCells {
  std::shared_ptr<const View> view;  // The version whose counts they have.
  std::vector<ModelledCell> list;
};

// Strongest first, by what each adds to the inner product of the component with the tensor. The
// model has a port's unsure cell apart from its plain one, and the stronger stands for both.
ModelledCells strongest_cells(const std::shared_ptr<const View>& model, size_t column,
                              tensor::Values values, size_t limit) {
  const Profile profile = model->top(column, kMaxTop);
  std::vector<std::vector<Key>> among(profile.size());
  std::vector<std::map<Key, float>> loadings(profile.size());
  for (size_t mode = 0; mode < profile.size(); ++mode) {
    for (const auto& [key, value] : profile[mode]) {
      if (std::abs(value) <= kDrilledShare * std::abs(profile[mode].front().value)) break;
      if (mode == 0 && among[mode].size() == kDrilledSources) break;
      among[mode].push_back(key);
      loadings[mode][key] = value;
    }
    if (among[mode].empty()) return {model, {}};
  }
  const bool is_flows = model->notation().schema().is_flows();
  if (is_flows)
    std::ranges::transform(among[flows::kPort], among[flows::kPort].begin(), flows::plain_port);
  std::vector<ModelledCell> cells;
  auto [counted, stored] = model->cells(among, kMaxTop, std::nullopt);
  for (const Cell& cell : stored) {
    std::vector<Key> labels = cell.keys;
    const auto modelled_as = [&](double count) {
      double modelled = model->info().components[column].weight;
      for (size_t mode = 0; mode < among.size(); ++mode) modelled *= loadings[mode][labels[mode]];
      return ModelledCell{cell, modelled_value(values, count), modelled};
    };
    ModelledCell stronger = modelled_as(cell.count);
    if (cell.unsure != 0) {
      labels[flows::kPort] = flows::unsure_port(labels[flows::kPort]);
      stronger = std::ranges::max(stronger, modelled_as(cell.unsure), {}, &ModelledCell::strength);
    }
    if (stronger.value != 0 && stronger.modelled != 0) cells.push_back(std::move(stronger));
  }
  std::ranges::stable_sort(cells, std::greater(), &ModelledCell::strength);
  cells.resize(std::min(cells.size(), limit));
  return {counted, std::move(cells)};
}

json::object cell_json(const View& view, const Settings& settings, const Cell& cell) {
  json::object item;
  for (int mode = 0; mode < settings.schema.modes(); ++mode) {
    item[settings.schema.mode_name(mode)] = label_json(view.notation(), mode, cell.keys[mode]);
  }
  item["count"] = cell.count;
  item["value"] = float_json(static_cast<float>(modelled_value(settings.values, cell.count)));
  if (settings.schema.is_flows()) item["unsure"] = cell.unsure;
  return item;
}

std::vector<std::vector<Key>> labels_asked_for(const Call& call, const flows::Notation& notation) {
  const flows::Schema& schema = notation.schema();
  std::vector<std::vector<Key>> among(schema.modes());
  for (int mode = 0; mode < schema.modes(); ++mode) {
    const std::string name(schema.mode_name(mode));
    if (!call.takes(name)) continue;
    for (const std::string& label : call.list(name)) {
      among[mode].push_back(notation.parse(mode, label));
    }
  }
  return among;
}

void get_cells_at_labels(const Services& services, Call& call) {
  const size_t top = call.integer("top", 1, kMaxTop).value_or(20);
  const Settings settings = services.cluster.settings();
  const flows::Schema& schema = settings.schema;
  const auto view = services.versions.view(call.query());
  const std::vector<std::vector<Key>> among = labels_asked_for(call, view->notation());
  if (among[0].empty() || among[0].size() > kDrilledSources) {
    throw Error(Code::kInvalid, "{} must list 1 to {} labels", schema.mode_name(0),
                kDrilledSources);
  }
  const auto [counted, cells] = view->cells(among, top, std::nullopt);
  json::array list;
  for (const Cell& cell : cells | std::views::take(top))
    list.push_back(cell_json(*counted, settings, cell));
  call.reply(*counted,
             json::object{{"version", counted->info().version}, {"cells", std::move(list)}});
}

// At least so many of the cells after those keys that a token may see, unless there are fewer.
Cells cells_seen(const SiteScope& scope, const View& view,
                 const std::vector<std::vector<Key>>& among, size_t least, std::vector<Key> after) {
  if (!scope.own().contains(among[flows::kSrc].front()))
    throw Rejection(403,
                    "that host is not of this token's sites: query its cells with them instead");
  Cells seen;
  for (size_t asked = least; seen.list.size() < least; asked = kMaxCells) {
    const Cells page = view.cells(among, asked, after);
    if (seen.view && seen.view->info().version != page.view->info().version)
      throw Error(Code::kUnavailable, "a version came out while the cells were read");
    seen.view = page.view;
    for (const Cell& it : page.list) {
      if (scope.sees_cell(it.keys[flows::kSrc], it.keys[flows::kDst])) seen.list.push_back(it);
    }
    if (page.list.size() < asked) break;
    after = page.list.back().keys;
  }
  return seen;
}

// A page ends at a cell and not at a number, so cells that come meanwhile shift nothing.
void get_cells_of_host(const Services& services, Call& call) {
  const size_t limit = call.integer("limit", 1, kMaxCells).value_or(100);
  const Settings settings = services.cluster.settings();
  const flows::Schema& schema = settings.schema;
  if (!schema.is_flows()) throw Error(Code::kNotFound, "this tensor is not of flows");
  const auto view = services.versions.view(call.query());
  const flows::Notation& notation = view->notation();
  std::vector<std::vector<Key>> among = labels_asked_for(call, notation);
  among[flows::kSrc] = {notation.parse(flows::kSrc, *call.text("address"))};
  std::vector<Key> after;
  if (!call.text("after").value_or("").empty()) {
    const std::vector<std::string> last = call.list("after");
    if (last.size() != flows::kHour) throw Error(Code::kInvalid, "after must be a page's next");
    after = among[flows::kSrc];
    for (int mode = 1; mode < schema.modes(); ++mode)
      after.push_back(notation.parse(mode, last[mode - 1]));
  }
  const auto scope = SiteScope::of(call.caller(), services.networks, notation.sites());
  const auto [counted, cells] = scope ? cells_seen(*scope, *view, among, limit + 1, after)
                                      : view->cells(among, limit + 1, after);
  json::array list;
  for (const Cell& cell : cells | std::views::take(limit))
    list.push_back(cell_json(*counted, settings, cell));
  json::value next;
  if (cells.size() > limit) {
    const std::vector<Key>& last = cells[limit - 1].keys;
    next = fmt::format("{},{},{}", counted->notation().format(flows::kDst, last[flows::kDst]),
                       last[flows::kPort].low, last[flows::kHour].low);
  }
  call.reply(*counted, json::object{{"version", counted->info().version},
                                    {"next", std::move(next)},
                                    {"cells", std::move(list)}});
}

void get_cells(const Services& services, Call& call) {
  const uint64_t id = *call.integer("id");
  const size_t top = call.integer("top", 1, kMaxTop).value_or(20);
  const Settings settings = services.cluster.settings();
  const auto view = services.versions.view(call.query());
  const auto [counted, cells] =
      strongest_cells(view, column_of(view->info(), id), settings.values, top);
  json::array list;
  for (const auto& [cell, value, modelled] : cells) {
    json::object item = cell_json(*counted, settings, cell);
    item["value"] = float_json(static_cast<float>(value));
    item["modelled"] = float_json(static_cast<float>(modelled));
    list.push_back(std::move(item));
  }
  call.reply(*counted, json::object{{"version", counted->info().version},
                                    {"model_version", view->info().version},
                                    {"component", id},
                                    {"cells", std::move(list)}});
}

// The components in which a row is not zero, by how much of the model it carries in each.
json::array memberships_json(const VersionInfo& info, const std::vector<float>& row) {
  const auto strength = [&](size_t column) {
    return std::abs(row[column] * info.components[column].weight);
  };
  std::vector<size_t> columns(row.size());
  std::iota(columns.begin(), columns.end(), 0);
  std::ranges::stable_sort(columns, std::greater(), strength);
  json::array list;
  for (const size_t column : columns) {
    if (strength(column) == 0) break;
    json::object item = component_json(info.components[column]);
    item["value"] = float_json(row[column]);
    item["strength"] = float_json(static_cast<float>(strength(column)));
    list.push_back(std::move(item));
  }
  return list;
}

void look_up(const Services& services, Call& call) {
  const flows::Schema schema = services.cluster.settings().schema;
  const std::string label = *call.text("label");
  const auto view = services.versions.view(call.query());
  const VersionInfo& info = view->info();
  const bool is_port = schema.is_flows() && schema.try_parse_label(flows::kPort, label);
  const int first_mode = is_port ? flows::kPort : 0;
  const int end_mode = schema.is_flows() ? (is_port ? flows::kHour : flows::kPort) : schema.modes();
  if (!is_port && !schema.try_parse_label(0, label.substr(0, label.find('@')))) {
    throw Error(Code::kInvalid, "'{:.60}' is not {}", label,
                schema.is_flows() ? "an address or a port" : "an index");
  }
  const Key key = view->notation().parse(first_mode, label);
  json::object modes;
  for (int mode = first_mode; mode < end_mode; ++mode) {
    if (const auto row = view->row(mode, key)) {
      modes[schema.mode_name(mode)] = memberships_json(info, *row);
    }
  }
  if (modes.empty()) {
    call.stamp(*view);
    const bool may_lack_site = schema.is_flows() && !is_port && flows::is_private(key) &&
                               !view->notation().sites().empty();
    throw Error(Code::kNotFound, "version {} has not seen {}{}", info.version, label,
                may_lack_site ? fmt::format("; a site's host is written {}@SITE", label) : "");
  }
  call.reply(*view, json::object{{"version", info.version},
                                 {"label", label_json(view->notation(), first_mode, key)},
                                 {"modes", std::move(modes)}});
}

}  // namespace

Routes component_routes(const Services& services) {
  return {
      {"GET", "/v1/versions/{version}/components", of_a_read({{"top"}}), Audience::kReader,
       std::bind_front(get_components, services), Work::kList},
      {"GET", "/v1/versions/{version}/components/{id}", of_a_read({{"top"}}), Audience::kReader,
       std::bind_front(get_component, services)},
      {"GET", "/v1/versions/{version}/components/{id}/cells", of_a_read({{"top"}}),
       Audience::kReader, std::bind_front(get_cells, services), Work::kDrillDown},
      {"GET", "/v1/versions/{version}/cells",
       of_a_read({{kEachMode, Argument::kListOrNone}, {"top"}}), Audience::kReader,
       std::bind_front(get_cells_at_labels, services), Work::kDrillDown},
      narrowed({"GET", "/v1/hosts/{address}/cells",
                of_a_read({{"dst", Argument::kList},
                           {"port", Argument::kList},
                           {"hour", Argument::kList},
                           {"limit"},
                           {"after", Argument::kValueOrNone}}),
                Audience::kReader, std::bind_front(get_cells_of_host, services), Work::kDrillDown}),
      {"GET", "/v1/versions/{version}/lookup/{label}", of_a_read(), Audience::kReader,
       std::bind_front(look_up, services)},
  };
}

}  // namespace tidecp::serve
