"""A log of a few flows of one second may turn up in another by chance. No row is then left out in silence."""

import itertools
import os
import time
from collections.abc import Iterable
from functools import partial
from pathlib import Path

import pytest

from promises.nemesis import Cluster, eventually
from support.sensor import HEADER, Site
from support.trial import run

ABOVE, BELOW = range(10, 20), range(20, 30)
DATED = ("flows-20260101.csv", "flows-20260102.csv", "flows-20260103.csv")
ROTATIONS = [DATED[:2], ("flows.csv.2", "flows.csv.1"), ("flows.csv.1", "flows.csv")]


@pytest.fixture
def site(cluster: Cluster, tmp_path: Path) -> Site:
    return Site(cluster, tmp_path)


def write(site: Site, minute: int, name: str, *ports: Iterable[int]) -> Path:
    path = site.log(name, *ports)
    os.utime(path, (1e9 + 60 * minute,) * 2)
    return path


@pytest.mark.parametrize("names", ROTATIONS, ids=str)
@pytest.mark.parametrize("below", [BELOW, ()], ids=["inside", "at the end"])
def test_a_log_has_all_of_one_that_was_rotated_before_it(
    site: Site, names: tuple[str, str], below: Iterable[int]
) -> None:
    write(site, 0, names[0], [1, 2])
    write(site, 1, names[1], ABOVE, [1, 2], below)
    for _ in range(2):
        assert site.ingest(site.folder) == ""
        site.await_rows(ABOVE, below, [1, 2, 1, 2])


def test_a_join_of_rotated_logs_has_the_plain_name(site: Site) -> None:
    write(site, 0, DATED[0], ABOVE)
    write(site, 1, DATED[1], [1, 2])
    write(site, 2, "flows.csv", ABOVE, [1, 2], BELOW)
    for _ in range(2):
        assert site.ingest(site.folder) == ""
        site.await_rows(ABOVE, [1, 2], BELOW)


@pytest.mark.parametrize("short", [[1], [1, 2, 3, 4]], ids=["one", "four"])
def test_a_short_log_is_amid_the_rows_of_another(site: Site, short: list[int]) -> None:
    write(site, 0, "a.csv", short)
    write(site, 1, "b.csv", ABOVE, short, BELOW)
    for _ in range(2):
        assert f"from line 12 to line {11 + len(short)} it equals" in site.ingest(site.folder, status=1)
        site.await_rows(ABOVE, short, BELOW)


def test_a_short_log_that_is_not_at_hand_is_amid_new_rows(site: Site) -> None:
    site.ingest(site.log("a.csv", [1]))
    assert "a short log" in site.ingest(site.log("b.csv", ABOVE, [1], BELOW), status=1)
    site.await_rows(ABOVE, [1], BELOW)


def test_a_log_ends_with_all_of_one_that_was_written_later(site: Site) -> None:
    write(site, 0, "b.csv", ABOVE, [1])
    write(site, 1, "a.csv", [1])
    for _ in range(2):
        assert "a short log" in site.ingest(site.folder, status=1)
    site.await_rows(ABOVE, [1])


@pytest.mark.parametrize("given", ["a", "c", "ac"])
def test_a_short_log_is_joined_to_a_known_one_whatever_their_times(site: Site, given: str) -> None:
    write(site, 0, "all.csv", ABOVE, [1], BELOW)
    write(site, 1, "b.csv", [1])
    for name in given:
        write(site, 2, f"{name}.csv", ABOVE if name == "a" else BELOW)
    for _ in range(2):
        assert site.ingest(site.folder) == ""
        site.await_rows(ABOVE, [1], BELOW)


@pytest.mark.parametrize("names", ROTATIONS, ids=str)
def test_a_short_log_equals_the_start_of_one_that_was_rotated_before_it(site: Site, names: tuple[str, str]) -> None:
    write(site, 0, names[0], [1, 2, 3])
    write(site, 1, names[1], [1])
    for _ in range(2):
        assert f"{names[1]}: error: its rows equal the first of" in site.ingest(site.folder, status=1)
    site.await_rows([1, 2, 3])


