#include <gmock/gmock.h>

#include <random>

#include "flows/batch.h"
#include "tools/parsers/reader.h"

namespace tidecp::parsers {
namespace {

using testing::HasSubstr;

constexpr std::string_view kTwoFlows =
    "10.0.0.1,10.0.0.2,80,1699999200,1\n2001:db8::1,10.0.0.3,53,1700002800,1\n";

class FormatTest : public testing::Test {
 protected:
  // The flows of a log, as CSV with counts. Leaves its complaints or its refusal in `messages_`.
  std::string read(std::string_view text) {
    messages_.clear();
    is_refused_ = false;
    Reader reader(options_, {.complain = [&](uint64_t line, std::string_view fault) {
                    messages_ += fmt::format("line {}: {}\n", line, fault);
                  }});
    Output out;
    try {
      reader.read(text, out);
      reader.finish(out);
    } catch (const Error& error) {
      messages_ += error.what();
      is_refused_ = true;
    }
    tally_ = reader.tally();
    std::string csv;
    for (const Flow& flow : out.flows) {
      for (int mode = 0; mode < options_.schema.modes(); ++mode) {
        csv += options_.schema.format_label(mode, flow.cell[mode]) + ',';
      }
      csv += fmt::format("{}\n", flow.count);
    }
    return csv;
  }

  Options options_;
  Tally tally_;
  std::string messages_;
  bool is_refused_ = false;
};

TEST_F(FormatTest, EveryFormGivesTheSameEntries) {
  for (const std::string_view text : {
           "src,dst,port,ts\n10.0.0.1,10.0.0.2,80,1700000000\n2001:db8::1,10.0.0.3,53,1700003000",
           "\xef\xbb\xbfsep=;\r\nTime;Dst Port;\"Dst IP\";SRC_IP;note;\r\n"
           "2023-11-14 22:13;80.0;10.0.0.2;::ffff:10.0.0.1;\"a;\"\"b\"\"\r\nc\";\r\n;;;;\r\n"
           "2023-11-15T00:03:20,5+01:00; 53 ;10.0.0.3;2001:DB8:0::1;5\" disk\r\n",
           "src\tdst\tport\tts\r10.0.0.1\t10.0.0.2\t80\t1700000000123\r\r"
           "ts,port,dst,src\r2023/11/14 23:03:20 UTC,53,10.0.0.3,2001:db8::1\r",
           "#separator "
           "\\x09\n#path\tconn\n#fields\tts\tid.orig_h\tid.orig_p\tid.resp_h\tid.resp_p\tproto\tx\n"
           "1700000000.5\t10.0.0.1\t22\t10.0.0.2\t80\ttcp\t\"\n1700000001\t10.0.0.1\t8\t10.0.0."
           "2\t0\ticmp\t-\n"
           "1700003000.5\t2001:db8::1\t9\t10.0.0.3\t53\tudp\t-\n#close\t2023\n",
           R"({"ts":1700000000.5,"id.orig_h":"10.0.0.1","id.resp_h":"10.0.0.2","id.resp_p":80}
              {"timestamp":"2023-11-14T22:13:20Z","src_ip":"::1","dest_ip":"::2","proto":"IPv6-ICMP"}
              {"@timestamp":"2023-11-14T23:03:20.1+0000","source":{"ip":"2001:db8::1"},"destination":{"ip":"10.0.0.3","port":"53"}})",
       }) {
    EXPECT_EQ(read(text), kTwoFlows) << text;
    EXPECT_EQ(messages_, "");
  }
}

TEST_F(FormatTest, FlagsNameColumnsAndTimes) {
  options_.mapping = parse_mapping({{"src=client", "dst=Server", "count=hits"}});
  options_.fields = {"client", "server", "port", "ts", "hits"};
  options_.times = {"%d/%m/%Y %H:%M", absl::FixedTimeZone(3600)};
  EXPECT_EQ(read("10.0.0.1,10.0.0.2,80,14/11/2023 23:13,7\n::1,::2,1,14/11/2023 23:13,0\n"),
            "10.0.0.1,10.0.0.2,80,1699999200,7\n");
  EXPECT_EQ(tally_.zeros, 1);
  EXPECT_THROW(parse_mapping({{"source=a"}}), Error);
}

TEST_F(FormatTest, ATimeFormatNeedsNoPunctuation) {
  options_.times = {"%Y%m%d%H%M%S", absl::UTCTimeZone()};
  EXPECT_EQ(read("src,dst,port,ts\n::1,::2,80,20231114221320\n"), "::1,::2,80,1699999200,1\n");
}

TEST_F(FormatTest, ACountThatZeekLeftUnsetIsZeroInJsonToo) {
  const std::string_view text =
      R"({"ts":1,"id.orig_h":"::1","id.resp_h":"::2","id.resp_p":80}
         {"ts":2,"id.orig_h":"::1","id.resp_h":"::2","id.resp_p":81,"orig_bytes":null}
         {"ts":3,"id.orig_h":"::1","id.resp_h":"::2","id.resp_p":82,"orig_bytes":7})";
  options_.mapping = parse_mapping({{"count=orig_bytes"}});
  EXPECT_EQ(read(text), "::1,::2,82,0,7\n");
  EXPECT_EQ(tally_.zeros, 2);
  EXPECT_EQ(messages_, "");

