"""Where one log ends and the next begins, in a join with no headers."""

import subprocess
from pathlib import Path

import pytest

from promises.nemesis import Cluster
from support.sensor import HEADER, Site
from support.trial import TIDECP


@pytest.fixture
def site(cluster: Cluster, tmp_path: Path) -> Site:
    return Site(cluster, tmp_path)


def test_a_pipe_pairs_flows_across_a_line_that_a_known_log_begins_with(site: Site) -> None:
    header = "ts,sa,da,sp,dp,pr\n"
    one, two, three = (f"1767225600,{site.host},::1,40000,{port},udp\n" for port in (1, 2, 3))
    call, answer = f"1767225600.1,::1,{site.host},123,123,udp\n", f"1767225600.2,{site.host},::1,123,123,udp\n"
    site.ingest(site.write("b.csv", header + two + three))
    for _ in range(2):
        subprocess.run([TIDECP, *site.command], input=header + one + call + two + answer, text=True, check=True)
    site.await_rows([1, 2, 2, 3])


@pytest.mark.parametrize(("given", "status"), [("all.csv", 1), ("", 0)], ids=["alone", "with the log"])
def test_an_older_state_is_joined_to_a_log_that_begins_in_the_cell_that_it_went_on_with(
    site: Site, given: str, status: int
) -> None:
    older, other = site.rows([1, 2, 3]), site.rows([4, 7, 8]).replace("1767225600", "1767225660")
    for name, text in (("a", older), ("a", older + site.rows([4, 5, 6])), ("b", other)):
        site.ingest(site.write(f"{name}.csv", HEADER + text))
    site.write("all.csv", HEADER + older + other)
    site.ingest(site.folder / given, status=status)
    site.await_rows(range(1, 9), [4])
