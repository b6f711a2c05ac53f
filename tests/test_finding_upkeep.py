"""What becomes of findings after the last batch."""

import json
import random
import subprocess
from pathlib import Path

from local_cluster import tidecp
from promises.nemesis import eventually
from trial import TIDECP, StartCluster

START = 1_700_002_800


def test_a_scan_names_the_component_that_the_last_refresh_gives_it(start_cluster: StartCluster, tmp_path: Path) -> None:
    cluster = start_cluster(1, rank=32)
    url = cluster.urls[0]

    def send(name: str, rows: list[str]) -> None:
        (tmp_path / name).write_text("\n".join(["src,dst,port,ts,count", *rows, ""]))
        tidecp("ingest", "--url", url, tmp_path / name)

    pick = random.Random(1).randrange
    rows = [
        f"10.0.{service}.{src},32.0.{service}.{dst},443,{START + 3600 * hour},{1 if hour % 2 else 3}"
        for service in range(12)
        for src in range(50)
        for dst in range(10)
        for hour in range(24)
    ]
    rows += [
        f"11.0.{pick(20)}.{pick(250)},33.0.{pick(20)}.{pick(250)},{pick(1000)},{START + 3600 * pick(24)},1"
        for _ in range(12_000)
    ]
    send("usual.csv", rows)
    tidecp("findings", "--url", url)
    eventually("a refresh", lambda: cluster.transport.get(f"{url}/v1/versions/latest").json()["fit_is_exact"])
    send("scan.csv", [f"70.0.0.1,71.0.0.{host},445,{START + 3600 * 23},1" for host in range(256)])

    def names_its_component() -> bool:
        listed = json.loads(tidecp("findings", "--url", url, "--json", "--kind", "host_scan"))["findings"]
        return any(it["component"] for it in listed)

    eventually("the scan's component", names_its_component)


def test_a_list_that_cannot_be_written_is_an_error(start_cluster: StartCluster) -> None:
    url = start_cluster(1).urls[0]
    command = [str(TIDECP), "known-good", "--url", url, "--add", "10.0.0.1"]
    with Path("/dev/full").open("w") as full:
        done = subprocess.run(command, stdout=full, stderr=subprocess.PIPE, text=True, check=False)
    assert done.returncode == 1
    assert "could not write the output" in done.stderr
