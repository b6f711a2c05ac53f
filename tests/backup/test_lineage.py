"""A copy never passes for its original, and a restored cluster never for a stranger."""

import shutil
import signal
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path

import pytest

from promises.nemesis import Cluster, eventually, kill, start
from support.alerts import await_bookmark, feed, scan, types_of
from support.backup import ROW, refusal
from support.backup import found_anew as found_alone
from support.findings import Feed, port_scan
from support.ingest import back_up, restoring, teeing
from support.kafka import calls
from support.plant import Kafka, await_cells, consumer_command
from support.receivers import Plant, await_alerts, plant
from support.sensor import HEADER, Site
from support.trial import TAKE_OVER, TIDECP, StartCluster, run, tidecp
from tidecp import Client, Error

__all__ = ["feed", "plant"]


def copy_of(original: Feed, start_cluster: StartCluster, *, stays_trial: bool = False) -> Feed:
    """Runs as the test's second cluster, beside the first, and is promoted unless it is to stay a trial."""
    kill(original.cluster.nodes, signal.SIGTERM)
    shutil.copytree(original.cluster.folder, original.cluster.folder.with_name("cluster-1"))
    start(original.cluster.nodes)
    copy = Feed(start_cluster(1, rank=2))
    copy.batches = original.batches
    if stays_trial:
        name_trial(copy)
    else:
        copy.cluster.promote()
    return copy


def naming(trial: Cluster) -> tuple[str, str]:
    return "--cluster", trial.describe()["trial"]["id"]


def name_trial(trial: Feed) -> None:
    """The test's own requests name it from now on."""
    _, name = naming(trial.cluster)
    trial.cluster.transport = trial.cluster.transport.with_headers({"Tidecp-Cluster": name})
    trial.client = Client(trial.cluster.urls, cluster=name)


def refused_backup(trial: Cluster, folder: Path, *flags: str) -> str:
    outcome = run("backup", "--url", trial.urls[0], *naming(trial), folder, *flags)
    assert outcome.returncode == 1, outcome.stdout
    return outcome.stderr


def found_anew(cluster: Cluster, name: str = "anew") -> None:
    """Puts an empty cluster at the same URL."""
    (node,) = cluster.nodes
    kill([node])
    node.set_flag("--dir", node.folder.with_name(name))
    start([node])
    url = f"{node.url}/v1/cluster/init"
    eventually("a founding", lambda: cluster.transport.request("POST", url).status in (200, 409))
    eventually("a leader", lambda: cluster.describe()["leader"] is not None)


def transfer(command: str, feed: Feed, folder: Path, *flags: str) -> None:
    tidecp(command, "--url", feed.cluster.urls[0], folder, *flags)


def refusals(cluster: Cluster, url: str) -> int:
    lines = cluster.transport.get(f"{url}/metrics").text.splitlines()
    return sum(int(line.split()[-1]) for line in lines if '"421"' in line)


def test_a_copy_does_not_replace_its_originals_backup(feed: Feed, start_cluster: StartCluster, tmp_path: Path) -> None:
    scan(feed, 1)
    transfer("backup", feed, tmp_path / "older")
    copy = copy_of(feed, start_cluster, stays_trial=True)
    scan(feed, 2)
    transfer("backup", feed, tmp_path / "newer")
    for number in 3, 4, 5:
        scan(copy, number)
    for name in "older", "newer":
        assert "another cluster" in refused_backup(copy.cluster, tmp_path / name)
        transfer("backup", feed, tmp_path / name)
    copy.cluster.promote()  # It has more batches than the folder, but lacks one of them.
    assert "from after the state" in refusal("backup", copy.cluster, tmp_path / "newer")


def test_a_resume_keeps_the_backups_that_it_has_all_of(feed: Feed, tmp_path: Path) -> None:
    scan(feed, 1)
    transfer("backup", feed, tmp_path / "older")
    back_up(site := Site(feed.cluster, tmp_path))
    scan(feed, 2)
    transfer("backup", feed, tmp_path / "newer")
    with restoring(site):
        pass
    for number in 3, 4:
        scan(feed, number)
        transfer("backup", feed, tmp_path / "older")
    assert "--take-over" in refusal("backup", feed.cluster, tmp_path / "newer")


