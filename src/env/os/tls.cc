#include "env/os/tls.h"

#include <fmt/ranges.h>
#include <openssl/x509v3.h>

#include "base/error.h"
#include "env/os/certificates.h"
#include "env/os/credentials.h"

namespace tidecp::os {
namespace {

namespace fs = std::filesystem;
namespace ssl = boost::asio::ssl;

void require(int succeeded, const fs::path& path) {
  if (succeeded != 1)
    throw Error(Code::kInvalid, "cannot use {}: {}", path.native(), openssl_error());
}

// A clock that is behind must not part a node from its peers, so no certificate is too new.
int forgive_newness(int verified, X509_STORE_CTX* check) {
  return X509_STORE_CTX_get_error(check) == X509_V_ERR_CERT_NOT_YET_VALID ? 1 : verified;
}

ssl::context new_context() {
  ssl::context context(ssl::context::tls);
  SSL_CTX_set_min_proto_version(context.native_handle(), TLS1_2_VERSION);
  // OpenSSL would ask for a key's passphrase on the terminal.
  SSL_CTX_set_default_passwd_cb(context.native_handle(), [](char*, int, int, void*) { return -1; });
  return context;
}

// With the chain in NAME.pem and the key in NAME.key.
ssl::context presenting(const fs::path& name) {
  ssl::context context = new_context();
  SSL_CTX* native = context.native_handle();
  const fs::path certificate = name.native() + ".pem";
  const fs::path key = name.native() + ".key";
  require(SSL_CTX_use_certificate_chain_file(native, certificate.c_str()), certificate);
  require(SSL_CTX_use_PrivateKey_file(native, key.c_str(), SSL_FILETYPE_PEM), key);
  require(SSL_CTX_check_private_key(native), key);
  return context;
}

ssl::context peer_context(const fs::path& dir) {
  ssl::context context = presenting(dir / "node");
  SSL_CTX* native = context.native_handle();
  const fs::path authority = dir / "ca.pem";
  require(SSL_CTX_load_verify_file(native, authority.c_str()), authority);
  SSL_CTX_set_verify(native, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, forgive_newness);
  SSL_CTX_set_min_proto_version(native, TLS1_3_VERSION);
  SSL_CTX_set_ciphersuites(native, "TLS_AES_128_GCM_SHA256");
  SSL_CTX_set_num_tickets(native, 0);  // Peers never resume a session.

  // A leader may have to greet a thousand peers at once. A system may prefer P-384, which triples
  // the cost of that, and a peer has no use for a copy of ca.pem.
  SSL_CTX_set1_groups_list(native, "X25519:P-256:P-384");
  SSL_CTX_set_mode(native, SSL_MODE_NO_AUTO_CHAIN);
  return context;
}

X509* certificate_of(ssl::context& context) {
  return SSL_CTX_get0_certificate(context.native_handle());
}

int64_t seconds_of(const ASN1_TIME* time) {
  std::tm parts{};
  ASN1_TIME_to_tm(time, &parts);
  return timegm(&parts);
}

int64_t end_of(ssl::context& context) {
  return seconds_of(X509_get0_notAfter(certificate_of(context)));
}

bool has_name(ssl::context& context, std::string_view name) {
  return X509_check_host(certificate_of(context), name.data(), name.size(),
                         X509_CHECK_FLAG_NEVER_CHECK_SUBJECT, nullptr) == 1;
}

bool has_name_beyond(ssl::context& context, ssl::context& other) {
  const std::unique_ptr<GENERAL_NAMES, void (*)(GENERAL_NAMES*)> names(
      static_cast<GENERAL_NAMES*>(
          X509_get_ext_d2i(certificate_of(context), NID_subject_alt_name, nullptr, nullptr)),
      GENERAL_NAMES_free);
  for (int i = 0; i < sk_GENERAL_NAME_num(names.get()); ++i) {
    const GENERAL_NAME* name = sk_GENERAL_NAME_value(names.get(), i);
    if (name->type != GEN_DNS) continue;
    const auto* text = reinterpret_cast<const char*>(ASN1_STRING_get0_data(name->d.dNSName));
    if (!has_name(other, std::string_view(text, ASN1_STRING_length(name->d.dNSName)))) return true;
  }
  return false;
}

// As a peer would check it, as a caller and as the one that is called.
void insist_on_own_trust(ssl::context& peers, const fs::path& dir) {
  STACK_OF(X509)* chain = nullptr;
  SSL_CTX_get0_chain_certs(peers.native_handle(), static_cast<void*>(&chain));
  for (const char* purpose : {"ssl_client", "ssl_server"}) {
    const std::unique_ptr<X509_STORE_CTX, void (*)(X509_STORE_CTX*)> check(X509_STORE_CTX_new(),
                                                                           X509_STORE_CTX_free);
    require(X509_STORE_CTX_init(check.get(), SSL_CTX_get_cert_store(peers.native_handle()),
                                certificate_of(peers), chain),
            dir / "node.pem");
    X509_STORE_CTX_set_default(check.get(), purpose);
    X509_STORE_CTX_set_verify_cb(check.get(), forgive_newness);
    if (X509_verify_cert(check.get()) == 1) continue;
    throw Error(Code::kInvalid, "nodes with this ca.pem would refuse {}: {}",
                (dir / "node.pem").native(),
                X509_verify_cert_error_string(X509_STORE_CTX_get_error(check.get())));
  }
}

void insist_on_dates(ssl::context& context, const fs::path& path) {
  const int64_t start = seconds_of(X509_get0_notBefore(certificate_of(context)));
  if (const int64_t now = time(nullptr); now < start || now >= end_of(context)) {
    throw Error(Code::kInvalid, "{} is valid only from {} to {}", path.native(), date_of(start),
                date_of(end_of(context)));
  }
}

}  // namespace

struct Tls::Contexts {
  explicit Contexts(const fs::path& dir)
      : node(presenting(dir / "node")), peers(peer_context(dir)) {
    if (!is_present(dir / "browser.pem")) return;
    browser = presenting(dir / "browser");
    if (has_name_beyond(*browser, node)) return;
    throw Error(Code::kInvalid,
                "{} has no name that node.pem lacks, so it would never be shown: give the console "
                "a name of its own",
                (dir / "browser.pem").native());
  }

