#include <cmath>

#include "serve/page.h"
#include "serve/pattern_filter.h"
#include "serve/routes.h"

namespace tidecp::serve {
namespace {

using patterns::Block;
using patterns::Loading;

constexpr size_t kMostFindings = 100;  // Of one pattern.

// With unit norm. A sample's norm is estimated.
json::array factor_json(const flows::Notation& notation, int mode, std::vector<Loading> loadings,
                        double labels, size_t top, double& sum) {
  if (loadings.empty()) return {};
  double squares = 0;
  double weights = 0;
  for (const Loading& it : loadings) {
    squares += std::pow(static_cast<double>(it.weight), 2);
    weights += static_cast<double>(it.weight);
  }
  const double scale = labels / static_cast<double>(loadings.size());
  const double norm = std::sqrt(squares * scale);
  sum = weights * scale / norm;
  if (mode != flows::kHour) std::ranges::stable_sort(loadings, std::greater(), &Loading::weight);
  json::array items;
  for (const Loading& it : std::span(loadings).first(std::min(top, loadings.size()))) {
    items.push_back(json::object{{"label", label_json(notation, mode, it.label)},
                                 {"value", float_json(static_cast<float>(it.weight / norm))}});
  }
  return items;
}

json::object pattern_json(const flows::Notation& notation, const ShownPattern& shown, size_t top) {
  const Block& block = shown.block;
  const auto known = [&](json::value value) { return shown.lacks_hosts ? json::value() : value; };
  std::vector<Loading> hours;
  double weight = 0;
  for (const auto& [start, activity] : block.periods) {
    hours.push_back({{0, start}, activity.weight});
    weight += patterns::kWeightUnit * static_cast<double>(activity.weight);
  }
  json::object counts;
  json::object tops;
  json::object ranges;
  for (const auto& [mode, name] : {std::pair(flows::kSrc, "src"),
                                   {flows::kDst, "dst"},
                                   {flows::kPort, "port"},
                                   {flows::kHour, "hour"}}) {
    const bool is_time = mode == flows::kHour;
    const uint64_t count = is_time ? hours.size() : block.label_count(mode);
    double sum = 1;
    tops[name] = factor_json(notation, mode, is_time ? hours : block.factors.at(mode).loadings,
                             static_cast<double>(count), is_time ? SIZE_MAX : top, sum);
    weight /= sum;
    counts[name] = is_time ? json::value(count) : known(count);
    if (is_time || count == 0) continue;
    const auto [first, last] = block.factors.at(mode).span;
    ranges[name] = json::array{label_json(notation, mode, first), label_json(notation, mode, last)};
  }
  counts["cells"] = known(block.cells);
  counts["flows"] = known(block.flows);
  const auto findings =
      std::span(shown.findings).first(std::min(kMostFindings, shown.findings.size()));
  json::object item{{"id", shown.id},
                    {"born", shown.born},
                    {"score", float_json(shown.score)},
                    {"surprise", shown.is_shared ? json::value()
                                                 : float_json(static_cast<float>(shown.surprise))},
                    {"weight", known(float_json(static_cast<float>(weight)))},
                    {"first_seen", block.first_seen},
                    {"last_seen", block.last_seen()},
                    {"counts", std::move(counts)},
                    {"top", std::move(tops)},
                    {"ranges", std::move(ranges)},
                    {"findings", json::array(findings.begin(), findings.end())}};
  if (shown.is_shared) item["shared"] = true;
  return item;
}

void get_patterns(const Services& services, Call& call) {
  FindingFilter::check(call);
  const size_t top = call.integer("top", 1, kMaxTop).value_or(20);
  const size_t limit = call.integer("limit", 1, kMaxTop).value_or(kMaxTop);
  const size_t offset = call.integer("offset", 0, UINT32_MAX).value_or(0);
  const auto view = services.versions.view(call.query());
  const PatternFilter filter(call, view->notation().sites(), services);
  std::vector<ShownPattern> chosen = filter.choose(*view);
  std::span wanted = std::span(chosen).subspan(std::min(offset, chosen.size()));
  wanted = wanted.first(std::min(limit, wanted.size()));
  filter.add_findings(*view, wanted);
  Page page(limit);
  for (const ShownPattern& it : wanted) {
    if (!page.is_full()) page.add(pattern_json(view->notation(), it, top));
  }
  const size_t next = offset + page.size();
  call.reply(*view, json::object{{"version", view->info().version},
                                 {"batches", view->info().batches},
                                 {"period_seconds", filter.period_seconds()},
                                 {"total", chosen.size()},
                                 {"next", next < chosen.size() ? json::value(next) : json::value()},
                                 {"patterns", page.take()}});
}

}  // namespace

Routes pattern_routes(const Services& services) {
  return {
      narrowed({"GET", "/v1/versions/{version}/patterns", FindingFilter::arguments({{"offset"}}),
                Audience::kReader, std::bind_front(get_patterns, services), Work::kList})};
}

}  // namespace tidecp::serve
