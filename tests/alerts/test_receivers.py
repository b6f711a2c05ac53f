"""A receiver that acknowledges gets each event, plain syslog shows a gap, and a rejection loses nothing."""

import json
import signal
import socket
import socketserver
import threading
from collections.abc import Callable
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import BinaryIO

import pytest

from promises.nemesis import Cluster, eventually
from promises.record import Json
from support.plant import HOUR, Program
from support.receivers import Plant, plant
from support.trial import StartCluster, run, tidecp

__all__ = ["plant"]


@pytest.fixture
def cluster(start_cluster: StartCluster) -> Cluster:
    return start_cluster(1, rank=2)


def source(number: int) -> str:
    return f"198.51.{100 + number // 200}.{number % 200}"


def last_event(cluster: Cluster) -> int:
    return int(cluster.transport.get(f"{cluster.urls[0]}/v1/events").json().get("last", 0))


def scan(cluster: Cluster, *numbers: int) -> None:
    """Returns once each of these sources has an event."""
    url, last = cluster.urls[0], last_event(cluster)
    rows = [f"{source(it)},10.0.{it // 200}.{it % 200},{port},{HOUR}\n" for it in numbers for port in range(1, 41)]
    body = "src,dst,port,ts\n" + "".join(rows)
    assert cluster.transport.request("PUT", f"{url}/v1/batches/scans/{last}", body).status == 200
    eventually("events", lambda: last_event(cluster) >= last + len(numbers))


def event_in(line: bytes) -> Json:
    return dict(json.loads(line[line.index(b"{") :]))


def sources_of(events: list[Json]) -> list[str]:
    return [it["finding"]["src"][0] for it in events]


def serve(plant: Plant, server: socketserver.TCPServer) -> str:
    threading.Thread(target=plant.stack.enter_context(server).serve_forever).start()
    plant.stack.callback(server.shutdown)
    return f"127.0.0.1:{server.server_address[1]}"


class Rsyslog:
    def __init__(self, plant: Plant, module: str) -> None:
        self.port, self.file = plant.port(), plant.file("messages", "")
        settings = f"""
            module(load="{module}")
            input(type="{module}" address="127.0.0.1" port="{self.port}")
            template(name="text" type="string" string="%msg%\\n")
            if $app-name == "tidecp" then action(type="omfile" file="{self.file}" template="text")
        """
        self.start: Callable[[], Program] = lambda: plant.start(
            "rsyslog", "/usr/sbin/rsyslogd", "-n", "-iNONE", "-f", plant.file("rsyslog.conf", settings)
        )

    def await_source(self, number: int) -> list[Json]:
        def events() -> list[Json] | None:
            logged = [event_in(it) for it in self.file.read_bytes().split(b"\n")[:-1]]
            return logged if source(number) in sources_of(logged) else None

        return eventually(f"the event of {source(number)}", events)


def read_frame(stream: BinaryIO) -> tuple[bytes, bytes, bytes]:
    """A RELP command's number, name and data, or three empty strings at the end of the stream."""
    head = b""
    while head.count(b" ") < 3 and not head.endswith(b"\n") and (byte := stream.read(1)):
        head += byte
    number, command, size = head.split() or (b"", b"", b"0")
    return number, command, stream.read(int(size) + 1)[:-1] if int(size) else b""


def test_relp_gets_each_event_through_outages_of_both_sides(cluster: Cluster, plant: Plant) -> None:
    rsyslog = Rsyslog(plant, "imrelp")
    server, forwarder = rsyslog.start(), plant.forward(cluster, "--relp", f"127.0.0.1:{rsyslog.port}")
    scan(cluster, *range(1, 300))
    scan(cluster, 300)
    assert [it["id"] for it in rsyslog.await_source(300)] == list(range(1, 301))
    server.stop(signal.SIGKILL)
    scan(cluster, 301)
    forwarder.await_output("waiting for relp")
    forwarder.stop(signal.SIGKILL)
    scan(cluster, 302)
    server.start()
    forwarder.start()
    assert {(it["id"], it["sequence"]) for it in rsyslog.await_source(302)} == {(it, it) for it in range(1, 303)}


