#include "serve/cell_filter.h"

#include <absl/strings/ascii.h>

#include "flows/field.h"
#include "flows/number.h"
#include "flows/timestamp.h"
#include "query/policy.h"
#include "serve/site_scope.h"

namespace tidecp::serve {
namespace {

using flows::KeyRange;
using flows::Schema;

// Puts the field's name before the cause of an error.
auto of_field(std::string_view name, auto parse) {
  try {
    return parse();
  } catch (const Error& error) {
    throw Error(error.kind(), "{}: {}", name, error.what());
  }
}

// It would pass for epoch seconds in 1970.
void refuse_packed_date(std::string_view text) {
  if (!flows::is_packed_date(flows::parse_number<uint32_t>(text).value_or(0))) return;
  throw Error(Code::kInvalid, "{} looks like a date: write it with dashes, as in 2026-01-31", text);
}

// One label, or "1-1024".
KeyRange parse_range(const Schema& schema, int mode, std::string_view text) {
  if (schema.is_flows() && mode == flows::kHour) refuse_packed_date(text.substr(0, text.find('-')));
  if (const size_t dash = text.find('-'); dash != text.npos) {
    const std::optional<Key> first = schema.try_parse_label(mode, text.substr(0, dash));
    const std::optional<Key> last = schema.try_parse_label(mode, text.substr(dash + 1));
    if (first && last && *first <= *last) return {*first, *last};
    if (first && last)
      throw Error(Code::kInvalid, "{} ends before it begins", flows::excerpt(text));
  }
  const Key key = schema.parse_label(mode, text);
  return {key, key};
}

}  // namespace

std::optional<Key> time_of(const Body& body, std::string_view name, const Schema& schema) {
  const std::optional<std::string> text = body.time(name);
  if (!text) return std::nullopt;
  if (const auto age = flows::parse_span(*text); age && schema.is_flows()) {
    const auto now = static_cast<uint64_t>(time(nullptr));
    return Key{0, now - std::min(now, *age)};
  }
  return of_field(name, [&] {
    if (schema.is_flows()) refuse_packed_date(*text);
    return schema.unbinned().parse_label(schema.modes() - 1, *text);
  });
}

Arguments CellFilter::with(std::initializer_list<std::string_view> fields) {
  return with_body(fields,
                   with_body({kEachMode, "from", "to", "site", "tag", "direction"}, of_a_read()));
}

CellFilter::CellFilter(const Body& body, const Caller& caller, const Schema& schema)
    : first_(time_of(body, "from", schema)),
      end_(time_of(body, "to", schema)),
      ends_(body, caller) {
  if (caller.is_bound() && !schema.is_flows())
    throw Rejection(403, "this tensor is not of flows, so no cell is of the token's sites");
  if (!ends_.empty() && !schema.is_flows())
    throw Error(Code::kInvalid, "only a tensor of flows has sites, tags and directions");
  if (first_ && end_ && *end_ < *first_) throw Error(Code::kInvalid, "from is later than to");
  if (schema.is_flows() && first_ != end_) {
    // A bin counts whole if any of it lies between the two.
    if (first_) first_ = schema.bin_of(first_->low);
    if (end_) end_ = schema.bin_of(end_->low + schema.bin_seconds() - 1);
  }
  for (int mode = 0; mode < schema.modes(); ++mode) {
    const std::string_view name = schema.mode_name(mode);
    std::optional<std::vector<std::string>> items = body.list(name);
    if (!items) continue;
    if (items->empty()) {
      throw Error(Code::kInvalid, "{} is empty: list some labels, or leave it out for any", name);
    }
    of_field(name, [&] {
      for (std::string& item : *items) {
        absl::StripAsciiWhitespace(&item);
        schema.is_flows() && mode < flows::kPort
            ? networks_[mode].push_back(flows::parse_network(item))
            : ranges_[mode].push_back(parse_range(schema, mode, item));
      }
    });
  }
  // Times that are listed may lie before the window.
  const std::vector<KeyRange>& times = ranges_[schema.modes() - 1];
  if (!first_ && !times.empty()) first_ = std::ranges::min(times).first;
}

tensor::Times CellFilter::times_at(const VersionInfo& info) const {
  const Key window = info.window_start.value_or(Key());
  const Key oldest = info.history_start.value_or(Key());
  const Key usual = end_ && *end_ <= window ? oldest : window;
  tensor::Times times{.first = std::max(first_.value_or(usual), oldest)};
  if (!end_) return times;
  if (*end_ <= times.first) times.first.low = std::max<uint64_t>(times.first.low, 1);
  times.last = {0, std::max(*end_, times.first).low - 1};
  return times;
}

void CellFilter::await_turn(Budget::Lease& turn, const View& view, const Caller& caller,
                            NetworkService& networks) const {
  const flows::Sites& sites = view.notation().sites();
  const auto [at_either, sources, destinations] = ends_.sets(caller, networks, sites);
  size_t ranges = sources ? sources->ranges().size() + destinations->ranges().size() : 0;
  for (const HostSet& set : at_either) ranges += set->ranges().size();
  if (const auto scope = SiteScope::of(caller, networks, sites))
    ranges += scope->own().ranges().size();
  if (ranges > query::Policy::kLargeQueryRanges) turn.grow_to(1);
}

query::Query CellFilter::at(const View& view, const Caller& caller, NetworkService& networks,
                            std::vector<uint8_t> group_by) const {
  query::Query query{.times = times_at(view.info()), .group_by = std::move(group_by)};
  for (int mode = 0; mode < kMaxModes; ++mode) {
    if (!ranges_[mode].empty()) query.keys[mode].emplace(ranges_[mode]);
    if (!networks_[mode].empty())
      query.keys[mode].emplace(view.notation().sites().keys_of(networks_[mode]));
  }
  const EndFilter::Sets sets = ends_.sets(caller, networks, view.notation().sites());
  for (const HostSet& set : sets.at_either) query.ends.sets.emplace_back(set->ranges());
  if (sets.sources) query.narrow(flows::kSrc, flows::KeyRanges(sets.sources->ranges()));
  if (sets.destinations) query.narrow(flows::kDst, flows::KeyRanges(sets.destinations->ranges()));
  if (const auto scope = SiteScope::of(caller, networks, view.notation().sites())) {
    query.ends.sets.emplace_back(scope->own().ranges());
    for (const int mode : {flows::kSrc, flows::kDst}) query.narrow(mode, scope->peers());
  }
  return query;
}

json::object CellFilter::describe(Version version, tensor::Times read,
                                  std::optional<Key> complete_from,
                                  const flows::Sites& sites) const {
  json::object fields{{"version", version}, {"from", nullptr}, {"to", nullptr}};
  if (read.first != Key()) fields["from"] = read.first.low;
  if (read.last != tensor::Times().last) fields["to"] = read.last.low + 1;
  if (read.first < complete_from && read.first <= read.last) {
    fields["warning"] =
        fmt::format("rows from before {} may be missing, since retention was shorter then",
                    flows::format_timestamp(complete_from->low));
  } else if (first_ != end_ && (first_ ? *first_ < read.first : *end_ <= read.first)) {
    fields["warning"] = "nothing is stored from before " + flows::format_timestamp(read.first.low);
  }
  for (const std::vector<flows::Network>& networks : networks_) {
    const auto it =
        std::ranges::find_if(networks, std::bind_front(&flows::Sites::is_rough_for, &sites));
    if (it == networks.end()) continue;
    warn(fields, fmt::format("site {} has too many subnets, so hosts of the latest are found "
                             "exactly only by their address, their /64 or a whole /8",
                             it->site));
    break;
  }
  return fields;
}

void warn(json::object& document, std::string_view text) {
  json::value& warning = document["warning"];
  warning = warning.is_null() ? std::string(text)
                              : fmt::format("{}, and {}", warning.as_string().c_str(), text);
}

}  // namespace tidecp::serve
