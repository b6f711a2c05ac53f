"""Nine nodes on test hosts, with TLS, tokens and retention, while the network and the power fail under load.

`--soak-seconds 240 --soak-seed 7` also runs every episode, in random order, for that long.
"""

import random
import shutil
import signal
import statistics
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from dataclasses import dataclass, replace
from pathlib import Path

import pytest

from promises.analysts import CENSUS, query
from promises.bulk import Bulk
from promises.cap import MIB, resident_bytes
from promises.hosts import PEER_PORT, Host, HostCluster, cut, cut_power, private_network, why_no_disks, why_no_hosts
from promises.nemesis import Cluster, eventually, kill, start
from promises.protocol import UNPINNED_SECONDS
from promises.record import BACKUP_BEGINS, FULL_DISKS, MODES, RESTORED_AT, factor_part
from promises.recorder import Load
from promises.transport import Transport
from promises.workload import Workload
from support.trial import TAKE_OVER, TIDECP, Trial, print_logs, tidecp


@dataclass(frozen=True)
class Scale:
    rank: int
    workload: Workload
    batches_per_second: int
    retain_hours: int
    refits: int
    nodes: int = 9
    older_hours: int = 10  # The history keeps these beyond the window.
    factor_bytes: int = 20_000_000

    @property
    def history_hours(self) -> int:
        return self.retain_hours + self.older_hours

    @property
    def flags(self) -> list[object]:
        return ["--threads", 1, "--retain-hours", self.retain_hours, "--history-hours", self.history_hours]


SCALES = {
    "light": Scale(8, Workload(has_future_rows=True), batches_per_second=20, retain_hours=6, refits=8),
    "heavy": Scale(32, Workload(batch_entries=300), batches_per_second=20, retain_hours=120, refits=2),
    # A bin is saved by itself, and its late rows as an overlay, once it has half a million cells for each node.
    "bulk": Scale(
        16, Bulk(1, 20_000, 4_000_000), batches_per_second=5, retain_hours=4, refits=0, nodes=5, factor_bytes=4_000_000
    ),
    # An hour takes ten seconds, so faults often fall into its sealing, or its move to the history.
    "files": Scale(
        16, Bulk(1, 15_000, 750_000), batches_per_second=5, retain_hours=5, refits=0, nodes=3, factor_bytes=4_000_000
    ),
}
LEVEL_SECONDS = 900  # A shorter soak says nothing about growth.
MOST_GROWTH = 1.25
CUTS = {
    "dropped": "drop",
    "reset": "meta l4proto tcp reject with tcp reset",
    "undialable": f"tcp dport {PEER_PORT} drop",  # Connections made in the other direction still work.
}