  options_.mapping = parse_mapping({{"count=orig_byte"}});
  EXPECT_EQ(read(text), "");
  EXPECT_THAT(messages_, HasSubstr("no column"));
}

TEST_F(FormatTest, IcmpTypesAreNeverPorts) {
  const std::string_view text = "src,dst,port,ts,proto\n::1,::2,3.3,7200,1\n::1,::2,8,7200,ICMP6\n";
  EXPECT_EQ(read(text), "");
  EXPECT_EQ(tally_.portless, 2);
  options_.portless = true;
  EXPECT_EQ(read(text), "::1,::2,0,7200,1\n::1,::2,0,7200,1\n");
}

TEST_F(FormatTest, RepliesAreLeftOutOfOneWayFlows) {
  EXPECT_EQ(read("ts,sa,da,sp,dp,pr,flg\n"
                 "0,::2,::1,443,50000,TCP,...AP.SF\n"  // Exported before its request.
                 "0,::1,::2,50000,443,TCP,...AP.SF\n"
                 "0,::3,::2,53,8080,TCP,......S.\n"  // A scan from a low port.
                 "0,::2,::3,8080,53,TCP,...A.R..\n"
                 "0,::1,::2,40000,50051,UDP,........\n"
                 "0,::2,::1,50051,40000,UDP,........\n"
                 "Summary\nflows,bytes,packets\n6,1,1\n"),
            "::1,::2,443,0,1\n::3,::2,8080,0,1\n::1,::2,50051,0,1\n");
  EXPECT_EQ(tally_.replies, 3);
  EXPECT_EQ(messages_, "");
}

TEST_F(FormatTest, BetweenHighPortsTheFlowThatBeganFirstIsTheRequest) {
  std::mt19937 random(1);
  std::vector<std::pair<size_t, std::string>> rows;
  for (size_t i = 0; i < 3000; ++i) {
    const size_t port = 40'000 + i;
    rows.emplace_back(i + random() % 100,
                      fmt::format("{}.25,::1,::2,{},50051,udp\n", 10 + i, port));
    if (i % 7 == 0) continue;
    rows.emplace_back(i + random() % 100, fmt::format("{}.3,::2,::1,50051,{},udp\n", 10 + i, port));
  }
  std::ranges::sort(rows);
  // In a log's first seconds, the opposite of a lone flow may lie in the log before.
  std::string text = "ts,sa,da,sp,dp,pr\n1,::3,::4,40000,53,udp\n";
  for (const auto& [place, row] : rows) text += row;
  std::string expected;
  for (size_t i = 0; i < 3000; ++i) expected += "::1,::2,50051,0,1\n";
  EXPECT_TRUE(read(text) == "::3,::4,53,0,1\n" + expected);
  EXPECT_EQ(tally_.entries, 1 + 3000);
  EXPECT_EQ(tally_.replies, rows.size() - 3000);
}

