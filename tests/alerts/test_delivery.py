"""An event counts as delivered only when the receiver took it, and a filter hides no opening or end."""

import json
import re
import resource
import select
import socket
import socketserver
import ssl
import struct
import subprocess
import threading
import time
from contextlib import suppress
from datetime import UTC, datetime
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qs, urlsplit

import pytest

from promises.nemesis import eventually
from promises.record import Json
from support.alerts import await_bookmark, bookmarks, scan, types_of
from support.alerts import feed as feed
from support.findings import Feed, port_scan
from support.plant import Program
from support.receivers import Plant, Webhook, await_alerts, plant
from support.trial import TIDECP, StartCluster, let_expire, tidecp

__all__ = ["plant"]


def serve(plant: Plant, handler: type[BaseHTTPRequestHandler], tls: ssl.SSLContext | None = None) -> str:
    server = plant.stack.enter_context(ThreadingHTTPServer(("127.0.0.1", 0), handler))
    if tls:
        server.socket = tls.wrap_socket(server.socket, server_side=True)
    threading.Thread(target=server.serve_forever).start()
    plant.stack.callback(server.shutdown)
    return f"{'https' if tls else 'http'}://127.0.0.1:{server.server_port}"


def test_an_interim_answer_is_not_taken_for_the_final_one(feed: Feed, plant: Plant) -> None:
    seen: list[int] = []

    class Handler(BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def do_POST(self) -> None:
            event = json.loads(self.rfile.read(int(self.headers["Content-Length"])))["id"]
            self.wfile.write(b"" if seen else b"HTTP/1.1 102 Processing\r\n\r\nHTTP/1.1 103 Early Hints\r\n\r\n")
            self.send_response(503 if event == 2 and event not in seen else 200)
            seen.append(event)
            self.send_header("Content-Length", "0")
            self.end_headers()

    scan(feed, 1, 2, 3)
    plant.forward(feed.cluster, "--webhook", serve(plant, Handler))
    eventually("the last event", lambda: 3 in seen)
    assert seen == [1, 2, 2, 3]


@pytest.mark.parametrize("is_date", [False, True])
def test_a_receiver_gets_the_pause_that_it_asks_for(feed: Feed, plant: Plant, is_date: bool) -> None:
    times: list[float] = []

    class Handler(BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            self.rfile.read(int(self.headers["Content-Length"]))
            times.append(time.time())
            self.send_response(200 if len(times) > 1 else 429)
            self.send_header("Retry-After", self.date_time_string(int(times[0]) + 4) if is_date else "2")
            self.end_headers()

    scan(feed, 1)
    plant.forward(feed.cluster, "--webhook", serve(plant, Handler))
    await_bookmark(plant, 1)
    assert times[1] >= times[0] + 2


def test_a_receivers_words_make_no_lines_in_the_log(feed: Feed, plant: Plant) -> None:
    class Handler(BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            self.rfile.read(int(self.headers["Content-Length"]))
            self.send_response(500)
            self.end_headers()
            self.wfile.write(b"<html>\r\n\x1b[2Jbroken")

    scan(feed, 1)
    forward = plant.forward(feed.cluster, "--webhook", serve(plant, Handler))
    forward.await_output("(HTTP 500)")
    assert "<html>   [2Jbroken (HTTP 500)" in forward.log.read_text()


def test_all_but_loopback_is_reached_through_the_proxy(
    feed: Feed, plant: Plant, monkeypatch: pytest.MonkeyPatch
) -> None:
    """The proxy answers for the receivers itself, so their names are never looked up."""
    seen: set[tuple[str, str, str | None]] = set()

    class Proxy(BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            self.rfile.read(int(self.headers.get("Content-Length", 0)))
            seen.add((self.command, self.path, self.headers["Authorization"]))
            self.send_response(200 if self.command == "POST" else 403)
            self.end_headers()

        def do_CONNECT(self) -> None:
            self.do_POST()

    scan(feed, 1)
    near, proxy = plant.webhook(), serve(plant, Proxy)
    receivers = ("--webhook", near.url, "http://hook.invalid/a", "https://hook.invalid/secret")
    with monkeypatch.context() as patch:
        for name in ("http_proxy", "https_proxy"):
            patch.setenv(name, proxy)
        forwarder = plant.forward(feed.cluster, *receivers, "--header-file", plant.file("headers", "Authorization: a"))
    near.await_source("198.51.100.1")
    eventually("both requests", lambda: len(seen) >= 2)
    assert seen == {("POST", "http://hook.invalid/a", "a"), ("CONNECT", "hook.invalid:443", None)}
    forwarder.await_output("https://hook.invalid: CONNECT tunnel failed, response 403")


@pytest.mark.parametrize("trust", ["--receiver-ca-file", "SSL_CERT_FILE", "SSL_CERT_DIR"])
def test_a_200_counts_although_tls_then_breaks_off(
    feed: Feed, plant: Plant, monkeypatch: pytest.MonkeyPatch, trust: str
) -> None:
    seen: list[int] = []

    class Handler(BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            seen.append(json.loads(self.rfile.read(int(self.headers["Content-Length"])))["id"])
            self.send_response(200 if len(seen) > 1 else 503)
            self.end_headers()

    words = "openssl req -x509 -newkey ed25519 -nodes -keyout key -out cert -subj /CN=hook -addext"
    subprocess.run([*words.split(), "subjectAltName=IP:127.0.0.1"], cwd=plant.folder, check=True)
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls.load_cert_chain(plant.folder / "cert", plant.folder / "key")
    scan(feed, 1, 2)
    (folder := plant.folder / "authorities").mkdir()
    (folder / "hook.pem").symlink_to(plant.folder / "cert")
    subprocess.run(["openssl", "rehash", folder], check=True)
    path = str(folder if trust == "SSL_CERT_DIR" else plant.folder / "cert")
    if not (flags := [trust, path] * trust.startswith("--")):
        monkeypatch.setenv(trust, path)
    plant.forward(feed.cluster, "--webhook", serve(plant, Handler, tls), *flags)
    eventually("three requests", lambda: len(seen) >= 3)
    assert seen == [1, 1, 2]


@pytest.mark.parametrize("is_late", [False, True], ids=["before_ours", "long_after_ours"])
def test_a_balancers_own_close_is_no_delivery_to_syslog(feed: Feed, plant: Plant, is_late: bool) -> None:
    server = plant.stack.enter_context(socket.create_server(("127.0.0.1", 0)))
    server.settimeout(120)
    forwarder = plant.forward(feed.cluster, "--syslog", f"127.0.0.1:{server.getsockname()[1]}")
    scan(feed, 1)
    with server.accept()[0] as connection, connection.makefile() as lines:
        assert "198.51.100.1" in (lines.read() if is_late else lines.readline())
        if is_late:  # The balancer's timeout.
            with pytest.raises(subprocess.TimeoutExpired):
                forwarder.process.wait(2)
    scan(feed, 2)
    with server.accept()[0] as connection, connection.makefile() as lines:
        assert "198.51.100.1" in lines.readline()
    forwarder.await_output("waiting for syslog")


def test_a_syslog_server_that_always_closes_late_gets_later_events(feed: Feed, plant: Plant) -> None:
    server = plant.stack.enter_context(socket.create_server(("127.0.0.1", 0)))
    server.settimeout(120)
    forwarder = plant.forward(feed.cluster, "--syslog", f"127.0.0.1:{server.getsockname()[1]}")
    scan(feed, 1)
    for _ in range(2):  # The first close might be a balancer's timeout.
        with server.accept()[0] as connection, connection.makefile() as lines:
            assert "198.51.100.1" in lines.read()
            with pytest.raises(subprocess.TimeoutExpired):
                forwarder.process.wait(2)
    scan(feed, 2)
    with server.accept()[0] as connection, connection.makefile() as lines:
        assert "198.51.100.2" in lines.readline()


def test_a_relay_that_reads_nothing_loses_no_event(feed: Feed, plant: Plant) -> None:
    server = plant.stack.enter_context(socket.create_server(("127.0.0.1", 0)))
    server.settimeout(120)
    plant.forward(feed.cluster, "--syslog", f"127.0.0.1:{server.getsockname()[1]}")
    scan(feed, 1)
    for _ in range(2):
        with server.accept()[0] as connection:
            (watch := select.poll()).register(connection, select.POLLRDHUP)
            assert watch.poll(120_000)
    scan(feed, 2)
    with server.accept()[0] as connection, connection.makefile() as lines:
        assert "198.51.100.1" in lines.readline()


def serve_events(plant: Plant, events: list[Json]) -> str:
    """A cluster that has these events, whose ids count from 1."""

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            after = int(parse_qs(urlsplit(self.path).query).get("after", ["0"])[0])
            page = events[after : after + 100]
            reply = {"rank": 2, "values": "count", "modes": ["mode1", "mode2", "mode3"], "bin_seconds": 0}
            reply |= {"nodes": [], "events": page, "after": after + len(page), "last": len(events), "forgotten": 0}
            reply |= {"factors": "signed", "lineage": ["1"], "version": 1, "findings": []}
            self.send_response(200)
            self.end_headers()
            self.wfile.write(json.dumps(reply).encode())

    return serve(plant, Handler)


@pytest.mark.parametrize("habit", ["resets", "never_closes", "closes_when_idle"])
def test_a_syslog_server_that_confirms_nothing_gets_every_event(
    feed: Feed, plant: Plant, request: pytest.FixtureRequest, habit: str
) -> None:
    if habit == "never_closes":
        request.getfixturevalue("at_scale")
    seen: list[int] = []
    is_over = threading.Event()

    class Handler(socketserver.StreamRequestHandler):
        timeout = 1.5 if habit == "closes_when_idle" else None

        def handle(self) -> None:
            with suppress(OSError, ValueError):
                for line in self.rfile:
                    seen.append(json.loads(line[line.index(b"{") :])["id"])
            if habit == "resets":
                self.connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
                self.connection.close()
            elif habit == "never_closes":
                is_over.wait()

    server = plant.stack.enter_context(socketserver.ThreadingTCPServer(("127.0.0.1", 0), Handler))
    threading.Thread(target=server.serve_forever).start()
    plant.stack.callback(server.shutdown)
    plant.stack.callback(is_over.set)
    scan(feed, 1)
    events = feed.events(0, 1)
    flags = ["--url", serve_events(plant, events), "--state", plant.folder / "state"]
    plant.start("forward", TIDECP, "forward", *flags, "--syslog", f"127.0.0.1:{server.server_address[1]}")
    eventually("a third connection", lambda: len(seen) >= 3)
    for number in 2, 3:
        events.append(events[0] | {"id": number})
        eventually("the next event", lambda: len(events) in seen)
    assert habit == "closes_when_idle" or seen == [1, 1, 1, 2, 3]
    events += [events[0] | {"id": number, "filler": 10_000 * "x"} for number in range(4, 5001)]
    eventually("50 MB of lines", lambda: set(seen) == set(range(1, 5001)))
    eventually("a bookmark", lambda: any(map(int, bookmarks(plant))))


def test_a_close_confirms_no_line_that_a_held_connection_took_later(feed: Feed, plant: Plant) -> None:
    """A relay's server goes away during the hold, and the relay goes on reading and closes promptly."""
    server = plant.stack.enter_context(socket.create_server(("127.0.0.1", 0)))
    server.settimeout(120)
    scan(feed, 1)
    plant.forward(feed.cluster, "--syslog", f"127.0.0.1:{server.getsockname()[1]}")
    for _ in range(2):
        with server.accept()[0] as connection, connection.makefile() as lines:
            lines.read()
            connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    with server.accept()[0] as connection, connection.makefile() as lines:
        assert "198.51.100.1" in lines.readline()
        scan(feed, 2)
        assert "198.51.100.2" in lines.read()
    scan(feed, 3)
    with server.accept()[0] as connection, connection.makefile() as lines:
        assert "198.51.100.2" in lines.readline()


def test_a_relay_that_drops_a_large_backlog_loses_none_of_it(feed: Feed, plant: Plant) -> None:
    server = plant.stack.enter_context(socket.create_server(("127.0.0.1", 0)))
    server.settimeout(120)
    scan(feed, 1)
    (first,) = feed.events(0, 1)
    events = [first | {"id": number, "filler": 10_000 * "x"} for number in range(1, 4001)]
    flags = ["--url", serve_events(plant, events), "--state", plant.folder / "state"]
    plant.start("forward", TIDECP, "forward", *flags, "--syslog", f"127.0.0.1:{server.getsockname()[1]}")
    for _ in range(6):
        with server.accept()[0] as connection, connection.makefile("rb") as lines:
            end, line = time.monotonic() + 10, lines.readline()
            assert json.loads(line[line.index(b"{") :])["id"] == 1
            connection.settimeout(0.05)
            while time.monotonic() < end:
                with suppress(OSError):
                    if not connection.recv(1 << 20):
                        time.sleep(0.05)


def test_a_line_that_syslog_never_confirms_holds_up_no_other(feed: Feed, plant: Plant) -> None:
    server = plant.stack.enter_context(socket.create_server(("127.0.0.1", 0)))
    server.settimeout(120)
    plant.forward(feed.cluster, "--syslog", f"127.0.0.1:{server.getsockname()[1]}")

    def read_until_idle() -> bytes:
        text = b""
        with server.accept()[0] as connection, suppress(TimeoutError):
            connection.settimeout(1.5)
            while more := connection.recv(1 << 16):
                text += more
        return text

    scan(feed, 1)
    eventually("the first event", lambda: b"198.51.100.1" in read_until_idle())
    scan(feed, 2)
    eventually("both events", lambda: read_until_idle().count(b" opened - ") == 2)


def test_a_200_counts_although_its_header_is_long(feed: Feed, plant: Plant) -> None:
    seen: list[int] = []

    class Handler(BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            seen.append(json.loads(self.rfile.read(int(self.headers["Content-Length"])))["id"])
            self.send_response(200)
            self.send_header("Content-Security-Policy", "a" * 20_000)
            self.end_headers()

    scan(feed, 1, 2)
    plant.forward(feed.cluster, "--webhook", serve(plant, Handler))
    eventually("two requests", lambda: len(seen) >= 2)
    assert seen == [1, 2]


def test_a_state_folder_without_room_holds_up_no_event(feed: Feed, plant: Plant) -> None:
    hook = plant.webhook()
    flags = ["--url", feed.cluster.urls[0], "--webhook", hook.url, "--state", str(plant.folder / "state")]
    limited = ["sh", "-c", 'trap "" XFSZ; ulimit -S -f 0; exec "$@"', "sh", str(TIDECP), "forward", *flags]
    forwarder = plant.stack.enter_context(subprocess.Popen(limited, stderr=subprocess.PIPE, text=True))
    plant.stack.callback(forwarder.kill)
    scan(feed, 1, 2)
    eventually("both events", lambda: len(hook.events) >= 2 or forwarder.poll() is not None)
    assert [it["id"] for it in hook.events] == [1, 2]
    resource.prlimit(forwarder.pid, resource.RLIMIT_FSIZE, resource.getrlimit(resource.RLIMIT_FSIZE))
    await_bookmark(plant, 2)
    forwarder.terminate()
    assert "a restart will repeat events" in forwarder.communicate()[1]


def test_an_alert_starts_in_the_past_and_keeps_its_start(feed: Feed, plant: Plant) -> None:
    _, url = plant.alertmanager()
    plant.forward(feed.cluster, "--alertmanager", url)
    scan(feed, 1)
    (alert,) = await_alerts(url, "198.51.100.1")
    assert datetime.fromisoformat(alert["startsAt"]) <= datetime.now(UTC)
    feed.send(port_scan("198.51.100.1", "10.0.1.2"))
    assert await_alerts(url, "198.51.100.1", naming="10.0.1.2")[0]["startsAt"] == alert["startsAt"]


def test_a_finding_that_passes_through_a_filter_opens_and_ends(start_cluster: StartCluster, plant: Plant) -> None:
    feed, hook, growth = Feed(start_cluster(1, "--retain-hours", 4, rank=2)), plant.webhook(), plant.webhook()
    let_expire(feed.cluster.urls)
    plant.forward(feed.cluster, "--webhook", hook.url, "--host", "10.9.0.0/16", "--type", "opened,ended")
    plant.forward(feed.cluster, "--webhook", growth.url, "--host", "10.9.0.0/16", "--type", "grew")
    for count, (victim, hour) in enumerate([("10.1.0.1", 0), ("10.9.0.1", 0), ("10.9.0.2", 0), ("10.1.0.2", 3)], 1):
        feed.send(port_scan("198.51.100.1", victim, hour=hour))
        feed.events(0, count)
    feed.send(port_scan("198.51.100.9", "10.2.0.1"))
    for hour in 4, 5:
        feed.send((f"10.5.{hour}.{it}", f"10.6.{hour}.{it}", 443, hour, 1) for it in range(200))
        feed.surveyed()
    eventually("the first hour to expire", lambda: not feed.surveyed("host=10.9.0.0/16")["findings"])
    last = feed.client.get("/v1/events")["last"]
    tidecp("known-good", "--url", feed.cluster.urls[0], "--add", "198.51.100.0/24")
    feed.events(last, 2)
    feed.send(port_scan("192.0.2.1", "10.9.0.3", hour=5))
    hook.await_source("192.0.2.1")
    assert [it["type"] for it in hook.events] == ["opened", "ended", "opened"]
    eventually("each growth", lambda: types_of(growth.events, "198.51.100.1") == ["grew"] * 3)
    for limit in 1, 100:
        events = feed.client.events(host="10.9.0.0/16", limit=limit)
        types = ["first" if it.get("first_match") else it["type"] for it in events]
        assert types == ["first", "grew", "grew", "ended", "opened"]


class Forgetful:
    """Passes requests on to a node, and answers as that would once it had forgotten the events up to `forgotten`."""

    def __init__(self, feed: Feed, plant: Plant) -> None:
        self.plant, self.forgotten, self.ends_pass = plant, 0, True
        proxy = self

        class Handler(BaseHTTPRequestHandler):
            def do_GET(self) -> None:
                reply = feed.cluster.transport.get(feed.cluster.urls[0] + self.path)
                document, after = reply.json(), int(parse_qs(urlsplit(self.path).query).get("after", ["0"])[0])
                if "events" in document:
                    kept = [it for it in document["events"] if it["id"] > proxy.forgotten]
                    others = [
                        it for it in kept if it["type"] == "ended" and not proxy.ends_pass and "host=" in self.path
                    ]
                    kept = [it for it in kept if it not in others]
                    document |= {"forgotten": proxy.forgotten, "events": kept, "other_ends": others}
                self.send_response(410 if "events" in document and 0 < after < proxy.forgotten else reply.status)
                self.end_headers()
                self.wfile.write(json.dumps(document).encode())

        self.url = serve(plant, Handler)

    def forward(self, hook: Webhook, *filters: str) -> Program:
        flags = ["--url", self.url, "--webhook", hook.url, "--state", self.plant.folder / "state"]
        return self.plant.start("forward", TIDECP, "forward", *flags, *filters)


def test_a_forgotten_reopening_comes_under_an_id_of_its_own(feed: Feed, plant: Plant) -> None:
    node, hook = Forgetful(feed, plant), plant.webhook()
    forwarder = node.forward(hook)
    scan(feed, 1, 2)
    feed.events(0, 2)
    tidecp("known-good", "--url", feed.cluster.urls[0], "--add", "198.51.100.1")
    await_bookmark(plant, 3)
    forwarder.stop()
    tidecp("known-good", "--url", feed.cluster.urls[0], "--remove", "198.51.100.1")
    feed.events(0, 4)
    scan(feed, 3)
    eventually("three findings", lambda: len(feed.surveyed()["findings"]) == 3)
    node.forgotten = 5
    forwarder.start()
    await_bookmark(plant, 5)
    distinct = sorted({it["id"]: it for it in reversed(hook.events)}.values(), key=lambda it: int(it["id"]))
    types = [types_of(distinct, f"198.51.100.{it}") for it in (1, 2, 3)]
    assert types == [["opened", "ended", "opened"], ["opened"], ["opened"]]


def test_each_finding_ends_once_although_an_end_is_forgotten(feed: Feed, plant: Plant) -> None:
    node, hook = Forgetful(feed, plant), plant.webhook()
    forwarder = node.forward(hook)
    scan(feed, 1, 2, 3)
    await_bookmark(plant, 3)
    forwarder.stop()
    for number in 1, 2:
        tidecp("known-good", "--url", feed.cluster.urls[0], "--add", f"198.51.100.{number}")
        feed.events(0, 3 + number)
    eventually("one finding", lambda: len(feed.surveyed()["findings"]) == 1)
    node.forgotten = 4
    forwarder.start()
    await_bookmark(plant, 5)
    distinct = list({it["id"]: it for it in hook.events}.values())
    types = [types_of(distinct, f"198.51.100.{it}") for it in (1, 2, 3)]
    assert types == [["opened", "ended"], ["opened", "ended"], ["opened"]]
    assert [it["id"] for it in distinct] == [1, 2, 3, 4, 5]


def test_an_end_is_delivered_although_the_opening_that_passed_is_forgotten(feed: Feed, plant: Plant) -> None:
    node, hook = Forgetful(feed, plant), plant.webhook()
    forwarder = node.forward(hook, "--host", "198.51.100.1")
    scan(feed, 1, 9)
    await_bookmark(plant, 2)
    forwarder.stop()
    node.forgotten, node.ends_pass = 2, False
    tidecp("known-good", "--url", feed.cluster.urls[0], "--add", "198.51.100.0/24")
    forwarder.start()
    await_bookmark(plant, 4)
    assert [it["type"] for it in hook.events] == types_of(hook.events, "198.51.100.1") == ["opened", "ended"]


def test_alerts_are_renewed_although_no_version_outlasts_a_page(feed: Feed, plant: Plant) -> None:
    class SlowLink(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            reply = feed.cluster.transport.get(
                feed.cluster.urls[0] + self.path + "&limit=1" * ("findings" in self.path)
            )
            self.send_response(410 if re.match(r"/v1/versions/\d", self.path) else reply.status)
            self.end_headers()
            self.wfile.write(reply.text.encode())

    scan(feed, 1, 2, 3, 4)
    feed.events(0, 4)
    tidecp("known-good", "--url", feed.cluster.urls[0], "--add", "198.51.100.2")
    feed.events(0, 5)
    _, url = plant.alertmanager()
    flags = ["--alertmanager", url, "--state", plant.folder, "--after", 5]
    plant.start("forward", TIDECP, "forward", "--url", serve(plant, SlowLink), *flags)
    await_alerts(url, "198.51.100.1", "198.51.100.3", "198.51.100.4")


def test_events_pass_by_a_component_that_their_finding_gained_later(start_cluster: StartCluster) -> None:
    feed = Feed(start_cluster(1, "--values", "count", rank=1))
    feed.send([("10.0.0.1", "192.0.2.9", 443, 3, 1000), *port_scan("198.51.100.1", "10.0.1.1")])
    assert feed.events(0, 1)[0]["finding"]["components"] == []
    feed.send((*row[:4], 100_000) for row in port_scan("198.51.100.1", "10.0.1.1"))
    component = eventually("a component", lambda: list(feed.surveyed()["findings"][0]["components"]) or None)[0]
    for wanted in component, "any":
        assert [it["type"] for it in feed.client.events(component=wanted)] == ["opened"]