@pytest.mark.parametrize("names", [("east.csv", "west.csv"), ("gw1.csv", "gw10.csv")], ids=str)
@pytest.mark.parametrize("size", [1, 7])
def test_a_short_log_is_not_taken_for_a_copy_of_its_neighbour(site: Site, names: tuple[str, str], size: int) -> None:
    site.log(names[0], range(1, 1 + size))
    longer = site.log(names[1], range(1, 30))
    assert f"{names[0]}: error: its rows equal the first of {longer}" in site.ingest(site.folder, status=1)
    site.await_rows(range(1, 30))
    site.ingest("--by-name", site.folder)
    site.await_rows(range(1, 1 + size), range(1, 30))


@pytest.mark.parametrize("minutes", [(0, 1, 2), (2, 1, 0)], ids=["in order", "copied"])
def test_dated_copies_of_a_growing_log_pass(site: Site, minutes: tuple[int, ...]) -> None:
    for size, (minute, name) in enumerate(zip(minutes, DATED, strict=True), 1):
        write(site, minute, name, range(1, size + 1))
    assert site.ingest(site.folder) == ""
    site.await_rows([1, 2, 3])


@pytest.mark.parametrize("first", [10, 30], ids=["at the first flow of a third", "at a new flow"])
def test_two_logs_part_after_their_first_two_flows(site: Site, first: int) -> None:
    site.ingest(site.log("c.csv", [first], BELOW))
    site.log("a.csv", [1, 2, 3])
    site.log("b.csv", [1, 2], ABOVE)
    for _ in range(2):
        assert site.ingest(site.folder) == ""
    site.await_rows([1, 2, 3, first], [1, 2], ABOVE, BELOW)


def test_the_rest_of_a_join_is_not_sent_again_when_a_later_log_begins_like_its_part(site: Site) -> None:
    write(site, 0, "a.csv", ABOVE)
    write(site, 1, "b.csv", [1])
    write(site, 2, "flows.csv.1", ABOVE, [1, 2, 3])
    site.ingest(site.folder)
    write(site, 3, "flows.csv", [1], BELOW)
    site.ingest(site.folder)
    site.await_rows(ABOVE, [1, 1, 2, 3], BELOW)


def write_with_ids(site: Site, minute: int, name: str, *ports: Iterable[int], end: str = "\n") -> None:
    """The lines to port 1 are the same in every file. The others have their file's name in an unused column."""
    rows = (f"{'' if port == 1 else name},{site.rows([port])}" for port in itertools.chain(*ports))
    path = site.write(name, f"id,{HEADER}{''.join(rows).rstrip()}{end}")
    os.utime(path, (1e9 + 60 * minute,) * 2)


@pytest.mark.parametrize("names", ROTATIONS, ids=str)
@pytest.mark.parametrize("end", ["\n", ""], ids=["ended", "no line end"])
def test_a_rotated_log_ends_in_the_cells_of_the_next(site: Site, names: tuple[str, str], end: str) -> None:
    write_with_ids(site, 0, names[0], ABOVE, [1, 2, 3])
    write_with_ids(site, 1, names[1], [1, 2, 3], end=end)
    for _ in range(2):
        assert site.ingest(site.folder) == ""
        site.await_rows(ABOVE, [1, 2, 3] * 2)


def test_a_log_ends_in_the_cells_of_one_that_was_rotated_before_it(site: Site) -> None:
    write_with_ids(site, 0, DATED[0], [1, 2, 3])
    write_with_ids(site, 1, DATED[1], ABOVE, [1, 2, 3])
    for _ in range(2):
        assert site.ingest(site.folder) == ""
        site.await_rows(ABOVE, [1, 2, 3] * 2)


def write_with_times(site: Site, minute: int, name: str, *flows: tuple[int, int]) -> None:
    """A flow is a port and a second, all in one time bin."""
    rows = (site.rows([port]).replace("1767225600", str(1767225600 + second)) for port, second in flows)
    os.utime(site.write(name, HEADER + "".join(rows)), (1e9 + 60 * minute,) * 2)


@pytest.mark.parametrize("names", [ROTATIONS[2], ("a.csv", "b.csv")], ids=str)
@pytest.mark.parametrize("seconds", [(0, 1), (1, 0), (1, 2)], ids=str)
@pytest.mark.parametrize("below", [[20], []], ids=["inside", "at the end"])
def test_a_log_has_the_cells_of_a_short_one_at_other_times(
    site: Site, names: tuple[str, str], seconds: tuple[int, int], below: list[int]
) -> None:
    write_with_times(site, 0, names[0], (1, 0), (1, seconds[0]))
    write_with_times(site, 1, names[1], (10, 0), (1, 0), (1, seconds[1]), *((port, 9) for port in below))
    for _ in range(2):
        assert site.ingest(site.folder) == ""
        site.await_rows([10], [1] * 4, below)


