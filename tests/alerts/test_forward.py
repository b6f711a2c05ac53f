"""`tidecp forward` delivers each event at least once, to real receivers."""

import json
import re
import signal
import socket
import subprocess
import threading
from contextlib import closing, suppress
from dataclasses import replace
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from urllib.request import urlopen

import pytest

from promises.nemesis import Cluster, eventually, kill, start
from promises.record import Json
from support.findings import Feed, calls, port_scan
from support.ingest import back_up, restoring
from support.plant import ACK, FIN, RST, SYN, Flow, Kafka, await_cells, consumer_command, sflow_datagram, write_capture
from support.receivers import Plant, await_alerts, plant
from support.sensor import Site
from support.trial import ROOT, TIDECP, StartCluster, run, tidecp

__all__ = ["plant"]


def test_a_webhook_gets_every_event_through_outages_of_all_three(start_cluster: StartCluster, plant: Plant) -> None:
    feed, hook = Feed(start_cluster(1, rank=2)), plant.webhook()
    flags = ["--header-file", plant.file("headers", "Authorization: Splunk a:b\r\n"), "--console-url", "https://ui/"]
    forwarder = plant.forward(feed.cluster, "--webhook", f"{hook.url}/in?key=1", *flags)
    feed.send(port_scan("198.51.100.1", "10.0.1.1"))
    first = hook.await_source("198.51.100.1")
    assert first["link"] == f"https://ui/#/findings/{first['finding']['id']}"
    assert "port_scan" in first["summary"]
    assert "src 198.51.100.1 dst 10.0.1.1" in first["summary"]

    hook.status = 400
    feed.send(port_scan("198.51.100.2", "10.0.1.1"))
    eventually("refusals", lambda: hook.refusals >= 2)
    forwarder.stop(signal.SIGKILL)
    feed.send(port_scan("198.51.100.1", "10.0.1.2"))
    feed.events(0, 3)
    kill(feed.cluster.nodes)
    hook.status = 200
    forwarder.start()
    forwarder.await_output("waiting for the cluster")
    start(feed.cluster.nodes)
    feed.send(port_scan("198.51.100.3", "10.0.1.1"))
    hook.await_source("198.51.100.3")

    assert [(it["id"], it["type"]) for it in hook.events] == [(it["id"], it["type"]) for it in feed.events(0, 4)]
    assert {it["cluster"] for it in hook.events} == {feed.cluster.describe()["ids"][0]}
    assert hook.requests == {("/in?key=1", "Splunk a:b")}
    assert "key=1" not in forwarder.log.read_text()
    assert forwarder.stop() == 0


def test_filters_hold_and_a_failing_receiver_delays_no_other(start_cluster: StartCluster, plant: Plant) -> None:
    feed, hook, failing = Feed(start_cluster(1, rank=2)), plant.webhook(), plant.webhook()
    failing.status = 503
    feed.send(calls("198.51.100.9") + port_scan("198.51.100.1", "10.0.1.1") + port_scan("192.0.2.1", "10.0.1.1"))
    feed.events(0, 3)
    feed.send(port_scan("198.51.100.1", "10.0.1.2"))
    feed.events(0, 4)
    feed.send(port_scan("198.51.100.2", "10.0.1.1"))
    filters = ["--kind", "port_scan", "--host", "198.51.100.0/24,172.16.0.1", "--type", "opened"]
    plant.forward(feed.cluster, "--webhook", failing.url, "--webhook", hook.url, *filters)
    hook.await_source("198.51.100.2")
    assert [it["finding"]["src"] for it in hook.events] == [["198.51.100.1"], ["198.51.100.2"]]

    for flags, cause in [(["--kind", "worm"], "kind must be one of"), (["--state", "/dev/null/x"], "cannot write")]:
        state = [] if "--state" in flags else ["--state", plant.folder]
        done = run("forward", "--url", feed.cluster.urls[0], "--webhook", hook.url, *state, *flags)
        assert (done.returncode, cause in done.stderr) == (1, True), done.stderr


class ForgetfulNode(BaseHTTPRequestHandler):
    """Passes requests on to a node, and answers as that would once it had forgotten its first two events."""

    cluster: Cluster

    def do_GET(self) -> None:
        reply = self.cluster.transport.get(self.cluster.urls[0] + self.path)
        document = reply.json()
        if "events" in document:
            document |= {"forgotten": 2, "events": [it for it in document["events"] if it["id"] > 2]}
        self.send_response(410 if self.path == "/v1/events?after=1" else reply.status)
        self.end_headers()
        self.wfile.write(json.dumps(document).encode())


