"""A log's rows and name depend neither on a sound neighbour nor on the release that first read it."""

import os
import subprocess
from pathlib import Path

import pytest

from promises.nemesis import Cluster
from support.sensor import Site
from support.trial import TIDECP, run

FIELDS = ("--fields", "src,dst,port,ts,count")


@pytest.fixture
def site(cluster: Cluster, tmp_path: Path) -> Site:
    return Site(cluster, tmp_path)


def write_older(site: Site, name: str, text: str) -> None:
    os.utime(site.write(name, text), (1e9, 1e9))


def test_a_torn_log_arrives_after_the_next_was_sent(site: Site) -> None:
    site.ingest(*FIELDS, site.write("flows.csv", site.rows(range(10, 20))))
    write_older(site, "flows.csv.1", site.rows(range(1, 10)) + site.rows([99])[:20])
    run(*site.command, *FIELDS, site.folder)
    site.await_rows(range(1, 20))


def test_default_records_of_aws_follow_a_custom_format(site: Site) -> None:
    header = "srcaddr dstaddr srcport dstport protocol start log-status\n"
    write_older(site, "vpc-20260101.log", f"{header}{site.host} 198.51.100.7 50000 1 6 1767225600 OK\n")
    site.write("vpc-20260102.log", f"2 1 eni-1 {site.host} 198.51.100.7 50000 2 6 9 900 1767225600 1 ACCEPT OK\n")
    site.ingest(site.folder)
    site.await_rows([1, 2])


def test_every_log_begins_with_a_banner(site: Site) -> None:
    def log(port: int) -> str:
        return f'collector started\n{{"src":"{site.host}","dst":"198.51.100.7","port":{port},"ts":1767225600}}\n'

    write_older(site, "flows.json.1", log(1))
    site.write("flows.json", log(2))
    site.ingest(site.folder)
    site.await_rows([1, 2])


def test_a_log_was_sent_with_a_first_row_that_other_flags_break(site: Site) -> None:
    rows = [f"{year}-01-01 00:00:00,{site.host},198.51.100.7,50000,{year},TCP\n" for year in (1970, 2026)]
    log = site.write("a.csv", "ts,sa,da,sp,dp,pr\n" + "".join(rows))
    site.ingest("--column", "ts=ts", log)
    assert "other flags" in site.ingest(log, status=1)


def test_many_logs_share_few_descriptors(site: Site) -> None:
    for port in range(1, 301):
        site.log(f"{port}.csv", [port])
    subprocess.run(["sh", "-c", 'ulimit -n 256; exec "$@"', "sh", TIDECP, *site.command, site.folder], check=True)
    site.await_rows(range(1, 301))