  ssl::context node;
  ssl::context peers;
  std::optional<ssl::context> browser;
};

Tls::Tls(fs::path dir)
    : dir_(std::move(dir)), clients_(new_context()), contexts_(std::make_shared<Contexts>(dir_)) {
  SSL_CTX_set_tlsext_servername_callback(clients_.native_handle(), choose_certificate);
  SSL_CTX_set_tlsext_servername_arg(clients_.native_handle(), this);
}

bool Tls::reload() try {
  auto next = std::make_shared<Contexts>(dir_);
  insist_on_own_trust(next->peers, dir_);
  // One that has run out in use must not hold up a new node.pem.
  const std::shared_ptr<Contexts> last = contexts();
  if (next->browser && (!last->browser || X509_cmp(certificate_of(*next->browser),
                                                   certificate_of(*last->browser)) != 0)) {
    insist_on_dates(*next->browser, dir_ / "browser.pem");
  }
  const std::lock_guard lock(mutex_);
  contexts_ = std::move(next);
  failure_.clear();
  return true;
} catch (const Error& error) {
  const std::lock_guard lock(mutex_);
  failure_ = error.what();
  return false;
}

std::shared_ptr<Tls::Contexts> Tls::contexts() const {
  const std::lock_guard lock(mutex_);
  return contexts_;
}

// OpenSSL also calls it if the client gives no name.
int Tls::choose_certificate(SSL* connection, int* /*alert*/, void* self) {
  const std::shared_ptr<Contexts> now = static_cast<const Tls*>(self)->contexts();
  const char* name = SSL_get_servername(connection, TLSEXT_NAMETYPE_host_name);
  const bool is_for_browser = name != nullptr && now->browser && has_name(*now->browser, name) &&
                              !has_name(now->node, name);
  ssl::context& chosen = is_for_browser ? *now->browser : now->node;
  return SSL_set_SSL_CTX(connection, chosen.native_handle()) != nullptr
             ? SSL_TLSEXT_ERR_OK
             : SSL_TLSEXT_ERR_ALERT_FATAL;
}

std::shared_ptr<ssl::context> Tls::for_peers() const {
  const std::shared_ptr<Contexts> now = contexts();
  return {now, &now->peers};
}

Tls::Status Tls::status() const {
  const std::lock_guard lock(mutex_);
  const int64_t now = time(nullptr);
  Status status{end_of(contexts_->node)};
  std::vector<std::string> warnings{expiry_warning(status.expiry, now)};
  if (contexts_->browser) {
    const int64_t end = status.browser_expiry.emplace(end_of(*contexts_->browser));
    if (std::chrono::seconds(end - now) <
        std::chrono::days(CertificatePolicy::kBrowserWarningDays)) {
      warnings.push_back(fmt::format("This node's browser.pem {} on {}.",
                                     end > now ? "expires" : "expired", date_of(end)));
    }
  }
  if (!failure_.empty())
    warnings.push_back(fmt::format("This node keeps its old certificates: {}.", failure_));
  std::erase(warnings, "");
  status.warning = fmt::to_string(fmt::join(warnings, " "));
  return status;
}

}  // namespace tidecp::os
