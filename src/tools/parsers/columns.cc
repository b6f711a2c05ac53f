#include "tools/parsers/columns.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <functional>

#include "base/error.h"
#include "flows/schema.h"
#include "tools/parsers/sighting.h"
#include "tools/parsers/text.h"

namespace tidecp::parsers {
namespace {

std::string plain(std::string_view name) {
  std::string letters;
  for (const char c : name) {
    if (absl::ascii_isalnum(c) || !absl::ascii_isascii(c)) letters += absl::ascii_tolower(c);
  }
  return letters;
}

// For the constant lists of exporters.h, which are known by their place in memory. They are asked
// for at every header, and at every row that might be one.
std::span<const std::string> plain_list(std::string_view list) {
  thread_local absl::flat_hash_map<std::pair<const void*, size_t>, std::vector<std::string>> known;
  const auto [place, is_new] = known.try_emplace({list.begin(), list.size()});
  std::vector<std::string>& plains = place->second;
  if (!is_new) return plains;
  std::vector<std::string_view> names;
  split_into(names, list, ' ', absl::SkipEmpty());
  std::ranges::transform(names, std::back_inserter(plains), plain);
  return plains;
}

// The names of a log's columns, which it borrows.
class Header {
 public:
  explicit Header(std::span<const std::string_view> names) : names_(names), plains_(names.size()) {
    std::ranges::transform(names, plains_.begin(), plain);
    present_.insert(plains_.begin(), plains_.end());
  }

  size_t size() const { return plains_.size(); }
  bool has(const std::string& name) const { return present_.contains(name); }
  size_t count(std::string_view name) const { return std::ranges::count(plains_, name); }
  size_t position(std::string_view name) const {
    return std::ranges::find(plains_, name) - plains_.begin();
  }

  const std::string& operator[](size_t at) const { return plains_[at]; }

  // The one column that has just this spelling.
  std::optional<size_t> spelled(std::string_view name) const {
    if (std::ranges::count(names_, name) != 1) return std::nullopt;
    return std::ranges::find(names_, name) - names_.begin();
  }

  // Those of a list that are here, in the list's order.
  std::vector<std::string> among(std::string_view list) const {
    std::vector<std::string> names;
    for (const std::string& name : plain_list(list)) {
      if (has(name)) names.push_back(name);
    }
    return names;
  }

  const Exporter& exporter() const {
    for (const Exporter& exporter : exporters()) {
      for (const std::string_view mark : exporter.marks) {
        if (!mark.empty() &&
            std::ranges::all_of(plain_list(mark), std::bind_front(&Header::has, this)))
          return exporter;
      }
      std::vector<std::string_view> exact;
      split_into(exact, exporter.spelled, ' ', absl::SkipEmpty());
      const auto is_here = [&](std::string_view name) { return spelled(name).has_value(); };
      if (!exact.empty() && std::ranges::all_of(exact, is_here)) return exporter;
    }
    return usual_names();
  }