def test_a_trial_restore_gets_the_folder_only_if_told(feed: Feed, start_cluster: StartCluster, tmp_path: Path) -> None:
    trial, folder = Feed(start_cluster(1, rank=2)), tmp_path / "backup"
    scan(feed, 1)
    transfer("backup", feed, folder)
    transfer("restore", trial, folder)
    name_trial(trial)
    trial.batches = feed.batches
    scan(trial, 2)
    assert "may still be running" in refused_backup(trial.cluster, folder)
    scan(feed, 3)
    transfer("backup", feed, folder)
    assert "promote" in refused_backup(trial.cluster, folder, "--take-over")
    trial.cluster.promote()
    assert "--take-over" in refusal("backup", trial.cluster, folder)  # The folder has a batch that it lacks.
    transfer("backup", trial, folder, "--take-over")
    transfer("backup", trial, folder)
    assert "another cluster" in refusal("backup", feed.cluster, folder)


@pytest.mark.parametrize("flags", [(), ("--retain-hours", "2")], ids=["same_flows", "keeps_less"])
def test_a_trial_writes_only_a_folder_of_its_own(
    feed: Feed, start_cluster: StartCluster, tmp_path: Path, flags: tuple[str, ...]
) -> None:
    trial, folder = Feed(start_cluster(1, *flags, rank=2)), tmp_path / "backup"
    scan(feed, 1)
    transfer("backup", feed, folder)
    before = {path: path.read_bytes() for path in folder.iterdir()}
    transfer("restore", trial, folder)
    assert "may still be running" in refused_backup(trial.cluster, folder)
    for _ in range(2):
        transfer("backup", trial, tmp_path / "own", *naming(trial.cluster))
    assert {path: path.read_bytes() for path in folder.iterdir()} == before


def test_a_trial_on_a_removed_machine_gets_no_rows_and_no_folder(start_cluster: StartCluster, tmp_path: Path) -> None:
    cluster, folder = start_cluster(2, rank=2), tmp_path / "backup"
    site, (live, removed) = Site(cluster, tmp_path), cluster.nodes
    (tmp_path / "logs").mkdir()
    site.log("logs/1.csv", ports := [1])
    clients = [Client(cluster.urls) for _ in range(16)]  # Each starts at a random node.

    def was_turned_away() -> bool:
        ports.append(len(ports) + 1)
        site.log(f"logs/{ports[-1]}.csv", ports[-1:])
        eventually("all rows", lambda: len(Client(live.url).query(src=[site.host])) == len(ports))
        return b'"421"' in cluster.transport.get(f"{removed.url}/metrics").body

    with site.following(tmp_path / "logs"):
        site.await_rows(ports)
        for client in clients:
            client.get("/v1/cluster")
        tidecp("backup", "--url", live.url, folder)
        tidecp("members", "--url", live.url, "remove", cluster.id_of(removed))
        found_alone(cluster, removed)
        tidecp("restore", "--url", removed.url, folder)
        eventually("a request to the trial", was_turned_away)
    for seq, client in enumerate(clients):
        client.send("python", seq, ROW)
    name = cluster.transport.get(f"{removed.url}/v1/cluster").json()["trial"]["id"]
    assert "python" not in str(Client(removed.url, cluster=name).get("/v1/producers"))
    Client(removed.url, cluster=name).send("trial", 0, ROW)
    assert "may still be running" in run("backup", "--url", removed.url, "--cluster", name, folder).stderr
    tidecp("backup", "--url", live.url, folder)


