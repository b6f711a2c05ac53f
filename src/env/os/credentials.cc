#include "env/os/credentials.h"

#include <fmt/chrono.h>
#include <openssl/rand.h>

#include <array>
#include <fstream>

#include "base/error.h"
#include "env/os/certificates.h"
#include "env/os/durable.h"

namespace tidecp::os {
namespace {

namespace fs = std::filesystem;

std::string read_token(const fs::path& path) {
  std::ifstream file(path);
  std::error_code ignored;
  if (!file && fs::exists(path, ignored))
    throw Error(Code::kInvalid, "cannot read {}", path.native());
  std::string token;
  file >> token;
  return token;
}

mode_t mode_of(const fs::path& path) { return path.extension() == ".pem" ? 0644 : 0600; }

// A crash leaves the old text or the new.
void replace_file(const fs::path& path, const std::string& text) {
  const fs::path draft = path.native() + ".new";
  fs::remove(draft);
  write_new_file(draft, text, mode_of(path));
  fs::rename(draft, path);
  sync_names_in(fs::absolute(path).parent_path());
}

std::string new_token() {
  std::array<unsigned char, 32> secret{};
  if (RAND_bytes(secret.data(), secret.size()) != 1) throw Error(Code::kIo, "no random bytes");
  return fmt::format("{:02x}\n", fmt::join(secret, ""));
}

}  // namespace

Credentials Credentials::load(const fs::path& dir) {
  if (!std::ifstream(dir / "ca.pem")) {
    throw Error(Code::kInvalid, "cannot read {}; `tidecp keys` makes it",
                (dir / "ca.pem").native());
  }
  Credentials credentials;
  credentials.dir_ = dir;
  credentials.tokens_ = {read_token(dir / "read.token"), read_token(dir / "ingest.token"),
                         read_token(dir / "admin.token")};
  return credentials;
}

int64_t Credentials::expiry() const { return expiry_of(read_file(dir_ / "node.pem")); }

bool is_present(const fs::path& path) {
  std::error_code ignored;
  return fs::exists(fs::symlink_status(path, ignored));
}

std::string read_file(const fs::path& path) {
  std::ifstream file(path);
  std::error_code ignored;
  if (!file || fs::is_directory(path, ignored))
    throw Error(Code::kInvalid, "cannot read {}", path.native());
  return {std::istreambuf_iterator<char>(file), {}};
}

void insist_on_authorities(const fs::path& ca_file) try {
  expiry_of(read_file(ca_file));
} catch (const Error&) {
  throw Error(Code::kInvalid, "cannot read a certificate from {}", ca_file.native());
}

void create_credentials(const fs::path& dir, const std::vector<std::string>& hosts) {
  const Certificates made = make_certificates(hosts);
  const std::vector<std::pair<std::string, std::string>> files = {
      {"node.key", made.node_key},   {"node.pem", made.node},      {"read.token", new_token()},
      {"ingest.token", new_token()}, {"admin.token", new_token()}, {"ca.key", made.authority_key},
      {"ca.pem", made.authorities}};
  make_folder(dir);
  for (const auto& [name, text] : files) {
    if (is_present(dir / name)) {
      throw Error(Code::kConflict, "{} exists, and keys are never overwritten",
                  (dir / name).native());
    }
  }
  for (const auto& [name, text] : files) {
    write_new_file(dir / name, text, mode_of(name));
  }
}

bool renew_credentials(const fs::path& dir, const std::vector<std::string>& more_hosts) {
  const Certificates old{
      .authorities = read_file(dir / "ca.pem"),
      .authority_key = fs::exists(dir / "ca.key") ? read_file(dir / "ca.key") : "",
      .node = read_file(dir / "node.pem"),
      .node_key = read_file(dir / "node.key")};
  const Certificates made = renew_certificates(old, more_hosts);
  // In this order the folder is usable after each step.
  const bool has_new_authority = made.authorities != old.authorities;
  if (has_new_authority) replace_file(dir / "ca.pem", made.authorities);
  replace_file(dir / "node.pem", made.node);
  if (has_new_authority) replace_file(dir / "ca.key", made.authority_key);
  return has_new_authority;
}

std::string date_of(int64_t epoch_seconds) {
  return fmt::format("{:%F}", fmt::gmtime(static_cast<time_t>(epoch_seconds)));
}

std::string expiry_warning(int64_t expiry, int64_t now) {
  if (std::chrono::seconds(expiry - now) > std::chrono::days(CertificatePolicy::kWarningDays)) {
    return "";
  }
  return fmt::format("This node's certificate {} on {}. Renew it with `tidecp keys --renew`.",
                     expiry > now ? "expires" : "expired", date_of(expiry));
}

}  // namespace tidecp::os