 private:
  std::span<const std::string_view> names_;
  std::vector<std::string> plains_;
  absl::flat_hash_set<std::string> present_;
};

// The name of a role's column, and then those of its stand-ins, as far as the header has them.
std::vector<std::string> names_for(Role role, const Header& header, const Exporter& exporter) {
  if (exporter.names(role) == "!") return {};
  std::vector<std::string> names = header.among(exporter.names(role));
  if (!names.empty() && &exporter != &usual_names()) return names;
  const bool is_netflow_event = role == kEvent && exporter.unit == Unit::kFlow;
  names = header.among(is_netflow_event ? kNetflowEvents : usual_names().names(role));
  if (names.size() > 1) names.resize(1);
  return names;
}

using Mirror = std::pair<const char*, const char*>;

// From the name of the destination's port to that of the source's.
constexpr Mirror kPortMirrors[] = {
    {"destination", "source"}, {"dest", "source"},   {"dest", "src"},  {"dst", "src"},
    {"server", "client"},      {"target", "source"}, {"resp", "orig"}, {"to", "from"},
    {"dport", "sport"}};

// From the name of a flow's start to that of its end.
constexpr Mirror kTimeMirrors[] = {{"start", "end"},  {"start", "stop"}, {"start", "finish"},
                                   {"start", "last"}, {"begin", "end"},  {"begin", "finish"},
                                   {"first", "last"}, {"open", "close"}};

// The column that is named like `own`, but for one of these words.
std::vector<std::string> mirror_of(const std::string& own, std::span<const Mirror> mirrors,
                                   const Header& header) {
  for (const auto& [word, other] : mirrors) {
    std::string name = absl::StrReplaceAll(own, {{word, other}});
    if (name != own && header.has(name)) return {std::move(name)};
  }
  return {};
}

// The other of two ports whose names do not say which end they are of, such as "port1" and "port2".
std::vector<std::string> twin_of(const std::string& port, const Header& header) {
  if (std::ranges::count(plain_list(usual_names().port), port) > 0) return {};
  std::vector<std::string> twins;
  for (size_t at = 0; at < header.size(); ++at) {
    const std::string& name = header[at];
    const bool is_alike = (name.starts_with("port") && port.starts_with("port")) ||
                          (name.ends_with("port") && port.ends_with("port"));
    if (is_alike && name != port && !contains(name, "transport")) twins.push_back(name);
  }
  return twins.size() == 1 ? twins : std::vector<std::string>();
}

// All columns in which an unknown exporter may name an event, with the usual ones first.
std::vector<std::string> named_as_events(const Header& header) {
  std::vector<std::string> names = header.among(usual_names().event);
  for (size_t at = 0; at < header.size(); ++at) {
    const auto is_in_name = [&](const std::string& part) { return contains(header[at], part); };
    if (std::ranges::any_of(plain_list(kInEventNames), is_in_name) &&
        std::ranges::count(names, header[at]) == 0) {
      names.push_back(header[at]);
    }
  }
  return names;
}

// Those of them that are named like `status`, and not like `conn_state`.
std::vector<std::string> named_as_outcomes(const Header& header) {
  std::vector<std::string> names = named_as_events(header);
  std::erase_if(names, [](const std::string& name) {
    return !(contains(name, "status") || contains(name, "state")) || contains(name, "conn") ||
           contains(name, "flow") || contains(name, "sess");
  });
  return names;
}

// Any name such as "l4_protocol", unless it is that of an application's protocol.
std::vector<std::string> named_as_protocol(const Header& header) {
  for (size_t at = 0; at < header.size(); ++at) {
    const std::string& name = header[at];
    if ((name.ends_with("proto") || name.ends_with("protocol")) && !contains(name, "app") &&
        !contains(name, "l7")) {
      return {name};
    }
  }
  return {};
}

// A name such as "flow_start_ms", unless a start has a usual name.
std::vector<std::string> named_as_start(const Header& header) {
  std::vector<std::string> usual = names_for(kTs, header, usual_names());
  if (!usual.empty() && std::ranges::count(plain_list(kLoggingTimes), usual[0]) == 0) return usual;
  for (const std::string& stem : plain_list(kStartStems)) {
    for (const std::string_view units : {kFineTimeUnits, kTimeUnits}) {
      for (const std::string& unit : plain_list(units)) {
        if (header.has(stem + unit)) return {stem + unit};
      }
    }
  }
  return usual;
}

// The time of logging, if such a start has gone before it.
std::vector<std::string> named_as_arrival(const Header& header) {
  std::vector<std::string> usual = names_for(kTs, header, usual_names());
  return usual == named_as_start(header) ? std::vector<std::string>() : usual;
}

// The columns of a role, given those of the roles before it.
std::vector<std::string> candidates(Role role, const Header& header, const Columns& columns,
                                    const Mapping& mapping) {
  if (const std::string mapped = plain(mapping[role]); !mapped.empty()) {
    return header.has(mapped) ? std::vector{mapped} : std::vector<std::string>();
  }
  if (role == kFirstFlags && !mapping[kFlags].empty()) return {};
  if (role == kArrival && !mapping[kTs].empty()) return {};
  if (role == kTs && columns.exporter == &usual_names()) return named_as_start(header);
  if (role == kArrival && columns.exporter == &usual_names()) return named_as_arrival(header);
  if (role == kEvent && columns.exporter == &usual_names()) return named_as_events(header);
  if (role == kOutcome && columns.exporter == &usual_names()) return named_as_outcomes(header);
  std::vector<std::string> names = names_for(role, header, *columns.exporter);
  if (!names.empty()) return names;
  if (role == kSrcPort && columns.index[kPort]) {
    const std::string& port = header[*columns.index[kPort]];
    names = mirror_of(port, kPortMirrors, header);
    return names.empty() ? twin_of(port, header) : names;
  }
  if (role == kEnd && columns.index[kTs]) {
    return mirror_of(header[*columns.index[kTs]], kTimeMirrors, header);
  }
  return role == kProto ? named_as_protocol(header) : names;
}

// Sets what the names of the chosen columns say of their values.
void read_names(const Header& header, Columns& columns) {
  if (columns.index[kTs]) {
    const std::string& name = header[*columns.index[kTs]];
    columns.ts_is_start = std::ranges::count(plain_list(kLoggingTimes), name) == 0 &&
                          (name != "ts" || columns.exporter->unit != Unit::kUnknown);
    columns.ts_is_named_start = contains(name, "start") || contains(name, "first");
    columns.start_is_guessed = columns.exporter == &usual_names() && columns.index[kArrival];
    columns.ts_is_in_fine_units = std::ranges::any_of(
        plain_list(kFineTimeUnits), [&](const std::string& unit) { return name.ends_with(unit); });
    if (name == "ts") {
      columns.epoch = header.has("idorigh") ? flows::Epoch::kCertain : flows::Epoch::kAnyUnit;
    }
  }
  if (columns.index[kPort]) {
    const std::string& name = header[*columns.index[kPort]];
    columns.protocol = contains(name, "tcp") ? kTcp : contains(name, "udp") ? kUdp : 0;
  }
  columns.id_is_of_session = columns.index[kId] && contains(header[*columns.index[kId]], "session");
  columns.flags_are_tcp = columns.index[kFlags] && contains(header[*columns.index[kFlags]], "tcp");
  if (columns.index[kDuration]) {
    constexpr std::pair<std::string_view, double> kUnits[] = {
        {"ms", 1e-3}, {"msec", 1e-3}, {"millis", 1e-3}, {"durationus", 1e-6}, {"durationns", 1e-9}};
    for (const auto& [ending, unit] : kUnits) {
      if (header[*columns.index[kDuration]].ends_with(ending)) columns.duration_unit = unit;
    }
  }
}

Columns find_as_named(std::span<const std::string_view> names, const Mapping& mapping) {
  const Header header(names);
  Columns columns{.exporter = &header.exporter()};
  columns.only_in_conn = !header.among(kOnlyInZeekConn).empty();
  columns.foreign_to_conn = header.among(kAlsoInZeekConn).size() + header.count("") < header.size();

  std::vector<std::string> faults;
  for (size_t number = 0; number < kRoles; ++number) {
    const auto role = Role(number);
    const std::vector<std::string> found = candidates(role, header, columns, mapping);
    if (found.empty()) {
      if (!mapping[role].empty()) {
        faults.push_back(fmt::format("no column {}", flows::excerpt(mapping[role])));
      } else if (role < kRequiredRoles) {
        faults.push_back(fmt::format("no column for {}", kRoleNames[role]));
      }
      continue;
    }
    const std::optional<size_t> exact =
        mapping[role].empty() ? std::nullopt : header.spelled(mapping[role]);
    columns.index[role] = exact.value_or(header.position(found[0]));
    columns.used.emplace_back(role, *columns.index[role]);
    for (const std::string& name : std::span(found).subspan(1)) {
      columns.stand_ins.emplace_back(role, header.position(name));
    }
    if (role < kKind && !exact && header.count(found[0]) > 1) {
      faults.push_back(fmt::format("two columns for {}", kRoleNames[role]));
    }
  }
  read_names(header, columns);
  columns.fault = fmt::format("{}", fmt::join(faults, ", "));
  return columns;
}

constexpr std::string_view kNestMarks = ".:";

// The paths of the objects that hold an address, such as "_source.", from the outermost inwards.
std::vector<std::string_view> nests_of(std::span<const std::string_view> names) {
  constexpr size_t kMaxNests = 12;
  std::vector<std::string_view> nests;
  for (const std::string_view name : names) {
    const std::string lower = lowered(name);
    if (!contains(lower, "src") && !contains(lower, "source") && !contains(lower, "orig")) continue;
    for (size_t mark = name.find_first_of(kNestMarks); mark != name.npos;
         mark = name.find_first_of(kNestMarks, mark + 1)) {
      const std::string_view nest = name.substr(0, mark + 1);
      if (nests.size() < kMaxNests && std::ranges::count(nests, nest) == 0) nests.push_back(nest);
    }
  }
  return nests;
}

// The names as they read from inside `nest`. Of two that become equal, the inner one stays.
std::vector<std::string_view> seen_from(std::string_view nest,
                                        std::span<const std::string_view> names) {
  std::vector<std::string_view> inner(names.begin(), names.end());
  absl::flat_hash_map<std::string, size_t> places;
  for (size_t at = 0; at < names.size(); ++at) {
    const size_t shared = std::ranges::mismatch(nest, names[at]).in1 - nest.begin();
    inner[at].remove_prefix(nest.substr(0, shared).find_last_of(kNestMarks) + 1);
    size_t& place = places.try_emplace(plain(inner[at]), at).first->second;
    if (place == at) continue;
    const bool is_deeper = names[at].size() > names[place].size();
    inner[is_deeper ? std::exchange(place, at) : at] = {};
  }
  return inner;
}

}  // namespace

Mapping parse_mapping(std::span<const std::string> settings) {
  Mapping mapping;
  for (const std::string& setting : settings) {
    const size_t equals = setting.find('=');
    const std::string name = plain(setting.substr(0, equals));
    const auto role = std::ranges::find(kRoleNames, name);
    if (equals == setting.npos || equals + 1 == setting.size() ||
        (role == kRoleNames.end() && name != "exporter")) {
      throw Error(Code::kInvalid, "--column takes ROLE=NAME, not {}; the roles are {}, exporter",
                  flows::excerpt(setting), fmt::join(kRoleNames, ", "));
    }
    mapping[name == "exporter" ? kExporter : role - kRoleNames.begin()] =
        setting.substr(equals + 1);
  }
  return mapping;
}

Columns Columns::find(std::span<const std::string_view> names, const Mapping& mapping) {
  Columns best = find_as_named(names, mapping);
  if (best.fault.empty() || best.exporter != &usual_names()) return best;
  for (const std::string_view nest : nests_of(names)) {
    Columns inner = find_as_named(seen_from(nest, names), mapping);
    if (inner.fault.empty() || inner.exporter != &usual_names()) return inner;
    if (inner.found() > best.found()) best = std::move(inner);
  }
  return best;
}

size_t Columns::found() const {
  return std::ranges::count_if(std::span(index).first(kKind + 1),
                               [](const auto& at) { return at.has_value(); });
}

}  // namespace tidecp::parsers
