#include "access/oidc/settings.h"

#include <absl/strings/str_split.h>
#include <fmt/ranges.h>

#include <boost/json/basic_parser_impl.hpp>
#include <boost/json/parser.hpp>
#include <boost/url/parse.hpp>
#include <set>

#include "access/oidc/fields.h"

namespace tidecp::oidc {
namespace {

using access::Role;

constexpr double kMostSessionHours = 720;

// Boost keeps the last of two fields with one name, which could give a group all sites. This is a
// handler for its parser, which calls each of these.
struct RepeatFinder {
  // NOLINTBEGIN(readability-identifier-naming)
  static constexpr size_t max_array_size = SIZE_MAX, max_object_size = SIZE_MAX;
  static constexpr size_t max_string_size = SIZE_MAX, max_key_size = SIZE_MAX;
  static constexpr auto pass = [](auto&&... /*arguments*/) { return true; };
  static constexpr auto on_document_begin = pass, on_document_end = pass, on_array_begin = pass,
                        on_array_end = pass, on_bool = pass, on_null = pass;
  static constexpr auto on_comment = [](json::string_view /*text*/, auto&&... /*rest*/) {
    return true;
  };
  static constexpr auto on_comment_part = on_comment, on_number_part = on_comment,
                        on_string_part = on_comment, on_string = on_comment;
  static constexpr auto on_int64 = [](auto /*number*/, json::string_view /*text*/,
                                      auto& /*error*/) { return true; };
  static constexpr auto on_uint64 = on_int64, on_double = on_int64;
  // NOLINTEND(readability-identifier-naming)

  bool on_object_begin(auto& /*error*/) { return objects.emplace_back().empty(); }
  bool on_object_end(size_t /*size*/, auto& /*error*/) {
    objects.pop_back();
    return true;
  }
  bool on_key_part(json::string_view part, size_t /*size*/, auto& /*error*/) {
    key.append(part.data(), part.size());
    return true;
  }
  bool on_key(json::string_view part, size_t /*size*/, auto& /*error*/) {
    const auto [name, is_new] =
        objects.back().insert(std::exchange(key, {}).append(part.data(), part.size()));
    if (!is_new) throw Error(Code::kInvalid, "'{:.70}' is listed twice", *name);
    return true;
  }

  std::vector<std::set<std::string>> objects;  // The names in each that is open.
  std::string key;
};

json::value parse_json(std::string_view text) {
  const json::parse_options options{.allow_comments = true, .allow_trailing_commas = true};
  boost::system::error_code ignored;
  json::basic_parser<RepeatFinder>(options).write_some(false, text.data(), text.size(), ignored);
  json::parser parser({}, options);
  boost::system::error_code error;
  const size_t used = parser.write(text, error);
  if (!error) return parser.release();
  throw Error(Code::kInvalid, "line {} is not JSON: {}",
              std::ranges::count(text.substr(0, used), '\n') + 1, error.message());
}

// A misspelt "sites" must not give a group all sites.
void insist_on_fields(const json::value& object, std::initializer_list<std::string_view> known) {
  if (!object.is_object()) throw Error(Code::kInvalid, "it must be a JSON object");
  for (const auto& [name, value] : object.get_object()) {
    if (std::ranges::count(known, std::string_view(name)) > 0) continue;
    throw Error(Code::kInvalid, "unknown field '{:.70}': the fields are {}", std::string_view(name),
                fmt::join(known, ", "));
  }
}

std::string needed_text(const json::value& object, std::string_view name) {
  std::string found = text(object, name);
  if (found.empty()) throw Error(Code::kInvalid, "{} must be a string, and not empty", name);
  return found;
}

Rights parse_rights(std::string_view group, const json::value& given) try {
  insist_on_fields(given, {"role", "sites"});
  Rights rights{access::role_named(needed_text(given, "role")),
                access::checked_sites(texts(given, "sites"))};
  if (rights.role == Role::kIngest)
    throw Error(Code::kInvalid, "a person's role is read, analyst or admin");
  if (field(given, "sites") == nullptr) return rights;
  if (rights.sites.empty())
    throw Error(Code::kInvalid, "sites must list some names: leave it out for all sites");
  if (rights.role == Role::kAdmin) throw Error(Code::kInvalid, "an admin cannot be bound to sites");
  return rights;
} catch (const Error& error) {
  throw Error(Code::kInvalid, "the group '{:.70}': {}", group, error.what());
}

int64_t parse_session_seconds(const json::value& given) {
  const double hours = given.is_number() ? given.to_number<double>() : 0;
  if (hours <= 0 || hours > kMostSessionHours)
    throw Error(Code::kInvalid, "session_hours must be above 0, and at most {}", kMostSessionHours);
  return static_cast<int64_t>(std::ceil(hours * 3600));
}

}  // namespace

bool is_https(std::string_view url) {
  const auto parts = boost::urls::parse_absolute_uri(url);
  return parts && parts->scheme() == "https" && !parts->encoded_host().empty() &&
         !parts->has_userinfo();
}

Settings Settings::parse(std::string_view text) {
  const json::value given = parse_json(text);
  insist_on_fields(given, {"issuer", "client_id", "client_secret", "scopes", "groups_claim",
                           "ca_file", "session_hours", "groups"});
  Settings settings{needed_text(given, "issuer"), needed_text(given, "client_id")};
  for (const auto& [name, value] : {std::pair("client_secret", &settings.client_secret),
                                    {"scopes", &settings.scopes},
                                    {"groups_claim", &settings.groups_claim},
                                    {"ca_file", &settings.ca_file}}) {
    if (field(given, name) != nullptr) *value = needed_text(given, name);
  }
  if (!is_https(settings.issuer) || settings.issuer.find('?') != std::string::npos)
    throw Error(Code::kInvalid, "issuer must be like https://login.example.com/path");
  const std::vector<std::string> scopes = absl::StrSplit(settings.scopes, ' ');
  if (std::ranges::count(scopes, "openid") == 0)
    throw Error(Code::kInvalid, "scopes must have openid, and spaces between its words");
  if (const json::value* hours = field(given, "session_hours"))
    settings.session_seconds = parse_session_seconds(*hours);
  const json::value* groups = field(given, "groups");
  if (groups == nullptr || !groups->is_object())
    throw Error(Code::kInvalid, R"(groups must be like {{"soc": {{"role": "analyst"}}}})");
  for (const auto& [name, rights] : groups->get_object())
    settings.groups[name] = parse_rights(name, rights);
  return settings;
}

std::optional<Rights> Settings::rights_of(std::span<const std::string> member_of) const try {
  static_assert(Role::kRead < Role::kAnalyst && Role::kAnalyst < Role::kAdmin);
  std::optional<Rights> best;
  for (const std::string& name : member_of) {
    const auto found = groups.find(name);
    if (found == groups.end() || (best && found->second.role < best->role)) continue;
    const Rights& given = found->second;
    if (!best || given.role > best->role || given.sites.empty()) {
      best = given;
    } else if (!best->sites.empty()) {
      best->sites.insert(best->sites.end(), given.sites.begin(), given.sites.end());
    }
  }
  if (best) best->sites = access::checked_sites(std::move(best->sites));
  return best;
} catch (const Error& error) {
  throw Error(Code::kInvalid, "this person's groups give too many sites: {}", error.what());
}

}  // namespace tidecp::oidc
