#include "env/os/credentials.h"

#include <gtest/gtest.h>
#include <openssl/x509v3.h>

#include "env/os/scratch_folder.h"

namespace tidecp::os {
namespace {

namespace fs = std::filesystem;

TEST(Credentials, TheCertificateNamesItsHostsAndLoopback) {
  const ScratchFolder scratch;
  create_credentials(scratch / "keys", {"node1.example", "192.0.2.7"});
  auto context = Credentials::load(scratch / "keys").server_context();
  X509* certificate = SSL_CTX_get0_certificate(context.native_handle());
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
  for (const char* name : {"node.key", "read.token", "ingest.token", "admin.token"}) {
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
  EXPECT_THROW(credentials.peer_context(), Error);
}

}  // namespace
}  // namespace tidecp::os
