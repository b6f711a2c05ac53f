#include "cluster/ledger/token_book.h"

#include <gmock/gmock.h>

#include "cluster/ledger/state.h"

namespace tidecp::ledger {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Key;

class People : public testing::Test {
 protected:
  void sign_in(const std::string& name, const Bytes& account, const Bytes& session, int64_t now) {
    apply(BeginSession{name, {.hash = account, .created = now, .until = now + 100}, session});
  }

  void apply(const Record& record) {
    state_.apply(++index_, record);
    state_.tokens = wire::decode<TokenBook>(wire::encode(state_.tokens));
  }

  access::Token ann() const { return state_.tokens.named->at("sso:ann"); }

  State state_;
  uint64_t index_ = 0;
};

TEST_F(People, KeepTheirNewestSessions) {
  for (int i = 0; i <= access::kMaxSessions; ++i) sign_in("sso:ann", "a", std::to_string(i), i);
  EXPECT_EQ(ann().sessions.size(), access::kMaxSessions);
  EXPECT_FALSE(ann().sessions.contains("0"));
  sign_in("sso:ann", "a", "late", 500);
  EXPECT_THAT(ann().sessions, ElementsAre(Key("late")));
  apply(EndSession{"sso:ann", "late"});
  EXPECT_TRUE(ann().has_expired(500));
}

TEST_F(People, LoseTheSessionThatBeganFirstAfterSessionsWereShortened) {
  const auto begin = [&](const Bytes& session, int64_t until) {
    apply(BeginSession{"sso:ann", {.hash = "a", .until = until}, session});
  };
  state_.roster.members[1].protocol = kLevel8;
  begin("old", 1000);
  EXPECT_THAT(ann().session_order, IsEmpty());
  state_.roster.members[1].protocol = kLevel9;
  for (int i = 0; i <= access::kMaxSessions; ++i) begin(std::to_string(99 - i), 99 - i);
  EXPECT_FALSE(ann().sessions.contains("old") || ann().sessions.contains("99"));
  EXPECT_EQ(ann().sessions.size(), access::kMaxSessions);
}

TEST_F(People, KeepTheirNameUntilItIsRevoked) {
  sign_in("sso:ann", "a", "1", 0);
  sign_in("sso:ann", "b", "2", 500);
  EXPECT_THAT(ann().sessions, ElementsAre(Key("1")));
  apply(Revoke{"sso:ann"});
  sign_in("sso:ann", "b", "3", 1);
  EXPECT_THAT(ann().sessions, ElementsAre(Key("3")));
}

TEST_F(People, GetNoSessionBackAfterARestore) {
  sign_in("sso:ann", "a", "1", 0);
  state_.tokens.suspend_all();
  apply(Reinstate{});
  EXPECT_THAT(ann().sessions, IsEmpty());
}

TEST_F(People, MakeRoomOnceTheirSessionsHaveEnded) {
  access::Tokens named;
  while (named.size() + 1 < access::kMaxTokens) named[std::to_string(named.size())].until = 1;
  state_.tokens.named = Shared(named);
  sign_in("sso:ann", "a", "1", 0);
  sign_in("sso:bob", "b", "2", 99);
  EXPECT_FALSE(state_.tokens.named->contains("sso:bob"));
  sign_in("sso:bob", "b", "2", 100);
  EXPECT_TRUE(state_.tokens.named->contains("sso:bob"));
  EXPECT_EQ(state_.tokens.named->size(), access::kMaxTokens);
}

}  // namespace
}  // namespace tidecp::ledger