def test_a_joined_part_has_the_cells_of_a_short_log_at_other_times(site: Site) -> None:
    part = (1, 0), (2, 1)
    write_with_times(site, 0, "a.csv", *part)
    site.ingest(site.folder)
    write_with_times(site, 1, "b.csv", (1, 0), (2, 0))
    write_with_times(site, 2, "all.csv", (10, 0), *part)
    write_with_times(site, 3, "more.csv", (11, 0), *part)
    site.ingest(site.folder)
    site.await_rows([1, 2, 1, 2, 10, 11])


def has_port(site: Site, port: int) -> bool:
    return port in (site.held() or ())


def move_in(site: Site, minute: int, name: str, *flows: tuple[int, int]) -> None:
    """A follower of the folder `logs` finds the file whole."""
    write_with_times(site, minute, name, *flows)
    (site.folder / name).rename(site.folder / "logs" / name)


def test_a_follower_has_finished_a_short_log_whose_cells_come_at_other_times(site: Site) -> None:
    (logs := site.folder / "logs").mkdir()
    move_in(site, 0, "flows.csv.1", (1, 0), (2, 1))
    with site.following(logs):
        site.await_rows([1, 2])
        move_in(site, 1, "flows.csv", (10, 0), (1, 0), (2, 2), (20, 5))
        eventually("the last row", partial(has_port, site, 20))
    site.await_rows([1, 2, 10, 1, 2, 20])


def test_a_follower_has_finished_a_joined_part_and_another_log_with_its_cells(site: Site) -> None:
    (logs := site.folder / "logs").mkdir()
    part = (1, 0), (2, 1)
    move_in(site, 0, "a.csv", *part)
    move_in(site, 1, "b.csv", (1, 0), (2, 0))
    with site.following(logs):
        eventually("the part", partial(has_port, site, 2))
        for port in 10, 11, 12:
            move_in(site, port, f"join{port}.csv", (port, 0), *part)
            eventually("the join", partial(has_port, site, port))
    site.await_rows([1, 2, 1, 2, 10, 11, 12])


@pytest.mark.parametrize("first_late", [2, 4, 5, 6, None])
def test_a_log_has_the_cells_of_a_short_one_that_was_sent_in_several_runs(site: Site, first_late: int | None) -> None:
    ports = range(1, 7)
    for size in 4, 5, 6:
        write_with_times(site, 0, "a.csv", *((port, 0) for port in ports[:size]))
        site.ingest(site.folder)
    write_with_times(site, 1, "b.csv", (10, 0), *((port, int(port >= (first_late or 7))) for port in ports))
    for _ in range(2):
        said = site.ingest(site.folder, status=0 if first_late else 1)
        assert said == "" if first_late else "from line 3 to line 8 it equals a short log" in said
        site.await_rows([10], ports, ports if first_late else [])


@pytest.mark.parametrize(("order", "status"), [((0, 1, 2), 0), ((1, 2, 0, 1), 1)], ids=["first", "amid"])
def test_a_join_has_a_log_of_one_row_that_another_begins_with(site: Site, order: tuple[int, ...], status: int) -> None:
    """The first log reads as an earlier state of the third, and below the third as a row of that."""
    logs = [1], [4, 5, 6], [1, 2, 3]
    for minute, (name, ports) in enumerate(zip(DATED, logs, strict=True)):
        site.ingest(write(site, minute, name, ports))
    write(site, 3, "flows.csv", *(logs[i] for i in order))
    for _ in range(2):
        site.ingest(site.folder, status=status)
        site.await_rows(*logs[1:], [1] * status)


def test_new_rows_above_a_short_log_only_end_like_another(site: Site) -> None:
    logs = [1, 2, 3], [4], [5, 6, 3, 4, 7]
    for minute, (name, ports) in enumerate(zip(DATED, logs, strict=True)):
        write(site, minute, name, ports)
    assert site.ingest(site.folder) == ""
    site.await_rows(*logs)


def test_a_join_is_named_as_rotated_from_its_short_part(site: Site) -> None:
    write(site, 0, DATED[0], ABOVE)
    write(site, 1, "flows.csv", [1, 2])
    write(site, 2, "flows-202601.csv", ABOVE, [1, 2])
    site.ingest(site.folder)
    site.await_rows(ABOVE, [1, 2])


