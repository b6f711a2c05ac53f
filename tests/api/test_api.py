"""The HTTP interface as docs/api.md and docs/batches.md state it, with sound and with bad input."""

import http.client
import io
import ipaddress
import socket
import struct
import time
from contextlib import closing
from urllib.parse import urlsplit

import numpy as np
import pytest

from promises.client import Client
from promises.nemesis import Cluster, eventually
from promises.record import MODES, Json
from promises.tensor import parse_factor
from promises.transport import Reply
from promises.workload import FIRST_HOUR, HEADER, Workload
from support.trial import StartCluster, judge, publish

GOOD = f"10.9.0.1,10.9.0.2,443,{FIRST_HOUR},1"
NEVER_STORED = f"203.0.113.9,10.9.0.2,443,{FIRST_HOUR},1"


def csv(*lines: str) -> str:
    return "\n".join([HEADER, *lines, ""])


class Api:
    """Each request goes to the next node."""

    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self._turn = 0

    def request(self, method: str, path: str, body: str | bytes | None = None, content_type: str = "text/csv") -> Reply:
        self._turn += 1
        url = self.cluster.urls[self._turn % len(self.cluster.urls)]
        return self.cluster.transport.request(method, url + path, body, content_type)

    def get(self, path: str) -> Reply:
        return self.request("GET", path)

    def put(self, batch: str, body: str | bytes, content_type: str = "text/csv") -> Reply:
        def attempt() -> Reply | None:
            reply = self.request("PUT", f"/v1/batches/{batch}", body, content_type)
            return None if reply.status in (429, 503) else reply

        return eventually(f"an answer to {batch}", attempt)

    def publish(self, batch: str, body: str | bytes, content_type: str = "text/csv") -> Json:
        """Returns the pinned document of a version that covers the batch."""
        ack = self.put(batch, body, content_type)
        assert ack.status == 200, ack.text
        eventually("its version", lambda: self.get(f"/v1/versions/{ack.json()['version']}").status == 200)
        return self.request("POST", "/v1/versions/latest/pin?seconds=600").json()


@pytest.fixture(scope="module")
def api(cluster: Cluster) -> Api:
    return Api(cluster)


@pytest.fixture(scope="module")
def document(api: Api) -> Json:
    api.publish("base/0", Workload(batch_entries=5000).batch(1))
    eventually("a survey", lambda: bool(api.get("/v1/versions/latest/findings").json()["surveyed_batches"]))
    return api.request("POST", "/v1/versions/latest/pin?seconds=600").json()


@pytest.fixture(scope="module")
def version(document: Json) -> str:
    return f"/v1/versions/{document['version']}"


def test_the_version_document(api: Api, document: Json, version: str) -> None:
    assert document["covers"]["base"] == [[0, 0]]
    assert 0 < document["fit"] < 1
    assert len({component["id"] for component in document["components"]}) == 8
    assert {"seconds", "batches_behind", "age_seconds", "confirmed", "refusing"} <= set(document["staleness"])
    assert {"refreshing", "recovering"} <= set(document["staleness"])
    assert api.get(version).json() | {"staleness": None} == document | {"staleness": None}


@pytest.mark.parametrize("mode", MODES)
def test_a_factor_in_each_format(api: Api, document: Json, version: str, mode: str) -> None:
    text = api.get(f"{version}/factors/{mode}?format=csv").text
    rows = parse_factor(text)
    values = np.array(list(rows.values()), dtype=np.float32)
    assert text.splitlines()[0] == ",".join([mode, *(str(c["id"]) for c in document["components"])])
    assert np.linalg.norm(values, axis=0) == pytest.approx(1, abs=1e-3)
    assert api.get(f"{version}/factors/{mode}?format=labels").text.splitlines() == list(rows)
    assert np.array_equal(np.load(io.BytesIO(api.get(f"{version}/factors/{mode}?format=npy").body)), values)


def test_a_component_lists_its_strongest_labels(api: Api, document: Json, version: str) -> None:
    factors = {mode: parse_factor(api.get(f"{version}/factors/{mode}?format=csv").text) for mode in MODES}
    for column, component in enumerate(document["components"]):
        top = api.get(f"{version}/components/{component['id']}?top=5").json()["top"]
        for mode, rows in factors.items():
            strongest = sorted((abs(row[column]) for row in rows.values() if row[column]), reverse=True)[:5]
            assert [abs(item["value"]) for item in top[mode]][: len(strongest)] == pytest.approx(strongest)
            assert all(item["value"] == pytest.approx(rows[str(item["label"])][column]) for item in top[mode])


@pytest.mark.parametrize("part", ["", "/factors/src?format=csv", "/rows/hour/1700002800", "/components", "/findings"])
@pytest.mark.usefixtures("document")
def test_latest_stands_for_a_version_and_says_how_stale_it_is(api: Api, part: str) -> None:
    reply = api.get(f"/v1/versions/latest{part}")
    assert reply.status == 200
    assert float(reply.headers["tidecp-staleness-seconds"]) >= 0


