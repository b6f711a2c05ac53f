#include "flows/sites.h"

#include <gtest/gtest.h>

#include <numeric>
#include <set>

#include "flows/address.h"
#include "flows/batch.h"
#include "flows/notation.h"

namespace tidecp::flows {
namespace {

class SitesTest : public testing::Test {
 protected:
  // The key that a batch of that site gives the address.
  Key sent(std::string_view site, std::string_view address) {
    std::vector<Key> keys{*parse_address(address)};
    if (const auto enrolment = enrolment_for(site, keys, {})) {
      sites_ = sites_.with(*enrolment);
      sites_.place(site, keys);
    }
    return keys[0];
  }

  void enrol_subnets(const std::string& site, size_t count) {
    Enrolment many{site, std::vector<uint64_t>(count)};
    std::iota(many.subnets.begin(), many.subnets.end(), uint64_t{0xfc00} << 48);
    sites_ = sites_.with(many);
  }

  bool holds(std::string_view network, Key key) const {
    return std::ranges::any_of(sites_.keys_of({parse_network(network)}),
                               [&](KeyRange it) { return it.contains(key); });
  }

  Notation notation() const { return {Schema(), sites_}; }
  std::string shown(Key key) const { return notation().format(kSrc, key); }

  Sites sites_;
};

TEST_F(SitesTest, GiveEachPrivateHostAKeyThatReadsBack) {
  std::set<Key> keys;
  for (const std::string address :
       {"10.0.0.0", "10.255.255.255", "172.16.0.0", "172.31.255.255", "192.168.0.1", "100.64.0.0",
        "100.127.255.255", "169.254.0.1", "127.0.0.1", "::1", "fc00::1", "fd00::1", "fd00:0:0:1::1",
        "fd00::ffff:a00:0", "fdff:ffff:ffff:ffff:ffff:ffff:ffff:ffff", "fe80::1", "febf::1",
        "fec0::1"}) {
    for (const std::string site : {"b", "a", "A"}) {
      const Key key = sent(site, address);
      EXPECT_TRUE(keys.insert(key).second) << address;
      const std::string label = fmt::format("{}@{}", address, site);
      EXPECT_EQ(shown(key), label);
      EXPECT_EQ(notation().parse(kDst, label), key);
      EXPECT_EQ(site_of(key), site_of(sent(site, "10.1.1.1")));
    }
  }
  EXPECT_EQ(wire::decode<Sites>(wire::encode(sites_)), sites_);
}

TEST_F(SitesTest, SharePublicHosts) {
  sent("a", "10.0.0.1");
  for (const std::string address :
       {"9.255.255.255", "11.0.0.0", "172.15.255.255", "172.32.0.0", "192.169.0.0", "100.128.0.0",
        "192.0.2.1", "::2", "::a00:1", "2001:db8::ffff:a00:1", "fbff::1", "fe00::1", "ff02::1"}) {
    std::vector<Key> keys{*parse_address(address)};
    sites_.place("a", keys);
    EXPECT_EQ(shown(keys[0]), address);
    EXPECT_THROW(notation().parse(kSrc, address + "@a"), Error);
  }
}

TEST_F(SitesTest, KeepNetworksApart) {
  const Key plain = ipv4(0x0a000001);
  const Key own = sent("a", "10.0.0.1");
  const Key other = sent("b", "10.0.0.1");
  const Key near = sent("a", "fd00:1:0:2::5");
  const Key far = sent("a", "fd00:2::5");
  const auto members = [&](std::string_view network) {
    std::vector<Key> found;
    for (const Key key : {plain, own, other, near, far}) {
      if (holds(network, key)) found.push_back(key);
    }
    return found;
  };
  EXPECT_EQ(members("::/0"), std::vector{plain});
  EXPECT_EQ(members("10.0.0.0/8@a"), std::vector{own});
  EXPECT_EQ(members("0.0.0.0/0@b"), std::vector{other});
  EXPECT_EQ(members("::/0@a"), (std::vector{own, near, far}));
  EXPECT_EQ(members("fd00:1::/48@a"), std::vector{near});
  EXPECT_EQ(members("fd00:2::4/127@a"), std::vector{far});
  EXPECT_TRUE(members("fd00:2::6/127@a").empty());
  EXPECT_TRUE(members("10.0.0.0/8@unseen").empty());
  EXPECT_EQ(parse_network("10.0.0.9/8@a"), parse_network("::ffff:10.0.0.0/104@a"));
}

TEST_F(SitesTest, RefuseBadText) {
  for (const std::string text : {"10.0.0.1@", "@a", "10.0.0.1@a@b", "10.0.0.1@a b", "10.0.0.0@a/8",
                                 "10.0.0.0/33@a", "10.0.0.0/@a", "8.8.8.0/24@a"}) {
    EXPECT_THROW(parse_network(text), Error) << text;
  }
  EXPECT_THROW(check_site_name(std::string(65, 'a')), Error);
  EXPECT_THROW(notation().parse(kSrc, "10.0.0.0/8@a"), Error);
}

TEST_F(SitesTest, CannotBeForgedByAnAddress) {
  const Key key = sent("a", "10.0.0.1");
  tensor::Entries entries(kFlowModes);
  entries.append({ipv4(1), key, {0, 80}, {0, 1'700'000'000}}, 1);
  for (const Bytes& body : {encode_csv(Schema(), entries), encode_binary(Schema(), entries)}) {
    EXPECT_THROW(decode_batch(Schema(), tensor::Values::kCount, "", body), Error);
  }
  EXPECT_THROW(notation().parse(kSrc, format_address(key)), Error);
}

TEST_F(SitesTest, LeaveRoomForEachSiteWhenOthersAreSprayed) {
  for (int site = 0; site < 16; ++site) enrol_subnets(fmt::format("sprayed-{}", site), 70'000);
  EXPECT_EQ(shown(sent("sprayed-0", "fc00:0:0:fffe::1")), "fc00:0:0:fffe::1@sprayed-0");
  EXPECT_TRUE(is_hashed(sent("sprayed-0", "fc00:0:0:ffff::1")));
  EXPECT_EQ(shown(sent("sprayed-0", "10.0.0.1")), "10.0.0.1@sprayed-0");
  enrol_subnets("new", 100);
  EXPECT_EQ(shown(sent("new", "fc00:0:0:f::1")), "fc00:0:0:f::1@new");
  EXPECT_TRUE(is_hashed(sent("new", "fc00:0:0:10::1")));
}

TEST_F(SitesTest, KeepTheHostsOfFurtherSubnetsApart) {
  std::set<Key> keys;
  for (const std::string site : {"a", "b"}) {
    enrol_subnets(site, 70'000);
    for (const std::string address :
         {"fd00::1", "fd00::2", "fd00::1:0:0:1", "fd00:0:0:1::1", "fe80::1", "fc01::1"}) {
      const Key key = sent(site, address);
      EXPECT_TRUE(keys.insert(key).second) << address;
      EXPECT_EQ(site_of(key), site_of(sent(site, "10.0.0.1")));
      EXPECT_TRUE(shown(key).ends_with("@" + site));
      for (const std::string& text : {fmt::format("{}@{}", address, site), shown(key)}) {
        EXPECT_EQ(notation().parse(kSrc, text), key);
        EXPECT_EQ(sites_.keys_of({parse_network(text)}), (std::vector<KeyRange>{{key, key}}));
      }
    }
  }
  const auto count = [&](std::string_view network) {
    EXPECT_FALSE(sites_.is_rough_for(parse_network(network))) << network;
    return std::ranges::count_if(keys, [&](Key key) { return holds(network, key); });
  };
  for (const auto& [network, hosts] : std::map<std::string, int>{{"::/0", 0},
                                                                 {"::/0@a", 6},
                                                                 {"fc00::/7@a", 5},
                                                                 {"fd00::/8@b", 4},
                                                                 {"fe80::/9@a", 1},
                                                                 {"fd00::/64@a", 3},
                                                                 {"fd00::/120@a", 2},
                                                                 {"fd00::2/127@a", 1},
                                                                 {"fc00::/64@a", 0},
                                                                 {"0.0.0.0/0@a", 0}}) {
    EXPECT_EQ(count(network), hosts) << network;
  }
  for (const char* network : {"fd00::/48@a", "fd00::/80@a", "fe80::/10@b"})
    EXPECT_TRUE(sites_.is_rough_for(parse_network(network))) << network;
  for (const auto& [network, hosts] : std::map<std::string, int>{{"fd00::/48@a", 4},
                                                                 {"fd00::/63@b", 4},
                                                                 {"fd00:0:0:2::/63@a", 0},
                                                                 {"fd00:0:1::/48@a", 0},
                                                                 {"fc01::/56@a", 1}}) {
    EXPECT_EQ(std::ranges::count_if(keys, [&](Key key) { return holds(network, key); }), hosts)
        << network;
  }
  // Stored keys depend on the hash.
  EXPECT_EQ(shown(sent("a", "fd00::1")), "fff0:71de::60a4:c069:e8e6:1@a");
}

TEST_F(SitesTest, TakeNoSitePastTheLast) {
  std::vector<Enrolment> stored;
  for (size_t i = 1; i < Sites::kMostSites; ++i) stored.push_back({std::to_string(i)});
  sites_ = wire::decode<Sites>(wire::encode(stored));
  EXPECT_EQ(shown(sent("last", "10.0.0.1")), "10.0.0.1@last");
  EXPECT_FALSE(sites_.with({"one-more"}).has("one-more"));
}

}  // namespace
}  // namespace tidecp::flows