@pytest.mark.parametrize("answers_open", [False, True], ids=["a balancer with no server", "a server that dies"])
def test_a_peer_that_drops_what_it_reads_loses_no_event_of_relp(
    cluster: Cluster, plant: Plant, answers_open: bool
) -> None:
    rsyslog = Rsyslog(plant, "imrelp")
    with socket.create_server(("127.0.0.1", rsyslog.port)) as peer:
        peer.settimeout(120)
        plant.forward(cluster, "--relp", f"127.0.0.1:{rsyslog.port}")
        scan(cluster, 1)
        with peer.accept()[0] as connection, connection.makefile("rb") as stream:
            assert read_frame(stream)[:2] == (b"1", b"open")
            if answers_open:
                connection.sendall(b"1 rsp 6 200 OK\n")
                assert sources_of([event_in(read_frame(stream)[2])]) == [source(1)]
            else:
                stream.read()  # It holds the connection until the forwarder closes it.
    rsyslog.start()
    scan(cluster, 2)
    assert sources_of(rsyslog.await_source(2)) == [source(1), source(2)]


def test_a_line_that_plain_syslog_loses_leaves_a_gap(cluster: Cluster, plant: Plant) -> None:
    """The filter leaves gaps in the ids, and a restart must not hide the loss."""
    rsyslog = Rsyslog(plant, "imtcp")
    with socket.create_server(("127.0.0.1", rsyslog.port)) as balancer:
        balancer.settimeout(120)
        forwarder = plant.forward(cluster, "--syslog", f"127.0.0.1:{rsyslog.port}", "--host", "198.51.100.0/24")
        scan(cluster, 1, 201)
        with balancer.accept()[0] as connection, connection.makefile("rb") as lines:
            assert event_in(lines.read())["sequence"] == 1
    eventually(
        "a bookmark", lambda: any(it.read_text()[0] == "2" for it in plant.folder.glob("state/*-syslog-" + "?" * 16))
    )
    forwarder.stop()
    rsyslog.start()
    scan(cluster, 2)
    forwarder.start()
    assert [(it["id"], it["sequence"]) for it in rsyslog.await_source(2)] == [(3, 2)]


class Choosy:
    """Takes the requests, or the lines of RELP, that `status_of` gives 200."""

    def __init__(self, plant: Plant, kind: str, status_of: Callable[[bytes], int]) -> None:
        self.status_of = status_of
        self.taken: list[bytes] = []

        def answer(body: bytes) -> int:
            status = self.status_of(body)
            self.taken += [body] * (status == 200)
            return status

        class Http(BaseHTTPRequestHandler):
            def do_POST(self) -> None:
                self.send_response(answer(self.rfile.read(int(self.headers["Content-Length"]))))
                self.end_headers()

        class Relp(socketserver.StreamRequestHandler):
            def handle(self) -> None:
                while (frame := read_frame(self.rfile))[0]:
                    status = answer(frame[2]) if frame[1] == b"syslog" else 200
                    self.wfile.write(b"%s rsp 6 %d OK\n" % (frame[0], status))

        if kind == "relp":
            self.address = serve(plant, socketserver.TCPServer(("127.0.0.1", 0), Relp))
        else:
            self.address = "http://" + serve(plant, ThreadingHTTPServer(("127.0.0.1", 0), Http))

    def has(self, number: int) -> bool:
        return any(f'"{source(number)}"'.encode() in it for it in self.taken)


@pytest.mark.parametrize(("kind", "status"), [("webhook", 422), ("webhook", 500), ("relp", 500)])
def test_events_keep_their_order_through_rejections_and_a_restart(
    cluster: Cluster, plant: Plant, kind: str, status: int
) -> None:
    """Eight attempts take over 10 s. A receiver that knows a repeat by the highest id would lose a passed event."""
    offered: list[int] = []

    def status_of(body: bytes) -> int:
        offered.append(event_in(body)["id"])
        return status if offered[-1] == 2 else 200

    receiver = Choosy(plant, kind, status_of)
    scan(cluster, 1, 2, 3, 4)
    forwarder = plant.forward(cluster, f"--{kind}", receiver.address)
    eventually("eight attempts", lambda: offered.count(2) >= 8)
    # RELP has sent the next line by the time that it reads the first rejection.
    assert offered.count(3) <= (kind == "relp")
    assert 4 not in offered
    forwarder.await_output("at event 2")
    forwarder.stop(signal.SIGKILL)
    receiver.taken.clear()
    receiver.status_of = lambda _: 200
    forwarder.start()
    eventually("the last event", lambda: any(event_in(it)["id"] == 4 for it in receiver.taken))
    assert [event_in(it)["id"] for it in receiver.taken] in ([2, 3, 4], [1, 2, 3, 4])