def test_findings_have_their_fields_and_come_best_first(api: Api, version: str) -> None:
    findings = api.get(f"{version}/findings").json()["findings"]
    assert {"port_scan", "host_scan"} <= {finding["kind"] for finding in findings}
    assert all({"kind", "component", "score", "reason", "src", "dst", "port"} <= set(it) for it in findings)
    assert [it["score"] for it in findings] == sorted((it["score"] for it in findings), reverse=True)


def test_findings_are_filtered_as_asked(api: Api, document: Json, version: str) -> None:
    def found(query: str) -> list[Json]:
        return list(api.get(f"{version}/findings?{query}").json()["findings"])

    scans = [finding for finding in found("") if finding["kind"] == "port_scan"]
    assert found("kind=port_scan") == scans != []
    assert found(f"since={document['version']}") == []
    assert scans[0] not in found(f"hide={','.join(scans[0]['src'])}")
    assert scans[0] in found(f"hide={scans[0]['dst'][0]}")


def test_a_lookup_gives_a_labels_components_by_strength(api: Api, document: Json, version: str) -> None:
    rows = parse_factor(api.get(f"{version}/factors/src?format=csv").text)
    host = max(rows, key=lambda label: sum(map(bool, rows[label])))
    strengths = {it["id"]: abs(it["weight"] * x) for it, x in zip(document["components"], rows[host], strict=True) if x}
    found = [it for it in api.get(f"{version}/lookup/{host}").json()["modes"]["src"] if it["strength"]]
    assert [it["id"] for it in found] == sorted(strengths, key=strengths.__getitem__, reverse=True)
    assert {it["id"]: it["strength"] for it in found} == pytest.approx(strengths, rel=1e-5)


@pytest.mark.usefixtures("document")
def test_only_a_stale_read_is_unconfirmed(api: Api) -> None:
    assert api.get("/v1/versions/latest").json()["staleness"]["confirmed"]
    assert not api.get("/v1/versions/latest?allow_stale=true").json()["staleness"]["confirmed"]


def test_the_cluster_document(api: Api, document: Json) -> None:
    api.cluster.await_repair()
    described = api.get("/v1/cluster").json()
    assert described["leader"] in api.cluster.urls
    assert [node["url"] for node in described["nodes"]] == api.cluster.urls
    assert all(node["peer_bytes_sent"] > 0 for node in described["nodes"])
    assert all({"state", "round_balance", "round_balance_by_chance"} <= set(node) for node in described["nodes"])
    assert [api.get(path).status for path in ("/healthz", "/readyz", "/metrics", "/")] == [200] * 4


def test_resends_count_once_and_gaps_show(api: Api) -> None:
    body = csv(f"10.8.0.1,10.8.0.2,1,{FIRST_HOUR},2")
    for seq in (3, 0, 1):
        before = api.publish(f"gaps/{seq}", body)
    assert before["covers"]["gaps"] == [[0, 1], [3, 3]]
    assert [api.put("gaps/3", body).status for _ in range(3)] == [200] * 3
    assert [api.put("gaps/3", body.replace(",2\n", ",3\n")).status for _ in range(3)] == [409] * 3
    assert api.get("/v1/producers/gaps").json()["admitted"] == [[0, 1], [3, 3]]
    after = api.publish("gaps/2", csv())
    assert after["covers"]["gaps"] == [[0, 3]]
    assert after["cell_digest"] == before["cell_digest"]


def test_every_spelling_of_a_batch_is_the_same_batch(api: Api) -> None:
    hosts = [ipaddress.IPv6Address(text).packed for text in ("::ffff:10.7.0.1", "2001:db8::7:1")]
    binary = struct.pack("<4s3B5BI", b"\x89TCB", 1, 0, 4, 16, 16, 2, 4, 0, 1)
    binary += b"".join(hosts) + struct.pack("<HI", 53, FIRST_HOUR + 600)
    published = api.publish("spelling/0", binary, "application/x-tidecp-batch")
    for body in (
        csv(f"10.7.0.1,2001:db8::7:1,53,{FIRST_HOUR + 600},1"),
        csv(f"::ffff:10.7.0.1,2001:0DB8:0:0:0:0:7:1,53,{FIRST_HOUR + 600}.5,"),
        '\ufeff\r\nTS,note,Port,dst,src\r\n\r\n2023-11-14T23:10:00Z,"a,b", 53 ,2001:db8::7:1,"10.7.0.1"',
    ):
        assert api.put("spelling/0", body.encode()).status == 200, body
    for seq, second in enumerate((FIRST_HOUR, f"{FIRST_HOUR + 3599}.5"), 1):
        assert api.put(f"spelling/{seq}", csv(f"10.7.0.1,2001:db8::7:1,53,{second},1").encode()).status == 200
    receipts = api.get("/v1/producers/spelling").json()["receipts"]
    assert [receipt["digest"] for receipt in receipts] == [receipts[0]["digest"]] * 3  # All are of one cell.
    for row in ("src/10.7.0.1", "dst/2001:db8::7:1"):
        assert api.get(f"/v1/versions/{published['version']}/rows/{row}").json()["label"] == row.partition("/")[2]


