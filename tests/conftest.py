"""Fixtures that start clusters of real processes. A failed test prints the end of each node's log."""

import promises  # noqa: F401  # isort: skip  # First, because it limits NumPy's threads.

import resource
import shutil
from collections.abc import Iterator
from contextlib import ExitStack, closing, contextmanager
from pathlib import Path

import pytest

pytest.register_assert_rewrite("support")

from promises.hosts import HostCluster, private_network, why_no_hosts  # noqa: E402
from promises.nemesis import Cluster  # noqa: E402
from promises.recorder import Load  # noqa: E402
from promises.transport import Transport  # noqa: E402
from support.story import Begin, Story  # noqa: E402
from support.trial import LIGHT_LOAD, TIDECP, StartCluster, StartTrial, Trial, print_logs  # noqa: E402


def pytest_addoption(parser: pytest.Parser) -> None:
    parser.addoption("--soak-seconds", type=float, default=0, help="how long to run the soak in test_partitions.py")
    parser.addoption("--soak-seed", type=int, default=1, help="the seed of its faults and its stream")
    parser.addoption("--soak-nodes", type=int, help="an odd number, in place of the scale's")
    parser.addoption("--soak-factors", help="nonnegative or signed, in place of a new cluster's default")
    parser.addoption("--soak-episodes", help="only these, with commas")
    parser.addoption("--soak-hold", type=float, default=0, help="seconds that a fault stays after publishing resumes")
    parser.addoption("--tempt-seconds", type=float, default=3, help="how long test_histories.py tempts a wrong side")
    parser.addoption("--spec-large", action="store_true", help="also check the large sizes in test_spec.py")
    parser.addoption("--pressure-seconds", type=float, default=0, help="the length of each phase in test_pressure.py")
    parser.addoption("--soak-scale", default="light", help="or heavy (rank 32), or bulk or files (millions of cells)")
    parser.addoption("--issues-at-scale", action="store_true", help="also show the known issues that take an hour")
    parser.addoption("--forget", action="store_true", help="send the two million batches of test_forgetting.py")
    parser.addoption("--relay-nodes", type=int, default=0, help="the size of the long test's cluster in test_relays.py")
    parser.addoption("--backlog-entries", type=int, default=0, help="the size of each load in test_backlog.py")
    parser.addoption("--outage-entries", type=int, default=1_000_000, help="what test_outage.py sends with a node down")
    parser.addoption("--replacement-entries", type=int, default=100_000, help="the stream of test_disk_replacement.py")
    parser.addoption("--backlog-refits", type=int, default=0, help="how many of its versions to refit, at minutes each")


@contextmanager
def clusters_in(folder: Path) -> Iterator[StartCluster]:
    started: list[Cluster] = []

    def start(size: int, *flags: object, rank: int = 8, transport: Transport | None = None) -> Cluster:
        all_flags = ("--rank", rank, "--threads", 1, *flags)
        cluster = Cluster(TIDECP, folder / f"cluster-{len(started)}", size, all_flags, transport or Transport())
        started.append(cluster)
        cluster.up()
        return cluster

    try:
        yield start
    finally:
        for cluster in started:
            cluster.close()
            print_logs(cluster.folder)


@pytest.fixture
def tmp_path(tmp_path: Path, request: pytest.FixtureRequest) -> Iterator[Path]:
    """Only a failed test's files are kept, since all together take 40 GB."""
    failures = request.session.testsfailed
    yield tmp_path
    if request.session.testsfailed == failures:
        shutil.rmtree(tmp_path, ignore_errors=True)


@pytest.fixture
def held() -> Iterator[ExitStack]:
    """Closes a test's sockets, of which it may have as many as the system allows."""
    limits = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (limits[1], limits[1]))
    with ExitStack() as stack:
        yield stack
    resource.setrlimit(resource.RLIMIT_NOFILE, limits)


@pytest.fixture
def start_cluster(tmp_path: Path) -> Iterator[StartCluster]:
    """`start_cluster(5, "--values", "count")` runs `tidecp up` until the test ends."""
    with clusters_in(tmp_path) as start:
        yield start


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    """Three nodes at rank 8, shared by a module's tests, which must leave them running."""
    with clusters_in(tmp_path_factory.mktemp("shared")) as start:
        yield start(3)


@pytest.fixture
def start_trial(start_cluster: StartCluster) -> Iterator[StartTrial]:
    """Puts a cluster under load, and returns once it is publishing. The load ends before the cluster does."""
    with ExitStack() as stack:

        def start(cluster: Cluster, load: Load = LIGHT_LOAD) -> Trial:
            trial = Trial(cluster, load)
            stack.callback(trial.stop)
            trial.await_progress("at the start", batches=20)
            return trial

        yield start


@pytest.fixture
def begin(tmp_path: Path, pytestconfig: pytest.Config) -> Iterator[Begin]:
    """`begin(3)` founds a cluster of three on test hosts, which has published some batches."""
    if reason := why_no_hosts():
        pytest.skip(reason)
    with ExitStack() as stack:
        stack.enter_context(private_network())
        stack.callback(print_logs, tmp_path)

        def found(size: int) -> Story:
            cluster = HostCluster(TIDECP, tmp_path, size, ("--rank", 4, "--threads", 1), with_disks=False)
            stack.enter_context(closing(cluster)).up()
            story = Story(cluster, pytestconfig.getoption("tempt_seconds"))
            story.publish()
            return story

        yield found


@pytest.fixture
def at_scale(pytestconfig: pytest.Config) -> None:
    if not pytestconfig.getoption("issues_at_scale"):
        pytest.skip("give --issues-at-scale")