@pytest.mark.parametrize("given", [slice(0, 2), slice(1, 2)], ids=["both_urls", "the_trials_url"])
def test_a_trial_gets_no_rows_while_the_original_is_down(
    start_cluster: StartCluster, plant: Plant, given: slice
) -> None:
    cluster, folder, logs = start_cluster(2, rank=2), plant.folder / "backup", plant.folder / "logs"
    site, (live, removed), client = Site(cluster, plant.folder), cluster.nodes, Client(cluster.urls)
    logs.mkdir()
    ports: list[int] = []

    def add_row() -> None:
        ports.append(len(ports) + 1)
        site.log(f"logs/{ports[-1]}.csv", ports[-1:])

    def await_rows() -> None:
        eventually("all rows", lambda: len(Client(live.url).query(src=[site.host])) == len(ports))

    def has_met_the_trial() -> bool:
        add_row()
        await_rows()
        return refusals(cluster, removed.url) > 0

    plant.start("ingest", TIDECP, "ingest", "--url", ",".join(cluster.urls[given]), "--follow", logs)
    add_row()
    site.await_rows(ports)
    client.get("/v1/cluster")
    tidecp("backup", "--url", live.url, folder)
    tidecp("members", "--url", live.url, "remove", cluster.id_of(removed))
    found_alone(cluster, removed)
    tidecp("restore", "--url", removed.url, folder)
    trial = Client(removed.url, cluster=Client(removed.url).get("/v1/cluster")["trial"]["id"])
    restored = trial.get("/v1/producers")["producers"]
    eventually("a request to the trial", has_met_the_trial)
    kill([live], signal.SIGTERM)
    before = refusals(cluster, removed.url)
    add_row()
    eventually(
        "requests",
        lambda: refusals(cluster, removed.url) > before + 2 or trial.get("/v1/producers")["producers"] != restored,
    )
    with ThreadPoolExecutor() as pool:
        before, sent = refusals(cluster, removed.url), pool.submit(client.send, "python", 0, ROW)
        eventually("more requests", lambda: sent.done() or refusals(cluster, removed.url) > before + 30)
        start([live])
    assert trial.get("/v1/producers")["producers"] == restored
    assert sent.exception() is None
    await_rows()


def test_a_copy_gets_no_rows_of_its_originals_senders(feed: Feed, start_cluster: StartCluster, plant: Plant) -> None:
    trial = copy_of(feed, start_cluster, stays_trial=True)
    original, copy, logs = feed.cluster, trial.cluster, plant.folder / "logs"
    site, urls = Site(original, plant.folder), original.urls + copy.urls
    kill(copy.nodes, signal.SIGTERM)
    logs.mkdir()
    site.log("logs/1.csv", [1])
    follower = plant.start("ingest", TIDECP, "ingest", "--url", ",".join(urls), "--follow", logs)
    site.await_rows([1])
    (client := Client(urls)).get("/v1/cluster")
    start(copy.nodes)
    kill(original.nodes, signal.SIGTERM)
    site.log("logs/2.csv", [2])

    def has_rows() -> bool:
        return bool(trial.client.get("/v1/producers")["producers"])

    with ThreadPoolExecutor() as pool:
        sent = pool.submit(client.send, "python", 0, ROW)
        eventually("the follower", lambda: has_rows() or "another cluster" in follower.log.read_text())
        eventually("both senders", lambda: sent.done() or refusals(copy, copy.urls[0]) > 30)
        start(original.nodes)
    assert not has_rows()
    assert sent.exception() is None


def test_a_python_sender_waits_for_a_restore(feed: Feed, tmp_path: Path) -> None:
    cluster = feed.cluster
    feed.client.send("python", 0, ROW)
    transfer("backup", feed, tmp_path / "backup")
    found_anew(cluster)
    with ThreadPoolExecutor() as pool:
        sent = pool.submit(feed.client.send, "python", 1, ROW)
        eventually("a refusal", lambda: b'"421"' in cluster.transport.get(f"{cluster.urls[0]}/metrics").body)
        transfer("restore", feed, tmp_path / "backup", "--take-over")
        assert sent.exception() is None


def test_a_restore_keeps_both_known_good_lists(feed: Feed, start_cluster: StartCluster, tmp_path: Path) -> None:
    target = Feed(start_cluster(1, rank=2))
    tidecp("known-good", "--url", feed.cluster.urls[0], "--add", "192.0.2.1,192.0.2.2")
    tidecp("known-good", "--url", target.cluster.urls[0], "--add", "192.0.2.2,198.51.100.1")
    scan(feed, 1)
    feed.events(0, 1)
    transfer("backup", feed, tmp_path / "backup")
    transfer("restore", target, tmp_path / "backup", *TAKE_OVER)
    assert target.client.get("/v1/known-good")["known_good"] == ["192.0.2.1", "192.0.2.2", "198.51.100.1"]
    assert target.events(1, 1)[0]["cause"] == "known_good"


