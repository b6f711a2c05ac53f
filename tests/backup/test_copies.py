"""A copy of a cluster is another cluster, and a node's new address reaches the control log."""

import shutil
import socket
from collections.abc import Iterator
from contextlib import closing
from http.client import HTTPConnection
from pathlib import Path
from urllib.parse import urlsplit

import pytest

from promises.client import Client
from promises.nemesis import Node, eventually, kill, start
from promises.transport import Reply
from promises.workload import Workload
from support.machines import Machines, address, flag, machines_in, reboot, said
from support.trial import StartCluster, publish, tidecp


@pytest.fixture
def machines(tmp_path: Path) -> Iterator[Machines]:
    with machines_in(tmp_path) as made:
        yield made


def addresses(machines: Machines, node: Node) -> dict[int, str]:
    return {entry["id"]: entry["address"] for entry in machines.describe(node)["nodes"]}


def test_a_copy_never_calls_the_original_as_it_resumes_grows_and_is_repaired(machines: Machines) -> None:
    original = machines.found(3)
    machines.grow(original)
    machines.publish(original[0], "early")
    old_ids = machines.describe(original[0]).get("ids")
    kill(original)
    traps = [socket.create_server(("127.0.0.1", int(flag(node, "--peer-port")))) for node in original]

    copies = machines.copy(original[:3])
    machines.resume_and_promote(copies)
    machines.await_up(copies)
    assert addresses(machines, copies[0]) == {**dict(enumerate(map(address, copies))), 3: ""}
    assert machines.describe(copies[0])["ids"][:-1] == old_ids

    joined = machines.grow(copies, "--replace", 3)
    kill([joined, copies.pop(2)])
    joined.start()
    machines.grow(copies, "--replace", 2)
    assert machines.publish(joined, "late") == {"early", "late"}
    for trap in traps:
        trap.setblocking(False)
        with trap, pytest.raises(BlockingIOError):
            trap.accept()


def test_a_copy_is_not_resumed_unasked_while_most_of_its_folders_are_missing(machines: Machines) -> None:
    original = machines.found(3)
    machines.publish(original[0], "early")
    kill(original)
    copies = machines.peers(3, "--moved")

    def resume_as_up_does() -> Reply:
        return machines.transport.request("POST", f"{copies[0].url}/v1/cluster/resume?only_copies=true")

    shutil.copytree(original[0].folder, copies[0].folder)
    start(copies)
    machines.await_complaint(copies[0], "put the current folders back")
    assert "put the current folders back" in resume_as_up_does().text
    kill(copies[1:2])
    copies[1].wipe()
    shutil.copytree(original[1].folder, copies[1].folder)
    copies[1].start()
    eventually("a resume", lambda: resume_as_up_does().status == 200)
    assert machines.publish(copies[2], "late", to_trial=True) == {"early", "late"}


def test_a_backup_with_a_gap_in_its_ids_is_restored_on_other_machines(machines: Machines) -> None:
    gone, *rest = machines.found(3)
    machines.publish(gone, "early")
    tidecp("members", "--url", rest[0].url, "remove", 0)
    kill([gone, *rest])
    copies = machines.copy(rest)
    machines.resume_and_promote(copies)
    assert machines.publish(copies[0], "late") == {"early", "late"}
    assert addresses(machines, copies[0]) == dict(enumerate(map(address, copies), 1))


def test_an_absent_node_with_an_undone_history_is_turned_away_by_the_restored_nodes(machines: Machines) -> None:
    """Its history has two resumes and the restored one has one, so its terms are the higher."""
    nodes = machines.found(3)
    *two, absent = nodes
    machines.publish(absent, "early")
    kill(nodes)
    for node in two:
        shutil.copytree(node.folder, node.folder.with_suffix(".old"))
    for _ in range(2):
        reboot(nodes)
        start(two)
        machines.resume(two)
    absent.start()  # It has missed both resumes, and lost nothing by that.
    machines.await_up(nodes)
    machines.publish(absent, "undone")

    kill(nodes)
    for node in two:
        node.restore()
    start(two)
    machines.resume(two)
    machines.publish(two[0], "restored")
    kill(two)
    absent.start()
    machines.await_complaint(absent, "awaits")
    start(two)
    eventually("a refusal", lambda: "different clusters" in said(absent) or not all(n.is_running() for n in nodes))
    assert all(node.is_running() for node in two)
    assert machines.publish(two[1], "last") == {"early", "restored", "last"}


