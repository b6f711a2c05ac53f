// The records of exporters and firewalls, and how they are tied into connections.

#include <algorithm>

#include "testing/fuzz/scene.h"
#include "testing/fuzz/target.h"
#include "tools/parsers/reader.h"

namespace tidecp::fuzz {
namespace {

// Reads the text whole, or a line at a time as a follower may.
std::vector<parsers::Flow> flows_of(std::string_view text, bool by_lines) {
  constexpr parsers::Limits kLimits{.connections = 10};
  const parsers::Options options{.year = "2026"};
  parsers::Reader reader(options, {.past = std::make_shared<parsers::Past>(kLimits)});
  parsers::Output out;
  while (!text.empty()) {
    const size_t size = std::min(by_lines ? text.find('\n') : text.npos, text.size() - 1) + 1;
    reader.read(text.substr(0, size), out);
    text.remove_prefix(size);
  }
  reader.finish(out);
  check(out.flows.size() == reader.tally().entries && reader.tally().left == 0,
        "the tally counts the flows");
  check(std::ranges::is_sorted(out.flows, {}, &parsers::Flow::record),
        "flows have the order of their records");
  return out.flows;
}

void read_connections(BytesView bytes) {
  // The first line settles the line ending, so that a cut at a line feed is a cut between lines.
  const std::string text = "\n\n#\n" + std::string(bytes);
  const auto is_same = [](const parsers::Flow& a, const parsers::Flow& b) {
    return a.cell == b.cell && a.record == b.record && a.seconds == b.seconds;
  };
  check(std::ranges::equal(flows_of(text, false), flows_of(text, true), is_same),
        "a log that is followed gives the flows that it gives at once");
}

void read_site_map(BytesView bytes) {
  const parsers::SiteMap map = parsers::SiteMap::parse(bytes);
  constexpr std::array<std::string_view, 1> kNames{"10.9.9.1"};
  if (const std::optional<Key> site = map.find(kNames)) map.name_of(*site);
}

std::vector<Bytes> sample_site_maps() {
  return {"exporter,site\n10.9.9.1,north\n::1,-\n*,south\n", "\"fw 1\";a\r\n10.9.9.1;b\r\n"};
}

std::vector<Bytes> sample_logs() {
  // NOLINTBEGIN(bugprone-suspicious-missing-comma): a log has several lines.
  return {
      "ts,te,sa,da,sp,dp,pr,flg,evt,ra\n1700000000,1700000059,::1,::2,40000,50051,TCP,APS,,a\n"
      "1700000000,1700000059,::2,::1,50051,40000,TCP,APS,,a\n"
      "1700000060,1700000119,::1,::2,40000,50051,TCP,AP,DELETE,b\n",
      "start_time,duration,src,dst,sport,dport,bytes,sampling_rate\n1700000000,0:01.5,::2,::1,80,"
      "40000,1,1\n"
      "1700000000,9,::1,::2,40000,80,2,1\n1700000009,9,::2,::1,80,40000,2,64\n",
      R"(<189>date=2026-01-01 time=00:00:05 tz="+0100" logid="13" type="traffic" srcip=::1 )"
      R"(srcport=9 dstip=::2 dstport=443 sessionid=5 proto=6 action="close" duration=3)",
      "<134>1 2026-01-01T00:00:05Z fw filterlog 1 - - 5,,,1,em0,match,block,in,4,0x0,,64,1,0,DF,6,"
      "tcp,60,10.0.0.1,10.0.0.2,50000,443,0,S,1\n"
      "Jan  1 00:00:05 h kernel: IN=a OUT= SRC=::1 DST=::2 LEN=9 PROTO=TCP SPT=1 DPT=2 SYN\n"
      "Jan 01 2026 00:00:05: %ASA-6-302013: Built outbound TCP connection 9 for a:10.0.0.2/443 to "
      "b:10.0.0.1/50000\n"
      "CEF:0|a|b|1|2|c|3|rt=1700000000000 msg=a\\=b c src=::1 dst=::2 dpt=443\n"
      "1,2026/01/01 00:00:30,1,TRAFFIC,end,1,,::1,::2,,,,,,,,,,,,,,1,1,50000,443,,,,tcp,allow\n",
      R"({"records":[{"flowTuples":["1767225605000,::1,::2,50000,443,6,O,B,NX",)"
      R"("1767225605,::1,::2,50000,443,T,O,A,E"]}]})",
      R"({"flow":{"time":1767225605,"verdict":1,"IP":{"source":"::1","destination":"::2"},)"
      R"("l4":{"TCP":{"source_port":9,"destination_port":4,"flags":{"SYN":true}}}}})",
      "#Fields: date time action protocol src-ip dst-ip src-port dst-port tcpflags tcpsyn\n"
      "2026-01-01 00:00:05 DROP TCP ::1 ::2 50000 3389 S 1\n",
  };
  // NOLINTEND(bugprone-suspicious-missing-comma)
}

}  // namespace

Targets parser_targets() {
  return {{"connections", read_connections, sample_logs},
          {"site_map", read_site_map, sample_site_maps}};
}

}  // namespace tidecp::fuzz
