#include "flows/schema.h"

#include <arpa/inet.h>
#include <gtest/gtest.h>

#include <random>

#include "flows/address.h"
#include "flows/timestamp.h"

namespace tidecp::flows {
namespace {

TEST(Address, PrintsInCanonicalForm) {
  const std::vector<std::pair<std::string, std::string>> cases = {
      {"0.0.0.0", "0.0.0.0"},
      {"255.10.0.1", "255.10.0.1"},
      {"::FFFF:10.0.0.1", "10.0.0.1"},
      {"::ffff:a00:1", "10.0.0.1"},
      {"::10.0.0.1", "::a00:1"},
      {"::", "::"},
      {"1::", "1::"},
      {"2001:0DB8:0:0:0:0:0:0001", "2001:db8::1"},
      {"2001:db8:0:1:1:1:1:1", "2001:db8:0:1:1:1:1:1"},
      {"2001:0:0:1:0:0:0:1", "2001:0:0:1::1"},
      {"2001:db8:0:0:1:0:0:1", "2001:db8::1:0:0:1"}};
  for (const auto& [text, canonical] : cases)
    EXPECT_EQ(format_address(parse_address(text).value()), canonical);
}

TEST(Address, ReadsBackWhatItPrints) {
  std::mt19937_64 random(1);
  for (int i = 0; i < 10'000; ++i) {
    const auto groups = [&] { return random() & ((random() & 0x0001000100010001) * 0xffff); };
    const Key key = i % 4 == 0 ? ipv4(random()) : Key{groups(), groups()};
    ASSERT_EQ(parse_address(format_address(key)), key) << format_address(key);
  }
}

TEST(Address, RefusesOtherText) {
  for (const char* text : {"", "1.2.3", "1.2.3.4.5", "1.2.3.256", "1.2.3.04", "1.2.3.1000",
                           "1..3.4", "1.2.3.4 ", "host", ":::", "1::2::3", "fe80::1%eth0"}) {
    EXPECT_EQ(parse_address(text), std::nullopt) << text;
  }
  EXPECT_EQ(parse_address(std::string_view("::1\0x", 5)), std::nullopt);
}

TEST(Address, AgreesWithTheCLibrary) {
  std::mt19937 random(1);
  for (int i = 0; i < 300'000; ++i) {
    std::string text = format_address(ipv4(random() & (i % 2 == 0 ? ~0U : 0x0f0f0f0f)));
    for (int changes = i % 3; changes > 0; --changes) {
      text.replace(random() % text.size(), random() % 2, random() % 2,
                   "..00129/:,\xba"[random() % 11]);
    }
    in_addr known{};
    const bool valid = inet_pton(AF_INET, text.c_str(), &known) == 1;
    ASSERT_EQ(parse_ipv4(text), valid ? std::optional(ntohl(known.s_addr)) : std::nullopt) << text;
  }
}

TEST(Timestamp, AgreesWithAbseil) {
  std::mt19937_64 random(1);
  for (int i = 0; i < 20'000; ++i) {
    const uint64_t seconds = random() % (kMaxTimestamp - 86'400);
    const absl::TimeZone zone = absl::FixedTimeZone(900 * (static_cast<int>(random() % 97) - 48));
    const char* const formats[] = {"%Y-%m-%dT%H:%M:%E3S%Ez", "%Y/%m/%d %H:%M:%S %z", "%F %T"};
    const std::string text = absl::FormatTime(formats[i % 3], absl::FromUnixSeconds(seconds), zone);
    ASSERT_EQ(parse_iso_time(text, i % 3 == 2 ? zone : absl::UTCTimeZone()), seconds) << text;
  }
}

TEST(Timestamp, ReadsEpochAndIsoTimes) {
  for (const char* text :
       {"1700000000", "1700000000.999999999999", "1.7e9", "2023-11-14T22:13:20Z",
        "2023-11-14 22:13:20.9", "2023-11-14T23:13:20+01:00", "2023-11-14T17:13:20.5-0500"}) {
    EXPECT_EQ(parse_timestamp(text), 1'700'000'000) << text;
  }
  for (const char* text :
       {"", "-1", "-0.5", "nan", "inf", "1e300", "1700000000000", "12:30", "2023-02-30T00:00:00Z",
        "1969-12-31T23:59:59Z", "infinite-future", "17x"}) {
    EXPECT_EQ(parse_timestamp(text), std::nullopt) << text;
  }
  EXPECT_EQ(format_timestamp(1'700'000'000), "2023-11-14T22:13:20Z");
}

TEST(Schema, ParsesAndPrintsEachModesLabels) {
  const Schema schema = Schema::flows(300);
  EXPECT_EQ(schema.mode_named("port"), kPort);
  EXPECT_EQ(schema.mode_named("mode1"), std::nullopt);
  EXPECT_EQ(schema.format_label(kHour, schema.parse_label(kHour, "899.5")), "600");
  EXPECT_EQ(schema.format_label(kDst, schema.parse_label(kDst, "10.0.0.1")), "10.0.0.1");
  EXPECT_THROW(schema.parse_label(kPort, "65536"), Error);
  EXPECT_EQ(Schema::tensor(3).parse_label(0, "18446744073709551615").low, ~uint64_t{0});
  EXPECT_THROW(Schema::tensor(3).parse_label(0, "-1"), Error);
}

TEST(Schema, SurvivesTheWireAndItsOwnDescription) {
  for (const Schema& schema : {Schema(), Schema::flows(60), Schema::tensor(3), Schema::tensor(4)}) {
    EXPECT_EQ(wire::decode<Schema>(wire::encode(schema)), schema);
    EXPECT_EQ(Schema::described(schema.mode_names(), schema.bin_seconds()), schema);
  }
  EXPECT_THROW(wire::decode<Schema>("\x05\x3c"), Error);
  EXPECT_THROW(Schema::tensor(6), Error);
  EXPECT_THROW(Schema::flows(0), Error);
}

}  // namespace
}  // namespace tidecp::flows