def test_a_new_address_is_committed_so_that_a_new_disk_is_welcome_there(machines: Machines) -> None:
    nodes = machines.found(1)
    (first,) = nodes
    machines.publish(first, "early")
    kill([first])
    machines.readdress(first)
    first.start()
    machines.grow(nodes)
    joined = machines.grow(nodes)
    reboot([joined])
    machines.readdress(joined)
    joined.start()
    machines.await_up(nodes)
    assert addresses(machines, first) == dict(enumerate(map(address, nodes)))

    kill([first])
    first.wipe()
    first.start()
    machines.await_up(nodes)
    assert machines.publish(first, "late") == {"early", "late"}


def test_a_copy_of_one_folder_takes_its_members_place_only_once_that_has_stopped(machines: Machines) -> None:
    nodes = machines.found(2)
    joined = machines.grow(nodes)
    joined.back_up()
    clone = machines.joiner(nodes[:2])
    joined.folder.with_suffix(".old").rename(clone.folder)
    clone.start()
    eventually("the clone to stop", lambda: not clone.is_running(), 40)
    assert "is still running" in said(clone)
    kill([joined, clone])
    clone.start()
    machines.await_up([*nodes[:2], clone])


def test_trust_in_reboots_does_not_hide_a_disk_that_has_moved(machines: Machines) -> None:
    """A clone of a whole disk has the seal of its original, as a folder that is renamed does."""
    original = machines.found(3)
    machines.publish(original[0], "early")
    kill(original)
    clones = machines.peers(3, "--moved", "--trust-rebooted-disks")
    for node, clone in zip(original, clones, strict=True):
        node.folder.rename(clone.folder)
    start(clones)
    machines.await_complaint(clones[0], "copied or restored")
    machines.resume_and_promote(clones)
    assert machines.publish(clones[0], "late") == {"early", "late"}


def move_and_leave_copies(machines: Machines, reboots: bool) -> tuple[list[Node], list[Node]]:
    """Three founders that have moved and a fourth member, all running, and stopped copies at the former addresses."""
    founders = machines.found(3)
    original = [*founders]
    joined = machines.grow(original)
    machines.publish(joined, "early")
    kill(original)
    copies = [machines.make("--peers", flag(node, "--peers")) for node in founders]
    for node, copy in zip(founders, copies, strict=True):
        shutil.copytree(node.folder, copy.folder)
        copy.set_flag("--peer-port", flag(node, "--peer-port"))
        machines.readdress(node)
    for node in founders:
        node.set_flag("--peers", ",".join(map(address, founders)))
        node.argv.append("--moved")
    start(original)
    machines.await_up(original)
    moved = dict(enumerate(map(address, original)))
    eventually("the new addresses", lambda: addresses(machines, joined) == moved)
    for node in founders if reboots else []:
        reboot([node])
        node.start()
        machines.publish(node, "early")
        machines.await_up(original)
    return original, copies


def test_a_copy_at_the_former_addresses_is_turned_away_by_a_later_member(machines: Machines) -> None:
    original, copies = move_and_leave_copies(machines, reboots=False)
    joined = original[-1]
    start(copies)
    eventually("a refusal", lambda: "original is running at" in said(joined))
    machines.resume(copies)
    assert machines.publish(copies[0], "copied") == {"early", "copied"}
    assert addresses(machines, copies[0])[3] == ""
    assert machines.publish(joined, "late") == {"early", "late"}
    machines.await_up(original)


@pytest.mark.parametrize("reboots", [False, True], ids=["restarted", "rebooted"])
def test_a_copy_at_the_former_addresses_is_turned_away_while_the_founders_are_stopped(
    machines: Machines, reboots: bool
) -> None:
    original, copies = move_and_leave_copies(machines, reboots)
    *founders, joined = original
    kill(original)
    start([joined, *copies])
    machines.resume(copies)
    assert machines.publish(copies[0], "copied") == {"early", "copied"}
    assert addresses(machines, copies[0])[3] == ""
    start(founders)
    assert machines.publish(joined, "late") == {"early", "late"}
    machines.await_up(original)


