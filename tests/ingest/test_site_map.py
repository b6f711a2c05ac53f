"""`ingest --site-map` keeps apart the customers of one feed."""

import json
import struct
from collections import Counter
from collections.abc import Callable
from contextlib import closing
from pathlib import Path

import pytest

from promises.nemesis import Cluster, eventually
from support.broker import Batch, Broker
from support.exporter_rows import T, nfdump
from support.plant import HOUR, Flow, running
from support.trial import TIDECP, StartCluster, run

MAP = "exporter,site\n10.9.9.1,north\n10.9.9.2,south\n"


def write(path: Path, text: str) -> Path:
    path.write_bytes(text.encode())
    return path


def calls(routers: list[str], ports: range, src: str = "10.0.0.5") -> str:
    """Each router sees equal calls, at the same times."""
    return "".join(
        nfdump(
            (src, 40000 + it, "192.0.2.9", 443), T + it // 100, tcp_flags="...AP.SF", in_packets=9, ip4_router=router
        )
        + "\n"
        for it in ports
        for router in routers
    )


def await_counts(cluster: Cluster, wanted: dict[str, int]) -> None:
    def agrees() -> bool:
        reply = cluster.transport.request("POST", f"{cluster.urls[0]}/v1/query", '{"from":0}')
        counts: Counter[str] = Counter()
        for row in reply.json()["rows"] if reply.status == 200 else []:
            counts[row["src"]] += int(row["count"] + row["unsure"])
        return counts == wanted

    eventually(f"the counts {wanted}", agrees)


def test_equal_hosts_of_two_customers_stay_apart(start_cluster: StartCluster, tmp_path: Path) -> None:
    cluster, routers = start_cluster(1, rank=2), ["10.9.9.1", "10.9.9.2"]
    log = write(tmp_path / "a.json", calls(routers, range(100)) + calls(routers, range(100, 110), "198.51.100.7"))
    command = "ingest", "--url", cluster.urls[0], "--site-map", write(tmp_path / "map", MAP), log
    assert run(*command).returncode == 0
    assert ": 0 sent" in run(*command).stdout
    # Both routers saw the public host's calls, which are the same ones.
    await_counts(cluster, {"10.0.0.5@north": 100, "10.0.0.5@south": 100, "198.51.100.7": 10})


def test_an_unknown_exporter_stops_a_log_until_it_is_listed(start_cluster: StartCluster, tmp_path: Path) -> None:
    cluster = start_cluster(1, rank=2)
    log = write(
        tmp_path / "a.json", calls(["10.9.9.1"], range(9000)) + calls(["10.9.9.3", "10.9.9.1"], range(9000, 9010))
    )
    command = "ingest", "--url", cluster.urls[0], "--site-map", write(tmp_path / "map", MAP), log
    refused = run(*command)
    assert refused.returncode == 1
    assert "line 9001: the exporter '10.9.9.3' is not in the map" in refused.stderr
    write(tmp_path / "map", MAP + "10.9.9.3,-\n")
    assert run(*command).returncode == 0
    await_counts(cluster, {"10.0.0.5@north": 9010, "10.0.0.5": 10})


@pytest.mark.parametrize("form", [Flow.json, Flow.protobuf])
def test_a_topic_goes_on_once_its_exporter_is_listed(
    start_cluster: StartCluster, tmp_path: Path, form: Callable[[Flow], bytes]
) -> None:
    cluster = start_cluster(1, rank=2)
    flows = [Flow("10.0.0.5", "192.0.2.9", 443, 40000 + it) for it in range(20)]
    exporter = json.loads(flows[0].json())["sampler_address"]
    with closing(Broker(1)) as broker:
        broker.logs[0].write(Batch((form(it),)) for it in flows)
        source = "--kafka", broker.brokers, "--topic", broker.topic
        command = "ingest", "--url", cluster.urls[0], *source, "--site-map", write(tmp_path / "map", MAP)
        refused = run(*command)
        assert refused.returncode == 1
        assert f"offset 0: the exporter '{exporter}' is not in the map" in refused.stderr
        write(tmp_path / "map", f"{MAP}{exporter},west\n")
        with running(tmp_path / "log", TIDECP, *command):
            await_counts(cluster, {"10.0.0.5@west": 20})


@pytest.mark.parametrize(
    ("table", "log", "flags"),
    [
        (
            '\ufeffNote;Site;Exporter\r\n"a; b";north;2001:DB8:0::1\r\n;;\r\n',
            "src,dst,port,ts,exporter\n::1,::1,1,{T},2001:db8::1\n",
            (),
        ),
        (
            "# Firewalls\nFW1\tnorth\n",
            "2026-01-01T00:00:05Z fw1 kernel: SRC=::1 DST=::1 PROTO=TCP SPT=40000 DPT=1 SYN\n",
            (),
        ),
        ("a,south\n*,north\n", "src,dst,port,ts,sensor,box\n::1,::1,1,{T},a,b\n", ("--column", "exporter=box")),
    ],
    ids=["a spreadsheet", "syslog's host", "a named column, and all others"],
)
def test_forms_of_the_map_and_of_the_exporter(tmp_path: Path, table: str, log: str, flags: tuple[str, ...]) -> None:
    files = write(tmp_path / "map", table), write(tmp_path / "log", log.format(T=T))
    done = run("ingest", "--dry-run", *flags, "--site-map", *files)
    assert done.stdout.splitlines() == ["src,dst,port,ts,count,site", f"::1,::1,1,{HOUR},1,north"], done.stderr


