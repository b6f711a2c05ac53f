#include "os/credentials.h"

#include <fcntl.h>
#include <openssl/rand.h>

#include <fstream>

#include "os/certificates.h"
#include "os/descriptor.h"

namespace tidecp::os {
namespace {

namespace fs = std::filesystem;
namespace ssl = boost::asio::ssl;

std::string read_token(const fs::path& path) {
  std::ifstream file(path);
  std::error_code ignored;
  if (!file && fs::exists(path, ignored))
    throw Error(Code::kInvalid, "cannot read {}", path.native());
  std::string token;
  file >> token;
  return token;
}

std::string new_token() {
  std::array<unsigned char, 32> secret{};
  if (RAND_bytes(secret.data(), secret.size()) != 1) throw Error(Code::kIo, "no random bytes");
  return fmt::format("{:02x}\n", fmt::join(secret, ""));
}

void write_new_file(const fs::path& path, std::string_view text) {
  const mode_t mode = path.extension() == ".pem" ? 0644 : 0600;
  const Descriptor file(open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, mode),
                        path.native());
  while (!text.empty()) {
    text.remove_prefix(
        checked(write(file.get(), text.data(), text.size()), "write", path.native()));
  }
  checked(fsync(file.get()), "sync", path.native());
}

ssl::context new_context() {
  ssl::context context(ssl::context::tls);
  SSL_CTX_set_min_proto_version(context.native_handle(), TLS1_2_VERSION);
  return context;
}

void require(int succeeded, const fs::path& path) {
  if (succeeded != 1)
    throw Error(Code::kInvalid, "cannot use {}: {}", path.native(), openssl_error());
}

void trust(ssl::context& context, const fs::path& dir) {
  const fs::path authority = dir / "ca.pem";
  require(SSL_CTX_load_verify_file(context.native_handle(), authority.c_str()), authority);
  context.set_verify_mode(ssl::verify_peer | ssl::verify_fail_if_no_peer_cert);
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

ssl::context Credentials::server_context() const {
  ssl::context context = new_context();
  SSL_CTX* native = context.native_handle();
  const fs::path certificate = dir_ / "node.pem";
  const fs::path key = dir_ / "node.key";
  require(SSL_CTX_use_certificate_chain_file(native, certificate.c_str()), certificate);
  require(SSL_CTX_use_PrivateKey_file(native, key.c_str(), SSL_FILETYPE_PEM), key);
  require(SSL_CTX_check_private_key(native), key);
  return context;
}

ssl::context Credentials::client_context() const {
  ssl::context context = new_context();
  trust(context, dir_);
  return context;
}

ssl::context Credentials::peer_context() const {
  ssl::context context = server_context();
  trust(context, dir_);
  SSL_CTX* native = context.native_handle();
  SSL_CTX_set_min_proto_version(native, TLS1_3_VERSION);
  SSL_CTX_set_ciphersuites(native, "TLS_AES_128_GCM_SHA256");
  SSL_CTX_set_num_tickets(native, 0);  // Peers never resume a session.
  return context;
}

void create_credentials(const fs::path& dir, const std::vector<std::string>& hosts) {
  const Certificates made = make_certificates(hosts);
  const std::vector<std::pair<std::string, std::string>> files = {
      {"node.key", made.node_key},   {"node.pem", made.node},      {"read.token", new_token()},
      {"ingest.token", new_token()}, {"admin.token", new_token()}, {"ca.pem", made.authority}};
  std::error_code error;
  fs::create_directories(dir, error);
  if (error) throw Error(Code::kIo, "cannot make {}: {}", dir.native(), error.message());
  for (const auto& [name, text] : files) {
    if (fs::exists(fs::symlink_status(dir / name, error))) {
      throw Error(Code::kConflict, "{} exists, and keys are never overwritten",
                  (dir / name).native());
    }
  }
  for (const auto& [name, text] : files) write_new_file(dir / name, text);
}

}  // namespace tidecp::os