@pytest.mark.parametrize("contacts", ["--peers", "--join"])
def test_a_node_that_missed_a_resume_returns_at_a_new_address(machines: Machines, contacts: str) -> None:
    *two, absent = nodes = machines.found(3)
    machines.publish(absent, "early")
    reboot(nodes)
    start(two)
    machines.resume(two)
    machines.readdress(absent)
    absent.argv[absent.argv.index("--peers")] = contacts
    absent.set_flag(contacts, ",".join(map(address, nodes)) if contacts == "--peers" else two[0].url)
    absent.start()
    machines.await_up(nodes)
    eventually("its new address", lambda: addresses(machines, two[0]) == dict(enumerate(map(address, nodes))))
    kill(two[:1])
    assert machines.publish(absent, "late") == {"early", "late"}


def test_the_changes_since_a_version_that_a_restore_undid_are_refused(machines: Machines) -> None:
    (node,) = nodes = machines.found(1)

    def publish_version(producer: str) -> int:
        machines.publish(node, producer)
        return int(machines.transport.get(f"{node.url}/v1/versions/latest").json()["version"])

    kept = publish_version("early")
    kill(nodes)
    node.back_up()
    start(nodes)
    undone = [publish_version(f"undone-{day}") for day in range(4)][-1]
    kill(nodes)
    node.restore()
    start(nodes)
    machines.resume(nodes)
    later = publish_version("late")
    url = f"{node.url}/v1/versions/latest/changes"
    statuses = [machines.transport.get(f"{url}?since={since}").status for since in (0, kept, undone, later)]
    assert statuses == [200, 200, 410, 200]


def test_a_node_whose_log_lacks_its_last_boot_returns_at_a_new_address(machines: Machines) -> None:
    """The others commit a boot without the node's own disk, which may then lose its power."""
    *two, absent = nodes = machines.found(3)
    machines.publish(absent, "early")
    kill([absent])

    def log_files() -> list[Path]:
        return [*absent.folder.glob("control-*"), *absent.folder.glob("generation-*")]

    synced = {file: file.read_bytes() for file in log_files()}
    absent.start()
    machines.await_up(nodes)
    reboot(nodes)
    for file in log_files():
        file.unlink()
    for file, contents in synced.items():
        file.write_bytes(contents)
    start(two)
    machines.resume(two)
    machines.readdress(absent)
    absent.set_flag("--peers", ",".join(map(address, nodes)))
    absent.start()
    machines.await_up(nodes)


@pytest.mark.parametrize("replaced", ["before a resume", "after a restore"])
def test_a_replaced_machine_is_turned_away_at_a_new_address(machines: Machines, replaced: str) -> None:
    *two, old = machines.found(3)
    machines.publish(old, "early")
    if replaced == "after a restore":  # The old machine's log is then longer than the cluster's.
        kill(two)
        for node in two:
            node.back_up()
        start(two)
        for day in range(15):
            machines.publish(old, f"undone-{day}")
        kill([*two, old])
        for node in two:
            node.restore()
        start(two)
        machines.resume(two)
    kill([old])
    new = machines.joiner(two, "--replace", 2)
    new.set_flag("--peer-port", flag(old, "--peer-port"))
    new.start()
    machines.await_up([*two, new])
    machines.publish(new, "later")
    kill([new])
    if replaced == "before a resume":
        reboot(two)
        start(two)
        machines.resume(two)
    machines.readdress(old)
    old.set_flag("--peers", ",".join(map(address, [*two, old])))
    old.start()
    eventually("its refusal", lambda: "belong to different clusters" in said(old))
    assert addresses(machines, two[0])[2] == address(new)
    new.start()
    machines.await_up([*two, new])