class Storm:
    """Each episode breaks the cluster, expects what is promised meanwhile, and is then healed by `run`."""

    def __init__(self, cluster: HostCluster, trial: Trial, scale: Scale, seed: int) -> None:
        self.cluster = cluster
        self.trial = trial
        self.scale = scale
        self.rng = random.Random(seed)
        self.has_disks = all(host.disk for host in cluster.hosts)
        self.usage: list[tuple[int, int]] = []  # All nodes' memory and disk after each episode, in MiB.

    def run(self, episode: Callable[["Storm"], None], hold_seconds: float = 0) -> None:
        self.trial.recorder.note(episode.__name__)
        episode(self)
        if hold_seconds:
            self.trial.recorder.note("  holding")
            time.sleep(hold_seconds)
        self.trial.recorder.note("  healing")
        self.cluster.heal()
        for host in self.cluster.hosts:
            host.signal(signal.SIGCONT)
        start(host for host in self.cluster.hosts if host.pid is None)
        self.cluster.await_repair()
        self.trial.await_progress("  healed", batches=5)
        hosts = self.cluster.hosts
        self.usage.append((sum(map(resident_bytes, hosts)) // MIB, sum(host.disk_bytes() for host in hosts) // MIB))

    def sides(self, size: int | None = None, with_leader: bool = True) -> tuple[list[Host], list[Host]]:
        """A minority, by default a largest one, and the rest."""
        hosts, leader = self.cluster.hosts, self.cluster.leader()
        self.rng.shuffle(hosts)
        hosts.sort(key=lambda host: (host is leader) != with_leader)
        size = size or (len(hosts) - 1) // 2
        return hosts[:size], hosts[size:]

    def expect_progress(self, fault: str) -> None:
        self.trial.await_progress(f"  with {fault}", batches=2 * self.scale.batches_per_second)

    def expect_silence(self, hosts: list[Host]) -> None:
        """They reach no majority, and must say so. The note has the checker judge all their answers from now on."""
        client = self.trial.client
        self.trial.recorder.note(f"  cut off {','.join(host.url for host in hosts)}")
        host = self.rng.choice(hosts)
        eventually(f"503 from {host}", lambda: client.read(host.url)[0].status == 503)
        assert client.read(host.url, min_version=1)[0].status == 200
        assert self.cluster.transport.get(f"{host.url}/healthz").status == 200
        eventually(f"{host} to be unready", lambda: self.cluster.transport.get(f"{host.url}/readyz").status == 503)

    def minority_cut_off(self) -> None:
        few, rest = self.sides()
        cut(few, rest)
        self.expect_silence(few)
        self.expect_progress(f"{few} cut off")

    def leader_cut_off(self) -> None:
        """One failure must leave a pinned version readable."""
        few, rest = self.sides(1)
        client = self.trial.client
        pinned = eventually("a pin", lambda: client.read(rest[0].url, pin_seconds=300)[0].version)
        cut(few, rest)
        self.expect_progress(f"{few} cut off")
        eventually("the pinned factors", lambda: client.factors(self.rng.choice(rest).url, pinned))

    def one_way(self) -> None:
        few, rest = self.sides(self.rng.choice((1, None)))
        kind, (senders, receivers) = self.rng.choice(sorted(CUTS)), self.rng.sample((few, rest), 2)
        cut(senders, receivers, CUTS[kind], both_ways=False)
        self.expect_progress(f"what goes {'from' if senders is few else 'to'} {few} {kind}")

    def single_link(self) -> None:
        few, rest = self.sides(1, with_leader=self.rng.random() < 0.5)
        cut(few, rest[-1:])
        self.expect_progress(f"{few} cut from {rest[-1]}")

    def many_links(self) -> None:
        """The majority stays fully linked."""
        few, _ = self.sides()
        for host in few:
            cut([host], self.rng.sample(self.cluster.hosts, 3), both_ways=self.rng.random() < 0.5)
        self.expect_progress(f"some links of {few} cut")

    def two_majorities(self) -> None:
        """Two sides share one host, and each is a majority with it."""
        few, rest = self.sides()
        cut(few, rest[1:])
        self.expect_progress(f"{few} linked to the rest only by {rest[0]}")

    def no_majority(self) -> None:
        few, rest = self.sides(len(self.cluster.hosts) // 3)
        cut(few, rest)
        cut(rest[::2], rest[1::2])
        self.expect_silence(self.cluster.hosts)

    def lossy_minority(self) -> None:
        few, rest = self.sides()
        percent = self.rng.choice((10, 25, 50))
        cut(few, rest, f"numgen random mod 100 < {percent} drop")
        self.expect_progress(f"{percent}% loss at {few}")

    def lossy_network(self) -> None:
        cut(self.cluster.hosts, self.cluster.hosts, "numgen random mod 100 < 3 drop", both_ways=False)
        self.expect_progress("3% loss everywhere")

    def flapping(self) -> None:
        """Each new cut falls while the cluster is dealing with the last."""
        for _ in range(4):
            few = self.rng.sample(self.cluster.hosts, (len(self.cluster.hosts) - 1) // 2)
            cut(few, [host for host in self.cluster.hosts if host not in few], self.rng.choice(list(CUTS.values())))
            time.sleep(2.5 * self.rng.random())
            self.cluster.heal()

    def mixed_minority(self) -> None:
        few, rest = self.sides()
        choices = ["cut off", "paused", "killed", "wiped", "restored"] + ["unpowered", "rolled back"] * self.has_disks
        faults = dict(zip(few, self.rng.sample(choices, len(few)), strict=True))
        for host, fault in faults.items():
            if fault == "restored":
                host.back_up()
            elif fault == "rolled back":
                host.snapshot("past")
                host.signal(signal.SIGCONT)
        self.trial.await_progress("  before the faults")
        for host, fault in faults.items():
            self._break(host, fault, rest)
            time.sleep(self.rng.random())
        self.expect_progress(str(faults))

    def _break(self, host: Host, fault: str, rest: list[Host]) -> None:
        if fault == "cut off":
            cut([host], rest)
        elif fault == "paused":
            host.signal(signal.SIGSTOP)
        elif fault == "unpowered":
            cut_power([host])
        else:
            kill([host])
        if fault == "wiped":
            host.wipe()
        elif fault == "restored":
            host.restore()
        elif fault == "rolled back":
            host.revert("past")

    def wiped_behind_a_cut(self) -> None:
        """A minority acknowledges with a bare majority, forgets it, and then meets only those that never knew."""
        unaware, rest = self.sides(with_leader=False)
        cut(unaware, rest)
        self.expect_progress(f"{unaware} cut off")
        count = min(2, len(unaware))
        forgetful, keepers = rest[:count], rest[count:]
        kill(forgetful)
        self.cluster.heal()
        cut(keepers, unaware + forgetful)
        for host in forgetful:
            host.wipe()
            host.start()
        self.trial.recorder.note(f"  with {forgetful} wiped and {keepers} cut off")
        time.sleep(8)

    def failure_in_a_recovery(self) -> None:
        """Each loses its disk as soon as publishing has resumed, when old bins may still be on their way back."""
        few, _ = self.sides(with_leader=self.rng.random() < 0.5)
        for host in few:
            kill([host])
            host.wipe()
            if self.rng.random() < 0.5:
                host.start()
            self.trial.await_progress(f"  with {host} wiped", batches=1)

    def failure_after_a_restart(self) -> None:
        kill(self.cluster.hosts)
        start(self.cluster.hosts)
        self.trial.await_progress("  with all restarted", batches=1)
        few, _ = self.sides()
        kill(few)
        self.expect_progress(f"{few} killed")

    def blackout(self) -> None:
        """Only a bare majority comes back at first. It must wait for the operator's word, and then lose nothing."""
        _, rest = self.sides()
        cut_power(self.cluster.hosts)
        start(rest)
        latest = f"{rest[0].url}/v1/versions/latest"
        eventually("it to await the others", lambda: "tidecp resume" in self.cluster.transport.get(latest).text)
        eventually("a resume", lambda: self.cluster.command("resume", rest[0]).returncode == 0)
        self.expect_progress(f"only {rest} back")

    def blackout_while_degraded(self) -> None:
        """Batches that a bare majority acknowledged must survive the power, and the loss of a minority's disks."""
        few, rest = self.sides()
        cut(few, rest)
        self.expect_progress(f"{few} cut off")
        cut_power(self.cluster.hosts)
        for host in rest[: len(few)]:
            host.wipe()

    def blackout_with_bad_links(self) -> None:
        few, rest = self.sides()
        cut_power(self.cluster.hosts)
        cut(few, rest, "numgen random mod 100 < 25 drop")
        start(self.cluster.hosts)
        self.expect_progress(f"25% loss at {few}")

    def old_disk_behind_a_cut(self, after_blackout: bool = False) -> None:
        """One node forgets what a bare majority acknowledged. It starts first, and meets only those that never knew."""
        unaware, rest = self.sides(with_leader=False)
        forgetful, keepers = rest[0], rest[1:]
        cut(unaware, rest)
        self.expect_progress(f"{unaware} cut off")
        forgetful.back_up()
        self.expect_progress(f"a copy of {forgetful}")
        if after_blackout:
            cut_power(self.cluster.hosts)
        else:
            kill(self.cluster.hosts)
        self.cluster.heal()
        cut([forgetful], keepers)
        forgetful.roll_back()
        forgetful.reboot()
        start([forgetful, *unaware])
        time.sleep(1 + 3 * self.rng.random())
        start(keepers)
        if after_blackout:
            time.sleep(8)
            eventually("a resume", lambda: self.cluster.command("resume", keepers[0]).returncode == 0)
        self.expect_progress(f"{forgetful} rolled back and cut from {keepers}")

    def old_disk_after_a_blackout(self) -> None:
        """Only the keepers can lead, and they cannot reach every voter. So it takes the operator's word."""
        self.old_disk_behind_a_cut(after_blackout=True)

    def failed_disks(self) -> None:
        """Their nodes must stop by themselves. They return with the disks as they were before."""
        few = self.sides()[0][:2]
        for host in few:
            assert host.disk
            host.snapshot("past")
            host.disk.fail()
            host.signal(signal.SIGCONT)
        eventually(f"{few} to stop", lambda: not any(host.is_running() for host in few))
        kill(few)
        self.expect_progress(f"the disks of {few} failed")
        for host in few:
            host.revert("past")

    def full_disks(self) -> None:
        self.trial.recorder.note(FULL_DISKS)
        with ExitStack() as stack:
            for host in self.cluster.hosts:
                assert host.disk
                stack.enter_context(host.disk.filled())
            assert "disk" in self.trial.await_refusal().reply["error"]
            eventually("staleness to name the disk", lambda: "disk" in self.trial.latest()["staleness"]["refusal"])

    def rolling_restart(self) -> None:
        """Every node is stopped with SIGTERM in turn, and half of them reboot. A pin must outlast them all."""
        client, hosts = self.trial.client, self.cluster.hosts
        pinned = eventually("a pin", lambda: client.read(client.good_node(), pin_seconds=600)[0].version)
        for host in self.rng.sample(hosts, len(hosts)):
            kill([host], signal.SIGTERM)
            eventually(f"the pinned factors without {host}", lambda: client.factors(client.good_node(), pinned))
            if self.rng.random() < 0.5:
                host.reboot()
            host.start()
            self.cluster.await_repair()
        eventually("the pinned factors", lambda: client.factors(client.good_node(), pinned))

    def replaced_machine(self) -> None:
        """The machine that was replaced comes back. Neither `init` nor `resume` then has anything to do."""
        (old,), rest = self.sides(1, with_leader=self.rng.random() < 0.5)
        identity = self.cluster.id_of(old)
        kill([old])
        self.cluster.disown(old)
        self.expect_progress(f"{old} gone")
        new = self.trial.join(replaces=identity)
        self.cluster.await_repair()
        old.start()
        self.trial.recorder.note(f"  cut off {old.url}")
        self.expect_progress(f"{old} back beside {new}")
        assert self.cluster.command("init", rest[0]).returncode == 1
        assert self.cluster.command("resume", rest[0]).returncode == 0
        kill([old])
        self.trial.client.nodes.remove(old.url)

    def join_and_remove(self) -> None:
        """A node joins while another is cut off, takes cells, and then a third leaves."""
        absent = self.cluster.hosts[-1:]
        new = self.trial.join()
        cut(absent, self.cluster.hosts)
        self.expect_progress(f"{new} joining and {absent} cut off")
        self.cluster.heal()
        self.cluster.await_repair()
        eventually("cells to move", lambda: self.cluster.entry_of(new).get("nonzeros"))
        leaver = self.rng.choice(self.cluster.hosts[1:-1])
        self.trial.recorder.note(f"  removing {leaver}")
        keys = self.cluster.keys
        self.trial.remove(leaver, "--token-file", keys / "admin.token", "--ca-file", keys / "ca.pem")

    def expect_history(self) -> None:
        """Every stored hour is read, and the checker judges the answer."""
        client = self.trial.client

        def is_read() -> bool:
            version = query(client, CENSUS, client.good_node)
            return version is not None and client.read(client.good_node(), version=version)[0].status == 200

        eventually("a query of every hour", is_read)

    def disks_lost_in_turn(self) -> None:
        """As soon as one minority is up again, another loses its disks."""
        few, rest = self.sides()
        for hosts in few, rest[: len(few)]:
            start(host for host in few if host.pid is None)
            self.cluster.await_repair()
            kill(hosts)
            for host in hosts:
                host.wipe()
        self.expect_progress(f"{few} wiped, and then as many others")
        self.expect_history()

    def rotten_disks(self) -> None:
        """Bits flip under running nodes. Their disks are then changed, since nothing says when all rot is mended."""
        few, _ = self.sides(with_leader=self.rng.random() < 0.5)
        for _ in range(3):
            for host in few * 10:
                host.corrupt(self.rng)
            self.trial.await_progress(f"  with {few} rotten")
            self.expect_history()
        kill(few)
        for host in few:
            host.wipe()

    def zone_lost(self) -> None:
        """Joins and removals may have made a zone more than a minority, and then only a minority of it fails."""
        hosts = self.cluster.hosts
        zone, fault = self.rng.choice(hosts).zone, self.rng.choice(("cut off", "paused", "wiped"))
        few = [host for host in hosts if host.zone == zone][: (len(hosts) - 1) // 2]
        for host in few:
            self._break(host, fault, [other for other in hosts if other not in few])
        self.expect_progress(f"{zone} {fault}")
        self.expect_history()

    def young_version(self) -> None:
        """A version that every node worked on outlives any minority for its first seconds, with no pin."""
        client = self.trial.client
        eventually("all to work", lambda: all(self.cluster.entry_of(it).get("nonzeros") for it in self.cluster.hosts))
        self.trial.await_progress("  before the faults")
        few, rest = self.sides(with_leader=self.rng.random() < 0.5)
        end = time.monotonic() + UNPINNED_SECONDS
        version = self.trial.latest()["version"]
        kill(few)
        while time.monotonic() < end:
            read, _ = client.read(random.choice(rest).url, factor_part(random.choice(MODES)), version)
            assert read.status != 410 or read.end > end, read
            time.sleep(0.2)

    def long_outage(self) -> None:
        """A minority stays away until an hour has left the window."""
        few, _ = self.sides(with_leader=self.rng.random() < 0.5)
        kill(few)
        self.expect_progress(f"{few} killed")
        before = self.trial.latest()["window_start"]
        eventually("the window to move", lambda: bool(self.trial.latest()["window_start"] != before))
        self.expect_history()

    def backup_through_a_failure(self) -> None:
        """A minority fails as a backup runs. The backup is then restored into a cluster of another size and rank."""
        few, rest = self.sides(with_leader=self.rng.random() < 0.5)
        folder, client = self.cluster.folder / "backup", self.trial.client

        def backs_up() -> bool:
            self.trial.recorder.note(BACKUP_BEGINS)
            done = self.cluster.command("backup", rest[0], folder)
            print(done.stdout, done.stderr)
            return done.returncode == 0

        with ThreadPoolExecutor() as pool:
            backup = pool.submit(lambda: eventually("a backup", backs_up))
            time.sleep(0.3 * self.rng.random())
            for host in few:
                self._break(host, self.rng.choice(("cut off", "paused", "wiped")), rest)
            backup.result()
        size, flags = self.rng.choice((1, 2, 3)), ["--rank", self.rng.choice((4, self.scale.rank)), *self.scale.flags]
        with closing(Cluster(TIDECP, self.cluster.folder / "copy", size, flags, Transport())) as copy:
            copy.up()
            url = copy.urls[0]
            tidecp("restore", *TAKE_OVER, "--url", url, folder)
            self.trial.recorder.note(RESTORED_AT + url)
            eventually("the copy's version", lambda: client.exchange(url, "GET", "/versions/latest").status == 200)
            eventually("the copy's hours", lambda: query(client, CENSUS, lambda: url))
        shutil.rmtree(copy.folder)


NETWORK_EPISODES: list[Callable[[Storm], None]] = [
    Storm.minority_cut_off,
    Storm.leader_cut_off,
    Storm.one_way,
    Storm.single_link,
    Storm.many_links,
    Storm.two_majorities,
    Storm.no_majority,
    Storm.lossy_minority,
    Storm.lossy_network,
    Storm.flapping,
    Storm.mixed_minority,
    Storm.wiped_behind_a_cut,
    Storm.failure_in_a_recovery,
    Storm.failure_after_a_restart,
    Storm.rolling_restart,
    Storm.replaced_machine,
    Storm.join_and_remove,
    Storm.disks_lost_in_turn,
    Storm.rotten_disks,
    Storm.zone_lost,
    Storm.young_version,
    Storm.long_outage,
    Storm.backup_through_a_failure,
]
DISK_EPISODES: list[Callable[[Storm], None]] = [
    Storm.blackout,
    Storm.blackout_while_degraded,
    Storm.blackout_with_bad_links,
    Storm.old_disk_behind_a_cut,
    Storm.old_disk_after_a_blackout,
    Storm.failed_disks,
    Storm.full_disks,
]


@pytest.fixture
def zones() -> int:
    return 3


@pytest.fixture
def storm(tmp_path: Path, pytestconfig: pytest.Config, zones: int) -> Iterator[Storm]:
    if reason := why_no_hosts():
        pytest.skip(reason)
    seed = pytestconfig.getoption("soak_seed")
    scale = SCALES[pytestconfig.getoption("soak_scale")]
    scale = replace(scale, nodes=pytestconfig.getoption("soak_nodes") or scale.nodes)
    flags = ["--rank", scale.rank, *scale.flags]
    if factors := pytestconfig.getoption("soak_factors"):
        flags += ["--factors", factors]
    workload = replace(scale.workload, seed=seed)
    load = Load(workload, scale.batches_per_second, connections=128, poll_seconds=0.15, factor_bytes=scale.factor_bytes)
    with ExitStack() as stack:
        stack.enter_context(private_network())
        stack.callback(print_logs, tmp_path)
        with_disks = not why_no_disks(tmp_path)
        cluster = stack.enter_context(closing(HostCluster(TIDECP, tmp_path, scale.nodes, flags, with_disks, zones)))
        cluster.up()
        trial = Trial(cluster, load)
        stack.callback(trial.stop)
        trial.recorder.start_sensors()
        trial.await_progress("at the start", batches=20)
        yield Storm(cluster, trial, scale, seed)


def finish(storm: Storm, refits: int) -> None:
    scale = storm.scale
    storm.trial.finish(
        refits, versions_may_be_lost=True, retain_hours=scale.retain_hours, history_hours=scale.history_hours
    )


@pytest.mark.parametrize("zones", [0, 3])
def test_the_network_fails(storm: Storm) -> None:
    for episode in (Storm.minority_cut_off, Storm.one_way, Storm.single_link, Storm.no_majority):
        storm.run(episode)
    finish(storm, refits=2)


def test_the_power_and_disks_fail(storm: Storm) -> None:
    if not storm.has_disks:
        pytest.skip("power loss needs loop devices and mkfs.ext4")
    storm.run(Storm.blackout)
    storm.run(Storm.failed_disks)
    finish(storm, refits=1)


def test_the_history_outlasts_its_disks(storm: Storm) -> None:
    for episode in (Storm.long_outage, Storm.disks_lost_in_turn, Storm.backup_through_a_failure):
        storm.run(episode)
    finish(storm, refits=1)


def test_soak(pytestconfig: pytest.Config, request: pytest.FixtureRequest) -> None:
    if not (seconds := pytestconfig.getoption("soak_seconds")):
        pytest.skip("give --soak-seconds")
    storm: Storm = request.getfixturevalue("storm")
    episodes = NETWORK_EPISODES + DISK_EPISODES * storm.has_disks
    if names := pytestconfig.getoption("soak_episodes"):
        episodes = [getattr(Storm, name) for name in names.split(",")]
    deadline = time.monotonic() + seconds
    while time.monotonic() < deadline:
        for episode in storm.rng.sample(episodes, len(episodes)):
            if time.monotonic() < deadline:
                storm.run(episode, pytestconfig.getoption("soak_hold"))
    print("memory and disk after each episode, in MiB:", storm.usage)
    finish(storm, storm.scale.refits)
    if not storm.scale.refits:  # The tensor is too large for NumPy's refits.
        leader = storm.cluster.leader()
        assert isinstance(leader, Host)
        verdict = storm.cluster.command("verify", leader)
        print(verdict.stdout)
        assert verdict.returncode == 0, verdict.stderr
    if seconds >= LEVEL_SECONDS:
        third = len(storm.usage) // 3
        for usage in zip(*storm.usage, strict=True):
            assert statistics.median(usage[-third:]) <= MOST_GROWTH * statistics.median(usage[third:-third])
