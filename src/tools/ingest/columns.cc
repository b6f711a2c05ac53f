#include "tools/ingest/columns.h"

#include <absl/strings/ascii.h>
#include <fmt/ranges.h>

#include <algorithm>

#include "base/error.h"
#include "flows/schema.h"

namespace tidecp::ingest {
namespace {

// In their plain form. If a file has several of a role's names, the first here wins.
const std::array<std::vector<std::string_view>, kRoles> kUsualNames = {{
    {"src", "idorigh", "sa", "srcip", "srcaddr", "sourceip", "sourceaddress", "srcaddress", "saddr",
     "sip", "ipsrc", "ipv4srcaddr", "origh", "source"},
    {"dst", "idresph", "da", "dstip", "dstaddr", "destip", "destinationip", "destinationaddress",
     "dstaddress", "daddr", "dip", "ipdst", "ipv4dstaddr", "resph", "dest", "destination"},
    {"idrespp", "dp", "dstport", "dport", "destport", "destinationport", "portdst", "l4dstport",
     "respp", "port"},
    {"ts", "timestamp", "starttime", "firstseen", "stime", "start", "datetime", "time"},
    {"count"},
    {"proto", "pr", "protocol", "networktransport"},
    {"idorigp", "sp", "srcport", "sport", "sourceport", "portsrc", "l4srcport", "origp"},
    {"flg", "tcpflags", "flags"},
}};

std::string plain(std::string_view name) {
  std::string letters;
  for (const char c : name) {
    if (absl::ascii_isalnum(c) || !absl::ascii_isascii(c)) letters += absl::ascii_tolower(c);
  }
  return letters;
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
  std::vector<std::string> plains(names.size());
  std::ranges::transform(names, plains.begin(), plain);
  const auto has = [&](std::string_view name) { return std::ranges::count(plains, name) > 0; };
  Columns columns{.fields = names.size()};
  columns.one_way = (has("sa") && has("sp")) || (has("firstseen") && has("srcaddr"));

  std::vector<std::string> faults;
  for (size_t role = 0; role < kRoles; ++role) {
    const std::string mapped = plain(mapping[role]);
    const auto usual = std::ranges::find_if(kUsualNames[role], has);
    const std::string_view name =
        !mapped.empty() || usual == kUsualNames[role].end() ? std::string_view(mapped) : *usual;
    const size_t matches = name.empty() ? 0 : std::ranges::count(plains, name);
    if (matches > 0) columns.index[role] = std::ranges::find(plains, name) - plains.begin();
    if (matches > 1) {
      faults.push_back(fmt::format("two columns for {}", kRoleNames[role]));
    } else if (matches == 0 && !mapped.empty()) {
      faults.push_back(fmt::format("no column {}", flows::excerpt(mapping[role])));
    } else if (matches == 0 && role < kRequiredRoles) {
      faults.push_back(fmt::format("no column for {}", kRoleNames[role]));
    }
  }
  columns.fault = fmt::format("{}", fmt::join(faults, ", "));
  return columns;
}

size_t Columns::found() const {
  return std::ranges::count_if(index, [](const auto& at) { return at.has_value(); });
}

}  // namespace tidecp::ingest