@pytest.mark.parametrize(
    ("table", "cause"),
    [
        ("exporter,site\n", "it lists no exporter"),
        ("a,north\nA,south\n", "line 2: 'A' has another site above"),
        ("a,north\nb,\n", "line 2: a site's name is"),
        ("a,north,x\n", "line 1: it is not an exporter and a site"),
        ("*,north\n", "line 2: it names no exporter"),
    ],
)
def test_a_fault_names_its_line(tmp_path: Path, table: str, cause: str) -> None:
    files = write(tmp_path / "map", table), write(tmp_path / "log", f"src,dst,port,ts\n::1,::1,1,{T}\n")
    done = run("ingest", "--dry-run", "--site-map", *files)
    assert (done.returncode, done.stdout) == (1, "")
    assert cause in done.stderr


@pytest.mark.parametrize(
    ("site", "names", "query", "cause"),
    [
        (2, b"a\nb", "", "no name for site 2"),
        (0, b"a b", "", "a site's name"),
        (0, b"a", "?site=a", "takes no argument"),
    ],
)
def test_a_faulty_batch_of_sites_is_refused(
    start_cluster: StartCluster, site: int, names: bytes, query: str, cause: str
) -> None:
    cluster = start_cluster(1, rank=2)
    body = struct.pack("<4s3B5BI4s4sHIH", b"\x89TCB", 2, 0, 4, 4, 4, 2, 4, 0, 1, b"\n\0\0\1", b"\n\0\0\2", 80, T, site)
    reply = cluster.transport.request("PUT", f"{cluster.urls[0]}/v1/batches/p/0{query}", body + names)
    assert reply.status == 400
    assert cause in reply.json()["error"]


def sites_of_rows(tmp_path: Path, sites: str, log: str) -> list[str]:
    done = run("ingest", "--dry-run", "--site-map", write(tmp_path / "map", sites), write(tmp_path / "log", log))
    assert done.returncode == 0, done.stderr
    return [it.rpartition(",")[2] for it in done.stdout.splitlines()[1:]]


def test_an_exporter_may_leave_the_map_once_its_rows_are_sent(start_cluster: StartCluster, tmp_path: Path) -> None:
    cluster, sent = start_cluster(1, rank=2), calls(["10.9.9.2", "10.9.9.1"], range(50))
    command = "ingest", "--url", cluster.urls[0], "--site-map", write(tmp_path / "map", MAP), tmp_path / "a.json"
    write(tmp_path / "a.json", sent)
    assert run(*command).returncode == 0
    write(tmp_path / "map", "10.9.9.1,north\n")
    write(tmp_path / "a.json", sent + calls(["10.9.9.1"], range(50, 80)))
    assert run(*command).returncode == 0
    await_counts(cluster, {"10.0.0.5@north": 80, "10.0.0.5@south": 50})


@pytest.mark.parametrize("written", ["10.9.9.1/32", "10.9.9.0/29", "10.9.9.1\u00a0", "\u200b10.9.9.1"])
def test_the_narrowest_line_names_the_site(tmp_path: Path, written: str) -> None:
    sites = f"10.9.0.0/16,wide\n{written},north\n10.9.9.0/24,near\n*,others\n"
    log = calls(["10.9.9.1", "10.9.9.99", "10.9.8.1", "10.8.8.8"], range(1))
    assert sites_of_rows(tmp_path, sites, log) == ["north", "near", "wide", "others"]


@pytest.mark.parametrize("written", ["10.9.9.*", "10.9.9.1-9", "10.9.9", "fw-*", "10.9.9.0/33"])
def test_a_line_that_can_match_nothing_is_refused(tmp_path: Path, written: str) -> None:
    done = run(
        "ingest", "--dry-run", "--site-map", write(tmp_path / "map", f"{written},north\n*,others\n"), "/dev/null"
    )
    assert (done.returncode, "line 1" in done.stderr) == (1, True)


ENDS = {"source": {"ip": "10.0.0.5", "port": 51000}, "destination": {"ip": "10.0.0.6", "port": 22}, "@timestamp": T}
SURICATA = {"timestamp": T, "src_ip": "10.0.0.1", "dest_ip": "10.0.0.2", "dest_port": 22, "flow_id": 1}
LOGGED = "2026-01-01T00:00:05Z"


@pytest.mark.parametrize(
    "line",
    [
        json.dumps(ENDS | {"netflow": {"type": "netflow_flow"}, "observer": {"ip": ["10.9.9.1"]}}),
        json.dumps(ENDS | {"netflow": {"type": "netflow_flow"}, "observer": {"ip": ["10.7.7.7", "10.9.9.1"]}}),
        json.dumps(ENDS | {"netflow": {"exporter": {"address": "10.9.9.1:40123"}}}),
        f"{LOGGED} fw-1 suricata[7]: {json.dumps(SURICATA | {'event_type': 'flow'})}",
        f"{LOGGED} fw-1: %ASA-6-302013: Built inbound TCP connection 7 for out:10.0.0.1/50000 to in:10.0.0.2/22",
        f"{LOGGED} fw-1 devname=other logid=13 type=traffic eventtime={T} srcip=10.0.0.1 dstip=10.0.0.2 dstport=22",
    ],
    ids=["a list", "a longer list", "a port", "JSON in syslog", "a colon", "the host beside a device's name"],
)
def test_any_of_an_exporters_names_finds_its_site(tmp_path: Path, line: str) -> None:
    assert sites_of_rows(tmp_path, "10.9.9.1,north\nfw-1,north\n*,others\n", line + "\n") == ["north"]
