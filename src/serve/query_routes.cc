#include <absl/strings/escaping.h>
#include <fmt/ranges.h>

#include "base/bytes.h"
#include "findings/reach.h"
#include "query/boxes.h"
#include "serve/cell_filter.h"
#include "serve/chosen_findings.h"
#include "serve/routes.h"

namespace tidecp::serve {
namespace {

std::vector<uint8_t> group_by_of(const Body& body, const flows::Schema& schema) {
  std::vector<uint8_t> modes;
  for (const std::string& name : body.list("group_by").value_or(schema.mode_names())) {
    const std::optional<int> mode = schema.mode_named(name);
    if (!mode) {
      throw Error(Code::kInvalid, "group_by: there is no mode {}, only {}", flows::excerpt(name),
                  fmt::join(schema.mode_names(), ", "));
    }
    if (std::ranges::count(modes, *mode) > 0) {
      throw Error(Code::kInvalid, "group_by names {} twice", name);
    }
    modes.push_back(*mode);
  }
  return modes;
}

query::Order order_of(const Body& body) {
  const std::string name = body.text("order_by").value_or("labels");
  if (name == "labels") return query::Order::kLabels;
  if (name == "count") return query::Order::kCount;
  if (name == "cells") return query::Order::kCells;
  if (name == "unsure") return query::Order::kUnsure;
  throw Error(Code::kInvalid, "order_by must be labels, count, cells or unsure, not {}",
              flows::excerpt(name));
}

// Zero for a body that has only the fields of paging.
uint64_t question_of(const Body& body) {
  uint64_t sum = 0;
  for (const auto& [name, value] : body.fields()) {
    if (name == "limit" || name == "first" || name == "after" || value.is_null()) continue;
    sum += checksum(std::string(name) + to_text(value));
  }
  return sum;
}

// The upper half of a bound caller's questions, so that it gets no page of another's result.
uint64_t mark_of(const Caller& caller) { return checksum(wire::encode(caller.sites)) >> 32 << 32; }

Ticket ticket_of(const std::string& text) {
  Bytes bytes;
  try {
    if (absl::WebSafeBase64Unescape(text, &bytes)) return wire::decode<Ticket>(bytes);
  } catch (const Error& error) {
    if (error.code() != Code::kCorrupt) throw;
  }
  throw Error(Code::kInvalid, "after must be a page's next, not {}", flows::excerpt(text));
}

json::array rows_json(const Answer& answer, const flows::Notation& notation) {
  const std::vector<uint8_t>& modes = answer.heading.group_by;
  json::array rows;
  const auto add = [&](std::span<const Key> keys, const query::Total& total) {
    json::object& row = rows.emplace_back(json::object(modes.size() + 3)).get_object();
    for (size_t i = 0; i < modes.size(); ++i) {
      row[notation.schema().mode_name(modes[i])] = label_json(notation, modes[i], keys[i]);
    }
    row["count"] = total.count.value();
    row["cells"] = total.cells;
    if (notation.schema().is_flows()) row["unsure"] = total.unsure.value();
  };
  answer.page.for_each(add);
  if (modes.empty() && rows.empty()) add({}, {});
  return rows;
}

// The cells between each finding's own hosts and ports, from its first bin to its last.
struct FindingBoxes {
  std::vector<query::Box> boxes;
  size_t rough = 0;  // The findings that know their labels only roughly.
};

FindingBoxes boxes_of(std::span<const findings::Packed> chosen, Key window_start,
                      size_t most_ranges) {
  FindingBoxes all;
  size_t ranges = 0;
  for (const findings::Packed& packed : chosen) {
    const findings::Finding it = packed.unpack();
    bool is_exact = true;
    query::Box box;
    query::Box with_expired;
    // A rough set also has strangers, so it has more labels than the finding counts.
    const auto add_mode = [&](findings::Networks own, const std::vector<Key>& list, uint64_t count,
                              const findings::KeySet& expired) {
      if (list.size() == count) own = findings::Networks::of({}, list);
      is_exact &= own.size() <= count && expired.is_exact;
      box.emplace_back(own.ranges());
      with_expired.emplace_back((expired.is_exact ? own.with(expired.ranges()) : own).ranges());
      ranges += std::max(box.back().all().size(), with_expired.back().all().size());
    };
    const auto add_box = [&](query::Box labels, Key last_bin) {
      labels.push_back(flows::KeyRanges({{it.first_seen, last_bin}}));
      all.boxes.push_back(std::move(labels));
    };
    add_mode(sources_of(it), it.src, it.sources, it.expired.sources);
    add_mode(destinations_of(it), it.dst, it.destinations, it.expired.hosts);
    add_mode(ports_of(it), it.port, it.ports, it.expired.ports);
    add_box(std::move(box), it.hours.back());
    // The scan has no cells of its expired labels in the window.
    if (it.expired != findings::Expired() && it.first_seen < window_start)
      add_box(std::move(with_expired), std::min(it.hours.back(), Key{0, window_start.low - 1}));
    all.rough += !is_exact;
    if (ranges > most_ranges) {
      throw Error(Code::kTooLarge, "these findings have over {} ranges of labels: ask for fewer",
                  most_ranges);
    }
  }
  return all;
}

constexpr ErrorKind kRoughFindings{Code::kTooLarge, "rough_findings"};

void warn_of_rough_findings(size_t count, json::object& document) {
  warn(document,
       fmt::format("the hosts and ports of {} of these findings are known only roughly", count));
}

void post_query(const Services& services, Call& call) {
  const Body& body = call.body();
  const flows::Schema schema = services.cluster.settings().schema;
  const CellFilter filter(body, call.caller(), schema);
  const auto wanted = wanted_findings(body, schema);
  const bool allows_rough = body.flag("rough");
  const std::vector<uint8_t> group_by = group_by_of(body, schema);
  const query::Order order = order_of(body);
  const std::optional<size_t> limit = body.integer("limit", 1, kMaxCells);
  const std::optional<size_t> first = body.integer("first", 1, INT64_MAX);
  if (first && limit) throw Error(Code::kInvalid, "give first or limit, but not both");
  const std::string after = body.text("after").value_or("");
  const std::optional<Ticket> ticket = after.empty() ? std::optional<Ticket>() : ticket_of(after);
  const Caller& caller = call.caller();
  const uint64_t asked = question_of(body);
  const uint64_t question = caller.is_bound() ? mark_of(caller) | asked >> 32 : asked;

  const auto least = services.versions.view(call.query());
  Budget::Lease turn(services.networks.large_queries());
  if (!ticket) filter.await_turn(turn, *least, caller, services.networks);
  size_t rough = 0;
  const auto plan = [&](const View& view) {
    query::Query query = filter.at(view, call.caller(), services.networks, group_by);
    if (!wanted) return query;
    FindingBoxes own = boxes_of(findings_of(services, call.caller(), view, *wanted, query.times),
                                view.info().window_start.value_or(Key()),
                                services.queries.policy().most_finding_ranges);
    rough = own.rough;
    if (rough > 0 && !allows_rough) {
      throw Error(
          kRoughFindings,
          "the hosts and ports of {} of these findings are known only roughly, so the answer "
          "could have strangers: send \"rough\": true to accept that",
          rough);
    }
    query::keep_to(std::move(own.boxes), schema.modes(), query);
    return query;
  };
  const Answer answer =
      ticket ? services.queries.resume(*ticket, limit.value_or(QueryService::kUsualRows))
             : services.queries.ask(least, plan, order, question, first ? first : limit,
                                    [&call] { return call.exchange().is_abandoned(); });
  const Heading& heading = answer.heading;
  if (caller.is_bound() && heading.question >> 32 << 32 != mark_of(caller))
    throw Rejection(403, "after is of a query by a token for other sites");
  if (asked != 0 && question != heading.question) {
    throw Error(Code::kInvalid, "after is of another query: only limit may change between pages");
  }
  json::object document = filter.describe(heading.version, heading.times, heading.complete_from,
                                          services.queries.sites());
  if (rough > 0) warn_of_rough_findings(rough, document);
  json::array& names = document["group_by"].emplace_array();
  for (const uint8_t mode : heading.group_by) names.emplace_back(schema.mode_name(mode));
  document["total"] = heading.group_by.empty() ? 1 : answer.page.total;
  if (answer.page.total == query::Page::kUncounted) document["total"] = nullptr;
  document["next"] = nullptr;
  if (answer.next) document["next"] = absl::WebSafeBase64Escape(wire::encode(*answer.next));
  document["rows"] = rows_json(answer, {schema, services.queries.sites()});
  const std::string text = to_text(document);
  call.stamp(heading.version, {.seconds = answer.staleness_seconds});
  call.exchange().reply(200, kJsonType, text);
}

}  // namespace

Routes query_routes(const Services& services) {
  return {
      narrowed({"POST", "/v1/query",
                CellFilter::with(
                    {"findings", "rough", "group_by", "order_by", "limit", "first", "after"}),
                Audience::kReader, std::bind_front(post_query, services), Work::kQuery}),
  };
}

}  // namespace tidecp::serve
