#include "env/os/certificates.h"

#include <arpa/inet.h>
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

uint64_t random_number() {
  uint64_t number = 0;
  require(RAND_bytes(reinterpret_cast<unsigned char*>(&number), sizeof number) == 1);
  return number;
}

Owned<X509> new_certificate(const std::string& name, EVP_PKEY* key, int days) {
  Owned<X509> certificate(X509_new(), X509_free);
  X509* x = certificate.get();
  require(x != nullptr);
  require(X509_set_version(x, X509_VERSION_3) && X509_set_pubkey(x, key) &&
          ASN1_INTEGER_set_uint64(X509_get_serialNumber(x), random_number() | 1) &&
          X509_gmtime_adj(X509_getm_notBefore(x), -CertificatePolicy::kEarlyDays * kDaySeconds) &&
          X509_gmtime_adj(X509_getm_notAfter(x), days * kDaySeconds) &&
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

// Hosts as OpenSSL writes alternative names, such as "DNS:localhost" and "IP:127.0.0.1".
using Names = std::set<std::string>;

Names names_for(const std::vector<std::string>& hosts) {
  Names names = {"DNS:localhost", "IP:127.0.0.1", "IP:::1"};
  for (const std::string& host : hosts) {
    boost::system::error_code not_address;
    const auto address = boost::asio::ip::make_address(host, not_address);
    const bool is_name = !host.empty() && std::ranges::all_of(host, [](unsigned char c) {
      return std::isalnum(c) || c == '-' || c == '.' || c == '_' || c == '*';
    });
    if (not_address && !is_name) {
      throw Error(Code::kInvalid, "'{}' is neither a host name nor an address", host);
    }
    names.insert(not_address ? "DNS:" + host : "IP:" + address.to_string());
  }
  return names;
}

std::vector<std::string> hosts_of(X509* certificate) {
  const Owned<GENERAL_NAMES> names(static_cast<GENERAL_NAMES*>(X509_get_ext_d2i(
                                       certificate, NID_subject_alt_name, nullptr, nullptr)),
                                   GENERAL_NAMES_free);
  std::vector<std::string> hosts;
  for (int i = 0; i < sk_GENERAL_NAME_num(names.get()); ++i) {
    const GENERAL_NAME* name = sk_GENERAL_NAME_value(names.get(), i);
    if (name->type == GEN_DNS) {
      hosts.emplace_back(name->d.dNSName->data, name->d.dNSName->data + name->d.dNSName->length);
    } else if (name->type == GEN_IPADD) {
      std::array<char, INET6_ADDRSTRLEN> text{};
      const int family = name->d.iPAddress->length == 4 ? AF_INET : AF_INET6;
      hosts.emplace_back(inet_ntop(family, name->d.iPAddress->data, text.data(), text.size()));
    }
  }
  return hosts;
}

// A constraint on a name also permits the names below it, so a wildcard needs only its domain.
std::string constraints_for(const Names& names) {
  std::string constraints = "critical";
  for (const std::string& name : names) {
    constraints += ",permitted;";
    if (name.starts_with("IP:")) {
      const bool is_v4 = name.find(':', 3) == std::string::npos;
      constraints +=
          name + (is_v4 ? "/255.255.255.255" : "/ffff:ffff:ffff:ffff:ffff:ffff:ffff:ffff");
    } else {
      const size_t star = name.rfind('*');
      constraints +=
          star == std::string::npos ? name : "DNS:" + name.substr(name.find('.', star) + 1);
    }
  }
  return constraints;
}

template <class Write>
std::string to_pem(Write write) {
  const Owned<BIO> memory(BIO_new(BIO_s_mem()), BIO_free_all);
  require(memory && write(memory.get()));
  char* text = nullptr;
  const long size = BIO_get_mem_data(memory.get(), &text);
  return {text, static_cast<size_t>(size)};
}

std::string pem_of(X509* certificate) {
  return to_pem([&](BIO* out) { return PEM_write_bio_X509(out, certificate); });
}

std::string pem_of(EVP_PKEY* key) {
  return to_pem([&](BIO* out) {
    return PEM_write_bio_PrivateKey(out, key, nullptr, nullptr, 0, nullptr, nullptr);
  });
}

Owned<BIO> reader_of(const std::string& text) {
  return {BIO_new_mem_buf(text.data(), static_cast<int>(text.size())), BIO_free_all};
}

// There is at least one.
std::vector<Owned<X509>> read_certificates(const std::string& pem) {
  const Owned<BIO> in = reader_of(pem);
  std::vector<Owned<X509>> certificates;
  while (X509* next = PEM_read_bio_X509(in.get(), nullptr, nullptr, nullptr)) {
    certificates.emplace_back(next, X509_free);
  }
  const std::string cause = openssl_error();
  if (certificates.empty()) throw Error(Code::kInvalid, "cannot read a certificate: {}", cause);
  return certificates;
}

Owned<EVP_PKEY> read_key(const std::string& pem) {
  Owned<EVP_PKEY> key(PEM_read_bio_PrivateKey(reader_of(pem).get(), nullptr, nullptr, nullptr),
                      EVP_PKEY_free);
  if (!key) throw Error(Code::kInvalid, "cannot read a key: {}", openssl_error());
  return key;
}

// Each authority has a name of its own, because some clients look an issuer up by name alone.
void add_authority(Certificates& made, const Names& names) {
  const auto key = new_key();
  const auto authority = new_certificate(fmt::format("tidecp authority {:016x}", random_number()),
                                         key.get(), CertificatePolicy::kAuthorityDays);
  sign(authority.get(), authority.get(), key.get(),
       {{NID_basic_constraints, "critical,CA:TRUE,pathlen:0"},
        {NID_key_usage, "critical,keyCertSign"},
        {NID_name_constraints, constraints_for(names)},
        {NID_subject_key_identifier, "hash"}});
  if (!made.authorities.empty() && !made.authorities.ends_with('\n')) made.authorities += '\n';
  made.authorities += pem_of(authority.get());
  made.authority_key = pem_of(key.get());
}

void issue_node(Certificates& made, const Names& names) {
  const auto node =
      new_certificate("tidecp node", read_key(made.node_key).get(), CertificatePolicy::kNodeDays);
  sign(node.get(), read_certificates(made.authorities).back().get(),
       read_key(made.authority_key).get(),
       {{NID_basic_constraints, "critical,CA:FALSE"},
        {NID_key_usage, "critical,digitalSignature"},
        {NID_ext_key_usage, "serverAuth,clientAuth"},
        {NID_subject_key_identifier, "hash"},
        {NID_authority_key_identifier, "keyid"},
        {NID_subject_alt_name, fmt::format("{}", fmt::join(names, ","))}});
  made.node = pem_of(node.get());
}

// OpenSSL gives up on a certificate whose names times its authority's constraints pass 2^20.
void issue_under_new_authority(Certificates& made, const Names& names) {
  add_authority(made, names);
  issue_node(made, names);
  if (is_trusted(made.node, made.authorities)) return;
  throw Error(
      Code::kInvalid,
      "no client would accept a certificate for these {} hosts. Name at most 1,000, and let a "
      "star stand only before a domain, as in *.example.org",
      names.size());
}

bool can_sign_again(const Certificates& old) {
  if (old.authority_key.empty()) return false;
  const auto authorities = read_certificates(old.authorities);
  X509* newest = authorities.back().get();
  time_t needed_until = time(nullptr) + CertificatePolicy::kNodeDays * kDaySeconds;
  return EVP_PKEY_eq(X509_get0_pubkey(newest), read_key(old.authority_key).get()) == 1 &&
         X509_cmp_time(X509_get0_notAfter(newest), &needed_until) > 0;
}

}  // namespace

Certificates make_certificates(const std::vector<std::string>& hosts) {
  const Names names = names_for(hosts);
  Certificates made{.node_key = pem_of(new_key().get())};
  issue_under_new_authority(made, names);
  return made;
}

Certificates renew_certificates(const Certificates& old,
                                const std::vector<std::string>& more_hosts) {
  Names names = names_for(hosts_of(read_certificates(old.node).front().get()));
  names.merge(names_for(more_hosts));
  Certificates made = old;
  if (can_sign_again(old)) {
    issue_node(made, names);
    if (is_trusted(made.node, made.authorities)) return made;
  }
  issue_under_new_authority(made, names);
  return made;
}

bool is_trusted(const std::string& certificate, const std::string& authorities) {
  const auto chain = read_certificates(certificate);
  const Owned<X509_STORE> store(X509_STORE_new(), X509_STORE_free);
  const Owned<X509_STORE_CTX> check(X509_STORE_CTX_new(), X509_STORE_CTX_free);
  require(store && check && X509_STORE_set_flags(store.get(), X509_V_FLAG_NO_CHECK_TIME));
  for (const auto& authority : read_certificates(authorities)) {
    require(X509_STORE_add_cert(store.get(), authority.get()));
  }
  require(X509_STORE_CTX_init(check.get(), store.get(), chain.front().get(), nullptr));
  return X509_verify_cert(check.get()) == 1;
}

int64_t expiry_of(const std::string& certificate) {
  std::tm end{};
  require(ASN1_TIME_to_tm(X509_get0_notAfter(read_certificates(certificate).front().get()), &end));
  return timegm(&end);
}

std::string openssl_error() {
  const unsigned long error = ERR_get_error();
  ERR_clear_error();
  if (ERR_SYSTEM_ERROR(error)) return std::system_category().message(ERR_GET_REASON(error));
  const char* reason = ERR_reason_error_string(error);
  return reason != nullptr ? reason : "unknown cause";
}

}  // namespace tidecp::os