def test_a_copy_and_its_original_each_read_a_whole_topic(feed: Feed, start_cluster: StartCluster, plant: Plant) -> None:
    kafka = plant.stack.enter_context(closing(Kafka(partitions=2)))
    clusters = feed.cluster, copy_of(feed, start_cluster).cluster
    for number, cluster in enumerate(clusters):
        consumer = plant.start(f"consumer-{number}", *consumer_command(cluster, kafka))
        consumer.await_output("reading partitions")
        assert "reading partitions [0, 1]" in consumer.log.read_text()
    flows = calls(range(1, 21))
    for partition in range(2):
        kafka.produce((it.json() for it in flows[partition::2]), partition)
    for cluster in clusters:
        await_cells(cluster, (it.cell for it in flows))


def test_a_copy_leaves_the_originals_bookmark_alone(feed: Feed, start_cluster: StartCluster, plant: Plant) -> None:
    hook = plant.webhook()

    def forward_a_scan(source: Feed, number: int) -> None:
        forwarder = plant.forward(source.cluster, "--webhook", hook.url)
        scan(source, number)
        await_bookmark(plant, hook.await_source(f"198.51.100.{number}")["id"])
        forwarder.stop()

    forward_a_scan(feed, 1)
    forward_a_scan(copy_of(feed, start_cluster), 2)
    scan(feed, 3)
    feed.events(0, 2)
    forward_a_scan(feed, 4)
    assert [it["finding"]["src"] for it in hook.events] == [[f"198.51.100.{it}"] for it in (1, 2, 3, 4)]


@pytest.mark.parametrize("is_restored", [False, True], ids=["copy", "trial"])
def test_a_copys_events_can_be_told_from_its_originals(
    feed: Feed, start_cluster: StartCluster, plant: Plant, is_restored: bool
) -> None:
    hook = plant.webhook()
    plant.forward(feed.cluster, "--webhook", hook.url)
    scan(feed, 1)
    await_bookmark(plant, 1)
    copy = Feed(start_cluster(1, rank=2)) if is_restored else copy_of(feed, start_cluster)
    if is_restored:
        transfer("backup", feed, plant.folder / "backup")
        transfer("restore", copy, plant.folder / "backup", *TAKE_OVER)
        copy.batches = feed.batches
    new_hook = plant.webhook()
    flags = ["--webhook", hook.url, "--webhook", new_hook.url, "--state", plant.folder / "state"]
    plant.start("second", TIDECP, "forward", "--url", copy.cluster.urls[0], *flags)
    scan(copy, 2)
    name = new_hook.await_source("198.51.100.1")["cluster"]
    assert hook.await_source("198.51.100.1")["cluster"] != name == hook.await_source("198.51.100.2")["cluster"]


def test_a_forwarder_that_moves_with_its_cluster_keeps_the_name(
    feed: Feed, start_cluster: StartCluster, plant: Plant
) -> None:
    hook = plant.webhook()
    for number, source in enumerate([feed, moved := copy_of(feed, start_cluster), moved], 1):
        forwarder = plant.forward(source.cluster, "--webhook", hook.url)
        scan(source, number)
        await_bookmark(plant, hook.await_source(f"198.51.100.{number}")["id"])
        forwarder.stop()
    assert {it["cluster"] for it in hook.events} == {feed.cluster.describe()["lineage"][0]}


