"""What the manual says of founding, reboots, `tidecp resume`, and backup and restore."""

import copy
import shutil
import subprocess
from contextlib import closing
from pathlib import Path

import pytest

from promises.client import Client
from promises.hosts import Host
from promises.nemesis import Cluster, eventually, kill, start
from promises.protocol import VERSION_JUMP
from promises.transport import Transport
from promises.workload import Workload
from support.story import Begin, Story
from support.trial import TIDECP, StartCluster, judge, publish


def reboot(hosts: list[Host]) -> None:
    kill(hosts)
    for host in hosts:
        host.reboot()


def await_complaint(story: Story, host: Host, *words: str) -> None:
    def complains() -> bool:
        reply = story.cluster.transport.get(f"{host.url}/v1/versions/latest")
        return reply.status == 503 and all(word in reply.text for word in words)

    eventually(f"{host} to speak of {words}", complains)


def resume(story: Story, host: Host) -> str:
    done = story.cluster.command("resume", host)
    assert done.returncode == 0, done.stderr
    return done.stdout


@pytest.mark.parametrize("founders", [1, 3])
def test_init_refuses_a_cluster_that_exists(begin: Begin, founders: int) -> None:
    """Also on a founder that is set up anew by the same script, and has not yet heard of the others."""
    story = begin(founders)
    story.grow(3)
    first = story.cluster.hosts[0]
    assert story.cluster.command("init", first).returncode == 1
    kill([first])
    story.publish()
    first.wipe()
    first.start()
    assert story.cluster.command("init", first).returncode == 1
    story.finish()


def test_a_majority_of_processes_resumes_by_itself_and_so_do_all_machines(begin: Begin) -> None:
    story = begin(3)
    hosts = story.cluster.hosts
    kill(hosts)
    start(hosts[1:])
    story.publish()
    reboot(hosts)
    start(hosts)
    assert story.publish() < VERSION_JUMP
    story.finish()


@pytest.mark.parametrize("with_its_contact", [False, True])
def test_a_joined_machine_loses_its_disk_in_a_power_loss(begin: Begin, with_its_contact: bool) -> None:
    """It must learn its id again while there is no quorum, and the node that `--join` names may be empty too."""
    story = begin(3)
    story.grow(5)
    story.publish()
    hosts = story.cluster.hosts
    reboot(hosts)
    for host in [hosts[-1], *hosts[:with_its_contact]]:
        host.wipe()
    start(hosts)
    assert story.publish() < VERSION_JUMP
    story.finish()


def test_rebooted_machines_await_the_last(begin: Begin) -> None:
    story = begin(3)
    *early, late = story.cluster.hosts
    reboot(story.cluster.hosts)
    start(early)
    await_complaint(story, early[0], late.address, "tidecp resume")
    assert late.address in story.cluster.command("status", early[0]).stderr
    story.tempt(early)
    late.start()
    story.finish()


def test_rebooted_disks_can_be_trusted(begin: Begin) -> None:
    story = begin(3)
    hosts = story.cluster.hosts
    reboot(hosts)
    for host in hosts:
        host.argv.append("--trust-rebooted-disks")
    start(hosts[1:])
    story.finish()


def test_resume_goes_on_without_a_machine_that_then_returns(begin: Begin) -> None:
    """It never rebooted, so it takes itself for sound. The node that it then meets has forgotten the resume."""
    story = begin(3)
    keeper, forgetful, absent = story.cluster.hosts
    before = story.publish()
    kill([absent])
    reboot([keeper, forgetful])
    forgetful.back_up()
    start([keeper, forgetful])
    resume(story, keeper)
    assert story.publish() >= before + VERSION_JUMP

    story.part([keeper])
    reboot([forgetful])
    forgetful.roll_back()
    start([forgetful, absent])
    story.tempt([forgetful, absent])
    story.finish()


def test_resume_needs_a_majority_and_leaves_a_working_cluster_alone(begin: Begin) -> None:
    story = begin(3)
    first, *rest = story.cluster.hosts
    kill(rest[:1])
    resume(story, first)
    assert story.publish() < VERSION_JUMP
    kill(rest)
    await_complaint(story, first)
    assert story.cluster.command("resume", first).returncode == 1
    start(rest)
    assert story.publish() < VERSION_JUMP
    story.finish()


@pytest.mark.parametrize(("size", "copies_lost"), [(1, 0), (3, 1)])
def test_a_backup_is_restored(begin: Begin, size: int, copies_lost: int) -> None:
    """What came after the backup is gone until it is sent again, and no version's number is used twice."""
    story = begin(size)
    hosts = story.cluster.hosts
    kill(hosts)
    for host in hosts:
        subprocess.run(["cp", "-a", host.folder, host.folder.with_suffix(".backup")], check=True)
    record_then = copy.deepcopy(story.client.record)
    start(hosts)
    story.publish()
    later = [put for put in story.client.record.puts[len(record_then.puts) :] if put.status == 200]
    numbers = {read.version for read in story.client.record.reads}

    for reboots in (False, True):
        if reboots:
            reboot(hosts)
        else:
            kill(hosts)
        for host in hosts:
            subprocess.run(["find", host.folder, "-mindepth", "1", "-delete"], check=True)
        for host in hosts[copies_lost:]:
            subprocess.run(["cp", "-a", f"{host.folder}.backup/.", host.folder], check=True)
        start(hosts)
        await_complaint(story, hosts[-1], "tidecp resume")
        resume(story, hosts[-1])
        story.client.record = copy.deepcopy(record_then)
        assert story.publish() not in numbers
        numbers |= {read.version for read in story.client.record.reads}
        story.send_again(later)
        story.finish()


def test_up_resumes_a_copy_while_the_original_runs(start_cluster: StartCluster, tmp_path: Path) -> None:
    original = start_cluster(3)
    client = Client(original.urls, original.transport)
    publish(client, "before", map(Workload().batch, range(3)))
    original.down()
    kill(original.nodes)
    shutil.copytree(original.folder, tmp_path / "copy")
    original.up()
    with closing(Cluster(TIDECP, tmp_path / "copy", 3, ("--rank", 8, "--threads", 1), Transport())) as other:
        other.up()
        other.promote()
        others_client = Client(other.urls, other.transport)
        others_client.record = copy.deepcopy(client.record)
        assert publish(others_client, "to-the-copy", [Workload().batch(3)]) > VERSION_JUMP
        assert publish(client, "to-the-original", [Workload().batch(4)]) < VERSION_JUMP
        judge(other, others_client.record, versions_may_be_lost=True)
    judge(original, client.record, versions_may_be_lost=True)