def test_a_log_ends_with_all_of_one_that_was_written_earlier(site: Site) -> None:
    write(site, 0, "a.csv", [1])
    write(site, 1, "b.csv", ABOVE, [1])
    assert site.ingest(site.folder, status=1)


def test_a_log_that_was_taken_for_a_join_is_sent_again(site: Site) -> None:
    logs = [site.log(f"{i}.csv", ports) for i, ports in enumerate([[1], [7, 1, 20, 1], [2, 7, 1, 8]])]
    for log in [*logs, logs[1]]:
        run(*site.command, log)
    assert eventually("a version", site.held)[20] == 1


def test_a_log_begins_with_the_cells_of_a_short_one_at_other_times(site: Site) -> None:
    write_with_times(site, 0, "a.csv", (1, 0), (2, 0))
    write_with_times(site, 1, "b.csv", (1, 0), (2, 1), (3, 1))
    site.ingest(site.folder)
    site.await_rows([1, 2, 1, 2, 3])


def test_a_log_ends_with_the_cells_of_a_short_one_that_is_not_at_hand_at_other_times(site: Site) -> None:
    write_with_times(site, 0, "a.csv", (1, 0), (2, 0))
    write_with_times(site, 1, "b.csv", (10, 0), (1, 0), (2, 1))
    site.ingest(site.folder / "a.csv")
    site.ingest(site.folder / "b.csv")
    site.await_rows([1, 2, 10, 1, 2])


def test_a_joined_part_is_not_at_hand_but_a_log_with_its_cells_at_other_times_is(site: Site) -> None:
    part = (1, 0), (2, 1)
    write_with_times(site, 0, "a.csv", *part)
    site.ingest(site.folder)
    (site.folder / "a.csv").unlink()
    write_with_times(site, 1, "b.csv", (1, 0), (2, 0))
    for port in 10, 11:
        write_with_times(site, port, f"join{port}.csv", (port, 0), *part)
    site.ingest(site.folder)
    site.await_rows([1, 2, 1, 2, 10, 11])


def test_a_log_grows_into_the_cells_of_a_short_one_that_was_sent_in_two_runs(site: Site) -> None:
    (logs := site.folder / "logs").mkdir()
    flows = [(port, 0) for port in range(1, 6)]
    for size in 4, 5:
        move_in(site, 0, "a.csv", *flows[:size])
        site.ingest(logs)
    move_in(site, 1, "b.csv", (10, 0), *flows[:4])
    os.utime(logs / "b.csv", (time.time() + 3600,) * 2)  # A file that has settled would be read anew.
    with site.following(logs):
        eventually("the first row", partial(has_port, site, 10))
        site.append(logs / "b.csv", site.rows([5, 20]).replace("1767225600", "1767225601"))
        eventually("the last row", partial(has_port, site, 20))
    assert eventually("a version", site.held)[5] == 2


def test_a_log_with_the_cells_of_a_short_one_is_sent_alone_and_then_with_it(site: Site) -> None:
    flows = [(port, 0) for port in range(1, 5)]
    write_with_times(site, 0, "a.csv", *flows)
    write_with_times(site, 1, "b.csv", (10, 0), *flows[:3], (4, 1), (20, 1))
    for path in site.folder / "a.csv", site.folder / "b.csv", site.folder:
        run(*site.command, path)
    assert eventually("a version", site.held)[20] == 1


def test_a_new_log_ends_with_all_of_a_short_one(site: Site) -> None:
    site.ingest(site.log("a.csv", [1, 2, 3]))
    for _ in range(2):
        assert "from line 12 to line 14 it equals" in site.ingest(site.log("b.csv", ABOVE, [1, 2, 3]), status=1)
        site.await_rows(ABOVE, [1, 2, 3])


@pytest.mark.parametrize("short", [[1], [1, 2, 3]], ids=["one", "three"])
def test_a_short_log_equals_the_start_of_one_in_another_folder(site: Site, short: list[int]) -> None:
    for folder, below in (("east", ()), ("west", BELOW)):
        (site.folder / folder).mkdir()
        site.log(f"{folder}/flows.csv", short, below)
    for _ in range(2):
        assert "east/flows.csv: error: its rows equal the first of" in site.ingest(site.folder, status=1)
    site.ingest("--by-name", site.folder)
    site.await_rows(short, short, BELOW)
