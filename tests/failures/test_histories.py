"""Machines and disks return from the past, and meet only nodes that know no better.

Each history offers batches to a side that must not take them. `--tempt-seconds 20` outwaits any timer.
"""

import functools
import signal
from collections.abc import Callable

import pytest

from promises.hosts import Host, cut
from promises.nemesis import eventually, kill, start
from promises.workload import Workload
from support.story import Begin


def flip_a_bit(host: Host) -> None:
    """Early in what was written to the control log since the backup."""
    path = max(host.folder.glob("control*"), key=lambda path: path.stat().st_mtime_ns)
    content, kept = bytearray(path.read_bytes()), (host.folder.with_suffix(".old") / path.name).stat().st_size
    assert len(content) > kept
    first = kept + (len(content) - kept) // 8
    for place in (first, first + 8):  # Writes are set apart by marks of 8 bytes, in which a flip harms nothing.
        content[place] ^= 1
    path.write_bytes(content)


def revert_a_snapshot(host: Host) -> None:
    host.roll_back()
    host.reboot()


# What may happen to the disk of a stopped host that has a backup.
LOSSES: dict[str, Callable[[Host], None]] = {
    "emptied": Host.wipe,
    "copied": Host.restore,
    "overwritten": Host.roll_back,  # As `rsync -a --delete backup/ folder/` does.
    "flipped": flip_a_bit,
    "reverted": revert_a_snapshot,
}


@pytest.mark.parametrize(("size", "absence"), [(3, "killed"), (5, "paused")])
def test_a_replaced_machine_returns(begin: Begin, size: int, absence: str) -> None:
    """It was the leader, and its disk is intact. With those that it meets, it would be a majority."""
    story = begin(size)
    cluster = story.cluster
    old = cluster.leader()
    assert isinstance(old, Host)
    identity = cluster.id_of(old)
    kill([old]) if absence == "killed" else old.signal(signal.SIGSTOP)
    cluster.disown(old)
    few = cluster.hosts[: size // 2]
    cluster.join(replaces=identity)
    cluster.await_repair()
    rest = story.others(few)
    cut([old, *few], rest)
    old.start() if absence == "killed" else old.signal(signal.SIGCONT)
    story.publish(rest)
    story.tempt([old, *few])
    story.finish()


def test_a_machine_returns_after_another_ran_under_its_name(begin: Begin) -> None:
    """Nobody said `--replace`: the second machine began with an empty folder and the same command."""
    story = begin(3)
    keeper, laggard, twin = story.cluster.hosts
    kill([twin])
    with twin.set_aside():
        twin.start()
        story.cluster.await_repair()
        story.part([laggard])
        story.publish([keeper, twin])
        kill([twin])
    story.part([keeper])
    twin.start()
    story.tempt([laggard, twin])
    story.finish()


@pytest.mark.parametrize(("founders", "size", "loss"), [(1, 3, "emptied"), (1, 3, "overwritten"), (3, 7, "copied")])
def test_the_founders_return_from_before_it_grew(begin: Begin, founders: int, size: int, loss: str) -> None:
    story = begin(founders)
    first = story.cluster.hosts
    for host in first:
        host.back_up()
    story.grow(size)
    story.publish()
    kill(first)
    story.part(first)
    for host in first:
        LOSSES[loss](host)
    start(first)
    story.publish(story.others(first))
    story.tempt(first)
    story.finish()


def test_two_empty_nodes_of_three_wait_even_with_the_third(begin: Begin) -> None:
    """It lags, and a reboot must not make the two forget that they were empty."""
    story = begin(3)
    laggard, *two = story.cluster.hosts
    story.part([laggard])
    story.publish(two)
    kill(two)
    with two[0].set_aside(), two[1].set_aside():
        start(two)
        story.tempt(two)
        story.cluster.heal()
        kill(two)
        for host in two:
            host.reboot()
        start(two)
        story.tempt(story.cluster.hosts)
        kill(two)
    start(two)
    story.finish()


def test_two_emptied_founders_restart_again_and_again(begin: Begin) -> None:
    """Each start once raised their term, until theirs looked like the newer history."""
    story = begin(3)
    two = story.cluster.hosts[:2]
    story.grow(5)
    story.publish()
    kill(two)
    story.part(two)
    for host in two:
        host.wipe()
    for reboots in (False, False, True):
        kill(two)
        for host in two * reboots:
            host.reboot()
        start(two)
        story.tempt(two)
    story.finish()


@pytest.mark.parametrize("loss", ["overwritten", "flipped", "reverted"])
def test_an_old_disk_meets_the_node_that_never_knew(begin: Begin, loss: str) -> None:
    """A restart after the first changes nothing: the node must not come to trust its disk."""
    story = begin(3)
    keeper, forgetful, laggard = story.cluster.hosts
    story.part([laggard])
    forgetful.back_up()
    story.publish([keeper, forgetful])
    kill([forgetful])
    story.part([keeper])
    LOSSES[loss](forgetful)
    forgetful.start()
    eventually("it to start", lambda: story.cluster.transport.get(f"{forgetful.url}/healthz").status == 200)
    kill([forgetful])
    forgetful.start()
    story.tempt([forgetful, laggard])
    story.finish()


def test_where_two_histories_meet_neither_is_overwritten(begin: Begin) -> None:
    """A founder that is told to trust its disk goes on from a snapshot of before the others came."""
    story = begin(1)
    cluster, (founder,) = story.cluster, story.cluster.hosts
    founder.back_up()
    story.grow(3)
    story.publish()
    rest = story.others([founder])
    kill([founder])
    story.part([founder])
    revert_a_snapshot(founder)
    founder.argv.append("--trust-rebooted-disks")

    def forks(seq: int) -> bool:
        url = f"{founder.url}/v1/batches/fork/{seq}"
        return cluster.transport.request("PUT", url, Workload().batch(seq)).status == 200

    for seq in range(3):  # Its term outgrows theirs.
        founder.start()
        eventually("the fork", functools.partial(forks, seq))
        kill([founder])
    cluster.heal()
    for _ in range(2):
        founder.start()
        eventually("the founder to stop", lambda: not founder.is_running())
        kill([founder])
        story.publish(rest)
        kill(rest)
        start(rest)
    assert founder.log.read_text().count("contradicts committed entry") == 2

    def covers() -> object:
        reply = cluster.transport.get(f"{founder.url}/v1/versions/latest")
        return reply.status == 200 and reply.json()["covers"].get("fork") == [[0, 2]]

    story.part([founder])
    founder.start()
    eventually("the founder to serve its own history", covers)
    kill([founder])
    founder.wipe()
    founder.start()
    story.finish()