@pytest.mark.parametrize(("restarts", "resumes"), [(False, False), (True, False), (False, True), (True, True)])
def test_a_webhook_hears_what_a_restore_undoes(feed: Feed, plant: Plant, restarts: bool, resumes: bool) -> None:
    hook = plant.webhook()
    forwarder = plant.forward(feed.cluster, "--webhook", hook.url)
    scan(feed, 1, 2)
    feed.surveyed()
    transfer("backup", feed, plant.folder / "backup")
    if resumes:
        await_bookmark(plant, 2)
        back_up(site := Site(feed.cluster, plant.folder / "folders"))
        with restoring(site):
            pass
    tidecp("known-good", "--url", feed.cluster.urls[0], "--add", "198.51.100.2")
    eventually("an end", lambda: "ended" in types_of(hook.events, "198.51.100.2"))
    scan(feed, 3)
    await_bookmark(plant, hook.await_source("198.51.100.3")["id"])
    if restarts:
        forwarder.stop()
    found_anew(feed.cluster)
    transfer("restore", feed, plant.folder / "backup", "--take-over")
    scan(feed, 4)
    if restarts:
        forwarder.start()
    hook.await_source("198.51.100.4")
    types = [types_of(hook.events, f"198.51.100.{it}") for it in (1, 2, 3, 4)]
    assert types == [["opened"], ["opened", "ended", "opened"], ["opened", "ended"], ["opened"]]
    assert len({it["id"] for it in hook.events}) == len(hook.events)


def has_bookmark(plant: Plant, cluster: Cluster) -> bool:
    return any(not it.suffix for it in plant.folder.glob(f"state/{cluster.describe()['ids'][-1]}-*"))


@pytest.mark.parametrize("is_restored", [False, True], ids=["empty", "restored"])
def test_an_outage_does_not_turn_a_forwarder_to_a_trial(
    feed: Feed, start_cluster: StartCluster, plant: Plant, is_restored: bool
) -> None:
    hook, trial = plant.webhook(), start_cluster(1, rank=2)
    flags = ["--url", ",".join(feed.cluster.urls + trial.urls), "--state", plant.folder / "state"]
    kill(trial.nodes, signal.SIGTERM)
    forwarder = plant.start("forward", TIDECP, "forward", *flags, "--webhook", hook.url)
    scan(feed, 1)
    await_bookmark(plant, 1)
    transfer("backup", feed, plant.folder / "backup")
    start(trial.nodes)
    if is_restored:
        transfer("restore", Feed(trial), plant.folder / "backup")
    scan(feed, 2)
    await_bookmark(plant, 2)
    kill(feed.cluster.nodes)
    forwarder.await_output("waiting for the cluster")
    enough = refusals(trial, trial.urls[0]) + 50
    eventually("a new search", lambda: has_bookmark(plant, trial) or refusals(trial, trial.urls[0]) > enough)
    assert not has_bookmark(plant, trial)
    start(feed.cluster.nodes)
    scan(feed, 3)
    hook.await_source("198.51.100.3")
    assert [it["type"] for it in hook.events] == ["opened"] * 3


@pytest.mark.parametrize("host", ["127.0.0.1", "localhost"])
def test_a_forwarder_does_not_start_at_a_trial(
    feed: Feed, start_cluster: StartCluster, plant: Plant, host: str
) -> None:
    hook, trial = plant.webhook(), start_cluster(1, rank=2)
    forwarder = plant.forward(feed.cluster, "--webhook", hook.url)
    scan(feed, 1)
    await_bookmark(plant, 1)
    transfer("backup", feed, plant.folder / "backup")
    transfer("restore", Feed(trial), plant.folder / "backup")
    scan(feed, 2)
    await_bookmark(plant, 2)
    forwarder.stop()
    urls = ",".join(trial.urls + feed.cluster.urls).replace("127.0.0.1", host)
    flags = ["--url", urls, "--state", plant.folder / "state"]
    plant.start("again", TIDECP, "forward", *flags, "--webhook", hook.url)
    scan(feed, 3)
    assert eventually("a third event", lambda: hook.events[2:])[0]["type"] == "opened"


def test_a_copy_keeps_its_name_when_its_forwarder_restarts(
    feed: Feed, start_cluster: StartCluster, plant: Plant
) -> None:
    hook, copy = plant.webhook(), copy_of(feed, start_cluster)
    for number in 1, 2:
        forwarder = plant.forward(copy.cluster, "--webhook", hook.url)
        scan(copy, number)
        await_bookmark(plant, hook.await_source(f"198.51.100.{number}")["id"])
        forwarder.stop()
    assert hook.events[0]["cluster"] == hook.events[1]["cluster"] != feed.cluster.describe()["lineage"][0]


