"""Findings on a real cluster, and on public captures with known answers. TIDECP_DATA names their folder."""

import json
import re
import subprocess
from pathlib import Path

import pytest

from promises.nemesis import eventually, kill, start
from promises.record import Json
from promises.transport import Transport
from support.findings import DATA
from support.local_cluster import local_cluster, tidecp
from support.trial import TIDECP, StartCluster, let_expire, run

needs_captures = pytest.mark.skipif(not DATA.is_dir(), reason=f"the captures are not in {DATA}")

START = 1_700_002_800
SCANNER, SWEEPER, BOT, CONTROLLER = "198.51.100.1", "198.51.100.2", "10.0.0.7", "203.0.113.5"


def findings_at(url: str, *flags: object) -> list[Json]:
    return list(json.loads(tidecp("findings", "--url", url, "--json", *flags))["findings"])


def attacks(hours: range) -> list[str]:
    rows = [f"{SCANNER},10.0.0.1,{40 * h + i + 1},{START + 3600 * h},1" for h in hours for i in range(40)]
    rows += [f"{SWEEPER},10.1.{i // 256}.{i % 256},445,{START + 3600 * hours[0]},1" for i in range(1024)]
    return rows + [f"{BOT},{CONTROLLER},4444,{START + 3600 * h},12" for h in hours]


def send(url: str, path: Path, rows: list[str]) -> None:
    path.write_text("\n".join(["src,dst,port,ts,count", *rows, ""]))
    tidecp("ingest", "--url", url, path)


