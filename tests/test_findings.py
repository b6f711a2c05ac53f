"""Findings on public captures with known answers. TIDECP_DATA names their folder."""

import json
import os
from pathlib import Path
from typing import Any

import pytest

from local_cluster import await_publication, local_cluster, tidecp

DATA = Path(os.environ.get("TIDECP_DATA", Path(__file__).resolve().parents[2] / "shared" / "data"))
pytestmark = pytest.mark.skipif(not DATA.is_dir(), reason=f"the captures are not in {DATA}")


def findings_in(name: str) -> list[dict[str, Any]]:
    with local_cluster(3, "--rank", 32, "--threads", 1) as url:
        tidecp("ingest", "--url", url, DATA / name)
        await_publication(url)
        return list(json.loads(tidecp("findings", "--url", url, "--json"))["findings"])


def top_ten(findings: list[dict[str, Any]], kind: str) -> list[dict[str, Any]]:
    return [finding for finding in findings if finding["kind"] == kind][:10]


def test_finds_the_published_beacon() -> None:
    assert any(
        "73.54.23.243" in it["src"] and it["dst"] == ["64.225.56.201"] and it["port"] == [80]
        for it in top_ten(findings_in("one-host-72h"), "beacon")
    )


def test_finds_the_labelled_scanner() -> None:
    scans = top_ten(findings_in("three-hosts-labelled"), "port_scan")
    assert any("104.156.155.13" in it["src"] for it in scans)


def test_takes_no_server_for_a_scanner() -> None:
    assert not any("147.32.82.62" in it["src"] for it in findings_in("formats/nfdump.csv.gz"))