TEST_F(FormatTest, JsonIsReadWithEscapesAndRefusedWhenTorn) {
  EXPECT_EQ(read(R"({"ts":"1970\/01\/01 02:00", "a\"b":{}, "\u0073rc" : "::1","dst":"::2","port":1 }
                    {"ts":7200,"src":"::1","dst":"::2","port":2{"ts":0,"src":"::1","dst":"::2","port":3}
                    {"ts":7200,"src":"::1","dst":"::2","port":4}{"ts":0}
                    {"ts":7200,"src":"::1","dst":"::2","port":5,"x":{"y":1}
                    {"ts":7200,"src":"::1","dst":"::2","port":6,"proto":"\uff54cp","x":[{"y":1}]}
                    {"ts":7200,"srcs":"::3","src":"::1","dst":"::2","port":7,"x":[{"y":1}]})"),
            "::1,::2,1,7200,1\n::1,::2,6,7200,1\n::1,::2,7,7200,1\n");
  EXPECT_EQ(tally_.broken, 3);
}

TEST_F(FormatTest, ADamagedProtocolIsBrokenAndNotPortless) {
  EXPECT_EQ(read("ts,sa,da,sp,dp,pr\n0,::1,::2,40000,80,TCP.\n0,::1,::2,40000,81,TCP\n"),
            "::1,::2,81,0,1\n");
  EXPECT_THAT(messages_, HasSubstr("line 2: proto 'TCP.' is not a protocol"));
}

TEST_F(FormatTest, NfdumpsOwnProtocolNamesAndItsNewerHeaderAreRead) {
  EXPECT_EQ(read("ts,sa,da,sp,dp,pr\n0,::1,::2,0,0,Frag6\n0,::1,::2,0,0,RSVP\n0,::1,::2,0,0,L2TP\n"
                 "0,::1,::2,40000,2905,SCTP\n"
                 "firstSeen,duration,proto,srcAddr,srcPort,dstAddr,dstPort,packets,bytes,flows\n"
                 "2026-01-01 01:00:00.250,0.000,6,::1,50000,::2,443,1,60,1\n"
                 "2026-01-01 01:00:00.251,0.000,6,::2,443,::1,50000,1,60,1\n"
                 "2026-01-01 01:00:00.300,0.000,1,::1,0,::2,3.3,1,60,1\n"),
            "::1,::2,2905,0,1\n::1,::2,443,1767229200,1\n");
  EXPECT_EQ(tally_.portless, 4);
  EXPECT_EQ(messages_, "");
}

TEST_F(FormatTest, BrokenRowsAreReportedWithTheirLines) {
  EXPECT_EQ(
      read("Flows of Tuesday\nsrc,dst,port,ts\nhost,::2,1,0\n\"::1,::2,1,0\n"
           "10.0.0.1,10.0.0.2,80,1700000000\n::1,::2,65536,0\n::1,::2,1,01/02/2024\n::1,::2,1\n"
           "::1,::2,1,202401020304\n2001:db8::1,10.0.0.3,53,1700003000\n"),
      kTwoFlows);
  EXPECT_EQ(tally_.broken, 7);
  for (const char* part : {"line 1: this is above", "line 3: src", "line 4: the quote",
                           "line 6: port", "line 7: ts", "line 8: it has 3", "line 9: ts"}) {
    EXPECT_THAT(messages_, HasSubstr(part));
  }
}

TEST_F(FormatTest, ATitleThatLooksLikeAMessageHidesNoTable) {
  EXPECT_EQ(read("filter: src=any dst=any port=80\nsrc,dst,port,ts\n::1,::2,80,0\n"),
            "::1,::2,80,0,1\n");
}

TEST_F(FormatTest, OtherFilesAreRefusedWithTheCause) {
  for (const auto& [text, cause] : std::map<std::string, std::string>{
           {"Some words.\nMore words.\n", "no line names the columns"},
           {"src,dst,ts\n::1,::2,0\n", "no column for port"},
           {"src,dst,port,ts,SRC\n::1,::2,0,0,::3\n", "two columns for src"},
           {"src,dst,port,ts\na,b,c,d\n", "line 2: src"},
           {"{\"a\": 1}\n{}\n", "no column for src"},
           {"[{\"ts\": 1}, {\"ts\": 2}]\n", "jq -c"},
           {"src,dst,port,ts\n::1,::2,1,45356.42\n", "line 2: ts"},
           {"src;dst;port;ts;count\n::1;::2;1;0;1.200\n", "thousands"}}) {
    EXPECT_EQ(read(text), "");
    EXPECT_TRUE(is_refused_);
    EXPECT_THAT(messages_, HasSubstr(cause));
  }
}

TEST_F(FormatTest, TensorFilesAllowIndexZeroAndRefuseNan) {
  options_.schema = flows::Schema::tensor(3);
  EXPECT_EQ(read("# by hand\n0 1 2 0.5\n0\t1  2 1e1\n1 1 1 nan\n1 1 1\n-1 1 1 1\n"),
            "0,1,2,0.5\n0,1,2,10\n");
  EXPECT_EQ(tally_.broken, 3);
  EXPECT_THAT(messages_, HasSubstr("line 4: value"));
}

TEST_F(FormatTest, DamagedLogsGiveOnlyEntriesThatAClusterTakes) {
  std::mt19937 random(1);
  const std::string_view noise = "\"\n\r,;\t #{}[]:.-e0";
  for (int round = 0; round < 600; ++round) {
    std::string text =
        round % 2 ? "ts,sa,da,sp,dp,pr,count\n1.5,::1,\"::2\",999,80,tcp,2\n7,::1,::2,9,8,17,1\n"
                  : R"({"ts":1.5,"src":"::1","dst":"::2","port":80,"x":{"y":[]}})";
    for (int i = 0; i < 2; ++i) text[random() % text.size()] = noise[random() % noise.size()];
    const std::string csv = "src,dst,port,ts,count\n" + read(text);
    if (tally_.entries > 0)
      EXPECT_EQ(flows::decode_csv({}, {}, csv).size(), tally_.entries) << text;
  }
}

}  // namespace
}  // namespace tidecp::parsers