def test_up_resumes_a_copy_whose_cluster_gained_one_node_and_lost_another(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    original = start_cluster(3)
    original.join()
    original.await_repair()
    tidecp("members", "--url", original.urls[0], "remove", 2)
    before = publish(Client(original.urls[:2], original.transport), "early", [Workload().batch(0)])
    original.down()
    kill(original.nodes)
    shutil.copytree(original.folder, tmp_path / "cluster-1")
    copy = start_cluster(3)
    copy.promote()
    assert len(copy.nodes) == 2
    assert publish(Client(copy.urls, copy.transport), "late", [Workload().batch(1)]) > before


def test_a_founder_is_copied_to_a_new_address_after_one_node_came_and_another_went(machines: Machines) -> None:
    """The list of founders is then as long as that of the members, and must not be taken for it."""
    nodes = machines.found(3)
    founders = [*nodes]
    machines.grow(nodes)
    tidecp("members", "--url", nodes[0].url, "remove", 1)
    kill([nodes.pop(1), nodes[0]])
    founders[0] = machines.make()
    founders[0].set_flag("--peers", ",".join(map(address, founders)))
    shutil.copytree(nodes[0].folder, founders[0].folder)
    nodes[0] = founders[0]
    nodes[0].start()
    machines.await_up(nodes)


@pytest.mark.parametrize("flags", [(), ("--moved",)], ids=["plain", "moved"])
def test_the_last_founder_returns_at_a_new_address(machines: Machines, flags: tuple[str, ...]) -> None:
    """The other entries of its --peers lead nowhere by then."""
    founders = machines.peers(3, *flags)
    start(founders)
    tidecp("init", "--url", founders[0].url)
    machines.await_up(founders)
    last, *_ = nodes = [*founders]
    for number in (1, 2):
        kill([nodes.pop(1)])
        machines.grow(nodes, "--replace", number)
    machines.publish(last, "early")
    kill([last])
    machines.readdress(last)
    last.set_flag("--peers", ",".join(map(address, founders)))
    last.start()
    machines.await_up(nodes)
    assert machines.publish(last, "late") == {"early", "late"}


def test_a_restore_in_place_forgets_no_replacement_since_a_move(machines: Machines) -> None:
    """The nodes still have --moved, and their --peers has the machine that was replaced."""
    original = machines.found(3)
    machines.publish(original[0], "early")
    kill(original)
    nodes = machines.copy(original)
    machines.resume_and_promote(nodes)
    machines.await_up(nodes)
    kill([nodes.pop()])
    late = machines.grow(nodes, "--replace", 2)
    kill(nodes)
    for node in nodes:
        node.back_up()
        node.restore()
    start(nodes[:2])
    machines.resume(nodes[:2])
    assert addresses(machines, nodes[0])[2] == address(late)
    late.start()
    machines.await_up(nodes)
    assert machines.publish(late, "late") == {"early", "late"}


def test_a_copy_that_keeps_some_addresses_calls_only_its_peers(machines: Machines) -> None:
    """Its --peers is that of the founding, and only --moved is new. It starts twice before the resume."""
    *two, replaced = founders = machines.found(3)
    kill([replaced])
    newer = machines.grow([*two], "--replace", 2)
    machines.publish(newer, "early")
    kill([*two, newer])
    trap = socket.create_server(("127.0.0.1", int(flag(newer, "--peer-port"))))
    for node in two:
        node.back_up()
        node.restore()
    replaced.wipe()
    shutil.copytree(newer.folder, replaced.folder, dirs_exist_ok=True)
    for node in founders:
        node.argv.append("--moved")
    for _ in range(2):
        kill(two)
        start(two)
        machines.await_complaint(two[0], "awaits")
    machines.resume(two)
    replaced.start()
    machines.await_up(founders)
    trap.setblocking(False)
    with trap, pytest.raises(BlockingIOError):
        trap.accept()


def test_rows_for_a_copy_do_not_reach_the_original(machines: Machines, tmp_path: Path) -> None:
    original = machines.found(3)
    machines.publish(original[0], "early")
    kill(original)
    copies = machines.copy(original[:2])
    start(original)
    machines.resume_and_promote(copies)
    machines.await_up(copies)
    machines.await_up(original)
    assert machines.describe(copies[0])["nodes"][2]["url"] == ""
    for node, meant, status in ((original[0], copies[0], 421), (copies[0], original[0], 200)):
        with closing(HTTPConnection(urlsplit(node.url).netloc)) as connection:
            ids = ",".join(machines.describe(meant)["ids"])
            connection.request("GET", "/v1/cluster", headers={"Tidecp-Cluster": ids})
            assert connection.getresponse().status == status
    (logs := tmp_path / "logs").mkdir()
    for port in range(24):
        (logs / f"{port}.csv").write_text(f"src,dst,port,ts\n10.0.0.1,10.0.0.2,{port},1767225600\n")
    tidecp("ingest", "--url", copies[0].url, logs)
    assert machines.publish(original[0], "late") == {"early", "late"}
