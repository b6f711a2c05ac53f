#include <fmt/ranges.h>
#include <gmock/gmock.h>

#include <random>

#include "flows/key_ranges.h"
#include "networks/csv.h"

namespace tidecp::networks {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

bool any_site(std::string_view /*site*/) { return true; }

// As "name|site|tag tag".
std::string about(const Table& table, std::string_view host) {
  const flows::Network parsed = flows::parse_network(host);
  const Description it =
      Table::Finder(table).describe({parsed.addresses.first, parsed.site}, any_site);
  return fmt::format("{}|{}|{}", it.name, it.site, fmt::join(it.tags, " "));
}

std::string refusal_of(std::string_view text, size_t most_bytes = SIZE_MAX) try {
  parse_csv(text, most_bytes);
  return "none";
} catch (const Error& error) {
  return error.what();
}

Bytes csv_of(const Table& table) {
  Bytes text;
  append_csv(text, table);
  return text;
}

TEST(Table, TheLongestMatchNamesAHostAndAllMatchesTagIt) {
  const Table table = parse_csv(
                          "::/0,,,any\n"
                          "198.51.100.0/24,Shop,north,web;dmz\n"
                          "198.51.100.7,,,threat\n"
                          "198.51.100.7,Till,,pos\n"
                          "198.51.100.128/25,,south\n"
                          "2001:db8::/32,Six\n")
                          .table;
  EXPECT_EQ(about(table, "198.51.100.6"), "Shop|north|any dmz web");
  EXPECT_EQ(about(table, "198.51.100.7"), "Till|north|any dmz pos threat web");
  EXPECT_EQ(about(table, "198.51.100.200"), "|south|any dmz web");
  EXPECT_EQ(about(table, "198.51.101.0"), "||any");
  EXPECT_EQ(about(table, "2001:db8:5::1"), "Six||any");
  EXPECT_EQ(about(table, "10.0.0.1@north"), "|north|");
}

TEST(Table, SitesReusePrivateNetworks) {
  const Table table = parse_csv(
                          "10.0.0.0/8,North,north\n10.0.0.0/8,South,south\n10.0.0.0/8,Ours\n"
                          "10.1.0.0/16@north,Lab,,test\n192.168.0.0/16,Depot,west\n")
                          .table;
  EXPECT_EQ(about(table, "10.1.0.1@north"), "Lab|north|test");
  EXPECT_EQ(about(table, "10.1.0.1@south"), "South|south|");
  EXPECT_EQ(about(table, "10.1.0.1@east"), "|east|");
  EXPECT_EQ(about(table, "10.1.0.1"), "Ours||");
  EXPECT_EQ(about(table, "192.168.0.1"), "Depot|west|");
  EXPECT_EQ(about(table, "192.168.0.1@west"), "Depot|west|");
  EXPECT_EQ(parse_csv(csv_of(table)).table.rows(), 5);
}

TEST(Csv, TakesWhatSpreadsheetsWrite) {
  const auto [table, ignored] = parse_csv(
      "\xef\xbb\xbfsep=;\r\nTags;Owner;Network;Name\r\n"
      "\"a, b\";x;192.0.2.0/24;\"M\xc3\xbcller; \"\"Z\"\"\r\nGmbH\"\r\n;;;\r\n# note\r\n"
      ";;192.0.2.9;=1+1;;\r\n");
  EXPECT_THAT(ignored, ElementsAre("owner"));
  EXPECT_EQ(about(table, "192.0.2.1"), "M\xc3\xbcller; \"Z\" GmbH||a b");
  const Bytes text = csv_of(table);
  EXPECT_EQ(text,
            "network,name,site,tags\n192.0.2.0/24,\"M\xc3\xbcller; \"\"Z\"\" GmbH\",,a;b\n"
            "192.0.2.9,'=1+1,,\n");
  EXPECT_EQ(about(parse_csv(text).table, "192.0.2.9"), "=1+1||a b");
  EXPECT_TRUE(parse_csv("network\n").table.empty());
}

TEST(Csv, ARefusalNamesItsLine) {
  for (const auto& [rows, cause] : std::vector<std::pair<std::string, std::string>>{
           {"10.0.0.0/33", "is neither an address"},
           {",Office", "is neither an address"},
           {"10.0.0.1,a,b,c,d", "5 fields"},
           {"10.0.0.1,\"open", "quote is not closed"},
           {"10.0.0.1,a,two words", "a site's name"},
           {"10.0.0.1@a,,b", "cannot be of the site"},
           {"10.0.0.1,M\xfcller", "UTF-8"},
           {"10.0.0.1,\x1b[2J", "control character"},
           {"192.0.2.0/24,Other", "line 2 has the same network with another name"},
           {"192.0.2.0/24,,south", "line 2 has the same network with another site"}}) {
    const std::string refusal =
        refusal_of("network,name,site,tags\n192.0.2.0/24,\"a\nb\",north\n" + rows);
    EXPECT_THAT(refusal, testing::StartsWith("line 4: "));
    EXPECT_THAT(refusal, HasSubstr(cause));
  }
  EXPECT_THAT(refusal_of(""), HasSubstr("send the header"));
  EXPECT_THAT(refusal_of("<html>"), HasSubstr("line 1: "));
  EXPECT_THAT(refusal_of("10.0.0.1\n10.0.0.2\n10.0.0.3\n", 300), HasSubstr("memory limit"));
}

// Enough rows for the index, in a space so small that they nest deeply.
TEST(Table, AgreesWithAWalkOverAllRows) {
  struct Row {
    flows::KeyRange addresses;
    int bits;
    std::string name, site, tag;
  };
  std::mt19937 random(7);
  std::map<flows::KeyRange, Row> rows;
  std::string text;
  constexpr uint32_t kFirst = 0xc6120000;
  const auto any_address = [&] { return flows::ipv4(kFirst + random() % (1 << 18)); };
  while (rows.size() < 5000) {
    const int bits = 14 + static_cast<int>(std::max(random() % 19, random() % 19));
    const std::string network = fmt::format("{}/{}", flows::format_address(any_address()), bits);
    const auto pick = [&](const char* prefix) {
      return random() % 2 == 0 ? "" : fmt::format("{}{}", prefix, random() % 3);
    };
    Row row{flows::parse_network(network).addresses, bits, pick("n"), pick("s"), pick("t")};
    if (rows.emplace(row.addresses, row).second)
      text += fmt::format("{},{},{},{}\n", network, row.name, row.site, row.tag);
  }
  const Table table = parse_csv(text).table;
  const flows::KeyRanges of_site(
      table.addresses_of([](std::string_view it) { return it == "s1"; }));
  const flows::KeyRanges tagged(table.keys_tagged(std::array{std::string("t1")}, any_site, {}));
  Table::Finder finder(table);
  for (int i = 0; i < 3000; ++i) {
    const Key host = any_address();
    std::map<int, const Row*, std::greater<>> matches;
    for (const auto& [addresses, row] : rows) {
      if (addresses.contains(host)) matches[row.bits] = &row;
    }
    std::string name;
    std::string site;
    std::set<std::string_view> tags;
    for (const auto& [bits, row] : matches) {
      if (site.empty()) site = row->site;
      if (name.empty() && (row->site.empty() || row->site == site)) name = row->name;
      if (!row->tag.empty()) tags.insert(row->tag);
    }
    const Description it = finder.describe({host}, any_site);
    ASSERT_EQ(it.name, name);
    ASSERT_EQ(it.site, site);
    ASSERT_THAT(it.tags, testing::ElementsAreArray(tags));
    ASSERT_EQ(of_site.contains(host), site == "s1");
    ASSERT_EQ(tagged.contains(host), tags.contains("t1"));
  }
}

}  // namespace
}  // namespace tidecp::networks
