#include "serve/access.h"

#include <gtest/gtest.h>

#include "serve/access_fake.h"
#include "serve/message.h"

namespace tidecp::serve {
namespace {

int status_of(const std::string& secret, access::Standing standing, Duration age, bool is_write) {
  const access::Token token{access::Role::kAnalyst, access::hash_of("ann~1"), 0, standing};
  FakeAccess service;
  service.known = {Shared(access::Tokens{{"ann", token}}), age};
  Message request;
  request.parse("GET / HTTP/1.1\r\nAuthorization: Bearer " + secret + "\r\n\r\n");
  try {
    Access(service, os::Tokens{.admin = "file"}, {}).identify(request, is_write);
    return 200;
  } catch (const Rejection& rejection) {
    return rejection.status();
  }
}

TEST(Access, ANodeOutOfTouchHonoursNamedTokensOnlyForReadsAndForAQuarterOfAnHour) {
  using enum access::Standing;
  EXPECT_EQ(status_of("ann~1", kActive, 1s, true), 200);
  EXPECT_EQ(status_of("ann~1", kActive, 6s, true), 503);
  EXPECT_EQ(status_of("ann~1", kActive, 899s, false), 200);
  EXPECT_EQ(status_of("ann~1", kActive, 901s, false), 503);
  EXPECT_EQ(status_of("file", kActive, Duration::max(), true), 200);
}

TEST(Access, OnlyANodeInTouchCallsATokenUnknown) {
  using enum access::Standing;
  EXPECT_EQ(status_of("ann~2", kActive, 1s, false), 401);
  EXPECT_EQ(status_of("bo~1", kActive, 1s, false), 401);
  EXPECT_EQ(status_of("bo~1", kActive, 6s, false), 503);
  EXPECT_EQ(status_of("ann~1", kSuspended, 1s, false), 401);
  EXPECT_EQ(status_of("ann~1", kSuspended, 6s, false), 503);
  EXPECT_EQ(status_of("ann~1", kRevoked, 6s, false), 401);
}

}  // namespace
}  // namespace tidecp::serve
