#include "serve/server.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <boost/json/parse.hpp>
#include <filesystem>
#include <thread>

#include "env/os/scratch_folder.h"
#include "env/os/tls.h"
#include "flows/batch.h"
#include "serve/fake_services.h"
#include "serve/json.h"
#include "tools/client/connection.h"

namespace tidecp::serve {
namespace {

using testing::HasSubstr;
using testing::StartsWith;

constexpr std::string_view kBatch = "src,dst,port,ts\n10.0.0.1,10.0.0.2,80,1700000000\n";

class Api : public testing::Test {
 protected:
  Api() { server_.start(); }

  client::Response get(const std::string& path) { return http_.get("/v1/versions/" + path); }
  client::Response put(const std::string& id, std::string_view body = kBatch) {
    return http_.put("/v1/batches/" + id, flows::kCsvType, body);
  }

  std::vector<std::string> kinds(const std::string& query) {
    const json::value document = get("latest/findings?" + query).json();
    std::vector<std::string> kinds;
    for (const json::value& finding : document.at("findings").as_array()) {
      kinds.emplace_back(finding.at("kind").as_string());
    }
    return kinds;
  }

  FakeServices services_;
  Server server_{services_.all(), {}};
  client::Connection http_{fmt::format("http://127.0.0.1:{}", server_.port()), {}};
};

TEST_F(Api, AcknowledgesABatchAndItsResend) {
  const std::string ack = R"({"producer": "a/b", "seq": 5, "entries": 1, "version": 43, )"
                          R"("outside_window": 0, "outside_history": 0, "ahead_of_clock": 0})";
  EXPECT_EQ(put("a%2Fb/5").body, ack + "\n");
  EXPECT_EQ(put("a%2Fb/5").body, ack + "\n");
  EXPECT_EQ(put("a%2Fb/5", "src,dst,port,ts\n::1,::2,81,1700000000\n").status, 409);
}

// Each change copies the list under the node's lock, so hundreds in a row would unseat a leader.
TEST_F(Api, PassesOnFewChangesOfTheKnownGoodListAtOnce) {
  std::atomic<int> under_way = 0;
  services_.findings.while_changing = [&] {
    EXPECT_LE(++under_way, 2);
    std::this_thread::sleep_for(10ms);
    --under_way;
  };
  std::array<std::jthread, 30> analysts;
  for (std::jthread& analyst : analysts) {
    analyst = std::jthread([&] {
      client::Connection http(fmt::format("http://127.0.0.1:{}", server_.port()), {});
      EXPECT_EQ(http.post("/v1/known-good?add=192.0.2.1").status, 200);
    });
  }
}

TEST_F(Api, TellsAProducerHowFarItHasGot) {
  for (const char* id : {"a/0", "a/1", "a/3", "b/2"}) put(id);
  const json::value producer = http_.get("/v1/producers/a").json();
  EXPECT_EQ(producer.at("admitted"), json::parse("[[0, 1], [3, 3]]"));
  EXPECT_EQ(producer.at("receipts").at(2),
            json::parse(R"({"first": 3, "last": 3, "entries": 1, "digest": "00000000000000ff"})"));
}

TEST_F(Api, RefusesBadBatchesAndStoresNothing) {
  const client::Response malformed = put("a/0", std::string(kBatch) + "\xff,10.0.0.2,80,1\n");
  EXPECT_EQ(malformed.status, 400);
  EXPECT_THAT(std::string(malformed.json().at("error").as_string()), HasSubstr("line 3"));
  for (const char* id : {"a/-1", "a/1.5", "a/9223372036854775808", "a%20b/0", "%C3%A9/0", "/0"}) {
    EXPECT_EQ(put(id).status, 400) << id;
  }
  EXPECT_EQ(put(std::string(129, 'a') + "/0").status, 400);
  EXPECT_EQ(http_.put("/v1/batches/a/0", "application/json", "{}").status, 415);
  EXPECT_TRUE(services_.batches.receipts("a").empty());
  EXPECT_EQ(put("a/9223372036854775807").status, 200);
}

TEST_F(Api, RefusesArgumentsThatAreInTheBody) {
  const std::string_view form = "application/x-www-form-urlencoded";
  const std::string_view object = "application/json";
  EXPECT_EQ(http_.post("/v1/known-good", form, "add=10.0.0.1").status, 400);
  EXPECT_EQ(http_.post("/v1/versions/latest/pin", form, "seconds=600").status, 400);
  EXPECT_THAT(http_.post("/v1/known-good?add=10.0.0.1", object, R"({"port": 123})").body,
              HasSubstr("port"));
  EXPECT_EQ(http_.post("/v1/verify", form, std::string(9000, ' ') + "seed=2").status, 400);
  EXPECT_EQ(http_.post("/v1/known-good?add=10.0.0.1", object, "{ }\n").status, 200);
}

TEST_F(Api, NamesAnUnknownArgumentAndThoseThatAreTaken) {
  EXPECT_EQ(http_.post("/v1/known-good?add=192.0.2.99&colour=red").json().at("error"),
            "unknown argument 'colour': this request takes add, remove");
  EXPECT_EQ(get("42/cells?src=10.0.0.1&mode2=5").json().at("error"),
            "unknown argument 'mode2': this request takes src, dst, port, hour, top, allow_stale, "
            "min_version");
  EXPECT_EQ(http_.get("/healthz?full").json().at("error"),
            "unknown argument 'full': this request takes none");
  EXPECT_EQ(put("a/0?dry_run=true").status, 400);
  EXPECT_TRUE(services_.batches.receipts("a").empty());
}

TEST_F(Api, RefusesAnArgumentThatWouldHaveNoEffect) {
  for (const std::string path :
       {"versions/latest?version=41", "versions/42?producer=a&covers=false",
        "versions/42?producer=", "versions/42/findings?kind=beacon&kind=port_scan",
        "versions/42/findings?host=", "versions/42/findings?host=,", "versions/42/findings?after=1",
        "findings?offset=1", "findings?version=42", "findings/1?top=1",
        "hosts/10.0.0.1/cells?src=10.0.0.2",
        "hosts/10.0.0.1/cells?dst=", "hosts/10.0.0.1/cells?after=,", "cluster?=1"}) {
    EXPECT_EQ(http_.get("/v1/" + path).status, 400) << path;
  }
  for (const std::string path :
       {"known-good", "known-good?add=&remove=", "known-good?add=10.0.0.1&remove=10.0.0.1/32",
        "versions/latest/pin?min_version=50"}) {
    EXPECT_EQ(http_.post("/v1/" + path).status, 400) << path;
  }
}

TEST_F(Api, TakesAnEmptyArgumentWhereThatMeansSomething) {
  for (const std::string path :
       {"cluster?", "producers?prefix=", "versions/42/findings?hide=&&top=1"}) {
    EXPECT_EQ(http_.get("/v1/" + path).status, 200) << path;
  }
  EXPECT_EQ(http_.post("/v1/known-good?add=10.0.0.1&remove=").status, 200);
}

TEST_F(Api, TellsBackpressureFromAnUnknownOutcome) {
  const client::Response refused = put("busy/0");
  EXPECT_EQ(refused.status, 429);
  EXPECT_EQ(refused.headers.at("retry-after"), "1");
  EXPECT_EQ(put("unsure/0").status, 503);
}

TEST_F(Api, DescribesAVersion) {
  const json::value version = get("latest").json();
  EXPECT_EQ(version, get("42").json());
  EXPECT_EQ(version, http_.post("/v1/versions/latest/pin?seconds=30").json());
  EXPECT_EQ(version.at("covers"), json::parse(R"({"sensor-a": [[0, 118], [120, 120]]})"));
  EXPECT_EQ(version.at("components").at(0), json::parse(R"({"id": 7, "weight": 12.5, "born": 1})"));
  EXPECT_THAT(get("42").body, HasSubstr(R"("staleness": {"seconds": 0.251, "batches_behind": 2)"));
}

TEST_F(Api, GivesEachFailureItsStatus) {
  const std::map<std::string, int> statuses = {{"41", 410},
                                               {"43", 404},
                                               {"newest", 400},
                                               {"latest?allow_stale=true&min_version=50", 503},
                                               {"latest?allow_stale=perhaps", 400},
                                               {"42/factors/dst", 410},
                                               {"latest/factors/dst", 503},
                                               {"42/factors/colour", 404},
                                               {"42/factors/src?format=xml", 400},
                                               {"42/rows/src/10.9.9.9", 404},
                                               {"42/rows/port/http", 400},
                                               {"42/components/8", 404},
                                               {"42/components/7?top=1001", 400},
                                               {"42/findings?hide=10.0.0.0/33", 400},
                                               {"42/lookup/10.9.9.9", 404},
                                               {"42/lookup/nonsense", 400},
                                               {"42/changes", 400},
                                               {"42/changes?since=13", 410},
                                               {"latest/changes?since=13", 410},
                                               {"42/changes?since=43", 400},
                                               {"latest/changes?since=43", 400},
                                               {"latest/changes?since=43&allow_stale=true", 503},
                                               {"latest/pin", 405},
                                               {"42/nothing", 404}};
  const std::map<int, json::value> codes = {{400, "invalid"},
                                            {404, "not_found"},
                                            {405, "wrong_method"},
                                            {410, "gone"},
                                            {503, "unavailable"}};
  for (const auto& [path, status] : statuses) {
    const client::Response response = get(path);
    EXPECT_EQ(response.status, status) << path;
    EXPECT_TRUE(response.json().at("error").is_string()) << path;
    EXPECT_EQ(response.json().at("code"), codes.at(status)) << path;
  }
  EXPECT_EQ(http_.post("/v1/versions/latest/pin?seconds=3601").status, 400);
  EXPECT_EQ(http_.post("/v1/versions/latest/pin?seconds=nan").status, 400);
}

TEST_F(Api, StampsEveryReplyThatHasModelData) {
  for (const std::string path :
       {"", "/factors/src", "/factors/hour", "/rows/port/80", "/findings", "/components",
        "/components/7", "/components/7/cells", "/lookup/80", "/changes?since=1"}) {
    const client::Response response = get("latest" + path);
    ASSERT_EQ(response.status, 200) << path;
    EXPECT_EQ(response.headers.at("tidecp-version"), "42");
    EXPECT_EQ(response.headers.at("tidecp-staleness-seconds"), "0.251");
  }
}

TEST_F(Api, ExportsAFactorInEachFormat) {
  EXPECT_EQ(get("42/factors/src?format=csv").body, "src,7,9\n10.0.0.1,1,0\n2001:db8::1,0,1\n");
  EXPECT_EQ(get("42/factors/src?format=labels").body, "10.0.0.1\n2001:db8::1\n");
  const Bytes npy = get("42/factors/port?format=npy").body;
  EXPECT_THAT(npy, StartsWith("\x93NUMPY"));
  EXPECT_THAT(npy, HasSubstr("'shape': (100, 2,)"));
  EXPECT_EQ(npy.size(), 128 + 100 * 2 * sizeof(float));
}

TEST_F(Api, ReadsRowsAndComponents) {
  EXPECT_THAT(get("42/rows/port/80").body, HasSubstr(R"("label": 80, "values": [1, 0.1])"));
  EXPECT_EQ(get("42/rows/src/2001%3Adb8::1").json().at("label"), "2001:db8::1");
  EXPECT_EQ(get("42/components/7?top=1").json().at("top").at("dst"),
            json::parse(R"([{"label": "192.0.2.1", "value": 1}])"));
  const json::value cells = get("42/components/9/cells?top=1").json().at("cells");
  ASSERT_EQ(cells.as_array().size(), 1);
  EXPECT_EQ(cells.at(0).at("count"), 12);
  EXPECT_EQ(cells.at(0).at("modelled"), 0.7);
}

TEST_F(Api, LooksUpALabelInEveryComponent) {
  const json::value port = get("42/lookup/80").json().at("modes").at("port");
  EXPECT_EQ(port.at(0).at("id"), 7);
  EXPECT_EQ(port.at(1).at("id"), 9);
  EXPECT_EQ(get("42/lookup/192.0.2.2").json().at("modes").at("dst").as_array().size(), 1);
}

TEST_F(Api, SaysWhatChangedSinceAnExpiredVersion) {
  const json::value changes = get("latest/changes?since=30").json();
  EXPECT_EQ(changes.at("born"), json::parse(R"([{"id": 9, "weight": 7, "born": 40}])"));
  EXPECT_EQ(changes.at("retired"), json::parse(R"([{"id": 3, "born": 1, "retired": 40}])"));
}

TEST_F(Api, FiltersFindings) {
  EXPECT_THAT(kinds(""), testing::UnorderedElementsAre("beacon", "port_scan"));
  EXPECT_THAT(kinds("hide=172.16.0.1,10.0.0.0/8"), testing::ElementsAre("port_scan"));
  EXPECT_THAT(kinds("hide=2001:db8::/32&hide=192.0.2.1"), testing::IsEmpty());
  EXPECT_THAT(kinds("hide=192.0.2.0/24"), testing::ElementsAre("port_scan"));
  EXPECT_THAT(kinds("since=39"), testing::ElementsAre("port_scan"));
  EXPECT_THAT(kinds("kind=beacon"), testing::ElementsAre("beacon"));
}

TEST_F(Api, ServesOperators) {
  const json::value cluster = http_.get("/v1/cluster").json();
  EXPECT_EQ(cluster.at("leader"), "http://a:1");
  EXPECT_EQ(cluster.at("nodes").at(0).at("peer_bytes_sent"), 7);
  EXPECT_EQ(http_.get("/healthz").status, 200);
  EXPECT_EQ(http_.get("/readyz").status, 503);
  EXPECT_EQ(http_.post("/v1/verify?seed=5").json().at("version"), 5);
  EXPECT_EQ(http_.post("/v1/cluster/nodes?address=b:2&replaces=4").json().at("id"), 4);
  EXPECT_EQ(http_.request("DELETE", "/v1/cluster/nodes/0").status, 202);
  EXPECT_EQ(http_.request("DELETE", "/v1/cluster/nodes/1").status, 404);
  const std::string metrics = http_.get("/metrics").body;
  EXPECT_THAT(metrics, HasSubstr("\ntidecp_nonzeros 125"));
  EXPECT_THAT(metrics, HasSubstr(R"(requests_total{route="/readyz",status="503"} 1)"));
  EXPECT_THAT(http_.get("/").headers.at("content-security-policy"),
              HasSubstr("default-src 'none'"));
}

TEST(Tokens, SeparateReadingIngestAndAdministration) {
  const os::ScratchFolder scratch;
  const std::filesystem::path dir = scratch / "keys";
  os::create_credentials(dir, {});
  const os::Credentials credentials = os::Credentials::load(dir);
  FakeServices services;
  Server server(services.all(),
                {.tokens = credentials.tokens(), .tls = std::make_shared<os::Tls>(dir)});
  server.start();
  const auto statuses = [&](const std::string& token) {
    client::Connection http(fmt::format("https://127.0.0.1:{}", server.port()),
                            {.token = token, .ca_file = dir / "ca.pem"});
    return std::vector{http.get("/healthz").status, http.get("/v1/cluster").status,
                       http.get("/v1/versions/42/factors/src").status,
                       http.put("/v1/batches/a/0", flows::kCsvType, kBatch).status,
                       http.post("/v1/verify").status};
  };
  const os::Tokens& tokens = credentials.tokens();
  EXPECT_EQ(statuses(""), (std::vector{200, 401, 401, 401, 401}));
  EXPECT_EQ(statuses(tokens.admin + "x"), (std::vector{200, 401, 401, 401, 401}));
  EXPECT_EQ(statuses(tokens.read), (std::vector{200, 200, 200, 403, 403}));
  EXPECT_EQ(statuses(tokens.ingest), (std::vector{200, 200, 403, 200, 403}));
  EXPECT_EQ(statuses(tokens.admin), (std::vector{200, 200, 200, 200, 200}));
}

}  // namespace
}  // namespace tidecp::serve
