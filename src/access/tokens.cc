#include "access/tokens.h"

#include <absl/strings/ascii.h>
#include <fmt/ranges.h>
#include <openssl/rand.h>
#include <openssl/sha.h>

#include <algorithm>
#include <array>

#include "base/error.h"
#include "base/named.h"
#include "flows/network.h"

namespace tidecp::access {
namespace {

constexpr std::array<std::string_view, 4> kRoles = {"read", "ingest", "analyst", "admin"};
constexpr std::array<std::string_view, 3> kStandings = {"active", "suspended", "revoked"};

// These are added to the role of a token whose limits, or sessions, follow.
constexpr uint8_t kLimited = 0x40;
constexpr uint8_t kHasSessions = 0x20;
constexpr uint8_t kHasOrder = 0x10;

constexpr std::string_view kPersonPrefix = "sso:";

bool is_plain(std::string_view name, size_t most_bytes) {
  const auto is_allowed = [](char c) {
    return absl::ascii_isalnum(c) || std::string_view("._@+-").find(c) != std::string_view::npos;
  };
  return !name.empty() && name.size() <= most_bytes && absl::ascii_isalnum(name[0]) &&
         std::ranges::all_of(name, is_allowed);
}

}  // namespace

void Token::write(wire::Writer& writer) const {
  writer.varint(static_cast<uint8_t>(role) | (is_limited() ? kLimited : 0) |
                (sessions.empty() ? 0 : kHasSessions) | (session_order.empty() ? 0 : kHasOrder));
  writer.put(hash);
  writer.put(created);
  writer.put(standing);
  if (is_limited()) writer.put(std::pair(sites, until));
  if (!sessions.empty()) writer.put(sessions);
  if (!session_order.empty()) writer.put(session_order);
}

Token Token::read(wire::Reader& reader) {
  const auto role = reader.get<uint8_t>();
  Token token{static_cast<Role>(role & ~(kLimited | kHasSessions | kHasOrder)), reader.get<Bytes>(),
              reader.get<int64_t>(), reader.get<Standing>()};
  if ((role & kLimited) == 0) return token;
  token.sites = reader.get<std::vector<std::string>>();
  token.until = reader.get<std::optional<int64_t>>();
  if ((role & kHasSessions) != 0) token.sessions = reader.get<std::map<Bytes, int64_t>>();
  if ((role & kHasOrder) != 0) token.session_order = reader.get<std::vector<Bytes>>();
  return token;
}

std::string_view name_of(Role role) { return kRoles.at(static_cast<size_t>(role)); }

std::string_view name_of(Standing standing) { return kStandings.at(static_cast<size_t>(standing)); }

Role role_named(std::string_view name) { return named<Role>("role", kRoles, name); }

// The audit log calls the holder of a token file by that file's name.
void check_name(std::string_view name) {
  if (!is_plain(name, kMaxNameBytes) || name.ends_with(".token")) {
    throw Error(Code::kInvalid,
                "a token's name is an ASCII letter or digit, and up to {} more of those or of "
                "._@+-, and does not end in .token; '{:.70}' is not",
                kMaxNameBytes - 1, name);
  }
}

std::vector<std::string> checked_sites(std::vector<std::string> names) {
  std::ranges::for_each(names, flows::check_site_name);
  std::ranges::sort(names);
  names.erase(std::ranges::unique(names).begin(), names.end());
  if (names.size() > kMaxSites)
    throw Error(Code::kInvalid, "at most {} sites may be named", kMaxSites);
  return names;
}

bool is_person(std::string_view name) { return name.starts_with(kPersonPrefix); }

std::optional<std::string> person_named(std::string_view name) {
  if (!is_plain(name, kMaxNameBytes - kPersonPrefix.size())) return std::nullopt;
  return fmt::format("{}{}", kPersonPrefix, name);
}

std::string new_secret(std::string_view name) {
  std::array<unsigned char, 32> bits{};
  if (RAND_bytes(bits.data(), bits.size()) != 1) throw Error(Code::kIo, "no random bytes");
  return fmt::format("{}~{:02x}", name, fmt::join(bits, ""));
}

Bytes hash_of(std::string_view secret) {
  std::array<unsigned char, SHA256_DIGEST_LENGTH> hash{};
  SHA256(reinterpret_cast<const unsigned char*>(secret.data()), secret.size(), hash.data());
  return fmt::format("{:02x}", fmt::join(hash, ""));
}

std::optional<std::string> name_in(std::string_view secret) {
  const size_t end = secret.find('~');
  if (end > kMaxNameBytes) return std::nullopt;
  return std::string(secret.substr(0, end));
}

}  // namespace tidecp::access
