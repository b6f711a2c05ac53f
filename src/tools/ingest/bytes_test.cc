// What depends on a log's file, and so cannot be tested on the parsers alone.

#include <gmock/gmock.h>

#include <sstream>

#include "tools/ingest/read/unpacker.h"
#include "tools/ingest/testing.h"

namespace tidecp::ingest {
namespace {

using testing::HasSubstr;

class BytesTest : public IngestTest {
 protected:
  FakeCluster cluster_;
};

TEST_F(BytesTest, AFileThatIsNoTextIsRefusedWithTheCause) {
  for (const auto& [text, cause] :
       {std::pair("\xff\xfes", "UTF-16"), {"\x1f\x8b and then no gzip", "damaged"}}) {
    write("log", text);
    EXPECT_EQ(run(cluster_).failed_files, 1);
    EXPECT_THAT(messages_, HasSubstr(cause));
  }
  EXPECT_TRUE(cluster_.all().empty());
}

// The first member has a name and an extra field, as bgzip's do.
TEST_F(BytesTest, GzipMayComeAByteAtATime) {
  const auto gzip = [&](std::string_view text) {
    std::filesystem::remove(folder_ / "a.gz");
    append_gzip("a.gz", text);
    return (std::stringstream() << std::ifstream(folder_ / "a.gz").rdbuf()).str();
  };
  const std::string one(100'000, 'a');
  Bytes packed = gzip(one);
  packed[3] = 4 | 8;
  packed.insert(10, Bytes("\3\0xyzconn.log\0", 14));
  packed += gzip("b") + Bytes(3, '\0') + gzip("c");
  for (const size_t step : {size_t{1}, size_t{7}, packed.size()}) {
    const std::unique_ptr<Unpacker> unpacker = Unpacker::of(packed);
    Bytes given;
    Bytes text;
    for (size_t at = 0; at < packed.size(); at += step) {
      given += packed.substr(at, step);
      while (unpacker->unpack(given, text)) {
      }
    }
    EXPECT_TRUE(text == one + "bc");
    EXPECT_FALSE(unpacker->is_in_member());
  }
}

TEST_F(BytesTest, ALastLineWhoseTimeIsCutIsNotSent) {
  write("log", "src,dst,port,ts\n10.0.0.1,10.0.0.2,80,1700000000\n::1,::2,1,170000");
  const Totals totals = run(cluster_);
  EXPECT_EQ(totals.sent, 1);
  EXPECT_THAT(totals.summary(), HasSubstr("1 left for a later run"));
  EXPECT_THAT(messages_, HasSubstr("line 3: it is cut short"));
}

TEST_F(BytesTest, AnEntryThatWaitedIsNotSentAgainWhenTheLogGrows) {
  write("log", "ts,sa,da,sp,dp,pr\n");
  for (int i = 0; i < 12; ++i) {
    append("log",
           fmt::format("{0},::1,::2,{1},50051,udp\n{0},::1,::2,{1},53,udp\n", i, 40'000 + i));
    EXPECT_EQ(run(cluster_).sent, 2);
    EXPECT_EQ(messages_, "");
  }
}

TEST_F(BytesTest, OtherZeekLogsInAFolderArePassedOver) {
  for (const char* name : {"dns.log", "modbus.00:00:00-01:00:00.log"}) {
    write(name,
          R"({"ts":1,"id.orig_h":"::1","id.resp_h":"::2","id.resp_p":53,"uid":"C1","func":1})");
  }
  write("log", "#path\thttp\n#fields\tts\tsrc\tdst\tport\n1\t::1\t::2\t80\n");
  const Totals totals = run(cluster_);
  EXPECT_EQ(totals.sent, 0);
  EXPECT_EQ(totals.tally.others, 3);
  EXPECT_EQ(totals.failed_files, 0);
}

TEST_F(BytesTest, RealLogsGiveTheirKnownCounts) {
  const char* const named = std::getenv("TIDECP_DATA");
  const std::filesystem::path data = named != nullptr ? named : TIDECP_SAMPLES;
  if (!std::filesystem::exists(data)) GTEST_SKIP() << data << " is absent";
  plan_.paths = {data / "formats/nfdump.csv.gz"};
  EXPECT_EQ(run(cluster_).tally.rows(), 4593);
  const tensor::Entries flows = cluster_.all();
  EXPECT_LT(std::ranges::count(flows.keys[flows::kSrc], *flows::parse_address("147.32.82.62")), 20);

  plan_.paths = {data / "one-host-72h", data / "three-hosts-labelled"};
  const Totals totals = run(cluster_);
  EXPECT_EQ(totals.tally.portless, 14253 + 225);
  EXPECT_EQ(totals.sent, 105918 + 20058 - totals.tally.portless);
  EXPECT_EQ(run(cluster_).sent, 0);
  EXPECT_EQ(messages_, "");
}

TEST_F(IngestTest, ADownloadInPartsMayTakeHours) {
  std::ofstream writer(folder_ / "a");
  writer << std::string(1 << 17, 'x');
  writer.seekp(1 << 22) << "x" << std::flush;
  const Handle file(folder_ / "a");
  const time_t later = std::time(nullptr) + 36'000;
  EXPECT_TRUE(file.is_being_filled(false, later));
  writer.close();
  EXPECT_FALSE(file.is_being_filled(false, later));
}

}  // namespace
}  // namespace tidecp::ingest
