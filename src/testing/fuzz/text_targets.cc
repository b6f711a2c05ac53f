// What comes from outside the cluster: HTTP requests, the bodies of batches, and flow logs.

#include <absl/cleanup/cleanup.h>
#include <sys/mman.h>
#include <unistd.h>

#include <boost/json/parse.hpp>
#include <sstream>

#include "access/oidc/id_token.h"
#include "access/oidc/settings.h"
#include "flows/batch.h"
#include "networks/csv.h"
#include "serve/call.h"
#include "serve/limits.h"
#include "serve/message.h"
#include "testing/fuzz/scene.h"
#include "testing/fuzz/target.h"
#include "tools/forward/relp_frame.h"
#include "tools/ingest/read/scanner.h"

namespace tidecp::fuzz {
namespace {

using flows::encode_binary;
using flows::encode_csv;
using flows::Schema;
using tensor::Values;

// The first byte says how many bytes arrive at a time.
void read_request(BytesView bytes) {
  wire::Reader reader(bytes);
  const size_t step = static_cast<uint8_t>(reader.raw(1)[0]) + 1;
  const BytesView request = reader.rest();
  serve::Message message;
  try {
    for (size_t used = 0, arrived = 0; !message.is_whole();) {
      const size_t taken = message.parse(request.substr(used, arrived - used));
      used += taken;
      check(message.body().size() <= used, "a body is no longer than what was sent");
      if (taken > 0) continue;
      if (arrived == request.size()) throw Error(Code::kInvalid, "the request is cut short");
      arrived = std::min(arrived + step, request.size());
    }
    check(message.field_bytes() <= 2 * serve::kMaxHeaderBytes, "a header's memory is bounded");
    serve::Call call(message);
    call.match("/v1/versions/{version}/rows/{mode=src}/{label}");
    call.accept(serve::of_a_read({{"add", serve::Argument::kList}, {"seconds"}}));
    call.query();
    call.list("add");
    call.real("seconds", 0, serve::kMaxPinSeconds);
    call.reply(serve::json::object{{"label", call.takes("label") && call.text("label")}});
  } catch (const serve::Rejection& rejection) {
    message.reply(rejection.status(), "text/plain", rejection.what());
    check(!message.keeps_alive(), "no request follows one that is malformed");
    throw Error(Code::kInvalid, "{}", rejection.what());
  } catch (const Error& error) {
    throw error.code() == Code::kNotFound ? Error(Code::kInvalid, "{}", error.what()) : error;
  }
}

std::vector<Bytes> sample_requests() {
  return {"~GET /v1/versions/7/rows/src/%3A%3A1?allow_stale=1&add=a,b HTTP/1.1\r\nHost: a\r\n\r\n",
          "\tPOST /v1/pins?seconds=1.5 HTTP/1.0\r\nContent-Length: 3\r\n\r\nabc",
          "\nPUT /v1/batches/p/0 HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n"
          "3;a=b\r\nsrc\r\n0\r\nNote: last\r\n\r\n"};
}

// The first byte picks a generic tensor or flows.
Schema take_schema(BytesView& bytes) {
  wire::Reader reader(bytes);
  const Schema schema = reader.raw(1) == "t" ? Schema::tensor(4) : Schema::flows();
  bytes = reader.rest();
  return schema;
}

void decode_body(BytesView bytes) {
  const Schema schema = take_schema(bytes);
  const tensor::Entries entries = flows::decode_batch(schema, Values::kCount, "", bytes);
  const flows::BatchSites sites = flows::decode_sites(schema, bytes);
  check(sites.names.empty() || sites.of_entries.size() == entries.size(), "each entry has a site");
  for (const Bytes& again : {encode_csv(schema, entries), encode_binary(schema, entries)}) {
    bool same = false;
    try {
      same = flows::decode_batch(schema, Values::kCount, "", again) == entries;
    } catch (const Error& error) {
      crash(error.what());
    }
    check(same, "a batch that was accepted reads back the same in both forms");
  }
}

std::vector<Bytes> sample_bodies() {
  const tensor::Entries entries = sample_flows(5, 0);
  tensor::Entries cells;
  cells.append({Key{0, 1}, Key{0, 300}, Key{0, 70'000}, Key{0, 1ULL << 40}}, -2.5);
  return {
      "f" + encode_csv({}, entries), "f" + encode_binary({}, entries),
      "f" + encode_binary({}, entries, {{"north", ""}, std::vector<uint16_t>(entries.size(), 1)}),
      "t" + encode_csv(Schema::tensor(4), cells), "t" + encode_binary(Schema::tensor(4), cells)};
}

void read_log(BytesView bytes) {
  const parsers::Options options{.schema = take_schema(bytes)};
  const int file = memfd_create("log", 0);
  const absl::Cleanup close_file = [file] { close(file); };
  check(write(file, bytes.data(), bytes.size()) == bytes.size(), "there is memory for the log");
  ingest::Input input(
      std::make_shared<const ingest::Handle>(fmt::format("/proc/self/fd/{}", file)));
  ingest::Scanner scanner(input, options,
                          {.reader = {.complain = [](uint64_t, std::string_view) {}}});
  while (scanner.read(ingest::Scanner::End::kAny)) scanner.drop(scanner.window().size());
}

std::vector<Bytes> sample_logs() {
  // NOLINTBEGIN(bugprone-suspicious-missing-comma): a log has several lines.
  return {
      "fsrc,dst,port,ts,count\n10.0.0.1,2001:db8::1,80,1700000000,2\n",
      "fsep=;\r\nTime;Dst Port;\"Dst IP\";SRC_IP;note\r\n"
      "2023-11-15T00:03:20.5+01:00;80;10.0.0.2;::ffff:10.0.0.1;\"a;\"\"b\r\nc\"\r\n",
      "f#separator \\x09\n#path\tconn\n#unset_field\t-\n"
      "#fields\tts\tid.orig_h\tid.orig_p\tid.resp_h\tid.resp_p\tproto\n"
      "1700000000.5\t10.0.0.1\t22\t10.0.0.2\t80\ttcp\n1700000001\t::1\t8\t::2\t0\ticmp\n#close\n",
      R"(f{"ts":1700000000.5,"id":{"orig_h":"10.0.0.1","resp_h":"10.0.0.2","resp_p":80}})",
      "fts,te,td,sa,da,sp,dp,pr,flg,ipkt\n"
      "2023-11-14 22:13:20,2023-11-14 22:13:21,1,10.0.0.1,10.0.0.2,50000,443,TCP,....S.,3\n"
      "2023-11-14 22:13:20,2023-11-14 22:13:21,1,10.0.0.2,10.0.0.1,443,50000,TCP,.A..S.,3\n",
      "t# A comment\n1 0 3 4 2.5\n",
  };
  // NOLINTEND(bugprone-suspicious-missing-comma)
}

void read_networks(BytesView bytes) {
  const auto stored = [](BytesView text) {
    const networks::Table table = networks::parse_csv(text).table;
    table.addresses_of([](std::string_view site) { return site == "north"; });
    networks::Table::Finder(table).name_of({flows::ipv4(0x0a000001), "north"});
    Bytes out;
    append_csv(out, table);
    return out;
  };
  const Bytes first = stored(bytes);
  try {
    const Bytes second = stored(first);
    check(std::ranges::is_permutation(first, second), "a stored table reads back the same");
  } catch (const Error& error) {
    crash(error.what());
  }
}

std::vector<Bytes> sample_networks() {
  return {"10.0.0.0/8,Office,north,a b\n10.0.0.0/8,'=1,south\n::/0@north\n2001:db8::1\n",
          "\xef\xbb\xbfName;Network\r\n\"a;\"\"b\r\nc\";192.0.2.0/24\r\n"};
}

void read_relp(BytesView bytes) {
  std::istringstream stream{std::string(bytes)};
  const auto frame = forward::RelpFrame::read(stream);
  if (!frame) throw Error(Code::kInvalid, "it is no frame");
  std::istringstream again(frame->text());
  check(forward::RelpFrame::read(again) == frame, "a frame reads as it was written");
}

std::vector<Bytes> sample_frames() { return {"2 rsp 6 200 OK\n", "0 serverclose 0\n"}; }

void read_sign_in_settings(BytesView bytes) {
  oidc::Settings::parse(bytes).rights_of(std::vector<std::string>{"a", "b"});
}

std::vector<Bytes> sample_sign_in_settings() {
  return {R"({"issuer": "https://a/b", "client_id": "c", "session_hours": 0.5, "groups": {
    "a": {"role": "read"}, "b": {"role": "analyst", "sites": ["north"]}}})"};
}

// A provider's keys, with the token as one more field.
void read_id_token(BytesView bytes) {
  boost::system::error_code ignored;
  const boost::json::value keys = boost::json::parse(bytes, ignored);
  oidc::verified_claims(oidc::text(keys, "token"), keys, {"https://a", "c", "n", 1000});
}

std::vector<Bytes> sample_id_tokens() {
  return {R"({"token": "eyJhbGciOiJFUzI1NiJ9.eyJpc3MiOiJodHRwczovL2EiLCJhdWQiOiJjIiwibm9uY2Ui)"
          R"(OiJuIiwiZXhwIjoyMDAwLCJzdWIiOiJzIn0.pDt6DIp16DUsy0n6dcb-TmGCGsCe5sSDPvV96waeBJlr)"
          R"(bJz8KPdaQgf_C18ny8mpOhB3G2-nrGcekkjYbGYPAw", "keys": [{"kty": "RSA", "n": "AQAB")"
          R"(, "e": "AQAB"}, {"kty": "EC", "crv": "P-256", "x": "QfGfmUl2cI4tSVKKw_gak1ZAtEOb)"
          R"(10WuG17tbPXa7b4", "y": "9WADp0_OJigdTxn3yJXCEJOkKIWsi6sIk7sfRVRfzDo"}]})"};
}

}  // namespace

Targets text_targets() {
  return {{"request", read_request, sample_requests},
          {"body", decode_body, sample_bodies},
          {"flow_log", read_log, sample_logs},
          {"networks", read_networks, sample_networks},
          {"sign_in_settings", read_sign_in_settings, sample_sign_in_settings},
          {"id_token", read_id_token, sample_id_tokens},
          {"relp", read_relp, sample_frames}};
}

}  // namespace tidecp::fuzz