@pytest.mark.parametrize("after", [0, 1])
def test_listed_findings_stand_in_for_forgotten_events(start_cluster: StartCluster, plant: Plant, after: int) -> None:
    feed, hook, sources = Feed(start_cluster(1, rank=2)), plant.webhook(), [f"198.51.100.{it}" for it in (1, 2, 3)]
    for count, source in enumerate(sources, 1):
        feed.send(port_scan(source, "10.0.1.1"))
        assert feed.events(0, count)[-1]["id"] == count
    feed.surveyed()
    ForgetfulNode.cluster = feed.cluster
    node = plant.stack.enter_context(ThreadingHTTPServer(("127.0.0.1", 0), ForgetfulNode))
    threading.Thread(target=node.serve_forever).start()
    plant.stack.callback(node.shutdown)
    flags = ["--webhook", hook.url, "--state", plant.folder, "--after", after]
    forwarder = plant.start("forward", TIDECP, "forward", "--url", f"http://127.0.0.1:{node.server_port}", *flags)
    hook.await_source(sources[2])
    assert sorted((it["id"], *it["finding"]["src"]) for it in hook.events) == list(enumerate(sources, 1))
    forwarder.await_output(f"events {after + 1} to 2 are no longer kept")


def test_alerts_follow_the_findings_through_restarts_and_a_restore(start_cluster: StartCluster, plant: Plant) -> None:
    feed, (manager, url) = Feed(start_cluster(1, rank=2)), plant.alertmanager()
    forwarder = plant.forward(feed.cluster, "--alertmanager", url)
    feed.send(port_scan("198.51.100.1", "10.0.1.1"))
    (opened,) = await_alerts(url, "198.51.100.1")
    assert opened["generatorURL"] == f"{feed.cluster.urls[0]}/#/findings/{opened['labels']['finding']}"
    feed.send(port_scan("198.51.100.1", "10.0.1.2"))
    await_alerts(url, "198.51.100.1", naming="10.0.1.2")

    for programs in [manager], [manager, forwarder]:
        for program in programs:
            program.stop(signal.SIGKILL)
        for program in programs:
            program.start()
        assert await_alerts(url, "198.51.100.1", naming="10.0.1.2")[0]["fingerprint"] == opened["fingerprint"]

    back_up(site := Site(feed.cluster, plant.folder))
    feed.send(port_scan("198.51.100.2", "10.0.1.1"))
    await_alerts(url, "198.51.100.1", "198.51.100.2")
    with restoring(site):
        pass
    feed.send(port_scan("198.51.100.3", "10.0.1.1"))
    await_alerts(url, "198.51.100.1", "198.51.100.3")
    tidecp("known-good", "--url", feed.cluster.urls[0], "--add", "198.51.100.1")
    await_alerts(url, "198.51.100.3")


def test_an_alert_has_the_labels_that_its_finding_is_known_by(start_cluster: StartCluster, plant: Plant) -> None:
    feed, (_, url) = Feed(start_cluster(1, rank=2)), plant.alertmanager()
    rows = calls("10.0.0.1")
    rows += [("10.0.0.2", f"192.0.{hour % 3}.7", 8443, hour, 12) for hour in range(12)]
    rows += [("198.51.100.1", f"10.0.2.{host}", 445, 3, 1) for host in range(100)]
    rows += [(f"198.18.0.{port % 40}", "10.0.1.1", port, 3, 1) for port in range(1, 401)]
    rows += [(f"198.19.0.{host % 20}", f"10.7.{host // 2}.{host % 2}", 22, 3, 1) for host in range(400)]
    feed.send(rows)
    ids = sorted(str(it["id"]) for it in feed.surveyed()["findings"])
    plant.forward(feed.cluster, "--alertmanager", url)

    def all_labels() -> list[Json] | None:
        with suppress(OSError), urlopen(f"{url}/api/v2/alerts") as reply:
            labels = [it["labels"] for it in json.load(reply)]
            if sorted(it.pop("finding") for it in labels) == ids:
                return labels
        return None

    shared = {"alertname": "TidecpFinding", "tidecp_cluster": feed.cluster.describe()["ids"][0]}
    wanted = [
        {"kind": "beacon", "dst": "203.0.113.9", "port": "443"},
        {"kind": "beacon", "src": "10.0.0.2", "port": "8443"},
        {"kind": "host_scan", "src": "198.51.100.1"},
        {"kind": "distributed_scan", "dst": "10.0.1.1"},
        {"kind": "distributed_scan", "port": "22"},
    ]
    found = eventually("an alert for each finding", all_labels)
    assert sorted(sorted(it.items()) for it in found) == sorted(sorted((shared | it).items()) for it in wanted)