def test_the_largest_seq_and_an_odd_producer(api: Api) -> None:
    seq = 2**63 - 1
    assert api.publish(f"a%2Fb%22%5C/{seq}", csv(GOOD))["covers"]['a/b"\\'] == [[seq, seq]]


@pytest.mark.parametrize(
    "line",
    [
        "10.0.0,10.0.0.2,80,1700000000,1",
        "010.0.0.1,10.0.0.2,80,1700000000,1",
        "host.example,10.0.0.2,80,1700000000,1",
        ",10.0.0.2,80,1700000000,1",
        "10.0.0.1,10.0.0.2,-1,1700000000,1",
        "10.0.0.1,10.0.0.2,80.5,1700000000,1",
        "10.0.0.1,10.0.0.2,80,-5,1",
        "10.0.0.1,10.0.0.2,80,1700000000000,1",
        "10.0.0.1,10.0.0.2,80,nan,1",
        "10.0.0.1,10.0.0.2,80,1700000000,0",
        "10.0.0.1,10.0.0.2,80,1700000000,-1",
        "10.0.0.1,10.0.0.2,80,1700000000,inf",
        "10.0.0.1,10.0.0.2,80,1700000000,1e16",
        "10.0.0.1,10.0.0.2,80,1700000000,1,1",
        '"10.0.0.1,10.0.0.2,80,1700000000,1',
        "10.0.0.1\0,10.0.0.2,80,1700000000,1",
        "\xff\xfe,10.0.0.2,80,1700000000,1",
    ],
    ids=ascii,
)
def test_a_bad_line_gets_400_with_its_number(api: Api, line: str) -> None:
    reply = api.put("bad/0", csv(NEVER_STORED, line, NEVER_STORED).encode("latin-1"))
    assert reply.status == 400
    assert "line 3" in reply.json()["error"]
    assert api.get("/v1/producers/bad").json()["admitted"] == []


@pytest.mark.parametrize(
    "body",
    [
        b"",
        NEVER_STORED.encode(),
        b"src,dst,port\n10.0.0.1,10.0.0.2,80\n",
        bytes(range(256)),
        b"\x89TCB",
        struct.pack("<4s3B5BI", b"\x89TCB", 9, 0, 4, 4, 4, 2, 4, 0, 0),
        struct.pack("<4s3B5BI", b"\x89TCB", 1, 0, 4, 4, 4, 2, 4, 0, 2**32 - 1),
        struct.pack("<4s3B5BI", b"\x89TCB", 1, 0, 4, 4, 4, 2, 4, 0, 1) + bytes(13),
        struct.pack("<4s3B5BI", b"\x89TCB", 1, 0, 4, 4, 4, 2, 4, 0, 1) + bytes(15),
        struct.pack("<4s3B5BI14xd", b"\x89TCB", 1, 8, 4, 4, 4, 2, 4, 0, 1, float("nan")),
    ],
    ids=["empty", "no header", "no ts", "noise", "magic only", "format 9", "huge", "short", "long", "nan"],
)
def test_a_bad_body_gets_400(api: Api, body: bytes) -> None:
    reply = api.put("bad/0", body)
    assert reply.status == 400
    assert reply.json()["error"]


@pytest.mark.parametrize("batch", ["p/-1", "p/x", "p/1.0", f"p/{2**63}", "a%20b/0", "p" * 129 + "/0"], ids=range(6))
def test_a_bad_id_gets_400(api: Api, batch: str) -> None:
    assert api.put(batch, csv(NEVER_STORED)).status == 400


@pytest.mark.parametrize(
    ("method", "path", "status"),
    [
        ("GET", "/v1/nothing", 404),
        ("GET", "/v1/versions/99999999", 404),
        ("GET", "/v1/versions/first", 400),
        ("GET", "/v1/versions/latest/factors/colour?format=csv", 404),
        ("GET", "/v1/versions/latest/factors/src?format=xml", 400),
        ("GET", "/v1/versions/latest/rows/src/203.0.113.9", 404),
        ("GET", "/v1/versions/latest/rows/port/http", 400),
        ("GET", "/v1/versions/latest/components/99999999", 404),
        ("GET", "/v1/versions/latest/components?top=1001", 400),
        ("GET", "/v1/versions/latest?allow_stale=true&min_version=99999999", 503),
        ("POST", "/v1/versions/latest/pin?seconds=3601", 400),
        ("POST", "/v1/versions/latest/pin?seconds=-1", 400),
        ("DELETE", "/v1/versions/latest", 405),
        ("DELETE", "/v1/cluster/nodes/77", 404),
    ],
)
@pytest.mark.usefixtures("document")
def test_a_bad_request_gets_its_status_and_a_cause(api: Api, method: str, path: str, status: int) -> None:
    reply = api.request(method, path)
    assert reply.status == status
    assert reply.json()["error"]