def test_findings_keep_their_ids_through_a_lost_disk_and_outlast_their_cells(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    cluster = start_cluster(3, "--retain-hours", 8)
    let_expire(cluster.urls)
    url = cluster.urls[0]

    def get(path: str, node: str = url) -> Json:
        reply = eventually(path, lambda: it if (it := cluster.transport.get(node + path)).status == 200 else None)
        return reply.json()

    def counts() -> dict[int, Json]:
        return {it["id"]: it["counts"] for it in findings_at(url)}

    send(url, tmp_path / "first.csv", attacks(range(4)))
    eventually("all three", lambda: len(counts()) == 3)
    ids = {it["kind"]: it["id"] for it in findings_at(url)}
    version = cluster.transport.request("POST", f"{url}/v1/versions/latest/pin?seconds=300").json()["version"]
    pinned = get(f"/v1/versions/{version}/findings")

    kill([cluster.nodes[2]])
    cluster.nodes[2].wipe()
    send(url, tmp_path / "second.csv", attacks(range(4, 6)))
    start([cluster.nodes[2]])
    cluster.await_repair()
    expected = {
        ids["port_scan"]: {"sources": 1, "destinations": 1, "ports": 240, "flows": 240},
        ids["host_scan"]: {"sources": 1, "destinations": 1024, "ports": 1, "flows": 2048},
        ids["beacon"]: {"sources": 1, "destinations": 1, "ports": 1, "flows": 72},
    }
    eventually("the new counts", lambda: counts() == expected)
    assert [get(f"/v1/versions/{version}/findings", node) for node in cluster.urls] == [pinned] * 3

    send(
        url,
        tmp_path / "later.csv",
        [f"10.2.{n}.{i},10.3.{n}.{i},443,{START + 3600 * 20},1" for n in range(3) for i in range(200)],
    )
    eventually("their end", lambda: counts() == {})
    kill(cluster.nodes)
    start(cluster.nodes)
    history = get("/v1/findings")
    assert {it["id"]: it["counts"] for it in history["findings"]} == expected
    assert all(it["ended"] > version for it in history["findings"])
    assert get(f"/v1/findings?after={history['after']}")["findings"] == []
    assert get(f"/v1/findings/{ids['beacon']}")["src"] == [BOT]
    assert cluster.transport.get(f"{url}/v1/findings/99").status == 404
    assert 'tidecp_new_findings_total{kind="beacon"} 1\n' in cluster.transport.get(f"{url}/metrics").text


def test_pages_filters_and_known_good_hosts(start_cluster: StartCluster, tmp_path: Path) -> None:
    cluster = start_cluster(3)
    url = cluster.urls[1]
    send(url, tmp_path / "flows.csv", attacks(range(4)))
    everything = eventually("all three", lambda: found if len(found := findings_at(url)) == 3 else None)
    pages = [cluster.transport.get(f"{url}/v1/versions/latest/findings?limit=2&offset={i}").json() for i in (0, 2)]
    assert [it["id"] for page in pages for it in page["findings"]] == [it["id"] for it in everything]
    assert [page["next"] for page in pages] == [2, None]
    assert [it["src"] for it in findings_at(url, "--host", "10.1.3.200")] == [[SWEEPER]]
    assert {it["kind"] for it in findings_at(url, "--host", "10.0.0.0/24")} == {"port_scan", "beacon"}

    cells, after = [], ""
    while after is not None:
        page = cluster.transport.get(f"{url}/v1/hosts/{SCANNER}/cells?limit=50" + (after and f"&after={after}")).json()
        cells += [(it["src"], it["dst"], it["port"], it["hour"], it["count"]) for it in page["cells"]]
        after = page["next"]
    assert cells == [(SCANNER, "10.0.0.1", i + 1, START + 3600 * (i // 40), 1) for i in range(160)]

    assert tidecp("known-good", "--url", url, "--add", f"{CONTROLLER},198.51.100.2/32").split() == [
        "198.51.100.2/32",
        CONTROLLER,
    ]
    eventually("their hiding", lambda: [it["src"] for it in findings_at(cluster.urls[0])] == [[SCANNER]])
    assert cluster.transport.request("POST", f"{url}/v1/known-good?add=10.0.0/8").status == 400
    tidecp("known-good", "--url", url, "--remove", f"{CONTROLLER},198.51.100.2/32")
    eventually("their return", lambda: [it["id"] for it in findings_at(url)] == [it["id"] for it in everything])


@needs_captures
@pytest.mark.parametrize(
    ("capture", "kind", "source"),
    [("one-host-72h", "beacon", "73.54.23.243"), ("three-hosts-labelled", "port_scan", "104.156.155.13")],
)
def test_the_known_answer_of_a_capture_is_in_the_top_ten(capture: str, kind: str, source: str) -> None:
    with local_cluster(3, "--rank", 32, "--threads", 1) as url:
        tidecp("ingest", "--url", url, DATA / capture)

        def surveyed() -> str:
            if '"batches_behind": 0' not in Transport().get(f"{url}/v1/versions/latest").text:
                return ""
            done = run("findings", "--url", url, "--json", "--kind", kind)
            return "" if done.stderr else done.stdout  # It warns if its own wait was too short.

        assert any(source in it["src"] for it in json.loads(eventually("a full survey", surveyed))["findings"][:10])


@needs_captures
def test_finds_the_known_answers_of_both_captures_in_one_cluster() -> None:
    known = {
        ("beacon", "73.54.23.243"),
        ("port_scan", "104.156.155.13"),
        ("port_scan", "79.124.62.34"),
        ("port_scan", "165.154.254.36"),
    }
    with local_cluster(3, "--rank", 32, "--threads", 1) as url:
        tidecp("ingest", "--url", url, DATA / "one-host-72h", DATA / "three-hosts-labelled")
        eventually("them", lambda: known <= {(it["kind"], src) for it in findings_at(url) for src in it["src"]})
        (beacon,) = findings_at(url, "--kind", "beacon", "--host", "73.54.23.243")
        assert (beacon["src"][0], beacon["dst"], beacon["port"]) == ("73.54.23.243", ["64.225.56.201"], [80])
        assert beacon["id"] in [it["id"] for it in findings_at(url)[:10]]


@needs_captures
def test_takes_no_server_for_a_scanner() -> None:
    with local_cluster(3, "--rank", 32, "--threads", 1) as url:
        tidecp("ingest", "--url", url, DATA / "formats/nfdump.csv.gz")
        assert not any("147.32.82.62" in it["src"] for it in findings_at(url))


def test_the_demo_lists_its_twelve_attacks_above_anything_else(tmp_path: Path) -> None:
    """A survey may see the first calls of any of the heavy hosts, which then stay with a low score."""
    stream = "--scenario", "classic", "--entries", 1_000_000, "--batch-entries", 5000
    tidecp("generate", *stream, "--format", "none", "--truth", tmp_path / "truth.json")
    planted = json.loads((tmp_path / "truth.json").read_text())["campaigns"]
    with subprocess.Popen([TIDECP, "demo", "--keep-running"], stdout=subprocess.PIPE, text=True) as demo:
        try:
            line = next((it for it in demo.stdout or () if "Press Ctrl-C" in it), None)
            assert line, "the demo failed"
            reply = json.loads(tidecp("findings", "--url", re.findall(r"http://[^/]+", line)[0], "--json"))
        finally:
            demo.terminate()

    def names(items: list[Json]) -> list[tuple[str, list[str]]]:
        return sorted((it["kind"], it["dst" if it["kind"] == "beacon" else "src"]) for it in items)

    attacks, others = reply["findings"][:12], reply["findings"][12:]
    assert reply["surveyed_batches"] == 200
    assert names(attacks) == names([it for it in planted if it["kind"] in ("beacon", "host_scan", "port_scan")])
    assert [it.get("looks_like") for it in attacks + others] == [None] * 12 + ["client"] * len(others)
    heavy = [("host_scan", it["src"]) for it in planted if it["kind"] == "heavy_host"]
    assert names(others) == sorted(it for it in heavy if it in names(others))