@pytest.mark.parametrize("meets_it_empty", [False, True])
def test_each_restore_of_one_backup_has_ends_of_its_own(feed: Feed, plant: Plant, meets_it_empty: bool) -> None:
    hook = plant.webhook()
    plant.forward(feed.cluster, "--webhook", hook.url)
    scan(feed, 1)
    await_bookmark(plant, 1)
    transfer("backup", feed, plant.folder / "backup")
    for number in 2, 3:
        scan(feed, number)
        await_bookmark(plant, hook.await_source(f"198.51.100.{number}")["id"])
        found_anew(feed.cluster, f"anew-{number}")
        if meets_it_empty and number == 3:
            eventually("the empty cluster's bookmark", lambda: has_bookmark(plant, feed.cluster))
        transfer("restore", feed, plant.folder / "backup", "--take-over")
    scan(feed, 4)
    hook.await_source("198.51.100.4")
    assert [types_of(hook.events, f"198.51.100.{it}") for it in (2, 3)] == [["opened", "ended"]] * 2
    assert len({it["id"] for it in hook.events}) == len(hook.events)


def test_an_undone_end_reopens_a_finding_that_has_grown_since(feed: Feed, plant: Plant) -> None:
    hook = plant.webhook()
    forwarder = plant.forward(feed.cluster, "--webhook", hook.url)
    scan(feed, 1)
    await_bookmark(plant, 1)
    transfer("backup", feed, plant.folder / "backup")
    tidecp("known-good", "--url", feed.cluster.urls[0], "--add", "198.51.100.1")
    await_bookmark(plant, 2)
    forwarder.stop()
    found_anew(feed.cluster)
    transfer("restore", feed, plant.folder / "backup", "--take-over")
    feed.send(port_scan("198.51.100.1", "10.0.1.2"))
    feed.events(0, 2)
    forwarder.start()
    eventually("the growth", lambda: "grew" in types_of(hook.events, "198.51.100.1"))
    assert types_of(hook.events, "198.51.100.1") == ["opened", "ended", "opened", "grew"]


def test_alerts_and_a_pipe_go_on_through_a_restore(feed: Feed, plant: Plant) -> None:
    hook, (_, url), folder = plant.webhook(), plant.alertmanager(), plant.folder / "backup"
    plant.forward(feed.cluster, "--webhook", hook.url, "--alertmanager", url)
    site = Site(feed.cluster, plant.folder)

    def await_rows(count: int) -> None:
        eventually(f"{count} rows", lambda: len(feed.client.query(src=[site.host])) == count)

    scan(feed, 1)
    await_alerts(url, "198.51.100.1")
    feed.surveyed()
    with teeing(site, plant.folder / "flows.csv", status=0) as write:
        write(HEADER + site.rows([1, 2]))
        await_rows(2)
        transfer("backup", feed, folder)
        write(site.rows([3]))
        await_rows(3)
        found_anew(feed.cluster)
        transfer("restore", feed, folder, "--take-over")
    await_rows(3)
    scan(feed, 2)
    hook.await_source("198.51.100.2")
    assert [it["cluster"] for it in hook.events] == [feed.cluster.describe()["lineage"][0]] * 2
    await_alerts(url, "198.51.100.1", "198.51.100.2")
    transfer("backup", feed, folder)


def test_no_client_takes_a_new_cluster_for_the_old_one(feed: Feed, plant: Plant) -> None:
    _, url = plant.alertmanager()
    plant.forward(feed.cluster, "--alertmanager", url)
    follower = plant.start("events", TIDECP, "events", "--url", feed.cluster.urls[0], "--follow")
    scan(feed, 1, 2)
    feed.events(0, 2)
    follower.await_output("198.51.100.2")
    await_alerts(url, "198.51.100.1", "198.51.100.2")
    found_anew(feed.cluster)
    with pytest.raises(Error, match="421"):
        feed.client.get("/v1/events")
    scan(feed, 3)
    follower.await_output("198.51.100.3")
    await_alerts(url, "198.51.100.3")
