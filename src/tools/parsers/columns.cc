#include "tools/parsers/columns.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/strings/ascii.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <functional>

#include "base/error.h"
#include "flows/schema.h"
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
  names = header.among(usual_names().names(role));
  if (names.size() > 1) names.resize(1);
  return names;
}

}  // namespace

Mapping parse_mapping(std::span<const std::string> settings) {
  Mapping mapping;
  for (const std::string& setting : settings) {
    const size_t equals = setting.find('=');
    const auto role = std::ranges::find(kRoleNames, plain(setting.substr(0, equals)));
    if (equals == setting.npos || equals + 1 == setting.size() || role == kRoleNames.end()) {
      throw Error(Code::kInvalid, "--column takes ROLE=NAME, not {}; the roles are {}",
                  flows::excerpt(setting), fmt::join(kRoleNames, ", "));
    }
    mapping[role - kRoleNames.begin()] = setting.substr(equals + 1);
  }
  return mapping;
}

Columns Columns::find(std::span<const std::string_view> names, const Mapping& mapping) {
  const Header header(names);
  Columns columns{.exporter = &header.exporter()};
  columns.only_in_conn = !header.among(kOnlyInZeekConn).empty();
  columns.foreign_to_conn = header.among(kAlsoInZeekConn).size() + header.count("") < header.size();

  std::vector<std::string> faults;
  for (size_t role = 0; role < kRoles; ++role) {
    const std::string mapped = plain(mapping[role]);
    std::vector<std::string> found;
    if (role == kFirstFlags && !mapping[kFlags].empty()) continue;
    if (mapped.empty()) {
      found = names_for(Role(role), header, *columns.exporter);
    } else if (header.has(mapped)) {
      found = {mapped};
    }
    if (found.empty()) {
      if (!mapped.empty()) {
        faults.push_back(fmt::format("no column {}", flows::excerpt(mapping[role])));
      } else if (role < kRequiredRoles) {
        faults.push_back(fmt::format("no column for {}", kRoleNames[role]));
      }
      continue;
    }
    const std::optional<size_t> exact =
        mapped.empty() ? std::nullopt : header.spelled(mapping[role]);
    columns.index[role] = exact.value_or(header.position(found[0]));
    for (const std::string& name : std::span(found).subspan(1)) {
      columns.stand_ins[role].push_back(header.position(name));
    }
    if (role == kTs && found[0] == "ts") columns.epoch = flows::Epoch::kAnyUnit;
    if (role < kKind && !exact && header.count(found[0]) > 1) {
      faults.push_back(fmt::format("two columns for {}", kRoleNames[role]));
    }
  }
  columns.fault = fmt::format("{}", fmt::join(faults, ", "));
  return columns;
}

size_t Columns::found() const {
  return std::ranges::count_if(std::span(index).first(kKind + 1),
                               [](const auto& at) { return at.has_value(); });
}

}  // namespace tidecp::parsers
