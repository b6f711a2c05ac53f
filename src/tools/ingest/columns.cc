#include "tools/ingest/columns.h"

#include <absl/strings/ascii.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <map>

#include "base/error.h"
#include "flows/schema.h"
#include "tools/ingest/text.h"

namespace tidecp::ingest {
namespace {

std::string plain(std::string_view name) {
  std::string letters;
  for (const char c : name) {
    if (absl::ascii_isalnum(c) || !absl::ascii_isascii(c)) letters += absl::ascii_tolower(c);
  }
  return letters;
}

// The same few lists are asked for at every header, and at every row that might be one.
const std::vector<std::string>& plain_list(std::string_view list) {
  thread_local std::map<std::string, std::vector<std::string>, std::less<>> known;
  if (const auto found = known.find(list); found != known.end()) return found->second;
  std::vector<std::string_view> names;
  split_into(names, list, ' ', absl::SkipEmpty());
  std::vector<std::string>& plains = known[std::string(list)];
  std::ranges::transform(names, std::back_inserter(plains), plain);
  return plains;
}

// The names of a log's columns.
class Header {
 public:
  explicit Header(std::span<const std::string_view> names) : plains_(names.size()) {
    std::ranges::transform(names, plains_.begin(), plain);
  }

  size_t size() const { return plains_.size(); }
  size_t count(std::string_view name) const { return std::ranges::count(plains_, name); }
  size_t position(std::string_view name) const {
    return std::ranges::find(plains_, name) - plains_.begin();
  }

  // Those of a list that are here, in the list's order.
  std::vector<std::string> among(std::string_view list) const {
    std::vector<std::string> names = plain_list(list);
    std::erase_if(names, [&](const std::string& name) { return count(name) == 0; });
    return names;
  }

  const Exporter& exporter() const {
    for (const Exporter& exporter : exporters()) {
      for (const std::string_view mark : exporter.marks) {
        if (!mark.empty() && among(mark) == plain_list(mark)) return exporter;
      }
    }
    return usual_names();
  }

 private:
  std::vector<std::string> plains_;
};

// The name of a role's column, and then that of its stand-in, as far as the header has them.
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
    const std::vector<std::string> found =
        mapped.empty() ? names_for(Role(role), header, *columns.exporter) : header.among(mapped);
    if (found.empty()) {
      if (!mapped.empty()) {
        faults.push_back(fmt::format("no column {}", flows::excerpt(mapping[role])));
      } else if (role < kRequiredRoles) {
        faults.push_back(fmt::format("no column for {}", kRoleNames[role]));
      }
      continue;
    }
    columns.index[role] = header.position(found[0]);
    if (found.size() > 1) columns.stand_in[role] = header.position(found[1]);
    if (role == kTs && found[0] == "ts") columns.epoch = flows::Epoch::kAnyUnit;
    if (role != kKind && header.count(found[0]) > 1) {
      faults.push_back(fmt::format("two columns for {}", kRoleNames[role]));
    }
  }
  columns.fault = fmt::format("{}", fmt::join(faults, ", "));
  return columns;
}

size_t Columns::found() const {
  return std::ranges::count_if(index, [](const auto& at) { return at.has_value(); });
}

}  // namespace tidecp::ingest
