"""A receiver hears of every finding that enters its filter, also with no event, and then of its end."""

import json
import random
import threading
from collections import defaultdict
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from promises.nemesis import eventually
from support.access import Secured, client_for
from support.alerts import types_of
from support.api import ask, put
from support.findings import START, Feed, calls, port_scan
from support.receivers import Plant, plant
from support.trial import TIDECP, StartCluster, tidecp

__all__ = ["plant"]


def test_a_changing_threat_list_hides_no_opening_and_no_end(start_cluster: StartCluster, plant: Plant) -> None:
    feed, hook, chance = Feed(start_cluster(1, rank=2)), plant.webhook(), random.Random(1)
    scanners = [f"198.51.100.{it}" for it in range(1, 25)]
    plant.forward(feed.cluster, "--webhook", hook.url, "--tag", "threat")
    scanning: set[str] = set()
    for turn in range(4):
        threats = chance.sample(scanners, 8)
        table = "network,tags\n" + "".join(f"{it},threat\n" for it in threats)
        assert ask(feed.cluster, "PUT", "/v1/networks", table).status == 200
        active = chance.sample(scanners, 10)
        feed.send(row for it in active for row in port_scan(it, f"10.0.{turn}.1"))
        scanning.update(active)
        due = scanning.intersection(threats)
        eventually("each threat", lambda due=due: all(types_of(hook.events, it) for it in due))  # type: ignore[misc]

    assert ask(feed.cluster, "PUT", "/v1/networks", "network,tags\n192.0.2.1,threat\n").status == 200
    tidecp("known-good", "--url", feed.cluster.urls[0], "--add", "198.51.100.0/24")
    eventually("the ends", lambda: not feed.surveyed()["findings"])
    feed.send(port_scan("192.0.2.1", "10.0.0.1"))
    hook.await_source("192.0.2.1")

    assert len({it["id"] for it in hook.events}) == len(hook.events)
    stories = defaultdict(list)
    for event in hook.events[:-1]:
        stories[event["finding"]["id"]].append(event["type"])
    assert all(it == ["opened", *["grew"] * (len(it) - 2), "ended"] for it in stories.values()), stories


def test_a_beacon_opens_when_its_score_has_risen_far_enough(start_cluster: StartCluster, plant: Plant) -> None:
    feed, hook = Feed(start_cluster(1, rank=2)), plant.webhook()
    feed.send(calls("198.51.100.1"))
    (young,) = feed.surveyed()["findings"]
    flags = "--webhook", hook.url, "--min-score", young["score"] + 0.02
    forwarder = plant.forward(feed.cluster, *flags)
    feed.send(calls("198.51.100.1", hours=range(4, 30)))
    (ripe,) = feed.surveyed()["findings"]
    assert hook.await_source("198.51.100.1")["finding"]["score"] == ripe["score"]

    assert forwarder.stop() == 0
    plant.forward(feed.cluster, *flags)
    tidecp("known-good", "--url", feed.cluster.urls[0], "--add", "198.51.100.1")
    eventually("its end", lambda: "ended" in types_of(hook.events, "198.51.100.1"))
    assert len({it["id"] for it in hook.events}) == 2
    assert {it["type"] for it in hook.events} == {"opened", "ended"}


def test_a_newcomer_waits_for_no_pause_in_the_events(start_cluster: StartCluster, plant: Plant) -> None:
    feed, hook = Feed(start_cluster(1, rank=2)), plant.webhook()
    feed.send(port_scan("198.51.100.1", "10.0.0.1"))
    (event,) = feed.events(0, 1)
    polls: list[str] = []

    class Handler(BaseHTTPRequestHandler):
        """A node at which another finding's event has always come since the last poll."""

        def do_GET(self) -> None:
            reply = feed.cluster.transport.get(feed.cluster.urls[0] + self.path)
            document = reply.json()
            if "events" in document and "tag=" in self.path:
                polls.append(self.path)
                document |= {"after": event["id"] + len(polls), "last": event["id"] + len(polls)}
            self.send_response(reply.status)
            self.end_headers()
            self.wfile.write(json.dumps(document).encode())

    server = plant.stack.enter_context(ThreadingHTTPServer(("127.0.0.1", 0), Handler))
    threading.Thread(target=server.serve_forever).start()
    plant.stack.callback(server.shutdown)
    flags = "--url", f"http://127.0.0.1:{server.server_port}", "--state", plant.folder / "state"
    plant.start("forward", TIDECP, "forward", *flags, "--webhook", hook.url, "--tag", "threat")
    eventually("some polls", lambda: len(polls) > 2)
    assert ask(feed.cluster, "PUT", "/v1/networks", "network,tags\n198.51.100.1,threat\n").status == 200
    assert hook.await_source("198.51.100.1")["id"] == event["id"]


def test_a_finding_ends_when_its_host_leaves_a_bound_tokens_site(start_cluster: StartCluster, plant: Plant) -> None:
    secured, hook = Secured(start_cluster, plant.folder, nodes=1), plant.webhook()
    cluster, keys = secured.cluster, secured.keys
    assert ask(cluster, "PUT", "/v1/networks", "network,site\n10.1.0.0/16,north\n10.2.0.0/16,north\n").status == 200
    client_for(cluster, keys, "north", "read")
    plant.forward(cluster, "--ca-file", keys / "ca.pem", "--token-file", keys / "north.token", "--webhook", hook.url)
    put(
        cluster,
        "p/0",
        "".join(f"198.51.100.{it},10.{it}.0.1,{port},{START},1\n" for it in (1, 2) for port in range(1, 99)),
    )
    eventually("both openings", lambda: len(hook.events) == 2)
    assert ask(cluster, "PUT", "/v1/networks", "network,site\n10.2.0.0/16,north\n").status == 200
    eventually("an end", lambda: len(hook.events) > 2)
    assert [types_of(hook.events, f"198.51.100.{it}") for it in (1, 2)] == [["opened", "ended"], ["opened"]]
