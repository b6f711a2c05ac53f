#include "env/os/credentials.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <openssl/x509v3.h>

#include "env/os/certificates.h"
#include "env/os/scratch_folder.h"
#include "env/os/tls.h"

namespace tidecp::os {
namespace {

namespace fs = std::filesystem;

TEST(Credentials, TheCertificateNamesItsHostsAndLoopback) {
  const ScratchFolder scratch;
  create_credentials(scratch / "keys", {"node1.example", "192.0.2.7"});
  const auto context = Tls(scratch / "keys").for_peers();
  X509* certificate = SSL_CTX_get0_certificate(context->native_handle());
  for (const std::string name : {"node1.example", "localhost", "other.example"}) {
    EXPECT_EQ(X509_check_host(certificate, name.c_str(), 0, 0, nullptr), name != "other.example");
  }
  for (const char* address : {"192.0.2.7", "127.0.0.1", "::1"}) {
    EXPECT_EQ(X509_check_ip_asc(certificate, address, 0), 1);
  }
  EXPECT_THROW(create_credentials(scratch / "bad", {"a,IP:192.0.2.8"}), Error);
}

TEST(Credentials, SecretsArePrivateDistinctAndNeverOverwritten) {
  const ScratchFolder scratch;
  const fs::path dir = scratch / "keys";
  create_credentials(dir, {});
  for (const char* name : {"ca.key", "node.key", "read.token", "ingest.token", "admin.token"}) {
    EXPECT_EQ(fs::status(dir / name).permissions(), fs::perms::owner_read | fs::perms::owner_write);
  }
  const Tokens tokens = Credentials::load(dir).tokens();
  EXPECT_EQ(tokens.read.size(), 64);
  EXPECT_TRUE(tokens.read != tokens.ingest && tokens.ingest != tokens.admin);

  fs::remove(dir / "node.key");
  EXPECT_THROW(create_credentials(dir, {}), Error);
  EXPECT_FALSE(fs::exists(dir / "node.key"));
  EXPECT_EQ(Credentials::load(dir).tokens().admin, tokens.admin);
}

TEST(Credentials, AFolderWithOnlyTheAuthorityLoadsButServesNoPeer) {
  const ScratchFolder scratch;
  EXPECT_THROW(Credentials::load(scratch / ""), Error);
  create_credentials(scratch / "keys", {});
  fs::copy_file(scratch / "keys/ca.pem", scratch / "ca.pem");
  const Credentials credentials = Credentials::load(scratch / "");
  EXPECT_EQ(credentials.tokens().admin, "");
  EXPECT_THROW(Tls(scratch / ""), Error);
}

TEST(Certificates, SpanNoMoreThanApplesClientsAccept) {
  const ScratchFolder scratch;
  create_credentials(scratch / "keys", {});
  const auto context = Tls(scratch / "keys").for_peers();
  const X509* certificate = SSL_CTX_get0_certificate(context->native_handle());
  int days = 0;
  int seconds = 0;
  ASN1_TIME_diff(&days, &seconds, X509_get0_notBefore(certificate),
                 X509_get0_notAfter(certificate));
  EXPECT_LT(days, 825);
  EXPECT_GT(days, 800);
}

TEST(Certificates, ARenewalKeepsTheAuthorityUnlessItCannotSign) {
  const std::vector<std::string> hosts = {"n1", "*.pool.example", "a_b", "2001:DB8:0::7",
                                          "192.0.2.7"};
  Certificates old = make_certificates(hosts);
  const Certificates same = renew_certificates(old, hosts);
  EXPECT_NE(same.node, old.node);
  EXPECT_EQ(same.authorities, old.authorities);
  EXPECT_TRUE(is_trusted(same.node, old.authorities));

  const auto expect_new_authority = [&](const Certificates& made) {
    EXPECT_FALSE(is_trusted(made.node, old.authorities));
    EXPECT_TRUE(is_trusted(made.node, made.authorities));
    EXPECT_TRUE(is_trusted(old.node, made.authorities));
    EXPECT_EQ(renew_certificates(made, {}).authorities, made.authorities);
  };
  expect_new_authority(renew_certificates(old, {"bank.example"}));
  expect_new_authority(renew_certificates(old, {"192.0.2.8"}));
  old.authority_key.clear();
  expect_new_authority(renew_certificates(old, {}));
}

TEST(Credentials, WarnsInTheLastNinetyDays) {
  constexpr int64_t kEnd = 1'767'225'600;
  constexpr int64_t kDay = 86'400;
  EXPECT_EQ(expiry_warning(kEnd, kEnd - 91 * kDay), "");
  EXPECT_THAT(expiry_warning(kEnd, kEnd - 89 * kDay), testing::HasSubstr("expires on 2026-01-01"));
  EXPECT_THAT(expiry_warning(kEnd, kEnd + 1), testing::HasSubstr("expired on 2026-01-01"));
}

}  // namespace
}  // namespace tidecp::os