def test_a_rejected_alert_holds_up_no_other_and_is_not_lost(cluster: Cluster, plant: Plant) -> None:
    receiver = Choosy(plant, "alertmanager", lambda body: 400 if f'"{source(1)}"'.encode() in body else 200)
    scan(cluster, 1)
    scan(cluster, 2)
    forwarder = plant.forward(cluster, "--alertmanager", receiver.address)
    eventually("the second event", lambda: receiver.has(2))
    forwarder.await_output("is rejected")
    forwarder.stop(signal.SIGKILL)
    forwarder.start()
    scan(cluster, 3)
    eventually("the third event", lambda: receiver.has(3))
    receiver.status_of = lambda _: 200
    eventually("the first event", lambda: receiver.has(1))


def test_a_rejected_end_of_an_alert_outlasts_a_restart(cluster: Cluster, plant: Plant) -> None:
    """No list of findings can make up for it."""

    def is_end(alert: Json) -> bool:
        return bool(alert["labels"]["src"] == source(1) and alert["annotations"]["event"] == "2")

    receiver = Choosy(plant, "alertmanager", lambda body: 400 if any(map(is_end, json.loads(body))) else 200)
    scan(cluster, 1)
    forwarder = plant.forward(cluster, "--alertmanager", receiver.address)
    eventually("the alert", lambda: receiver.has(1))
    tidecp("known-good", "--url", cluster.urls[0], "--add", source(1))
    eventually("its end", lambda: last_event(cluster) == 2)
    scan(cluster, 2)
    eventually("the next alert", lambda: receiver.has(2))
    scan(cluster, 3)
    eventually("a later alert", lambda: receiver.has(3))
    forwarder.stop(signal.SIGKILL)
    receiver.status_of = lambda _: 200
    forwarder.start()
    eventually("the end", lambda: any(is_end(alert) for it in receiver.taken for alert in json.loads(it)))
    eventually("a bookmark", lambda: "4" in (it.read_text()[0] for it in plant.folder.glob("state/*-" + "?" * 16)))


def test_alerts_are_sent_in_parts_that_a_proxy_takes(cluster: Cluster, plant: Plant) -> None:
    receiver = Choosy(plant, "alertmanager", lambda body: 413 if len(json.loads(body)) > 3 else 200)
    scan(cluster, *range(1, 21))
    plant.forward(cluster, "--alertmanager", receiver.address)
    eventually("every alert", lambda: all(map(receiver.has, range(1, 21))))


def test_an_event_that_is_too_large_comes_in_its_short_form(cluster: Cluster, plant: Plant) -> None:
    receiver = Choosy(plant, "webhook", lambda body: 413 if len(event_in(body)["finding"]["port"]) > 10 else 200)
    scan(cluster, 1)
    plant.forward(cluster, "--webhook", receiver.address)
    eventually("the event", lambda: receiver.has(1))
    assert event_in(receiver.taken[0])["finding"]["counts"]["ports"] == 40


@pytest.mark.parametrize(
    "flags",
    [
        *(
            ("--console-url", url)
            for url in ("ui.example", "ui.example:7000", "//ui", "https://", "https://a b", "https://u:p@ui/")
        ),
        *(("--console-url", url) for url in ("https://ui/%zz", "https://u%69/", "https://ui/#/", "https://ui/?a=1")),
        ("--header-file", "Bearer token: a"),
        ("--header-file", '"Authorization": "a"'),
        ("--header-file", "Authorization: a\rb"),
        ("--webhook", "http://127.0.0.1:70000"),
        ("--relp", "127.0.0.1"),
    ],
)
def test_a_flag_that_receivers_would_reject_is_refused(plant: Plant, flags: tuple[str, str]) -> None:
    name, value = flags
    nobody = f"http://127.0.0.1:{plant.port()}"
    given = plant.file("headers", value) if name == "--header-file" else value
    done = run("forward", "--url", nobody, "--alertmanager", nobody, "--state", plant.folder, name, given)
    cause = {"--webhook": "a receiver's URL", "--relp": "HOST:PORT"}.get(name, name)
    assert (done.returncode, cause in done.stderr) == (1, True), done.stderr