@pytest.mark.parametrize(
    ("headers", "content_type", "status"),
    [
        ({}, "application/json", 415),
        ({"Content-Encoding": "gzip"}, "text/csv", 415),
        ({"Content-Range": "bytes 0-9/100"}, "text/csv", 400),
        ({"Padding": "x" * 33_000}, "text/csv", 431),
        ({"Origin": "https://elsewhere.example"}, "text/csv", 403),
        ({"Host": "elsewhere.example"}, "text/csv", 403),
    ],
    ids=["json", "encoded", "partial", "long header", "foreign origin", "foreign host"],
)
def test_a_refused_header_stores_nothing(api: Api, headers: dict[str, str], content_type: str, status: int) -> None:
    transport, url = api.cluster.transport.with_headers(headers), api.cluster.urls[0]
    assert transport.request("PUT", f"{url}/v1/batches/header/0", csv(NEVER_STORED), content_type).status == status
    assert api.get("/v1/producers/header").json()["admitted"] == []


def test_a_batch_holds_a_million_entries_and_no_more(api: Api) -> None:
    def body(entries: int) -> bytes:
        columns = (bytes([10, 6, 0, 1]), bytes([10, 6, 0, 2]), struct.pack("<H", 1), struct.pack("<I", FIRST_HOUR))
        return struct.pack("<4s3B5BI", b"\x89TCB", 1, 0, 4, 4, 4, 2, 4, 0, entries) + b"".join(
            column * entries for column in columns
        )

    assert api.put("million/0", body(1_000_001)).status in (400, 413)
    assert api.put("million/0", body(1_000_000)).json()["entries"] == 1_000_000


def send_raw(api: Api, batch: str, length: int, body: str) -> bytes:
    """Sends a PUT that claims this length, hangs up, and returns the start of the reply."""
    node = urlsplit(api.cluster.urls[0])
    with socket.create_connection((node.hostname, node.port or 80), timeout=60) as connection:
        head = f"PUT /v1/batches/{batch} HTTP/1.1\r\nHost: {node.netloc}\r\nContent-Length: {length}\r\n\r\n"
        connection.sendall((head + body).encode())
        connection.shutdown(socket.SHUT_WR)
        return connection.recv(12)


def test_too_large_a_body_gets_413(api: Api) -> None:
    assert send_raw(api, "large/0", 2**26 + 1, "") == b"HTTP/1.1 413"


def test_a_body_that_is_cut_short_stores_nothing(api: Api) -> None:
    assert send_raw(api, "cut/0", 1000, csv(NEVER_STORED)) != b"HTTP/1.1 200"
    published = api.publish("cut/0", csv(GOOD))
    assert api.get(f"/v1/versions/{published['version']}/rows/src/203.0.113.9").status == 404


def test_a_version_expires_unless_it_is_pinned(start_cluster: StartCluster) -> None:
    cluster = start_cluster(3)
    client, workload = Client(cluster.urls, cluster.transport), Workload()
    assert [client.read(url)[0].status for url in cluster.urls] == [404] * 3
    api = Api(cluster)
    publish(client, "p", [workload.batch(0)])
    pinned = api.request("POST", "/v1/versions/latest/pin?seconds=600").json()["version"]
    unpinned = client.put(cluster.urls[0], ("p", 1), workload.batch(1)).reply["version"]
    seq = 2

    def has_expired() -> bool:
        nonlocal seq
        client.put(client.any_node(), ("p", seq), workload.batch(seq))
        seq += 1
        time.sleep(0.3)
        return all(client.read(url, version=unpinned)[0].status == 410 for url in cluster.urls)

    eventually("an unpinned version to expire", has_expired)
    assert api.get(f"/v1/versions/{unpinned}/factors/src?format=csv").status == 410
    assert all(client.factors(url, pinned) for url in cluster.urls)
    publish(client, "last", [workload.batch(seq)])
    judge(cluster, client.record)


def test_a_change_of_known_good_hosts_in_a_chunked_body_is_refused(start_cluster: StartCluster) -> None:
    with closing(http.client.HTTPConnection(urlsplit(start_cluster(1).urls[0]).netloc)) as connection:
        connection.request("POST", "/v1/known-good", iter([b"add=10.0.0.1"]))
        assert connection.getresponse().status == 400
