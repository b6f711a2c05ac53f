#include "flows/batch.h"

#include <gmock/gmock.h>

#include <random>

#include "flows/address.h"

namespace tidecp::flows {
namespace {

using tensor::Entries;
using tensor::Values;
using testing::HasSubstr;

Entries decode(BytesView body, const Schema& schema = {}, Values values = Values::kLog1p) {
  return decode_batch(schema, values, "", body);
}

std::string fault(BytesView body, const Schema& schema = {}) {
  try {
    decode(body, schema);
  } catch (const Error& error) {
    EXPECT_EQ(error.code(), Code::kInvalid);
    return error.what();
  }
  return "accepted";
}

Entries one_flow(uint64_t port, uint64_t seconds, double count) {
  Entries entries;
  entries.append({ipv4(0x0a000001), Key{0, 1}, Key{0, port}, Key{0, seconds}}, count);
  return entries;
}

Entries random_entries(std::mt19937_64& random, const Schema& schema) {
  const int shift = random() % 64;
  const bool with_ipv6 = random() % 2 == 0;
  const double unit = random() % 2 == 0 ? 1 : 0.3;
  Entries entries(schema.modes());
  for (size_t left = random() % 40; left > 0; --left) {
    const auto host = [&] {
      return with_ipv6 && random() % 4 == 0 ? Key{random(), random()} : ipv4(random());
    };
    std::vector<Key> cell(schema.modes());
    for (Key& key : cell) key.low = random() >> shift;
    if (schema.is_flows())
      cell = {host(),
              host(),
              {0, cell[0].low % 65536},
              schema.bin_of(100'000'000 + (cell[1].low >> 28))};
    entries.append(cell, unit * (1 + (random() >> std::max(shift, 20) >> 1)));
  }
  return entries;
}

TEST(CsvBody, TakesColumnsInAnyOrderAndTheUsualQuirks) {
  EXPECT_EQ(decode("src,dst,port,ts,count\n10.0.0.1,::1,53,7300.5,2.5"), one_flow(53, 7200, 2.5));
  EXPECT_EQ(decode("src,dst,port,ts,count\n10.0.0.1,::1,53,7300,\n"), one_flow(53, 7200, 1));
  EXPECT_EQ(decode("\xef\xbb\xbf\r\nTS, Note ,\"Port\",DST,src\r\n\r\n"
                   "1970-01-01T02:59:59Z,\"a, \"\"b\"\"\" , 53 ,\"::1\",10.0.0.1\r\n\n"),
            one_flow(53, 7200, 1));
  EXPECT_EQ(decode("src,dst,port,ts\n"), Entries(4));
}

TEST(CsvBody, ReadsATimeAlikeWhateverRowsAreAroundIt) {
  const std::string header = "src,dst,port,ts\n";
  const std::string exact = "::1,::1,53,1.769999999E9\n";
  const std::string round = "::1,::1,53,1.77E9\n";
  const std::string rounded = "::1,::1,53,1.77E+09\n";
  EXPECT_EQ(decode(header + round), decode(header + "::1,::1,53,1770000000\n"));
  EXPECT_EQ(decode(header + round + exact).digest(), decode(header + exact + round).digest());
  EXPECT_THAT(fault(header + exact + rounded), HasSubstr("rounded"));
  EXPECT_THAT(fault(header + rounded + exact), HasSubstr("rounded"));
}

TEST(CsvBody, ReadsNumbersInEverySpellingThatIsNotAmbiguous) {
  for (const auto& [text, count] :
       std::vector<std::pair<std::string, double>>{{"2,5", 2.5},
                                                   {"0.125", 0.125},
                                                   {"1.250,5", 1250.5},
                                                   {"1,250.5", 1250.5},
                                                   {"1 250", 1250},
                                                   {"1'250", 1250},
                                                   {"1\u202f250", 1250},
                                                   {"1250.125", 1250.125}}) {
    EXPECT_EQ(decode("src;dst;port;ts;count\n10.0.0.1;::1;53,000000;0;" + text),
              one_flow(53, 0, count));
  }
  for (const std::string text : {"1.250", "1,250", "1.25.0", "12 50", "1,250.000,5"}) {
    EXPECT_THAT(fault("src;dst;port;ts;count\n::1;::1;1;0;" + text), HasSubstr("line 2: count"));
  }
  EXPECT_EQ(decode("src,dst,port,ts,count\n10.0.0.1,::1,53,0,1.250"), one_flow(53, 0, 1.25));
}

TEST(CsvBody, AStrayQuoteSwallowsNoRow) {
  EXPECT_THAT(fault("src,dst,port,ts,note\n::1,::1,1,0,\"a\n::1,::1,2,0,b\"\n"),
              HasSubstr("line 2: a quote is not closed"));
}

TEST(CsvBody, TwoStrayQuotesSwallowNoRow) {
  const std::string row = "10.0.0.1,10.0.0.2,80,1700000000,";
  for (const char* second : {"\"cut", "\"", "\"cut, too", "x,\"cut"}) {
    EXPECT_EQ(fault(fmt::format("src,dst,port,ts,note\n{0}\"cut\n{0}{1}\n{0}\n", row, second)),
              "line 2: a quote is not closed")
        << second;
  }
  EXPECT_EQ(decode("src,dst,port,ts,note\n" + row + "\"two,\nlines\" \n" + row + "\n").size(), 2);
}

TEST(CsvBody, ARowMayStartLikeTheLineThatNamesASeparator) {
  const std::string file = "sep=,\nquery,src,dst,port,ts\nsep=2,10.0.0.1,10.0.0.2,80,1700000000\n";
  EXPECT_EQ(decode(file).size(), 1);
  EXPECT_EQ(decode(file + file).size(), 2);
}

TEST(CsvBody, RowsThatLostTheirLineEndsAreNoHeader) {
  for (const std::string gap : {"", " ", "\\n"}) {
    const std::string row = gap + "10.0.0.1,10.0.0.2,80,1700000000,3";
    EXPECT_THAT(fault("src,dst,port,ts,count" + row + "\n"),
                testing::StartsWith("line 1: the header holds data"));
  }
  EXPECT_EQ(decode("src,dst,port,ts,note").size(), 0);
  EXPECT_EQ(decode("0,src,dst,port,ts\n7,10.0.0.1,10.0.0.2,80,1700000000\n").size(), 1);
}

TEST(CsvBody, NamesTheLineAndTheCause) {
  EXPECT_THAT(fault(""), HasSubstr("line 1: the header src,dst,port,ts,count is missing"));
  EXPECT_THAT(fault("::1,::1,1,1\n"), HasSubstr("line 1: the header has no 'src' column"));
  EXPECT_THAT(fault("src,dst,port,ts,SRC\n"), HasSubstr("names 'src' twice"));
  const std::vector<std::pair<std::string, std::string>> rows = {
      {"::1,::1,1,1", "4 fields, but the header has 5"},
      {"::1,::1,1,1,1,1", "6 fields"},
      {"::1,1.2.3,1,1,1", "dst '1.2.3' is not an IPv4 or IPv6 address"},
      {"\xff,::1,1,1,1", "src '\\xff' is not"},
      {"::1,::1,65536,1,1", "port '65536' is not a port"},
      {"::1,::1,1,1700000000000,1", "ts '1700000000000' is not a time"},
      {"::1,::1,1,1,0", "count '0' is not positive"},
      {"::1,::1,1,1,-2", "count '-2' is not positive"},
      {"::1,::1,1,1,NaN", "count 'NaN' is not a number"},
      {"::1,::1,1,1,inf", "count 'inf' is beyond 1e15"},
      {"::1,::1,1,1,9e-19", "count '9e-19' is below 1e-18"},
      {"::1,::1,1,1,2x", "count '2x' is not a number"},
      {"\"::1,::1,1,1,1", "a quote is not closed"},
      {"\"::1\"x,::1,1,1,1", "src '\\\"::1\\\"x' is not"}};
  for (const auto& [row, cause] : rows) {
    EXPECT_THAT(fault("src,dst,port,ts,count\n::1,::1,1,1,1\n\n" + row),
                HasSubstr("line 4: " + cause));
  }
}

TEST(CsvBody, TakesNegativeTensorValuesOnlyAsCounts) {
  const std::string body = "mode1,mode2,mode3,value\n0,1,2,0\n0,1,2,-1.5\n";
  EXPECT_EQ(decode(body, Schema::tensor(3), Values::kCount).counts, (std::vector{0, -1.5}));
  EXPECT_THAT(fault(body, Schema::tensor(3)), HasSubstr("line 3: value '-1.5' is negative"));
  EXPECT_THAT(fault("mode1,mode2,mode3\n", Schema::tensor(3)), HasSubstr("no 'value' column"));
}

TEST(BinaryBody, HasTheDocumentedLayout) {
  const Bytes body(
      "\x89TCB\1\1\4\4\x10\2\2\0\1\0\0\0"
      "\x0a\0\0\1"
      "\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\1"
      "\xbb\1"
      "\x11\x0e"
      "\7",
      41);
  EXPECT_EQ(encode_binary({}, one_flow(443, 3601, 7)), body);
  EXPECT_EQ(decode(body), one_flow(443, 3600, 7));
}

TEST(BinaryBody, NamesTheEntryAndTheCause) {
  const Bytes good = encode_binary({}, one_flow(1, 1, 1));
  EXPECT_THAT(fault(encode_binary({}, one_flow(70'000, 1, 1))), HasSubstr("entry 1: port 70000"));
  EXPECT_THAT(fault(encode_binary({}, one_flow(1, ~0ULL, 1))), HasSubstr("entry 1: ts"));
  EXPECT_THAT(fault(encode_binary({}, one_flow(1, 1, NAN))), HasSubstr("is not a number"));
  EXPECT_THAT(fault(good + "x"), HasSubstr("its header calls for"));
  EXPECT_THAT(fault(Bytes(good).replace(4, 1, "\3")), HasSubstr("has format 3"));
  EXPECT_THAT(fault(good, Schema::tensor(3)), HasSubstr("has 4 modes"));
  EXPECT_THROW(decode_batch({}, Values::kLog1p, kBinaryType, "src,dst,port,ts\n"), Error);
}

TEST(Batch, IsLimitedInSizeInBothForms) {
  const Schema schema = Schema::tensor(3);
  Entries entries;
  while (entries.size() < kMaxBatchEntries) entries.append({Key{}, Key{}, Key{}}, 1);
  EXPECT_EQ(fault(encode_csv(schema, entries), schema), "accepted");
  entries.append({Key{}, Key{}, Key{}}, 1);
  EXPECT_THAT(fault(encode_csv(schema, entries), schema), HasSubstr("at most 1000000 entries"));
  EXPECT_THAT(fault(encode_binary(schema, entries), schema), HasSubstr("at most 1000000 entries"));
}

TEST(Batch, BothFormsReadBackAndSurviveDamage) {
  std::mt19937_64 random(1);
  for (int trial = 0; trial < 3000; ++trial) {
    const Schema schema = trial % 2 == 0 ? Schema::flows(60) : Schema::tensor(3 + trial % 3);
    const Entries entries = random_entries(random, schema);
    for (Bytes body : {encode_csv(schema, entries), encode_binary(schema, entries)}) {
      ASSERT_EQ(decode(body, schema), entries);
      body[random() % (trial % 5 == 0 ? 16 : body.size())] = random();
      fault(body, schema);
      fault(body.substr(0, random() % body.size()), schema);
    }
  }
}

TEST(Batch, UnsurePortsNeedToBeAskedFor) {
  for (const auto encode : {+[](const Schema& schema, const Entries& entries) {
                              return encode_binary(schema, entries);
                            },
                            +[](const Schema& schema, const Entries& entries) {
                              return encode_csv(schema, entries);
                            }}) {
    const auto with_unsure = [&](const Entries& entries) {
      return decode_batch({}, Values::kLog1p, "", encode({}, entries), Ports::kWithUnsure);
    };
    for (const uint64_t label : {65'536, 65'536 + 443, 131'071}) {
      const Entries entries = one_flow(label, 3600, 2);
      EXPECT_EQ(with_unsure(entries), entries);
      EXPECT_THAT(fault(encode({}, entries)), HasSubstr("65535"));
    }
    EXPECT_THROW(with_unsure(one_flow(131'072, 3600, 2)), Error);
  }
}

}  // namespace
}  // namespace tidecp::flows