def test_syslog_gets_again_what_a_dying_server_left_unread(start_cluster: StartCluster, plant: Plant) -> None:
    feed, port, messages = Feed(start_cluster(1, rank=2)), plant.port(), plant.file("messages", "")
    victims = [f"2001:db8:1111:2222:3333:4444:5555:{0x1000 + it:x}" for it in range(90)]
    with socket.create_server(("127.0.0.1", port)) as dying:
        plant.forward(feed.cluster, "--syslog", f"127.0.0.1:{port}")
        feed.send(port_scan("198.51.100.1", victims[0]))
        with dying.accept()[0] as connection:
            assert connection.recv(7, socket.MSG_PEEK) == b"<132>1 "
    settings = f"""
        module(load="imtcp")
        input(type="imtcp" address="127.0.0.1" port="{port}")
        template(name="parts" type="string" string="%syslogseverity-text% %msgid% %msg%\\n")
        if $app-name == "tidecp" then action(type="omfile" file="{messages}" template="parts")
    """
    plant.start("rsyslog", "/usr/sbin/rsyslogd", "-n", "-iNONE", "-f", plant.file("rsyslog.conf", settings))
    feed.send([row for victim in victims for row in port_scan("198.51.100.1", victim)])
    wanted = {("warning", it["type"], it["id"], "198.51.100.1") for it in feed.events(0, 2)}

    def logged() -> set[tuple[str, str, int, str]]:
        lines = (it.split(" ", 2) for it in messages.read_text().split("\n")[:-1])
        return {(level, kind, (it := json.loads(text))["id"], it["finding"]["src"][0]) for level, kind, text in lines}

    eventually("the messages", lambda: logged() >= wanted)


def start_collector(plant: Plant, program: str, port: int, kafka: Kafka) -> None:
    """One of pmacct's, with the settings that the manual gives."""
    settings = (ROOT / "docs" / "kafka.md").read_text().split("```text\n")[1].split("```")[0]
    own = {"k1": "127.0.0.1", "9092": kafka.brokers.split(":")[1]}
    own["nfacctd_port: 2055"] = f"{program}_port: {port}\n{program}_ip: 127.0.0.1"
    settings = re.sub("|".join(own), lambda it: own[it[0]], settings)
    collector = plant.start(program, f"/usr/sbin/{program}", "-f", plant.file(f"{program}.conf", settings))
    collector.await_output("Purging cache")
    eventually("its socket", lambda: f":{port:04X} " in Path("/proc/net/udp").read_text())


def test_samples_of_sflow_count_from_client_to_server(start_cluster: StartCluster, plant: Plant) -> None:
    site, port = Site(start_cluster(1, rank=2), plant.folder), plant.port()
    kafka = plant.stack.enter_context(closing(Kafka()))
    start_collector(plant, "sfacctd", port, kafka)
    plant.start("consumer", *consumer_command(site.cluster, kafka))
    web, mail = (Flow(site.host, "192.0.2.1", it, flags=ACK) for it in (443, 25))
    with socket.socket(type=socket.SOCK_DGRAM) as router:
        router.sendto(sflow_datagram([web, web.reply(), mail.reply()]), ("127.0.0.1", port))
    site.await_rows([443, 25])


def test_packets_become_an_alert_while_a_consumer_and_a_node_die(start_cluster: StartCluster, plant: Plant) -> None:
    """softflowd reads packets from files, and nfacctd has the settings that the manual gives."""
    cluster, (_, url), port = start_cluster(3, rank=2), plant.alertmanager(), plant.port()
    kafka = plant.stack.enter_context(closing(Kafka(partitions=3)))
    start_collector(plant, "nfacctd", port, kafka)
    consumers = [plant.start(f"consumer-{it}", *consumer_command(cluster, kafka)) for it in range(2)]
    plant.forward(cluster, "--alertmanager", url)

    def export(turn: int) -> list[Flow]:
        web = [
            Flow(f"10.0.0.{1 + it % 5}", "192.0.2.80", 443, 40000 + 300 * turn + it, second=turn) for it in range(300)
        ]
        probes = [Flow("198.51.100.66", "10.0.1.1", 1 + 10 * turn + it, 55555, SYN, turn) for it in range(10)]
        packets = [replace(way, flags=flags) for it in web for way, flags in talk(it)]
        packets += [packet for it in probes for packet in (it, replace(it.reply(), flags=RST | ACK))]
        write_capture(plant.folder / "packets.pcap", packets)
        exporter = ["/usr/sbin/softflowd", "-d", "-r", "packets.pcap", "-v", "10", "-A", "milli", "-c", "none"]
        subprocess.run([*exporter, "-n", f"127.0.0.1:{port}"], cwd=plant.folder, check=True, timeout=120)
        return web + probes

    def talk(flow: Flow) -> list[tuple[Flow, int]]:
        return [(flow, SYN), (flow.reply(), SYN | ACK), (flow, ACK), (flow, FIN | ACK), (flow.reply(), FIN | ACK)]

    flows = export(0)
    await_cells(cluster, (it.cell for it in flows))
    victim = cluster.leader()
    for turn in range(1, 5):
        flows += export(turn)
        consumers[turn % 2].stop(signal.SIGKILL)
        if turn == 2:
            kill([victim])
        await_cells(cluster, (it.cell for it in flows))
        consumers[turn % 2].start()
    (alert,) = await_alerts(url, "198.51.100.66")
    assert (alert["labels"]["kind"], alert["annotations"]["dst"]) == ("port_scan", "10.0.1.1")
