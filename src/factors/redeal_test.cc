#include "factors/redeal.h"

#include <gtest/gtest.h>

namespace tidecp::factors {
namespace {

// One member of three. What it sends is left in `mail`, so a second call by each delivers it all.
class PostalTeam final : public Team {
 public:
  using Mail = std::array<std::array<Bytes, 3>, 3>;  // By receiver and sender.

  PostalTeam(size_t seat, Mail& mail) : Team({2, 5, 9}, seat), mail_(mail) {}

  Bytes reduce(Bytes /*mine*/, Merge /*merge*/) override { crash("redeal only exchanges"); }
  Bytes broadcast(Bytes /*value*/) override { crash("redeal only exchanges"); }

  std::vector<Bytes> exchange(std::vector<Bytes> outgoing) override {
    for (size_t to = 0; to < size(); ++to) mail_[to][seat()] = outgoing[to];
    return {mail_[seat()].begin(), mail_[seat()].end()};
  }

 private:
  Mail& mail_;
};

TEST(Redeal, RowsFollowTheirTilesAndNothingElseIsSent) {
  std::vector<Key> keys(9000);
  tensor::Matrix values(keys.size(), 5);
  for (size_t i = 0; i < keys.size(); ++i) values(i, i % 5) = keys[i].low = i;
  const Rows whole = Rows(3, 5).with(0, keys, values).with(2, keys, values);
  const auto share = [&](const partition::Placement& placement, NodeId owner) {
    return whole.split(10, [&](Position position) { return placement.owner_at(position); })[owner];
  };
  const auto before = partition::Placement::even({{2, 5}}, 4);
  const auto after = partition::Placement::even({{9, 2}}, 3);

  for (const auto& target : {after, before}) {
    PostalTeam::Mail mail;
    for (const bool delivered : {false, true}) {
      for (size_t seat = 0; seat < 3; ++seat) {
        PostalTeam team(seat, mail);
        const NodeId self = team.members()[seat];
        const Rows dealt = redeal(team, share(before, self), target);
        if (delivered) EXPECT_TRUE(wire::encode(dealt) == wire::encode(share(target, self)));
      }
    }
    EXPECT_EQ(mail == PostalTeam::Mail(), target == before);
  }
}

}  // namespace
}  // namespace tidecp::factors
