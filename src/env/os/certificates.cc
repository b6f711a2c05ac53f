#include "env/os/certificates.h"

#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/rand.h>
#include <openssl/x509v3.h>

#include <algorithm>
#include <boost/asio/ip/address.hpp>
#include <memory>
#include <set>

#include "base/error.h"

namespace tidecp::os {
namespace {

template <class T>
using Owned = std::unique_ptr<T, void (*)(T*)>;

constexpr long kDaySeconds = 86'400;

void require(bool succeeded) {
  if (!succeeded) throw Error(Code::kIo, "cannot make a certificate: {}", openssl_error());
}

Owned<EVP_PKEY> new_key() {
  Owned<EVP_PKEY> key(EVP_EC_gen("P-256"), EVP_PKEY_free);
  require(key != nullptr);
  return key;
}

// It starts a day early, for machines whose clocks are behind.
Owned<X509> new_certificate(const std::string& name, EVP_PKEY* key) {
  Owned<X509> certificate(X509_new(), X509_free);
  X509* x = certificate.get();
  uint64_t serial = 0;
  require(x != nullptr &&
          RAND_bytes(reinterpret_cast<unsigned char*>(&serial), sizeof serial) == 1);
  require(X509_set_version(x, X509_VERSION_3) && X509_set_pubkey(x, key) &&
          ASN1_INTEGER_set_uint64(X509_get_serialNumber(x), serial | 1) &&
          X509_gmtime_adj(X509_getm_notBefore(x), -kDaySeconds) &&
          X509_gmtime_adj(X509_getm_notAfter(x), 3650 * kDaySeconds) &&
          X509_NAME_add_entry_by_txt(X509_get_subject_name(x), "CN", MBSTRING_ASC,
                                     reinterpret_cast<const unsigned char*>(name.c_str()), -1, -1,
                                     0));
  return certificate;
}

void sign(X509* certificate, X509* issuer, EVP_PKEY* issuer_key,
          const std::vector<std::pair<int, std::string>>& extensions) {
  require(X509_set_issuer_name(certificate, X509_get_subject_name(issuer)));
  X509V3_CTX context{};
  X509V3_set_ctx(&context, issuer, certificate, nullptr, nullptr, 0);
  for (const auto& [id, value] : extensions) {
    const Owned<X509_EXTENSION> extension(X509V3_EXT_conf_nid(nullptr, &context, id, value.c_str()),
                                          X509_EXTENSION_free);
    require(extension && X509_add_ext(certificate, extension.get(), -1));
  }
  require(X509_sign(certificate, issuer_key, EVP_sha256()) > 0);
}

std::string alternative_names(const std::vector<std::string>& hosts) {
  std::set<std::string> names = {"DNS:localhost", "IP:127.0.0.1", "IP:::1"};
  for (const std::string& host : hosts) {
    boost::system::error_code not_address;
    boost::asio::ip::make_address(host, not_address);
    const bool is_name = !host.empty() && std::ranges::all_of(host, [](unsigned char c) {
      return std::isalnum(c) || c == '-' || c == '.' || c == '_' || c == '*';
    });
    if (not_address && !is_name) {
      throw Error(Code::kInvalid, "'{}' is neither a host name nor an address", host);
    }
    names.insert((not_address ? "DNS:" : "IP:") + host);
  }
  return fmt::format("{}", fmt::join(names, ","));
}

template <class Write>
std::string to_pem(Write write) {
  const Owned<BIO> memory(BIO_new(BIO_s_mem()), BIO_free_all);
  require(memory && write(memory.get()));
  char* text = nullptr;
  const long size = BIO_get_mem_data(memory.get(), &text);
  return {text, static_cast<size_t>(size)};
}

}  // namespace

Certificates make_certificates(const std::vector<std::string>& hosts) {
  const auto authority_key = new_key();
  const auto authority = new_certificate("tidecp authority", authority_key.get());
  sign(authority.get(), authority.get(), authority_key.get(),
       {{NID_basic_constraints, "critical,CA:TRUE,pathlen:0"},
        {NID_key_usage, "critical,keyCertSign"},
        {NID_subject_key_identifier, "hash"}});

  const auto key = new_key();
  const auto node = new_certificate("tidecp node", key.get());
  sign(node.get(), authority.get(), authority_key.get(),
       {{NID_basic_constraints, "critical,CA:FALSE"},
        {NID_key_usage, "critical,digitalSignature"},
        {NID_ext_key_usage, "serverAuth,clientAuth"},
        {NID_subject_key_identifier, "hash"},
        {NID_authority_key_identifier, "keyid"},
        {NID_subject_alt_name, alternative_names(hosts)}});

  return {to_pem([&](BIO* out) { return PEM_write_bio_X509(out, authority.get()); }),
          to_pem([&](BIO* out) { return PEM_write_bio_X509(out, node.get()); }),
          to_pem([&](BIO* out) {
            return PEM_write_bio_PrivateKey(out, key.get(), nullptr, nullptr, 0, nullptr, nullptr);
          })};
}

std::string openssl_error() {
  const unsigned long error = ERR_get_error();
  ERR_clear_error();
  if (ERR_SYSTEM_ERROR(error)) return std::system_category().message(ERR_GET_REASON(error));
  const char* reason = ERR_reason_error_string(error);
  return reason != nullptr ? reason : "unknown cause";
}

}  // namespace tidecp::os
